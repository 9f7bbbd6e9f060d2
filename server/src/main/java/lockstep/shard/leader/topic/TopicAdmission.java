package lockstep.shard.leader.topic;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.stream.Stream;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.Term;
import lockstep.shard.topic.Feed;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicChange;
import lockstep.shard.topic.TopicTable;
import org.jspecify.annotations.Nullable;

/** Checks the creation of a descriptor, a partition or a feed. Each method returns its refusal. */
final class TopicAdmission {
  private static final int MAX_SUBSCRIPTIONS = 64;

  private final Term term;
  private final TopicTable table;

  TopicAdmission(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  Result.@Nullable Failed checkDescriptor() {
    return checkCount(table.getDescriptorCount());
  }

  Result.@Nullable Failed checkPartition(ObjectName name) {
    return table.findPartition(name) != null
        ? null
        : checkCount(table.getPartitions().size() + table.catalog.getReservedCount());
  }

  private Result.@Nullable Failed checkCount(int existingCount) {
    return existingCount < TopicTable.MAX_PARTITIONS
        ? checkPressure(term.shard)
        : new Result.Failed(
            FailureKind.LIMIT_EXCEEDED,
            "shard %d already has %d topics or partitions; delete a topic, or use fewer :partitions"
                .formatted(term.shard, existingCount));
  }

  /** Checks {@code feed} of {@code partition}, and the shards of the subscription's other feeds. */
  Result.@Nullable Failed checkFeed(ObjectName feed, Partition partition) {
    Stream<ObjectName> changingFeeds =
        table.catalog.getChanges().stream()
            .map(TopicChange::name)
            .filter(name -> TopicName.findKind(name) == TopicName.Kind.FEED)
            .filter(name -> TopicName.getPartitionName(name).equals(partition.getName()));
    Stream<ObjectName> feeds = partition.getFeeds().stream().map(Feed::getName);
    if (Stream.concat(feeds, changingFeeds).distinct().count() >= MAX_SUBSCRIPTIONS) {
      return new Result.Failed(
          FailureKind.LIMIT_EXCEEDED,
          "cannot create %s: a topic has at most %d subscriptions; unsubscribe another"
              .formatted(TopicName.describe(feed), MAX_SUBSCRIPTIONS));
    }
    TopicName parsed = requireNonNull(TopicName.parse(feed));
    for (ObjectName part : parsed.partition() == 0 ? parsed.listFeeds() : List.of(feed)) {
      Result.Failed refusal = checkPressure(term.shardMap.getOwner(part));
      if (refusal != null) {
        return refusal;
      }
    }
    return null;
  }

  private Result.@Nullable Failed checkPressure(int shard) {
    ResourcePressure pressure = term.context.getResourcePressures().get(shard);
    return pressure == null ? null : Failures.createPressureFailure(pressure, shard);
  }
}
