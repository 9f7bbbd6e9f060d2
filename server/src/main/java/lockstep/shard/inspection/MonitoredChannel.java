package lockstep.shard.inspection;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A channel that {@code monitored-channels} lists, or some partitions of such a subscription. Its
 * components are the JSON schema.
 *
 * @param kind {@code channel} or {@code subscription}
 * @param oldestBufferedAgeMs 0 without such a value, like {@code oldestHeldAgeMs}
 */
public record MonitoredChannel(
    String name,
    String kind,
    long bufferedCount,
    long delayedCount,
    long heldCount,
    int takerCount,
    long oldestBufferedAgeMs,
    long oldestHeldAgeMs) {

  /** Adds up the {@code parts} of each subscription, and sorts by name. */
  public static List<MonitoredChannel> mergeParts(Collection<MonitoredChannel> parts) {
    Map<MonitoredChannel, MonitoredChannel> sums =
        new TreeMap<>(
            Comparator.comparing(MonitoredChannel::name).thenComparing(MonitoredChannel::kind));
    parts.forEach(part -> sums.merge(part, part, MonitoredChannel::addPart));
    return List.copyOf(sums.values());
  }

  private MonitoredChannel addPart(MonitoredChannel other) {
    return new MonitoredChannel(
        name,
        kind,
        bufferedCount + other.bufferedCount,
        delayedCount + other.delayedCount,
        heldCount + other.heldCount,
        Math.max(takerCount, other.takerCount),
        Math.max(oldestBufferedAgeMs, other.oldestBufferedAgeMs),
        Math.max(oldestHeldAgeMs, other.oldestHeldAgeMs));
  }
}
