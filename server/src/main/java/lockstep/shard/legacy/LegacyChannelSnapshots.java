package lockstep.shard.legacy;

import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ArrivalTimes;
import lockstep.shard.channel.QueueSnapshots;
import lockstep.shard.channel.ValueQueue;
import lockstep.shard.legacy.LegacyChannel.HeldDelivery;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Reads the channel sections of formats 1 to 3, and writes those of format 3. */
final class LegacyChannelSnapshots {
  private record TableImage(int version, long clockMillis, List<ArrivalTimes.Range> arrivals) {}

  private record ChannelImage(
      ObjectName name,
      long id,
      ChannelBuffer buffer,
      boolean isClosed,
      long matchCount,
      int reservationCount) {}

  private record TakerImage(
      long sessionId,
      long epoch,
      long lastDeliveryNumber,
      List<SubscriptionImage> subscriptions,
      List<ObjectName> deletedChannels) {}

  private record SubscriptionImage(ObjectName channel, List<Long> reservations) {}

  /** The notices or the demand of a session. */
  private record CountImage(long sessionId, int count) {}

  private record DeliveryImage(
      @Nullable Long sessionId, DeliveredValue delivery, long number, boolean isLocked) {}

  private record MatchImage(DeliveryImage image, long matchNumber, boolean isAttemptStarted) {}

  private record RequestImage(long sessionId, long sequence, LegacyOperation operation) {}

  private record ProgressImage(
      boolean hasDueValue, boolean wasDrained, int turnCount, int pollCount) {}

  private LegacyChannelSnapshots() {}

  static void capture(LegacyChannels table, SnapshotWriter snapshot) {
    snapshot.add(Codec.of(Long.class), table.lastId);
    snapshot.add(
        Codec.of(TableImage.class),
        new TableImage(
            table.version, table.delays.getClockMillis(), table.shared.arrivalTimes.copyRanges()));
    snapshot.addAll(
        Codec.of(ChannelImage.class),
        table.channels.values().stream().map(LegacyChannelSnapshots::createImage).toList());
    snapshot.addAll(
        Codec.of(TakerImage.class),
        table.sessions.values().stream()
            .filter(session -> session.takerEpoch > 1 || !session.subscriptions.isEmpty())
            .map(LegacyChannelSnapshots::createImage)
            .toList());
    table.channels.values().forEach(channel -> captureContent(channel, snapshot));
    QueueSnapshots.captureUnstartedPuts(table.delays, snapshot);
    table.stagedPuts.capture(snapshot);
  }

  private static ChannelImage createImage(LegacyChannel channel) {
    ValueQueue queue = channel.queue;
    int count = channel.transactionReservationCount;
    return new ChannelImage(
        queue.name, queue.id, queue.buffer, channel.isClosed, channel.matchCount, count);
  }

  private static TakerImage createImage(LegacySession session) {
    List<SubscriptionImage> images =
        session.subscriptions.values().stream()
            .map(
                own -> new SubscriptionImage(own.channel.queue.name, List.copyOf(own.reservations)))
            .toList();
    return new TakerImage(session.id, session.takerEpoch, 0, images, List.of());
  }

  private static MatchImage createImage(HeldDelivery held) {
    Long sessionId = held.holder == null ? null : held.holder.session.id;
    DeliveryImage image = new DeliveryImage(sessionId, held.delivery, 0, held.isLocked);
    return new MatchImage(image, held.matchNumber, held.isAttemptStarted);
  }

  private static void captureContent(LegacyChannel channel, SnapshotWriter snapshot) {
    QueueSnapshots.captureUnblockedValues(channel.queue, snapshot);
    snapshot.addAll(
        Codec.of(CountImage.class),
        channel.subscriptions.stream()
            .filter(taker -> taker.noticeCount > 0)
            .map(taker -> new CountImage(taker.session.id, taker.noticeCount))
            .sorted(Comparator.comparingLong(CountImage::sessionId))
            .toList());
    snapshot.addAll(
        Codec.of(CountImage.class),
        channel.demandQueue.stream()
            .map(taker -> new CountImage(taker.session.id, taker.demand))
            .toList());
    snapshot.addAll(
        Codec.of(MatchImage.class),
        channel.deliveries.values().stream().map(LegacyChannelSnapshots::createImage).toList());
    snapshot.addAll(
        Codec.of(RequestImage.class),
        Stream.of(channel.parkedWrites, channel.parkedAwaits, channel.parkedCloses)
            .flatMap(Set::stream)
            .map(parked -> new RequestImage(parked.session.id, parked.sequence, parked.operation))
            .toList());
    QueueSnapshots.captureBlockedValuesAndCounts(channel.queue, snapshot);
    snapshot.add(
        Codec.of(ProgressImage.class),
        new ProgressImage(
            channel.queue.hasDueValue(), false, channel.turnCount, channel.pollCount));
  }

