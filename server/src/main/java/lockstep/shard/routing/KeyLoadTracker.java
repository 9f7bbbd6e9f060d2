package lockstep.shard.routing;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * Counts the attempts on the keys of one shard. A key is <em>busy</em> if a change of coordinator
 * for each attempt would take a noticeable share of its time, and <em>shared</em> if that holds for
 * the attempts that have another busy key. See journal/key-routing.md.
 */
public final class KeyLoadTracker {
  public static final long DECAY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** With this, no measurement moves a key more often than about every 4 s. */
  static final int MIN_POOLED_DECAY_COUNT = 16;

  /** A count decays so that it covers about {@link #WINDOW_SECONDS}. */
  private static final float DECAY_FACTOR = 0.875f;

  private static final float WINDOW_SECONDS = 2;
  private static final int DECAYS_PER_FILTER_DECAY = 4;

  /** The share of its time in hand-over from which a key is busy. */
  private static final float BUSY_TIME_SHARE = 0.05f;

  /** The shares of its time, and of its attempts, from which a key is shared. */
  private static final float SHARED_TIME_SHARE = 0.2f;

  private static final float SHARED_ATTEMPT_SHARE = 0.25f;

  /** Lower counts are mostly noise. */
  private static final float MIN_BUSY_COUNT = 5;

  private static final float MIN_SHARED_COUNT = 8;

  /** A hand-over takes two commits and a round trip. */
  private static final int COMMITS_PER_HANDOVER = 3;

  private static final int MAX_TRACKED_KEYS = 4096;

  private final int shard;
  private final RepetitionFilter filter;
  private final Map<ObjectName, KeyLoad> objects = new LinkedHashMap<>();
  private final Map<ObjectName, KeyLoad> putKeys = new LinkedHashMap<>();
  private int decayCount;

  /** Follows the median duration of a grant, which includes the queueing delays of busy servers. */
  private long grantNanos;

  /** The count at which hand-overs would take all the time of a key. */
  private float saturatingCount = Float.MAX_VALUE;

  public KeyLoadTracker(int shard, int shardCount) {
    this.shard = shard;
    filter = new RepetitionFilter(shardCount);
  }

  /** Counts an attempt of {@code coordinator} on the keys and put keys of {@code part}. */
  public void countAttempt(Footprint part, RouteBasis basis, int coordinator) {
    for (int index = 0; index < part.keys().size(); index++) {
      countUse(part.keys().get(index), false, basis, coordinator);
    }
    for (int index = 0; index < part.putChannels().size(); index++) {
      countUse(part.putChannels().get(index), true, basis, coordinator);
    }
  }

  private void countUse(ObjectName name, boolean isPutKey, RouteBasis basis, int coordinator) {
    KeyLoad load = filter.mayBeTracked(name) ? findLoad(name, isPutKey) : null;
    if (load == null) {
      if (!filter.countUse(name) || objects.size() + putKeys.size() >= MAX_TRACKED_KEYS) {
        return;
      }
      load = getLoad(name, isPutKey);
    }
    load.count++;
    if (basis == RouteBasis.POOL) {
      load.sharedCount++;
    } else if (basis == RouteBasis.SEVERAL_OWNERS) {
      // A partner of one hub always has the same coordinator, and gains nothing from a move.
      load.sharedCount += coordinator != shard && coordinator == load.lastCoordinator ? 0 : 1;
      load.lastCoordinator = coordinator;
    }
  }

  public @Nullable KeyLoad findLoad(ObjectName name, boolean isPutKey) {
    return (isPutKey ? putKeys : objects).get(name);
  }

  public KeyLoad getLoad(ObjectName name, boolean isPutKey) {
    filter.markTracked(name);
    return (isPutKey ? putKeys : objects)
        .computeIfAbsent(name, unused -> new KeyLoad(name, isPutKey));
  }

  /** Continues from what the previous owner or leader has announced for {@code key}. */
  public KeyLoad inheritKey(BusyKey key) {
    KeyLoad load = getLoad(key.name(), key.isPutKey());
    load.count = Math.max(load.count, key.count());
    load.sharedCount = Math.max(load.sharedCount, key.sharedCount());
    return load;
  }

  public void removeLoad(KeyLoad load) {
    (load.isPutKey ? putKeys : objects).remove(load.name);
  }

  public void recordGrantDuration(long durationNanos) {
    long maxStepNanos = grantNanos / 256 + 1000;
    grantNanos += Math.max(-maxStepNanos, Math.min(durationNanos - grantNanos, maxStepNanos));
  }

  /** Decays the counts, and returns the loads that are announced or busy, the highest first. */
  public List<KeyLoad> decayLoads(long commitNanos) {
    saturatingCount =
        WINDOW_SECONDS * 1e9f / Math.max(grantNanos, COMMITS_PER_HANDOVER * commitNanos);
    // The estimate must not outlive the last grant.
    grantNanos -= grantNanos / 16;
    if (++decayCount % DECAYS_PER_FILTER_DECAY == 0) {
      filter.decayCounts();
      objects.keySet().forEach(filter::markTracked);
      putKeys.keySet().forEach(filter::markTracked);
    }
    List<KeyLoad> candidates = new ArrayList<>();
    decayLoads(objects, candidates);
    decayLoads(putKeys, candidates);
    candidates.sort((first, second) -> Float.compare(second.count, first.count));
    return candidates;
  }

  private void decayLoads(Map<ObjectName, KeyLoad> loads, List<KeyLoad> candidates) {
    for (Iterator<KeyLoad> iterator = loads.values().iterator(); iterator.hasNext(); ) {
      KeyLoad load = iterator.next();
      load.count *= DECAY_FACTOR;
      load.sharedCount *= DECAY_FACTOR;
      load.minPooledDecayCount = Math.max(0, load.minPooledDecayCount - 1);
      if (load.announced != null || isBusy(load)) {
        candidates.add(load);
      } else if (load.count < RepetitionFilter.THRESHOLD - 1) {
        iterator.remove();
      }
    }
  }

  /** A threshold that a key has passed counts half, so that keys near it do not alternate. */
  public boolean isBusy(KeyLoad load) {
    float threshold = Math.max(MIN_BUSY_COUNT, BUSY_TIME_SHARE * saturatingCount);
    return load.count >= (load.announced == null ? threshold : threshold / 2);
  }

  /** Returns whether {@code load}, for which several coordinators wait, is more than noise. */
  public static boolean isSignificant(KeyLoad load) {
    return load.count >= MIN_BUSY_COUNT;
  }

  /**
   * A pooled key stays shared until its own rate falls. Pooling shortens the hand-overs, and a pool
   * measures others than the home did, so a threshold alone would send the key back and forth.
   */
  public boolean isShared(KeyLoad load) {
    float minCount = Math.max(MIN_SHARED_COUNT, SHARED_TIME_SHARE * saturatingCount);
    if (!load.isPooled()) {
      return load.sharedCount >= Math.max(minCount, SHARED_ATTEMPT_SHARE * load.count);
    }
    float passedCount = Math.min(minCount, Math.max(MIN_SHARED_COUNT, load.initialSharedCount));
    return load.sharedCount >= Math.max(passedCount / 3, SHARED_ATTEMPT_SHARE * load.count / 2);
  }
}
