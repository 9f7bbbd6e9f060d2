package lockstep.shard.transaction;

import java.util.ArrayList;
import lockstep.shard.channel.ChannelTable;
import lockstep.wire.Codec;
import java.util.HashMap;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.channel.Reservation;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import static java.util.Objects.requireNonNull;

/**
 * The puts of committed transactions that are not in their channels yet, because a transaction with
 * a lower position may still put there.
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

    /** The last held put of an attempt has been appended. */
    void onAppended(int coordinator, long attemptId);
  }

  private record AttemptKey(int coordinator, long attemptId) {}

  private static final Codec<Puts> PUTS_CODEC = Codec.of(Puts.class);

  private final ChannelTable channels;

  /** Each list is ordered by position, and then by the coordinator's log. */
  private final Map<ObjectName, List<Puts>> putsByChannel = new LinkedHashMap<>();

  private final Map<AttemptKey, Integer> channelCounts = new HashMap<>();
  private long byteCount;
  private Listener listener = Listener.NONE;

  public HeldPuts(ChannelTable channels) {
    this.channels = channels;
  }

  public void setListener(Listener listener) {
    this.listener = listener;
  }

  public List<ObjectName> copyChannels() {
    return List.copyOf(putsByChannel.keySet());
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

  /** Returns whether {@link #appendPuts} would append a value. */
  public boolean hasPutsUpTo(ObjectName channel, long position) {
    List<Puts> queue = putsByChannel.get(channel);
    return queue != null && queue.get(0).position() <= position;
  }

  void addPuts(Puts puts) {
    List<Puts> queue =
        putsByChannel.computeIfAbsent(puts.reservation().channel(), unused -> new ArrayList<>(1));
    int index = queue.size();
    while (index > 0 && queue.get(index - 1).position() > puts.position()) {
      index--;
    }
    queue.add(index, puts);
    channelCounts.merge(new AttemptKey(puts.coordinator(), puts.attemptId()), 1, Integer::sum);
    puts.values().forEach(value -> byteCount += value.length);
  }

  /** Appends the held puts of {@code channel} whose position is at most {@code position}. */
  public void appendPuts(ObjectName channel, long position) {
    List<Puts> queue = requireNonNull(putsByChannel.get(channel), "held puts");
    int count = 0;
    for (; count < queue.size() && queue.get(count).position() <= position; count++) {
      Puts puts = queue.get(count);
      for (byte[] value : puts.values()) {
        channels.putValue(channel, value, puts.reservation());
        byteCount -= value.length;
      }
      channels.endReservation(puts.reservation());
      AttemptKey key = new AttemptKey(puts.coordinator(), puts.attemptId());
      if (channelCounts.merge(key, -1, Integer::sum) == 0) {
        channelCounts.remove(key);
        listener.onAppended(puts.coordinator(), puts.attemptId());
      }
    }
    queue.subList(0, count).clear();
    if (queue.isEmpty()) {
      putsByChannel.remove(channel);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(PUTS_CODEC, putsByChannel.values().stream().flatMap(List::stream).toList());
  }

  public void restore(SnapshotReader snapshot) throws IOException {
    if (snapshot.getFormatVersion() > 1) {
      snapshot.readAll(PUTS_CODEC).forEach(this::addPuts);
    }
  }
}
