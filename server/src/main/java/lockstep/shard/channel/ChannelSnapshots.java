package lockstep.shard.channel;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.session.Session;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Writes and reads a {@link ChannelTable}, keeping every order that affects later matches. */
public final class ChannelSnapshots {
  private record ChannelImage(
      ObjectName name,
      long id,
      ChannelBuffer buffer,
      boolean isClosed,
      long matchCount,
      int transactionReservationCount,
      int turnCount) {}

  /** Both flags can lag behind the state that they describe, so a reader cannot derive them. */
  private record ProgressImage(boolean hasDueValue, boolean wasDrained) {}

  private record TableImage(
      long lastId, long clockMillis, List<ArrivalTimes.Range> arrivalRanges) {}

  private record TakerImage(
      long sessionId,
      long epoch,
      long lastDeliveryNumber,
      List<SubscriptionImage> subscriptions,
      List<ObjectName> deletedChannels) {}

  private record SubscriptionImage(
      ObjectName channel, List<Long> reservations, List<WindowImage> windows) {}

  private record WindowImage(int id, int size, int heldCount) {}

  private record DemandImage(long sessionId, int windowId, int count) {}

  private record NoticeImage(long sessionId, int noticeCount) {}

  /** {@code sessionId} is null for a delivery whose taker has expired. */
  private record DeliveryImage(
      @Nullable Long sessionId,
      DeliveredValue delivery,
      long number,
      int windowId,
      boolean isLocked,
      boolean isAttemptStarted) {}

  private record RequestImage(
      long sessionId, long sequence, Operation.ChannelOperation operation) {}

  private record QueuedClausesImage(long sessionId, int count) {}

  private record ClausesImage(
      ObjectName channel,
      List<ReservationOrder.ReservationId> reservations,
      List<QueuedClausesImage> queuedClauses) {}

  private static final Codec<ClausesImage> CLAUSES_CODEC = Codec.of(ClausesImage.class);
  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<ChannelImage> CHANNEL_CODEC = Codec.of(ChannelImage.class);
  private static final Codec<ProgressImage> PROGRESS_CODEC = Codec.of(ProgressImage.class);
  private static final Codec<TakerImage> TAKER_CODEC = Codec.of(TakerImage.class);
  private static final Codec<TableImage> TABLE_CODEC = Codec.of(TableImage.class);
  private static final Codec<DemandImage> DEMAND_CODEC = Codec.of(DemandImage.class);
  private static final Codec<NoticeImage> NOTICE_CODEC = Codec.of(NoticeImage.class);
  private static final Codec<DeliveryImage> DELIVERY_CODEC = Codec.of(DeliveryImage.class);
  private static final Codec<RequestImage> REQUEST_CODEC = Codec.of(RequestImage.class);

  private ChannelSnapshots() {}

  public static void capture(ChannelTable table, SnapshotWriter snapshot) {

    snapshot.add(
        TABLE_CODEC,
        new TableImage(
            table.lastId, table.delays.getClockMillis(), table.arrivalTimes.copyRanges()));
    snapshot.addAll(
        CHANNEL_CODEC,
        table.channels.values().stream().map(ChannelSnapshots::createImage).toList());
    snapshot.addAll(
        TAKER_CODEC, table.takers.values().stream().map(ChannelSnapshots::createImage).toList());
    for (Taker taker : table.takers.values()) {
      taker.deletedChannels.values().forEach(sequence -> snapshot.add(ID_CODEC, sequence));
    }
    for (Channel channel : table.channels.values()) {
      captureContent(channel, snapshot);
    }
    QueueSnapshots.captureUnstartedPuts(table.delays, snapshot);
  }

  private static ChannelImage createImage(Channel channel) {
    return new ChannelImage(
        channel.name,
        channel.queue.id,
        channel.queue.buffer,
        channel.isClosed,
        channel.matchCount,
        channel.transactionReservationCount,
        channel.turnCount);
  }

