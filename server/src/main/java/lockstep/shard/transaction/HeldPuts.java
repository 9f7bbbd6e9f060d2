package lockstep.shard.transaction;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.channel.Reservation;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/**
 * Appends the puts of transactions to their channels in the order of their positions. It holds a
 * put while a claim on its channel may still get a lower position.
 */
public final class HeldPuts {
  /** The puts of one attempt on the channel of {@code reservation}, whose room they keep. */
  public record Puts(
      int coordinator,
      long attemptId,
      long position,
      Reservation reservation,
      List<byte[]> values) {}

  /** Observes appends. It must not change the state. */
  public interface Listener {
    Listener NONE = (coordinator, attemptId) -> {};

    /** The last put of an attempt on this shard has been appended. */
    void onAppended(int coordinator, long attemptId);
  }

  private record AttemptKey(int coordinator, long attemptId) {}

  /** Exists while the channel has a claim or a held put. */
  private static final class ChannelOrder {
    /** The number of claims with each lowest position. */
    final TreeMap<Long, Integer> claimCounts = new TreeMap<>();

    final TreeMap<Long, Puts> putsByPosition = new TreeMap<>();
  }

  private static final Codec<Puts> PUTS_CODEC = Codec.of(Puts.class);

  private final ChannelTable channels;
  private final Map<ObjectName, ChannelOrder> orders = new HashMap<>();
  private final Map<AttemptKey, Integer> channelCounts = new HashMap<>();
  private long byteCount;
  private Listener listener = Listener.NONE;

  public HeldPuts(ChannelTable channels) {
    this.channels = channels;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public int getAttemptCount() {
    return channelCounts.size();
  }

  public long getByteCount() {
    return byteCount;
  }

  public boolean hasPuts(int coordinator, long attemptId) {
    return channelCounts.containsKey(new AttemptKey(coordinator, attemptId));
  }

  /** Returns whether a claim may put on {@code channel}. */
  public boolean hasClaims(ObjectName channel) {
    return orders.containsKey(channel);
  }

  /** Makes the puts above the lowest position of {@code claim} wait for its end. */
  void addClaim(Claim claim) {
    List<ObjectName> names = claim.footprint.putChannels();
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).isTopicName()) {
        continue;
      }
      ChannelOrder order = getOrder(names.get(index));
      order.claimCounts.merge(claim.getLowestPosition(), 1, Integer::sum);
    }
  }

  void removeClaim(Claim claim) {
    List<ObjectName> names = claim.footprint.putChannels();
    for (int index = 0; index < names.size(); index++) {
      if (names.get(index).isTopicName()) {
        continue;
      }
      ChannelOrder order = getOrder(names.get(index));
      order.claimCounts.computeIfPresent(
          claim.getLowestPosition(), (unused, count) -> count == 1 ? null : count - 1);
      appendPuts(names.get(index));
    }
  }

  /** Holds {@code puts} at least until the next {@link #appendPuts} on their channel. */
  public void addPuts(Puts puts) {
    TreeMap<Long, Puts> queue = getOrder(puts.reservation().channel()).putsByPosition;
    long position = puts.position();
    // Only a forced recovery can repeat a position.
    while (queue.putIfAbsent(position, puts) != null) {
      position++;
    }
    channelCounts.merge(new AttemptKey(puts.coordinator(), puts.attemptId()), 1, Integer::sum);
    puts.values().forEach(value -> byteCount += value.length);
  }

  /** Appends the puts that no claim on {@code channel} can precede. */
  void appendPuts(ObjectName channel) {
    ChannelOrder order = getOrder(channel);
    long limit = order.claimCounts.isEmpty() ? Long.MAX_VALUE : order.claimCounts.firstKey();
    while (!order.putsByPosition.isEmpty() && order.putsByPosition.firstKey() <= limit) {
      Puts puts = order.putsByPosition.pollFirstEntry().getValue();
      for (byte[] value : puts.values()) {
        channels.putValue(puts.reservation(), value);
        byteCount -= value.length;
      }
      channels.endReservation(puts.reservation());
      removePendingChannel(puts.coordinator(), puts.attemptId());
    }
    if (order.claimCounts.isEmpty()) {
      orders.remove(channel);
    }
  }

  private void removePendingChannel(int coordinator, long attemptId) {
    AttemptKey key = new AttemptKey(coordinator, attemptId);
    if (channelCounts.merge(key, -1, Integer::sum) == 0) {
      channelCounts.remove(key);
      listener.onAppended(coordinator, attemptId);
    }
  }

  private ChannelOrder getOrder(ObjectName channel) {
    return orders.computeIfAbsent(channel, unused -> new ChannelOrder());
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(
        PUTS_CODEC,
        new TreeMap<>(orders)
            .values().stream().flatMap(order -> order.putsByPosition.values().stream()).toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    snapshot.readAll(PUTS_CODEC).forEach(this::addPuts);
  }
}
