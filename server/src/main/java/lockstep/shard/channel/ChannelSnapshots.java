package lockstep.shard.channel;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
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
      int transactionReservationCount) {}

  /** Both flags can lag behind the state that they describe, so a reader cannot derive them. */
  private record ProgressImage(
      boolean hasDueValue, boolean wasDrained, WaiterCounts waiterCounts) {}

  private record TableImage(
      int logFormatVersion, long clockMillis, List<ArrivalTimes.Range> arrivalRanges) {}

  private record UnstartedPutImage(ObjectName channel, long id, byte[] value) {}

  private record TakerImage(
      long sessionId,
      long epoch,
      long lastDeliveryNumber,
      List<SubscriptionImage> subscriptions,
      List<ObjectName> deletedChannels) {}

  private record SubscriptionImage(ObjectName channel, List<Long> reservations) {}

  private record DemandImage(long sessionId, int demand) {}

  private record NoticeImage(long sessionId, int noticeCount) {}

  /** {@code sessionId} is null for a delivery whose taker has expired. */
  private record DeliveryImage(
      @Nullable Long sessionId, DeliveredValue delivery, long number, boolean isLocked) {}

  private record MatchImage(DeliveryImage image, long matchNumber, boolean isAttemptStarted) {}

  private record UnattemptedImage(long valueId, int deliveryCount) {}

  private record RequestImage(
      long sessionId, long sequence, Operation.ChannelOperation operation) {}

  private static final Codec<Long> ID_CODEC = Codec.of(Long.class);
  private static final Codec<ChannelImage> CHANNEL_CODEC = Codec.of(ChannelImage.class);
  private static final Codec<ProgressImage> PROGRESS_CODEC = Codec.of(ProgressImage.class);
  private static final Codec<TakerImage> TAKER_CODEC = Codec.of(TakerImage.class);
  private static final Codec<BufferedValue> VALUE_CODEC = Codec.of(BufferedValue.class);
  private static final Codec<TableImage> TABLE_CODEC = Codec.of(TableImage.class);
  private static final Codec<DelayedValue> DELAYED_CODEC = Codec.of(DelayedValue.class);
  private static final Codec<UnstartedPutImage> UNSTARTED_CODEC = Codec.of(UnstartedPutImage.class);
  private static final Codec<DemandImage> DEMAND_CODEC = Codec.of(DemandImage.class);
  private static final Codec<NoticeImage> NOTICE_CODEC = Codec.of(NoticeImage.class);
  private static final Codec<DeliveryImage> DELIVERY_CODEC = Codec.of(DeliveryImage.class);
  private static final Codec<MatchImage> MATCH_CODEC = Codec.of(MatchImage.class);
  private static final Codec<UnattemptedImage> UNATTEMPTED_CODEC = Codec.of(UnattemptedImage.class);
  private static final Codec<RequestImage> REQUEST_CODEC = Codec.of(RequestImage.class);

  private ChannelSnapshots() {}

  public static void capture(ChannelTable table, SnapshotWriter snapshot) {
    snapshot.add(ID_CODEC, table.lastId);
    snapshot.add(
        TABLE_CODEC,
        new TableImage(
            table.getLogFormatVersion(),
            table.delays.clockMillis,
            List.copyOf(table.arrivalTimes.ranges)));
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
    snapshot.addAll(
        UNSTARTED_CODEC,
        table.delays.unstartedPuts.stream()
            .map(put -> new UnstartedPutImage(put.channel().name, put.id(), put.value()))
            .toList());
    table.stagedPuts.capture(snapshot);
  }

  private static ChannelImage createImage(Channel channel) {
    return new ChannelImage(
        channel.name,
        channel.id,
        channel.buffer,
        channel.isClosed,
        channel.matchCount,
        channel.transactionReservationCount);
  }

  private static TakerImage createImage(Taker taker) {
    List<SubscriptionImage> subscriptions = new ArrayList<>();
    taker.subscriptions.forEach(
        (name, subscription) ->
            subscriptions.add(
                new SubscriptionImage(name, new LongArrayList(subscription.reservations))));
    return new TakerImage(
        taker.sessionId,
        taker.epoch,
        taker.lastDeliveryNumber,
        subscriptions,
        List.copyOf(taker.deletedChannels.keySet()));
  }

  private static void captureContent(Channel channel, SnapshotWriter snapshot) {
    snapshot.addLazily(VALUE_CODEC, channel.values.captureElements());
    List<BufferedValue> returnedValues = new ArrayList<>(channel.returnedValues);
    snapshot.addLazily(
        VALUE_CODEC,
        () -> returnedValues.stream().sorted(Comparator.comparingLong(BufferedValue::id)).toList());
    for (Collection<DelayedValue> heap : List.of(channel.delayedValues, channel.delayedPuts)) {
      List<DelayedValue> delayedValues = new ArrayList<>(heap);
      snapshot.addLazily(
          DELAYED_CODEC, () -> delayedValues.stream().sorted(DelayedValue.ORDER).toList());
    }
    snapshot.addAll(
        NOTICE_CODEC,
        channel.subscriptions.values().stream()
            .filter(subscription -> subscription.getNoticeCount() > 0)
            .map(holder -> new NoticeImage(holder.taker.sessionId, holder.getNoticeCount()))
            .sorted(Comparator.comparingLong(NoticeImage::sessionId))
            .toList());
    List<DemandImage> demands = new ArrayList<>();
    for (Subscription subscription : channel.demandQueue.values()) {
      demands.add(new DemandImage(subscription.taker.sessionId, subscription.getDemand()));
    }
    snapshot.addAll(DEMAND_CODEC, demands);
    List<MatchImage> deliveries = new ArrayList<>();
    for (HeldDelivery held : channel.deliveries.copyEntries()) {
      Long sessionId = held.holder == null ? null : held.holder.taker.sessionId;
      DeliveryImage image = new DeliveryImage(sessionId, held.delivery, held.number, held.isLocked);
      deliveries.add(new MatchImage(image, held.matchNumber, held.isAttemptStarted));
    }
    snapshot.addLazily(
        MATCH_CODEC,
        () ->
            deliveries.stream()
                .sorted(Comparator.comparingLong(match -> match.image().delivery().id().valueId()))
                .toList());
    List<RequestImage> requests = new ArrayList<>();
    for (Set<ParkedRequest> queue :
        List.of(channel.parkedWrites, channel.parkedAwaits, channel.parkedCloses)) {
      for (ParkedRequest request : queue) {
        requests.add(
            new RequestImage(request.session.getId(), request.sequence, request.operation));
      }
    }
    snapshot.addAll(REQUEST_CODEC, requests);
    snapshot.addLazily(VALUE_CODEC, channel.orderingKeys.captureValues());
    snapshot.addAll(
        UNATTEMPTED_CODEC,
        channel.unattemptedCounts.long2IntEntrySet().stream()
            .map(entry -> new UnattemptedImage(entry.getLongKey(), entry.getIntValue()))
            .sorted(Comparator.comparingLong(UnattemptedImage::valueId))
            .toList());
    snapshot.add(
        PROGRESS_CODEC,
        new ProgressImage(channel.hasDueValue, channel.wasDrained, channel.waiterCounts));
  }

  /** Fills the empty {@code table}, whose sessions have been restored. */
  public static void restore(ChannelTable table, SnapshotReader snapshot) throws IOException {
    table.lastId = snapshot.read(ID_CODEC);
    if (snapshot.getFormatVersion() > 1) {
      TableImage image = snapshot.read(TABLE_CODEC);
      table.setLogFormatVersion(image.logFormatVersion());
      table.delays.clockMillis = image.clockMillis();
      table.arrivalTimes.ranges.addAll(image.arrivalRanges());
    }
    for (ChannelImage image : snapshot.readAll(CHANNEL_CODEC)) {
      Channel channel = new Channel(image.name(), image.id(), image.buffer());
      channel.isClosed = image.isClosed();
      channel.matchCount = image.matchCount();
      channel.transactionReservationCount = image.transactionReservationCount();
      table.channels.put(image.name(), channel);
    }
    for (TakerImage image : snapshot.readAll(TAKER_CODEC)) {
      Taker taker = table.getTaker(image.sessionId());
      taker.epoch = image.epoch();
      taker.lastDeliveryNumber = image.lastDeliveryNumber();
      for (ObjectName name : image.deletedChannels()) {
        taker.deletedChannels.put(
            name,
            snapshot.getFormatVersion() > 2
                ? snapshot.read(ID_CODEC)
                : table.getNextSequence(taker.sessionId));
      }
      for (SubscriptionImage subscription : image.subscriptions()) {
        Channel channel = requireNonNull(table.channels.get(subscription.channel()));
        subscription.reservations().forEach(taker.subscribe(channel)::addReservation);
      }
    }
    for (Channel channel : table.channels.values()) {
      restoreContent(table, channel, snapshot);
      if (snapshot.getFormatVersion() > 2) {
        for (UnattemptedImage value : snapshot.readAll(UNATTEMPTED_CODEC)) {
          channel.unattemptedCounts.put(value.valueId(), value.deliveryCount());
        }
        ProgressImage image = snapshot.read(PROGRESS_CODEC);
        table.delays.scheduleChannel(channel, image.hasDueValue());
        channel.wasDrained = image.wasDrained();
        channel.waiterCounts = image.waiterCounts();
      }
    }
    if (snapshot.getFormatVersion() > 1) {
      for (UnstartedPutImage put : snapshot.readAll(UNSTARTED_CODEC)) {
        Channel channel = requireNonNull(table.channels.get(put.channel()));
        table.delays.addUnstartedPut(channel, put.id(), put.value());
      }
    }
    if (snapshot.getFormatVersion() < 3) {
      table.channels.values().forEach(channel -> channel.wasDrained = channel.isDrained());
    } else {
      table.stagedPuts.restore(snapshot);
    }
  }

  /** Counts a value that has joined the queue, and that no ordering key blocks. */
  private static void countUnblockedValue(Channel channel, byte[] value) {
    channel.byteCount += value.length;
    byte[] orderingKey = Envelope.parse(value).orderingKey();
    if (orderingKey != null) {
      channel.orderingKeys.addKey(orderingKey);
    }
  }

  private static void restoreContent(ChannelTable table, Channel channel, SnapshotReader snapshot)
      throws IOException {
    for (Consumer<BufferedValue> addValue :
        List.<Consumer<BufferedValue>>of(channel.values::addLast, channel.returnedValues::add)) {
      for (BufferedValue value : snapshot.readAll(VALUE_CODEC)) {
        addValue.accept(value);
        countUnblockedValue(channel, value.value());
      }
    }
    if (snapshot.getFormatVersion() > 1) {
      for (DelayedValue value : snapshot.readAll(DELAYED_CODEC)) {
        table.delays.addValue(channel, value);
        countUnblockedValue(channel, value.value());
      }
      for (DelayedValue value : snapshot.readAll(DELAYED_CODEC)) {
        table.delays.addPut(channel, value);
        channel.byteCount += value.value().length;
      }
      for (NoticeImage image : snapshot.readAll(NOTICE_CODEC)) {
        channel.subscriptions.get(image.sessionId()).addNotices(image.noticeCount());
      }
    }
    for (DemandImage image : snapshot.readAll(DEMAND_CODEC)) {
      channel.subscriptions.get(image.sessionId()).addDemand(image.demand());
    }
    List<MatchImage> matches =
        snapshot.getFormatVersion() > 2
            ? snapshot.readAll(MATCH_CODEC)
            : snapshot.readAll(DELIVERY_CODEC).stream()
                .map(image -> new MatchImage(image, 0, false))
                .toList();
    for (MatchImage match : matches) {
      DeliveryImage image = match.image();
      HeldDelivery held = new HeldDelivery(image.delivery(), image.number());
      held.isLocked = image.isLocked();
      held.matchNumber = match.matchNumber();
      held.isAttemptStarted = match.isAttemptStarted();
      channel.deliveries.addEntry(held);
      countUnblockedValue(channel, image.delivery().value());
      if (image.sessionId() == null) {
        channel.orphanCount++;
      } else {
        channel.subscriptions.get(image.sessionId().longValue()).addDelivery(held);
      }
    }
    for (RequestImage image : snapshot.readAll(REQUEST_CODEC)) {
      Session session = table.sessions.getSession(image.sessionId());
      ParkedRequest.parkRequest(table, channel, session, image.sequence(), image.operation());
    }
    if (snapshot.getFormatVersion() > 1) {
      for (BufferedValue value : snapshot.readAll(VALUE_CODEC)) {
        byte[] orderingKey = requireNonNull(Envelope.parse(value.value()).orderingKey());
        channel.orderingKeys.blockValue(orderingKey, value);
        channel.byteCount += value.value().length;
      }
    }
  }
}
