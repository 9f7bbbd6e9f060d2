package lockstep.shard.ordering;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Finds the busy keys of this shard, and their affinities. A key is busy if a change of coordinator
 * for each of its attempts would take a noticeable share of its time. It follows a heavier key if
 * that holds for the attempts that it shares with other busy keys.
 */
public final class KeyLoadTracker {
  private static final long DECAY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final float DECAY_FACTOR = 0.75f;
  private static final float WEIGHT_DECAY_FACTOR = 0.95f;
  private static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The share of its time in hand-over from which a key is busy, or follows another. */
  private static final float BUSY_SHARE = 0.05f;

  /** Lower loads are mostly noise. */
  private static final float MIN_LOAD = 2f;

  private static final float MIN_TRACKED_LOAD = 0.6f;

  /** A hand-over takes two commits and a round trip. */
  private static final int COMMITS_PER_HANDOVER = 3;

  private static final int MAX_TRACKED_KEYS = 8192;
  private static final int MAX_BUSY_KEYS_PER_CLUSTER = 4096;
  private static final int MIN_BUSY_KEY_LIMIT = 16;

  /** The counts decay so that they approximate attempts per second. */
  private static final class Load {
    final ObjectName name;
    float count;

    /** Counts the attempts that have another busy key. */
    float sharedCount;

    /** The strongest affinity of those attempts. */
    @Nullable Affinity partner;

    @Nullable Affinity announced;

    /** The coordinator that the other shards were last told, which can lag {@link #announced}. */
    int publishedCoordinator = -1;

    Load(ObjectName name) {
      this.name = name;
    }
  }

  private final int shard;
  private final int maxBusyCount;
  private final Map<ObjectName, Load> loads = new LinkedHashMap<>();
  private List<BusyKey> busyKeys = List.of();

  /** Counts the attempts that this shard coordinates because of a busy key. */
  private float groupCount;

  /** The recent peak of {@link #groupCount}, which outlasts a failover. */
  private float groupWeight;

  private int urgentCount;
  private long lastDecayNanos;
  private long lastRefreshNanos;

  /** Follows the median duration of a grant, which includes the queueing delays of busy servers. */
  private long grantNanos;

  public KeyLoadTracker(int shard, int shardCount, long nowNanos) {
    this.shard = shard;
    maxBusyCount = Math.max(MIN_BUSY_KEY_LIMIT, MAX_BUSY_KEYS_PER_CLUSTER / shardCount);
    lastDecayNanos = nowNanos;
    lastRefreshNanos = nowNanos;
  }

  /** Returns the keys that the last {@link #update} found. */
  public List<BusyKey> getBusyKeys() {
    return busyKeys;
  }

  /** Counts an attempt on {@code name}; {@code partner} is present if it has several busy keys. */
  public void countAttempt(ObjectName name, @Nullable Affinity partner) {
    Load load =
        loads.size() < MAX_TRACKED_KEYS ? loads.computeIfAbsent(name, Load::new) : loads.get(name);
    if (load != null) {
      load.count++;
      if (partner != null) {
        load.sharedCount++;
        load.partner = partner.selectStronger(load.partner);
      }
    }
  }

  public void countCoordination() {
    groupCount++;
  }

  /** Continues from what an earlier leader of this shard announced, unless the key is known. */
  public void inheritKey(BusyKey key) {
    Load load = loads.computeIfAbsent(key.name(), Load::new);
    if (load.announced == null) {
      load.announced = key.affinity();
      load.publishedCoordinator = key.affinity().coordinator();
      load.count = Math.max(load.count, key.attemptsPerSecond());
      if (key.affinity().coordinator() != shard
          || key.affinity().weight() > key.attemptsPerSecond()) {
        load.partner = key.affinity();
        load.sharedCount = load.count;
      }
      if (key.affinity().coordinator() == shard) {
        groupWeight = Math.max(groupWeight, key.affinity().weight());
      }
    }
  }

  public void recordGrantDuration(long durationNanos) {
    long maxStepNanos = grantNanos / 256 + 1000;
    grantNanos += Math.max(-maxStepNanos, Math.min(durationNanos - grantNanos, maxStepNanos));
  }

