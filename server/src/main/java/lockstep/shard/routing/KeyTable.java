package lockstep.shard.routing;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The busy and the moved keys of the cluster, as their owners have announced them to this server.
 * All its leaders share it, and it outlives them. It affects only speed. Thread-safe.
 */
public final class KeyTable {
  /** An owner repeats its announcements at this interval. */
  public static final long REFRESH_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  private static final long LIFETIME_NANOS = 5 * REFRESH_INTERVAL_NANOS;

  private record Entry<T>(T value, long recordedNanos) {}

  private final Map<ObjectName, Entry<BusyKey>> objects = new ConcurrentHashMap<>();
  private final Map<ObjectName, Entry<BusyKey>> putKeys = new ConcurrentHashMap<>();
  private final Map<Integer, Entry<PoolStatus>> pools = new ConcurrentHashMap<>();
  private final Consumer<KeyReport> broadcaster;

  /** {@code broadcaster} sends a report to the other servers, and must be thread-safe. */
  public KeyTable(Consumer<KeyReport> broadcaster) {
    this.broadcaster = broadcaster;
  }

  public @Nullable BusyKey findKey(ObjectName name, boolean isPutKey) {
    Entry<BusyKey> entry = (isPutKey ? putKeys : objects).get(name);
    return entry == null ? null : entry.value();
  }

  /** Matches those keys and put keys of {@code footprint} whose shard {@code isReachable}. */
  public KeyMatch findMatch(Footprint footprint, IntPredicate isReachable) {
    KeyMatch match = addKeys(KeyMatch.NONE, footprint.keys(), false, isReachable);
    return addKeys(match, footprint.putChannels(), true, isReachable);
  }

  private KeyMatch addKeys(
      KeyMatch start, List<ObjectName> names, boolean arePutKeys, IntPredicate isReachable) {
    KeyMatch match = start;
    for (int index = 0; index < names.size(); index++) {
      BusyKey key = findKey(names.get(index), arePutKeys);
      if (key != null && isReachable.test(key.shard())) {
        match = match.addKey(key);
      }
    }
    return match;
  }

  public List<BusyKey> listKeys(Predicate<BusyKey> condition) {
    return Stream.concat(objects.values().stream(), putKeys.values().stream())
        .map(Entry::value)
        .filter(condition)
        .toList();
  }

  public PoolStatus getPoolStatus(int shard) {
    Entry<PoolStatus> entry = pools.get(shard);
    return entry == null ? PoolStatus.IDLE : entry.value();
  }

  /** Records {@code report} of a leader on this server, and sends it to the others. */
  public void announceReport(KeyReport report, long nowNanos) {
    recordReport(report, nowNanos);
    broadcaster.accept(report);
  }

  public void recordReport(KeyReport report, long nowNanos) {
    report.keys().forEach(key -> recordKey(key, nowNanos));
    if (report.poolStatus() != null) {
      pools.put(report.shard(), new Entry<>(report.poolStatus(), nowNanos));
    }
  }

  /** Corrects the owner of object {@code name}, whose home is {@code home}. */
  public void recordOwner(ObjectName name, int owner, int home, long nowNanos) {
    BusyKey known = findKey(name, /* isPutKey= */ false);
    if (owner != (known == null ? home : known.shard())) {
      int count = known == null ? 0 : known.count();
      int sharedCount = known == null ? 0 : known.sharedCount();
      recordKey(new BusyKey(name, false, owner, owner != home, count, sharedCount), nowNanos);
    }
  }

  public void recordKey(BusyKey key, long nowNanos) {
    Map<ObjectName, Entry<BusyKey>> entries = key.isPutKey() ? putKeys : objects;
    if (key.isRemoval()) {
      entries.remove(key.name());
    } else {
      entries.put(key.name(), new Entry<>(key, nowNanos));
    }
  }

  /** Removes the entries that no owner has repeated, such as those of a lost shard. */
  public void removeExpired(long nowNanos) {
    Predicate<Entry<?>> isExpired = entry -> nowNanos - entry.recordedNanos() > LIFETIME_NANOS;
    objects.values().removeIf(isExpired);
    putKeys.values().removeIf(isExpired);
    pools.values().removeIf(isExpired);
  }
}
