package lockstep.shard.channel;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.protocol.ObjectName;
import lockstep.shard.snapshot.SnapshotReader;
import lockstep.shard.snapshot.SnapshotWriter;
import lockstep.wire.Codec;

/** The values in unbuffered channels whose transactions get no result until they are taken. */
public final class UntakenPuts {
  /** The first value that an attempt has put on {@code channel}. */
  public record Put(int coordinator, long attemptId, ObjectName channel, long valueId) {}

  private static final Codec<Put> CODEC = Codec.of(Put.class);

  private final ChannelTable table;

  /** Each queue is ordered by value id, and is not empty. */
  private final Map<ObjectName, ArrayDeque<Put>> putsByChannel = new LinkedHashMap<>();

  private Consumer<Put> onRemoved = put -> {};

  UntakenPuts(ChannelTable table) {
    this.table = table;
  }

  /** {@code listener} gets each put whose value was taken, or whose channel was deleted. */
  public void setListener(Consumer<Put> listener) {
    onRemoved = listener;
  }

  /** Returns false unless the value that {@code put} has just appended waits for a taker. */
  public boolean tryAddPut(Put put) {
    Channel channel = table.channels.get(put.channel);
    if (table.getLogFormatVersion() < 3
        || channel == null
        || !channel.isUnbuffered()
        || channel.getFirstId() > put.valueId) {
      return false;
    }
    addPut(put);
    return true;
  }

  private void addPut(Put put) {
    putsByChannel.computeIfAbsent(put.channel, unused -> new ArrayDeque<>(1)).add(put);
  }

  /** Removes the puts on {@code channel} whose value ids are below {@code firstId}. */
  void removePutsBelow(ObjectName channel, long firstId) {
    ArrayDeque<Put> puts = putsByChannel.get(channel);
    if (puts == null) {
      return;
    }
    while (!puts.isEmpty() && puts.element().valueId < firstId) {
      onRemoved.accept(puts.remove());
    }
    if (puts.isEmpty()) {
      putsByChannel.remove(channel);
    }
  }

  /** Ends every wait. The values stay in their channels. */
  public void removeAllPuts() {
    for (ObjectName channel : List.copyOf(putsByChannel.keySet())) {
      removePutsBelow(channel, Long.MAX_VALUE);
    }
  }

  public void capture(SnapshotWriter snapshot) {
    snapshot.addAll(CODEC, putsByChannel.values().stream().flatMap(ArrayDeque::stream).toList());
  }

  public void restore(SnapshotReader snapshot, Consumer<Put> onAdded) throws IOException {
    snapshot.readAll(CODEC).forEach(onAdded.andThen(this::addPut));
  }
}
