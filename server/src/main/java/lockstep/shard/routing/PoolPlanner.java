package lockstep.shard.routing;

import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Divides the pooled keys among as few pools as their CPU allows, the busiest first. Each pool
 * limits its own number of keys by its own utilization. Every owner derives the same assignment
 * from those limits and the {@link KeyTable}, so no server plans for the others.
 */
public final class PoolPlanner {
  public static final int NO_POOL = -1;

  /** Above this a pool gives keys to the next, if a later one is less than half as busy. */
  private static final int OVERLOADED_PERCENT = 90;

  /** What a pool aims at when it does so. Above it, one without keys takes none. */
  private static final int TARGET_PERCENT = 70;

  /** Below this a pool takes keys back. */
  private static final int UNDERLOADED_PERCENT = 55;

  /** By this factor a count must pass the boundary between two pools before its key moves. */
  private static final float BOUNDARY_MARGIN = 1.5f;

  /** A key with another busy key in more of its attempts, as in a pair, starts no pool. */
  private static final float MAX_DIVISIBLE_SHARE = 0.9f;

  private final KeyTable table;

  /** By pool, the lowest count of its keys. */
  private final float[] minCounts;

  /** The busiest first. */
  private List<BusyKey> pooledKeys = List.of();

  public PoolPlanner(KeyTable table, int poolCount) {
    this.table = table;
    minCounts = new float[poolCount];
  }

  public List<BusyKey> getPooledKeys() {
    return pooledKeys;
  }

  /** Reads the pooled keys from the table, and divides them among the pools that are available. */
  public void updatePlan(IntPredicate isAvailable) {
    pooledKeys =
        table.listKeys(BusyKey::isPooled).stream()
            .sorted(Comparator.comparingInt(BusyKey::count).reversed())
            .toList();
    long endIndex = 0;
    for (int pool = 0; pool < minCounts.length; pool++) {
      int maxKeyCount = isAvailable.test(pool) ? table.getPoolStatus(pool).maxKeyCount() : 0;
      endIndex += maxKeyCount;
      if (maxKeyCount == 0) {
        minCounts[pool] = Float.POSITIVE_INFINITY;
      } else {
        minCounts[pool] =
            endIndex > pooledKeys.size() ? 0 : pooledKeys.get((int) endIndex - 1).count();
      }
    }
  }

  /** Returns the pool for a key with {@code count}, which is in {@code presentPool} or in none. */
  public int selectPool(int count, int presentPool) {
    for (int pool = 0; pool < minCounts.length; pool++) {
      float minCount = minCounts[pool];
      if (pool == presentPool) {
        minCount /= BOUNDARY_MARGIN;
      } else if (pool < presentPool) {
        minCount *= BOUNDARY_MARGIN;
      }
      if (count >= minCount) {
        return pool;
      }
    }
    return presentPool;
  }

  /** Returns the next status of {@code pool}, whose present keys have caused its utilization. */
  public PoolStatus computeStatus(int pool, int utilizationPercent) {
    PoolStatus previous = table.getPoolStatus(pool);
    int maxKeyCount = previous.maxKeyCount();
    // Within two measurements the other pools have announced the same rise of the load.
    int sustainedPercent = Math.min(utilizationPercent, previous.utilizationPercent());
    List<BusyKey> keys = pooledKeys.stream().filter(key -> key.shard() == pool).toList();
    boolean canGiveKeys =
        IntStream.range(pool + 1, minCounts.length)
            .anyMatch(
                later -> 2 * table.getPoolStatus(later).utilizationPercent() < sustainedPercent);
    if (utilizationPercent < UNDERLOADED_PERCENT) {
      maxKeyCount = maxKeyCount > pooledKeys.size() ? PoolStatus.UNLIMITED : 2 * maxKeyCount + 1;
    } else if (canGiveKeys && keys.isEmpty() && sustainedPercent > TARGET_PERCENT) {
      maxKeyCount = 0;
    } else if (canGiveKeys && sustainedPercent > OVERLOADED_PERCENT) {
      maxKeyCount = Math.min(maxKeyCount, countRetainedKeys(keys, utilizationPercent));
    }
    return new PoolStatus(utilizationPercent, maxKeyCount);
  }

  /** Returns how many of {@code keys} fit the target, or no limit if they cannot be divided. */
  private static int countRetainedKeys(List<BusyKey> keys, int utilizationPercent) {
    long budget =
        keys.stream().mapToLong(BusyKey::count).sum() * TARGET_PERCENT / utilizationPercent;
    for (int index = 0; index < keys.size(); index++) {
      BusyKey key = keys.get(index);
      budget -= key.count();
      if (budget < 0 && index > 0 && key.sharedCount() < MAX_DIVISIBLE_SHARE * key.count()) {
        return index;
      }
    }
    return PoolStatus.UNLIMITED;
  }
}