  /**
   * Returns what to announce at once for {@code name}, for which several coordinators wait, or null
   * if its affinity stays.
   */
  public @Nullable BusyKey handleCongestion(ObjectName name, long reading) {
    Load load = loads.get(name);
    if (load == null || urgentCount >= maxBusyCount) {
      return null;
    }
    Affinity affinity = selectAffinity(load, true, reading);
    if (load.announced != null && load.publishedCoordinator == affinity.coordinator()) {
      return null;
    }
    urgentCount++;
    load.announced = affinity;
    load.publishedCoordinator = affinity.coordinator();
    return new BusyKey(name, Math.round(load.count), affinity);
  }

  /** Decays the loads when that is due, and returns the keys to announce. */
  public List<BusyKey> update(
      long nowNanos, long reading, long commitNanos, IntPredicate isReachable) {
    if (nowNanos - lastDecayNanos < DECAY_INTERVAL_NANOS) {
      return List.of();
    }
    lastDecayNanos = nowNanos;
    urgentCount = 0;
    groupWeight = Math.max(groupCount, groupWeight * WEIGHT_DECAY_FACTOR);
    groupCount *= DECAY_FACTOR;
    float handoverSeconds = Math.max(grantNanos, COMMITS_PER_HANDOVER * commitNanos) / 1e9f;
    // The estimate must not outlive the last grant.
    grantNanos -= grantNanos / 16;
    List<Load> busyLoads = new ArrayList<>();
    for (Load load : loads.values()) {
      if (load.partner != null
          && (load.partner.isExpired(reading) || !isReachable.test(load.partner.coordinator()))) {
        load.partner = null;
      }
      if (exceedsShare(load.count, handoverSeconds, load.announced != null)) {
        busyLoads.add(load);
      } else {
        load.announced = null;
      }
    }
    busyLoads.sort(Comparator.comparingDouble(load -> -load.count));
    boolean hasChanged = selectBusyKeys(busyLoads, handoverSeconds, reading);
    loads.values().removeIf(KeyLoadTracker::decayLoad);
    if (!hasChanged && nowNanos - lastRefreshNanos < REFRESH_INTERVAL_NANOS) {
      return List.of();
    }
    lastRefreshNanos = nowNanos;
    for (Load load : loads.values()) {
      load.publishedCoordinator = load.announced == null ? -1 : load.announced.coordinator();
    }
    return busyKeys;
  }

  /** Returns whether the coordinator of a key that is far over the threshold has changed. */
  private boolean selectBusyKeys(List<Load> busyLoads, float handoverSeconds, long reading) {
    boolean hasChanged = false;
    busyKeys = new ArrayList<>();
    for (Load load : busyLoads) {
      Affinity previous = load.announced;
      if (busyKeys.size() >= maxBusyCount) {
        load.announced = null;
      } else {
        boolean isFollowing = previous != null && previous.coordinator() != shard;
        load.announced =
            selectAffinity(
                load, exceedsShare(load.sharedCount, handoverSeconds, isFollowing), reading);
        busyKeys.add(new BusyKey(load.name, Math.round(load.count), load.announced));
        hasChanged |=
            load.count * handoverSeconds > 4 * BUSY_SHARE
                && load.publishedCoordinator != load.announced.coordinator();
      }
    }
    return hasChanged;
  }

  /** A threshold that {@code wasExceeded} counts half, so that keys near it do not alternate. */
  private static boolean exceedsShare(float count, float handoverSeconds, boolean wasExceeded) {
    float weighted = wasExceeded ? 2 * count : count;
    return weighted >= MIN_LOAD && weighted * handoverSeconds >= BUSY_SHARE;
  }

  /**
   * A key that {@code isShared} has the weight of its whole group, so a group that has won keeps
   * winning. Only published weights are compared, so that two shards cannot follow each other.
   */
  private Affinity selectAffinity(Load load, boolean isShared, long reading) {
    int keyWeight = Math.round(load.count);
    Affinity partner = load.partner;
    if (!isShared || partner == null) {
      return new Affinity(shard, keyWeight, reading);
    }
    Affinity previous = load.announced;
    boolean wasLocal = previous != null && previous.coordinator() == shard;
    Affinity own =
        previous != null && wasLocal ? previous : new Affinity(shard, keyWeight, reading);
    return partner.selectStronger(own).coordinator() != shard
        ? partner
        : new Affinity(shard, Math.max(keyWeight, Math.round(groupWeight)), reading);
  }

  /** Returns whether {@code load} has become too low to track. */
  private static boolean decayLoad(Load load) {
    load.count *= DECAY_FACTOR;
    load.sharedCount *= DECAY_FACTOR;
    return load.count < MIN_TRACKED_LOAD;
  }
}
