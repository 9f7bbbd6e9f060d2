package lockstep.shard.leader;

import it.unimi.dsi.fastutil.objects.Object2IntLinkedOpenHashMap;
import it.unimi.dsi.fastutil.objects.Object2IntMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.shard.LeaderContext;
import lockstep.shard.transaction.Claim;

/**
 * Estimates how many attempts use each key of this shard, so that clients can send a transaction to
 * the shard of its busiest key. A load is the weighted number of attempts in about the last second.
 */
final class KeyLoadTracker {
  private static final long DECAY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();
  private static final long LIST_INTERVAL_NANOS = Duration.ofSeconds(4).toNanos();

  /** The higher weight makes all clients converge on one of two equally busy keys. */
  private static final int COORDINATOR_WEIGHT = 3;

  private static final int PARTICIPANT_WEIGHT = 2;
  private static final int MIN_TRACKED_LOAD = 4;
  private static final int MIN_REPORTED_LOAD = 12;

  /** The list is broadcast when a load has risen by half and by this much. */
  private static final int MIN_BROADCAST_INCREASE = 32;

  /** Load times lock duration at which locks would occupy a key for a tenth of the time. */
  private static final long CONTENDED_LOAD_NANOS = Duration.ofMillis(250).toNanos();

  /** A lock lasts for two commits and a round trip. */
  private static final int COMMITS_PER_LOCK = 3;

  private static final int MAX_TRACKED_KEYS = 4096;
  private static final int MAX_LISTED_KEYS = 32;

  /**
   * Bounds the contended keys of the cluster. If uniform load made all keys contended, the common
   * coordinator would get most transactions, and could not batch them.
   */
  private static final int MAX_CONTENDED_KEYS = 2048;

  private final LeaderContext context;
  private final int maxContendedCount;

  /** The highest load at the last decay outside the {@link #maxContendedCount} busiest keys. */
  private int commonLoad;

  private final Object2IntLinkedOpenHashMap<ObjectName> loads = new Object2IntLinkedOpenHashMap<>();
  private List<KeyLoad> busiestKeys = List.of();

  /** The loads in {@link #busiestKeys} when {@link #listVersion} last changed. */
  private final Object2IntMap<ObjectName> versionLoads = new Object2IntLinkedOpenHashMap<>();

  private long listVersion;
  private long lastVersionNanos;
  private long lastDecayNanos;

  /** Follows the median duration of a lock, which includes the queueing delays of busy servers. */
  private long lockNanos;

  KeyLoadTracker(LeaderContext context, int shardCount) {
    maxContendedCount = Math.max(MAX_LISTED_KEYS, MAX_CONTENDED_KEYS / shardCount);
    this.context = context;
    lastDecayNanos = context.nanoTime();
    lastVersionNanos = lastDecayNanos;
  }

  void countCoordination(List<ObjectName> keys) {
    addLoad(keys, COORDINATOR_WEIGHT);
  }

  void countParticipation(List<ObjectName> keys) {
    addLoad(keys, PARTICIPANT_WEIGHT);
  }

  /** Called when the release of {@code claim} ends. */
  void recordLockDuration(Claim claim) {
    if (claim.releaseNanos != 0) {
      long durationNanos = context.nanoTime() - claim.releaseNanos;
      long maxStepNanos = lockNanos == 0 ? durationNanos : lockNanos / 256 + 1;
      lockNanos += Math.max(-maxStepNanos, Math.min(durationNanos - lockNanos, maxStepNanos));
    }
  }

  private void addLoad(List<ObjectName> keys, int weight) {
    for (ObjectName key : keys) {
      if (loads.size() < MAX_TRACKED_KEYS || loads.containsKey(key)) {
        loads.addTo(key, weight);
      }
    }
  }

