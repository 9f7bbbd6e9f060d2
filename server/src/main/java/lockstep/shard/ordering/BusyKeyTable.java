package lockstep.shard.ordering;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ShardMap;
import org.jspecify.annotations.Nullable;

/** The busy keys of the cluster, as their shards have announced them to this leader. */
public final class BusyKeyTable {
  /**
   * The strongest affinity among some keys, and whether more than one of them is busy.
   *
   * @param coordinator that of the affinity if it owns one of the keys, or else the busiest key's
   */
  public record Match(int coordinator, Affinity affinity, boolean hasSeveralKeys) {}

  private static final long LIFETIME_NANOS = 3 * KeyLoadTracker.REFRESH_INTERVAL_NANOS;

  private record Announcement(ObjectName name, int attemptCount, Affinity affinity, long nanos) {}

  private final Map<ObjectName, Announcement> announcements = new LinkedHashMap<>();

  public void recordKeys(List<BusyKey> keys, long nowNanos) {
    for (BusyKey key : keys) {
      Affinity affinity = key.affinity();
      if (affinity == null) {
        announcements.remove(key.name());
      } else {
        announcements.put(
            key.name(), new Announcement(key.name(), key.attemptCount(), affinity, nowNanos));
      }
    }
  }

  /** Returns the match among those {@code keys} whose coordinator {@code isReachable}, or null. */
  public @Nullable Match findMatch(
      List<ObjectName> keys, ShardMap shardMap, IntPredicate isReachable) {
    Announcement busiest = null;
    Affinity strongest = null;
    int busyCount = 0;
    for (int index = 0; index < keys.size() && !announcements.isEmpty(); index++) {
      Announcement announcement = announcements.get(keys.get(index));
      if (announcement != null && isReachable.test(announcement.affinity().coordinator())) {
        strongest = announcement.affinity().selectStronger(strongest);
        busyCount++;
        if (busiest == null || announcement.attemptCount() > busiest.attemptCount()) {
          busiest = announcement;
        }
      }
    }
    if (strongest == null || busiest == null) {
      return null;
    }
    int coordinator = shardMap.getOwner(busiest.name());
    for (int index = 0; index < keys.size(); index++) {
      if (shardMap.getOwner(keys.get(index)) == strongest.coordinator()) {
        coordinator = strongest.coordinator();
      }
    }
    return new Match(coordinator, strongest, busyCount > 1);
  }

  public List<BusyKey> copyKeys() {
    return announcements.values().stream()
        .map(entry -> new BusyKey(entry.name(), entry.attemptCount(), entry.affinity()))
        .toList();
  }

  public void removeExpired(long nowNanos) {

    announcements.values().removeIf(entry -> nowNanos - entry.nanos() > LIFETIME_NANOS);
  }
}
