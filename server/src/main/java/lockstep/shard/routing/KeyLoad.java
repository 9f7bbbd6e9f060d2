package lockstep.shard.routing;

import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The recent attempts on one key of this shard. The fields mean what those of {@link BusyKey} do.
 */
public final class KeyLoad {
  public final ObjectName name;
  public final boolean isPutKey;

  float count = RepetitionFilter.THRESHOLD - 1;
  float sharedCount;

  /** The coordinator of the last attempt that had another busy key. */
  int lastCoordinator = -1;

  /** The {@link #sharedCount} with which the key entered its pool. */
  float initialSharedCount;

  /** For how many further decays it {@link #isNewInPool}. */
  int minPooledDecayCount;

  /** What the servers were last told, or null if the key is not in their tables. */
  @Nullable BusyKey announced;

  KeyLoad(ObjectName name, boolean isPutKey) {
    this.name = name;
    this.isPutKey = isPutKey;
  }

  public int getCount() {
    return Math.round(count);
  }

  public @Nullable BusyKey getAnnounced() {
    return announced;
  }

  public boolean isPooled() {
    return announced != null && announced.isPooled();
  }

  /** Returns whether the key must stay in its pool, whatever its counts. */
  public boolean isNewInPool() {
    return minPooledDecayCount > 0;
  }

  /** Returns whether the announcement names another shard or role, or a count that is far off. */
  public boolean isOutdated(int shard, boolean isPooled) {
    return announced == null
        || announced.shard() != shard
        || announced.isPooled() != isPooled
        || count > 2 * announced.count() + 1
        || count < announced.count() / 2f;
  }

  /** Returns the announcement that {@code shard} should coordinate the key, and remembers it. */
  public BusyKey announceKey(int shard, boolean isPooled) {
    BusyKey key = new BusyKey(name, isPutKey, shard, isPooled, getCount(), Math.round(sharedCount));
    if (isPooled && !isPooled()) {
      initialSharedCount = sharedCount;
      minPooledDecayCount = KeyLoadTracker.MIN_POOLED_DECAY_COUNT;
    }
    announced = key;
    return key;
  }

  /** Returns the announcement that the key, at {@code home}, is no longer busy. */
  public BusyKey announceRemoval(int home) {
    announced = null;
    return new BusyKey(name, isPutKey, home, false, 0, 0);
  }
}
