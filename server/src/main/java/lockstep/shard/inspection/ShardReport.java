package lockstep.shard.inspection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.ChannelSummary;
import lockstep.shard.object.ObjectSummary;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ShardQuery}. */
public sealed interface ShardReport {
  /**
   * Answers {@link ShardQuery.ListObjects}. {@code matchCount} includes the objects past the limit.
   */
  @Tag(0)
  record ObjectList(List<ObjectSummary> objects, long matchCount) implements ShardReport {}

  /** Answers {@link ShardQuery.DescribeName}. */
  @Tag(1)
  record Description(@Nullable StoredObject object, @Nullable ChannelSummary channel)
      implements ShardReport {}

  /** Answers {@link ShardQuery.Rank}. */
  @Tag(2)
  record Rankings(List<Backlog> backlogs, List<KeyRate> keyRates) implements ShardReport {
    /** Returns the {@code limit} largest entries of each list in {@code parts}, largest first. */
    public static Rankings merge(List<? extends ShardReport> parts, int limit) {
      List<Backlog> backlogs = new ArrayList<>();
      // A transaction's keys are counted on its coordinator, so several shards can report one key.
      Map<ObjectName, Double> rates = new TreeMap<>();
      for (ShardReport part : parts) {
        Rankings rankings = (Rankings) part;
        backlogs.addAll(rankings.backlogs);
        rankings.keyRates.forEach(
            rate -> rates.merge(rate.name(), rate.requestsPerSecond(), Double::sum));
      }
      return new Rankings(
          backlogs.stream()
              .sorted(
                  Comparator.comparingLong(Backlog::countValues)
                      .reversed()
                      .thenComparing(Backlog::name))
              .limit(limit)
              .toList(),
          rates.entrySet().stream()
              .map(rate -> new KeyRate(rate.getKey(), rate.getValue()))
              .sorted(Comparator.comparingDouble(KeyRate::requestsPerSecond).reversed())
              .limit(limit)
              .toList());
    }
  }

  /** A channel that has values which are not acknowledged yet. */
  record Backlog(ObjectName name, ChannelStatistics statistics) {
    long countValues() {
      return (long) statistics.bufferedCount() + statistics.delayedCount() + statistics.heldCount();
    }
  }

  /** An estimate from a sample. */
  record KeyRate(ObjectName name, double requestsPerSecond) {}
}