  static void restore(LegacyChannels table, SnapshotReader snapshot, int format)
      throws IOException {
    table.lastId = snapshot.read(Codec.of(Long.class));
    if (format > 1) {
      TableImage image = snapshot.read(Codec.of(TableImage.class));
      table.version = image.version();
      table.delays.setClockMillis(image.clockMillis());
      table.shared.arrivalTimes.restoreRanges(image.arrivals());
    }
    for (ChannelImage image : snapshot.readAll(Codec.of(ChannelImage.class))) {
      LegacyChannel channel = table.addChannel(image.name(), image.id(), image.buffer());
      channel.isClosed = image.isClosed();
      channel.matchCount = image.matchCount();
      channel.transactionReservationCount = image.reservationCount();
    }
    for (TakerImage image : snapshot.readAll(Codec.of(TakerImage.class))) {
      LegacySession session = table.getSession(image.sessionId());
      session.takerEpoch = image.epoch();
      for (int index = 0; format > 2 && index < image.deletedChannels().size(); index++) {
        snapshot.read(Codec.of(Long.class));
      }
      for (SubscriptionImage own : image.subscriptions()) {
        own.reservations()
            .forEach(session.subscribe(table.getChannel(own.channel()))::addReservation);
      }
    }
    for (LegacyChannel channel : table.channels.values()) {
      restoreContent(channel, snapshot, format);
    }
    if (format > 1) {
      QueueSnapshots.restoreUnstartedPuts(
          table.delays, name -> table.getChannel(name).queue, snapshot);
    }
    if (format > 2) {
      table.stagedPuts.restore(snapshot);
    }
  }

  private static void restoreContent(LegacyChannel channel, SnapshotReader snapshot, int format)
      throws IOException {
    LegacyChannels table = channel.table;
    QueueSnapshots.restoreBufferedValues(channel.queue, snapshot);
    if (format > 1) {
      QueueSnapshots.restoreDelayedValues(channel.queue, table.delays, snapshot);
      for (CountImage image : snapshot.readAll(Codec.of(CountImage.class))) {
        table.getSession(image.sessionId()).subscribe(channel).addNotices(image.count());
      }
    }
    for (CountImage image : snapshot.readAll(Codec.of(CountImage.class))) {
      table.getSession(image.sessionId()).subscribe(channel).addDemand(image.count());
    }
    if (format > 2) {
      snapshot.readAll(Codec.of(MatchImage.class)).forEach(match -> restoreMatch(channel, match));
    } else {
      for (DeliveryImage image : snapshot.readAll(Codec.of(DeliveryImage.class))) {
        restoreMatch(channel, new MatchImage(image, 0, false));
      }
    }
    for (RequestImage image : snapshot.readAll(Codec.of(RequestImage.class))) {
      LegacySession session = table.getSession(image.sessionId());
      new LegacyParkedRequest(channel, session, image.sequence(), image.operation()).joinQueue();
    }
    if (format > 1) {
      QueueSnapshots.restoreBlockedValues(channel.queue, snapshot);
    }
    if (format > 2) {
      QueueSnapshots.restoreCounts(channel.queue, snapshot);
      ProgressImage image = snapshot.read(Codec.of(ProgressImage.class));
      table.delays.scheduleQueue(channel.queue, image.hasDueValue());
      channel.turnCount = image.turnCount();
      channel.pollCount = image.pollCount();
    }
  }

  private static void restoreMatch(LegacyChannel channel, MatchImage match) {
    DeliveryImage image = match.image();
    HeldDelivery held = new HeldDelivery(image.delivery());
    held.isLocked = image.isLocked();
    held.matchNumber = match.matchNumber();
    held.isAttemptStarted = match.isAttemptStarted();
    channel.deliveries.put(held.delivery.id().valueId(), held);
    QueueSnapshots.countUnblockedValue(channel.queue, held.delivery.value());
    if (image.sessionId() == null) {
      channel.orphanCount++;
    } else {
      channel.table.getSession(image.sessionId()).subscribe(channel).addDelivery(held);
    }
  }
}