  private static TakerImage createImage(Taker taker) {
    List<SubscriptionImage> subscriptions = new ArrayList<>();
    taker.subscriptions.forEach(
        (name, subscription) ->
            subscriptions.add(
                new SubscriptionImage(
                    name,
                    new LongArrayList(subscription.reservations),
                    subscription.windows.values().stream()
                        .map(
                            window ->
                                new WindowImage(
                                    window.windowId, window.getWindowSize(), window.getHeldCount()))
                        .toList())));
    return new TakerImage(
        taker.sessionId,
        taker.epoch,
        taker.lastDeliveryNumber,
        subscriptions,
        List.copyOf(taker.deletedChannels.keySet()));
  }

  private static void captureContent(Channel channel, SnapshotWriter snapshot) {
    QueueSnapshots.captureUnblockedValues(channel.queue, snapshot);
    snapshot.addAll(
        NOTICE_CODEC,
        channel.subscriptions.values().stream()
            .filter(subscription -> subscription.getNoticeCount() > 0)
            .map(holder -> new NoticeImage(holder.taker.sessionId, holder.getNoticeCount()))
            .sorted(Comparator.comparingLong(NoticeImage::sessionId))
            .toList());
    List<DemandImage> demands = new ArrayList<>();
    for (Demand demand : channel.demandQueue.copyDemands()) {
      demands.add(
          new DemandImage(demand.subscription.taker.sessionId, demand.windowId, demand.getCount()));
    }
    snapshot.addAll(DEMAND_CODEC, demands);
    List<DeliveryImage> deliveries = new ArrayList<>();
    for (HeldDelivery held : channel.deliveries.copyValues()) {
      Long sessionId = held.hasHolder() ? held.holderId : null;
      deliveries.add(
          new DeliveryImage(
              sessionId,
              held.delivery,
              held.number,
              held.windowId,
              held.isLocked,
              held.isAttemptStarted));
    }
    snapshot.addAll(DELIVERY_CODEC, deliveries);
    List<RequestImage> requests = new ArrayList<>();
    for (Set<ParkedRequest> queue :
        List.of(channel.parkedWrites, channel.parkedAwaits, channel.parkedCloses)) {
      for (ParkedRequest request : queue) {
        requests.add(
            new RequestImage(request.session.getId(), request.sequence, request.operation));
      }
    }
    snapshot.addAll(REQUEST_CODEC, requests);
    QueueSnapshots.captureBlockedValuesAndCounts(channel.queue, snapshot);
    snapshot.add(PROGRESS_CODEC, new ProgressImage(channel.queue.hasDueValue, channel.wasDrained));
  }

  /** Adds the fields of version 5. */
  public static void captureClauses(ChannelTable table, SnapshotWriter snapshot) {
    snapshot.addAll(
        CLAUSES_CODEC,
        table.channels.values().stream()
            .filter(channel -> !channel.reservationOrder.isEmpty() || channel.queuedClauseCount > 0)
            .map(ChannelSnapshots::createClausesImage)
            .toList());
  }

  private static ClausesImage createClausesImage(Channel channel) {
    return new ClausesImage(
        channel.name,
        channel.reservationOrder.listReservations(),
        channel.subscriptions.values().stream()
            .filter(subscription -> subscription.getQueuedClauseCount() > 0)
            .map(own -> new QueuedClausesImage(own.taker.sessionId, own.getQueuedClauseCount()))
            .sorted(Comparator.comparingLong(QueuedClausesImage::sessionId))
            .toList());
  }

  /** Reads what {@link #captureClauses} wrote, after {@link #restore}. */
  public static void restoreClauses(ChannelTable table, SnapshotReader snapshot)
      throws IOException {
    for (ClausesImage image : snapshot.readAll(CLAUSES_CODEC)) {
      Channel channel = table.getChannel(image.channel());
      channel.reservationOrder.restoreReservations(image.reservations());
      for (QueuedClausesImage clauses : image.queuedClauses()) {
        table
            .getTaker(clauses.sessionId())
            .subscribe(channel)
            .setQueuedClauseCount(clauses.count());
      }
    }
  }