  /** Returns the loads of those {@code keys} that are busy. */
  List<KeyLoad> findBusyKeys(List<ObjectName> keys) {
    List<KeyLoad> busyKeys = List.of();
    for (ObjectName key : keys) {
      int load = loads.getInt(key);
      if (load >= MIN_REPORTED_LOAD && busyKeys.size() < MAX_LISTED_KEYS) {
        busyKeys = busyKeys.isEmpty() ? new ArrayList<>(2) : busyKeys;
        busyKeys.add(createKeyLoad(key, projectLoad(load)));
      }
    }
    return busyKeys;
  }

  /**
   * Returns what {@code load} will be just before the next decay, so that shards are comparable.
   */
  private int projectLoad(int load) {
    long elapsedNanos = Math.min(context.nanoTime() - lastDecayNanos, DECAY_INTERVAL_NANOS);
    return (int) (load * 4L * DECAY_INTERVAL_NANOS / (3 * DECAY_INTERVAL_NANOS + elapsedNanos));
  }

  /** Returns {@code busyKeys}, preceded by the shard's busiest keys if they are due. */
  List<KeyLoad> addBusiestKeys(LeaderSession session, List<KeyLoad> busyKeys) {
    if (session.keyListVersion == listVersion || busiestKeys.isEmpty()) {
      return busyKeys;
    }
    session.keyListVersion = listVersion;
    List<KeyLoad> allKeys = new ArrayList<>(busiestKeys);
    allKeys.addAll(busyKeys);
    return allKeys;
  }

  void handleTick() {
    long nowNanos = context.nanoTime();
    if (nowNanos - lastDecayNanos < DECAY_INTERVAL_NANOS) {
      return;
    }
    lastDecayNanos = nowNanos;
    // The estimate must not outlive the last lock.
    lockNanos -= lockNanos / 16;
    busiestKeys = decayLoads();
    boolean hasRisen = busiestKeys.stream().anyMatch(this::hasRisenSharply);
    if (hasRisen) {
      context.broadcastToClients(new ServerMessage.BusyKeys(busiestKeys));
    }
    if (hasRisen || nowNanos - lastVersionNanos >= LIST_INTERVAL_NANOS) {
      listVersion++;
      lastVersionNanos = nowNanos;
      versionLoads.clear();
      busiestKeys.forEach(key -> versionLoads.put(key.name(), key.load()));
    }
  }

  private KeyLoad createKeyLoad(ObjectName key, int load) {
    long nanos = Math.max(lockNanos, COMMITS_PER_LOCK * context.getCommitLatencyNanos());
    return new KeyLoad(key, load, load > commonLoad && load * nanos >= CONTENDED_LOAD_NANOS);
  }

  private boolean hasRisenSharply(KeyLoad key) {
    return key.load() >= 3L * versionLoads.getInt(key.name()) / 2 + MIN_BROADCAST_INCREASE;
  }

  /** Returns the busiest keys before the decay. */
  private List<KeyLoad> decayLoads() {
    List<KeyLoad> busyKeys = new ArrayList<>();
    for (Iterator<Object2IntMap.Entry<ObjectName>> iterator =
            loads.object2IntEntrySet().fastIterator();
        iterator.hasNext(); ) {
      Object2IntMap.Entry<ObjectName> entry = iterator.next();
      int load = entry.getIntValue();
      if (load >= MIN_REPORTED_LOAD) {
        busyKeys.add(new KeyLoad(entry.getKey(), load, false));
      }
      if (load < MIN_TRACKED_LOAD) {
        iterator.remove();
      } else {
        entry.setValue(load - load / 4);
      }
    }
    busyKeys.sort(Comparator.comparingInt(KeyLoad::load).reversed());
    commonLoad = busyKeys.size() > maxContendedCount ? busyKeys.get(maxContendedCount).load() : 0;
    return busyKeys.stream()
        .limit(MAX_LISTED_KEYS)
        .map(key -> createKeyLoad(key.name(), key.load()))
        .toList();
  }
}
