package lockstep.shard.inspection;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.channel.ChannelSummary;
import lockstep.shard.object.ObjectSummary;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ShardQuery}. */
public sealed interface ShardReport {
  /**
   * Answers {@link ShardQuery.ListObjects}. {@code matchCount} includes the objects past the limit.
   * Neither it nor {@code objects} includes those of {@code movedKeys}.
   */
  @Tag(0)
  record ObjectList(List<ObjectSummary> objects, long matchCount, List<MovedKey> movedKeys)
      implements ShardReport {
    /** Returns the first {@code limit} objects of {@code parts}, each once, with no moved key. */
    public static ObjectList merge(List<? extends ShardReport> parts, int limit) {
      List<ObjectSummary> objects = new ArrayList<>();
      Map<ObjectName, MovedKey> movedKeys = new HashMap<>();
      long matchCount = 0;
      for (ShardReport part : parts) {
        ObjectList list = (ObjectList) part;
        objects.addAll(list.objects);
        matchCount += list.matchCount;
        for (MovedKey key : list.movedKeys) {
          movedKeys.merge(key.name(), key, (first, second) -> first.isCopy() ? second : first);
        }
      }
      // The shards answer at different times, so a key that moves can have two owners here.
      objects.stream()
          .filter(object -> object.kind() != ObjectKind.CHANNEL)
          .forEach(object -> movedKeys.remove(object.name()));
      List<ObjectSummary> movedObjects =
          movedKeys.values().stream().flatMap(key -> Stream.ofNullable(key.object())).toList();
      return new ObjectList(
          Stream.concat(objects.stream(), movedObjects.stream())
              .sorted(Comparator.comparing(ObjectSummary::name))
              .limit(limit)
              .toList(),
          matchCount + movedObjects.size(),
          List.of());
    }
  }

  /** A key as its pool has it or, if {@code isCopy}, as its home last saw it. */
  record MovedKey(ObjectName name, @Nullable ObjectSummary object, boolean isCopy) {}

  /**
   * Answers {@link ShardQuery.DescribeName}.
   *
   * @param pool the shard that has adopted the name. On any other shard {@code object} is a copy
   */
  @Tag(1)
  record Description(
      @Nullable StoredObject object, @Nullable ChannelSummary channel, @Nullable Integer pool)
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

  /** The partitions of topics on the shard. */
  @Tag(210)
  record Topics(List<TopicSummary> topics) implements ShardReport {}

  /**
   * The shard's copy of the grants and quotas.
   *
   * @param usedBytes what this shard stores under each quota of {@code policy}
   * @param isEnforced whether the shard has learned what the others store under those quotas
   */
  @Tag(230)
  record Access(int shard, AccessPolicy policy, List<Long> usedBytes, boolean isEnforced)
      implements ShardReport {}

  /** Answers {@link ShardQuery.ListValues} with the result that a client would get. */
  @Tag(240)
  record Values(Result result) implements ShardReport {}

  /**
   * The channels and subscriptions on the shard that its leader's settings list, and its part of
   * each quota.
   */
  @Tag(241)
  record Monitored(List<MonitoredChannel> channels, List<QuotaUsage> quotas)
      implements ShardReport {}
}
