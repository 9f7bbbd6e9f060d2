package lockstep.fault.client;

import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.LongStream;
import lockstep.protocol.ObjectName;

/**
 * Keys from {@code firstKey} to below {@code firstKey + count}. Those from {@link #FIRST_REF_KEY}
 * are refs, and the others atoms.
 *
 * @param shards if not empty, only the keys on these shards belong to the set
 */
public record Keys(long firstKey, int count, List<Integer> shards) {
  /** The number of shards of every scenario's cluster. */
  public static final int SHARD_COUNT = 64;

  private static final long FIRST_REF_KEY = 100_000_000;

  public static Keys ofAtoms(int firstIndex, int count) {
    return new Keys(firstIndex, count, List.of());
  }

  public static Keys ofRefs(int firstIndex, int count) {
    return new Keys(FIRST_REF_KEY + firstIndex, count, List.of());
  }

  public static String getObjectName(long key) {
    return (isRef(key) ? "ref/" : "atom/") + key;
  }

  public static String getChannelName(int channel) {
    return "channel/" + channel;
  }

  static boolean isRef(long key) {
    return key >= FIRST_REF_KEY;
  }

  /** Returns the keys of this range that are on {@code selectedShards}. Throws if there is none. */
  public Keys selectShards(List<Integer> selectedShards) {
    Keys selected = new Keys(firstKey, count, selectedShards);
    if (selectedShards.isEmpty() || selected.streamKeys().findAny().isEmpty()) {
      throw new IllegalArgumentException(selected + " has no key");
    }
    return selected;
  }

  LongStream streamKeys() {
    return LongStream.range(firstKey, firstKey + count).filter(this::isOnSelectedShard);
  }

  long drawKey() {
    long key;
    do {
      key = firstKey + ThreadLocalRandom.current().nextInt(count);
    } while (!isOnSelectedShard(key));
    return key;
  }

  private boolean isOnSelectedShard(long key) {
    return shards.isEmpty()
        || shards.contains(ObjectName.of(getObjectName(key)).getShard(SHARD_COUNT));
  }
}