  /** Fills the empty {@code table}, whose sessions have been restored. */
  public static void restore(ChannelTable table, SnapshotReader snapshot) throws IOException {
    TableImage tableImage = snapshot.read(TABLE_CODEC);
    table.lastId = tableImage.lastId();
    table.delays.setClockMillis(tableImage.clockMillis());
    table.arrivalTimes.restoreRanges(tableImage.arrivalRanges());
    for (ChannelImage image : snapshot.readAll(CHANNEL_CODEC)) {
      Channel channel = table.addChannel(new ValueQueue(image.name(), image.id(), image.buffer()));
      channel.isClosed = image.isClosed();
      channel.matchCount = image.matchCount();
      channel.transactionReservationCount = image.transactionReservationCount();
      channel.turnCount = image.turnCount();
    }
    for (TakerImage image : snapshot.readAll(TAKER_CODEC)) {
      Taker taker = table.getTaker(image.sessionId());
      taker.epoch = image.epoch();
      taker.lastDeliveryNumber = image.lastDeliveryNumber();
      for (ObjectName name : image.deletedChannels()) {
        taker.deletedChannels.put(name, snapshot.read(ID_CODEC));
      }
      for (SubscriptionImage subscription : image.subscriptions()) {
        Channel channel = table.getChannel(subscription.channel());
        Subscription restored = taker.subscribe(channel);
        subscription.reservations().forEach(restored::addReservation);
        for (WindowImage window : subscription.windows()) {
          restored.getWindow(window.id()).restoreWindow(window.size(), window.heldCount());
        }
      }
    }
    for (Channel channel : table.channels.values()) {
      restoreContent(table, channel, snapshot);
    }
    QueueSnapshots.restoreUnstartedPuts(
        table.delays, name -> table.getChannel(name).queue, snapshot);
  }

  private static void restoreContent(ChannelTable table, Channel channel, SnapshotReader snapshot)
      throws IOException {
    QueueSnapshots.restoreBufferedValues(channel.queue, snapshot);
    QueueSnapshots.restoreDelayedValues(channel.queue, table.delays, snapshot);
    for (NoticeImage image : snapshot.readAll(NOTICE_CODEC)) {
      channel.subscriptions.get(image.sessionId()).addNotices(image.noticeCount());
    }
    for (DemandImage image : snapshot.readAll(DEMAND_CODEC)) {
      Subscription subscription = channel.subscriptions.get(image.sessionId());
      subscription
          .windows
          .getOrDefault(image.windowId(), subscription.takes)
          .addCount(image.count());
    }
    for (DeliveryImage image : snapshot.readAll(DELIVERY_CODEC)) {
      HeldDelivery held = new HeldDelivery(image.delivery(), image.number());
      held.isLocked = image.isLocked();
      held.isAttemptStarted = image.isAttemptStarted();
      channel.deliveries.addValue(held.valueId, held);
      QueueSnapshots.countUnblockedValue(channel.queue, image.delivery().value());
      if (image.sessionId() == null) {
        channel.orphanCount++;
      } else {
        channel.subscriptions.get(image.sessionId().longValue()).addDelivery(held);
        held.windowId = image.windowId();
      }
    }
    for (RequestImage image : snapshot.readAll(REQUEST_CODEC)) {
      Session session = table.sessions.getSession(image.sessionId());
      ParkedRequest.parkRequest(table, channel, session, image.sequence(), image.operation());
    }
    QueueSnapshots.restoreBlockedValues(channel.queue, snapshot);
    QueueSnapshots.restoreCounts(channel.queue, snapshot);
    ProgressImage image = snapshot.read(PROGRESS_CODEC);
    table.delays.scheduleQueue(channel.queue, image.hasDueValue());
    channel.wasDrained = image.wasDrained();
  }
}
