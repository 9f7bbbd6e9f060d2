package lockstep.shard.ordering;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/** The busy keys of the cluster, as their shards have announced them to this leader. */
public final class BusyKeyTable {
  /** The strongest affinity among some keys, and whether more than one of them is busy. */
  public record Match(Affinity affinity, boolean hasSeveralKeys) {}

  private static final long LIFETIME_NANOS = Duration.ofSeconds(3).toNanos();

  private record Announcement(BusyKey key, long nanos) {}

  private final Map<ObjectName, Announcement> announcements = new LinkedHashMap<>();
  private long lastSweepNanos;

  public BusyKeyTable(long nowNanos) {
    lastSweepNanos = nowNanos;
  }

  public void recordKeys(List<BusyKey> keys, long nowNanos) {
    keys.forEach(key -> announcements.put(key.name(), new Announcement(key, nowNanos)));
  }

  /** Returns the match among those {@code keys} whose coordinator {@code isReachable}, or null. */
  public @Nullable Match findMatch(List<ObjectName> keys, IntPredicate isReachable) {
    Affinity strongest = null;
    int busyCount = 0;
    for (int index = 0; index < keys.size() && !announcements.isEmpty(); index++) {
      Announcement announcement = announcements.get(keys.get(index));
      if (announcement != null && isReachable.test(announcement.key().affinity().coordinator())) {
        strongest = announcement.key().affinity().selectStronger(strongest);
        busyCount++;
      }
    }
    return strongest == null ? null : new Match(strongest, busyCount > 1);
  }

  public List<BusyKey> copyKeys() {
    return announcements.values().stream().map(Announcement::key).toList();
  }

  public void removeExpired(long nowNanos) {
    if (nowNanos - lastSweepNanos >= LIFETIME_NANOS / 4) {
      lastSweepNanos = nowNanos;
      announcements.values().removeIf(entry -> nowNanos - entry.nanos() > LIFETIME_NANOS);
    }
  }
}
