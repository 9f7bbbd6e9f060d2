package lockstep.shard.ordering;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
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
 *
 * <p>Every announcement goes to all shards, so only changes are announced, and rare refreshes.
 */
public final class KeyLoadTracker {
  public static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(5).toNanos();

  private static final long DECAY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** A count decays so that it covers about {@link #WINDOW_SECONDS}. */
  private static final float DECAY_FACTOR = 0.875f;

  private static final float WINDOW_SECONDS = 2;
  private static final float WEIGHT_DECAY_FACTOR = 0.95f;

  /** Changes of keys near the threshold are collected for this many decays. */
  private static final int DECAYS_PER_ROUND = 4;

  /** The share of its time in hand-over from which a key is busy, or follows another. */
  private static final float BUSY_SHARE = 0.05f;

  /**
   * Following moves all attempts of a key to one shard, so its threshold grows with the attempts
   * that move per shared one, up to this factor. See journal/transaction-cost.md.
   */
  private static final float MAX_FOLLOWING_COST = 6;

  /** The share from which a change does not wait for the end of the round. */
  private static final float URGENT_SHARE = 0.5f;

  /** Lower counts are mostly noise. */
  private static final float MIN_COUNT = 5;

  /** A hand-over takes two commits and a round trip. */
  private static final int COMMITS_PER_HANDOVER = 3;

  private static final int MAX_TRACKED_KEYS = 4096;
  private static final int MAX_BUSY_KEYS_PER_CLUSTER = 2048;
  private static final int MIN_BUSY_KEY_LIMIT = 16;
  private static final int MAX_CONGESTIONS_PER_DECAY = 2;

  private static final class Load {
    final ObjectName name;
    float count = RepetitionFilter.THRESHOLD - 1;

    /** Counts the attempts that have another busy key. */
    float sharedCount;

    /** The strongest affinity of those attempts. */
    @Nullable Affinity partner;

    /** What the other shards were last told, or null if the key is not busy for them. */
    @Nullable Affinity announced;

    Load(ObjectName name) {
      this.name = name;
    }
  }

  private final int shard;
  private final int maxBusyCount;
  private final RepetitionFilter filter;
  private final Map<ObjectName, Load> loads = new LinkedHashMap<>();

  /** Counts the attempts that this shard coordinates because of a busy key. */
  private float groupCount;

  /** The recent peak of {@link #groupCount}, which outlasts a failover. */
  private float groupWeight;

  private int congestionCount;
  private int decayCount;
  private long lastDecayNanos;
  private long lastRefreshNanos;

  /** Follows the median duration of a grant, which includes the queueing delays of busy servers. */
  private long grantNanos;

  public KeyLoadTracker(int shard, int shardCount, long nowNanos) {
    this.shard = shard;
    maxBusyCount = Math.max(MIN_BUSY_KEY_LIMIT, MAX_BUSY_KEYS_PER_CLUSTER / shardCount);
    filter = new RepetitionFilter(shardCount);
    lastDecayNanos = nowNanos;
    // The first refresh is early, because the inherited announcements are about to expire.
    lastRefreshNanos = nowNanos - REFRESH_INTERVAL_NANOS;
  }

  /** Counts an attempt on {@code name}; {@code partner} is present if it has several busy keys. */
  public void countAttempt(ObjectName name, @Nullable Affinity partner) {
    Load load = loads.get(name);
    if (load == null && filter.countUse(name) && loads.size() < MAX_TRACKED_KEYS) {
      load = loads.computeIfAbsent(name, Load::new);
    }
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
    Affinity affinity = key.affinity();
    if (load.announced != null || affinity == null) {
      return;
    }
    load.announced = affinity;
    load.count = Math.max(load.count, key.attemptCount());
    if (affinity.coordinator() != shard || affinity.weight() > key.attemptCount()) {
      load.partner = affinity;
      load.sharedCount = load.count;
    }
    if (affinity.coordinator() == shard) {
      groupWeight = Math.max(groupWeight, affinity.weight());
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
    Load load = congestionCount < MAX_CONGESTIONS_PER_DECAY ? loads.get(name) : null;
    if (load == null || load.count < MIN_COUNT) {
      return null;
    }
    Affinity affinity = selectAffinity(load, true, reading);
    if (load.announced != null && load.announced.coordinator() == affinity.coordinator()) {
      return null;
    }
    congestionCount++;
    return announceKey(load, affinity);
  }

  /** Decays the loads when that is due, and returns the keys to announce. */
  public List<BusyKey> update(
      long nowNanos, long reading, long commitNanos, IntPredicate isReachable) {
    if (nowNanos - lastDecayNanos < DECAY_INTERVAL_NANOS) {
      return List.of();
    }
    lastDecayNanos = nowNanos;
    congestionCount = 0;
    groupWeight = Math.max(groupCount, groupWeight * WEIGHT_DECAY_FACTOR);
    groupCount *= DECAY_FACTOR;
    float handoverSeconds = Math.max(grantNanos, COMMITS_PER_HANDOVER * commitNanos) / 1e9f;
    // The estimate must not outlive the last grant.
    grantNanos -= grantNanos / 16;
    float countPerShare = WINDOW_SECONDS / handoverSeconds;
    float threshold = Math.max(MIN_COUNT, BUSY_SHARE * countPerShare);
    float urgentThreshold = Math.max(4 * MIN_COUNT, URGENT_SHARE * countPerShare);
    boolean isRoundEnd = ++decayCount % DECAYS_PER_ROUND == 0;
    boolean isRefresh = isRoundEnd && nowNanos - lastRefreshNanos >= REFRESH_INTERVAL_NANOS;
    lastRefreshNanos = isRefresh ? nowNanos : lastRefreshNanos;
    if (isRoundEnd) {
      filter.decayCounts();
    }

    List<Load> candidates = decayLoads(threshold);
    List<BusyKey> changes = new ArrayList<>();
    for (int index = 0; index < candidates.size(); index++) {
      Load load = candidates.get(index);
      if (load.partner != null
          && (load.partner.isExpired(reading) || !isReachable.test(load.partner.coordinator()))) {
        load.partner = null;
      }
      // A threshold that a key has passed counts half, so that keys near it do not alternate.
      boolean isFollowing = load.announced != null && load.announced.coordinator() != shard;
      float sharedThreshold =
          threshold * Math.min(MAX_FOLLOWING_COST, load.count / Math.max(1, load.sharedCount));
      boolean isShared = load.sharedCount >= (isFollowing ? sharedThreshold / 2 : sharedThreshold);
      boolean isBusy =
          load.announced == null
              ? index < maxBusyCount
              : index < 2 * maxBusyCount && load.count >= threshold / 2;
      Affinity affinity = isBusy ? selectAffinity(load, isShared, reading) : null;
      if ((isRoundEnd || load.count >= urgentThreshold)
          && (hasChanged(load.announced, affinity) || (isRefresh && affinity != null))) {
        changes.add(announceKey(load, affinity));
      }
    }
    return changes;
  }

  /** Returns the loads that are announced or at least {@code threshold}, the highest first. */
  private List<Load> decayLoads(float threshold) {
    List<Load> candidates = new ArrayList<>();
    for (Iterator<Load> iterator = loads.values().iterator(); iterator.hasNext(); ) {
      Load load = iterator.next();
      load.count *= DECAY_FACTOR;
      load.sharedCount *= DECAY_FACTOR;
      if (load.announced != null || load.count >= threshold) {
        candidates.add(load);
      } else if (load.count < RepetitionFilter.THRESHOLD - 1) {
        iterator.remove();
      }
    }
    candidates.sort((first, second) -> Float.compare(second.count, first.count));
    return candidates;
  }

  /** A weight matters only on the shard that it names, and only if it is far off. */
  private boolean hasChanged(@Nullable Affinity announced, @Nullable Affinity affinity) {
    if (announced == null || affinity == null) {
      return announced != null || affinity != null;
    }
    return announced.coordinator() != affinity.coordinator()
        || (affinity.coordinator() == shard && affinity.weight() > 3 * announced.weight());
  }

  private static BusyKey announceKey(Load load, @Nullable Affinity affinity) {
    load.announced = affinity;
    return new BusyKey(load.name, Math.round(load.count), affinity);
  }

  /**
   * A key that {@code isShared} has the weight of its whole group, so a group that has won keeps
   * winning. Only announced weights are compared, so that two shards cannot follow each other.
   */
  private Affinity selectAffinity(Load load, boolean isShared, long reading) {
    int keyWeight = Math.round(load.count);
    Affinity own = new Affinity(shard, keyWeight, reading);
    Affinity partner = load.partner;
    if (!isShared || partner == null) {
      return own;
    }
    Affinity announced = load.announced;
    Affinity rival = announced != null && announced.coordinator() == shard ? announced : own;
    return partner.selectStronger(rival).coordinator() != shard
        ? partner
        : new Affinity(shard, Math.max(keyWeight, Math.round(groupWeight)), reading);
  }
}
