package lockstep.shard.leader.topic;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import lockstep.memory.EvictionOffer;
import lockstep.memory.EvictionTable;
import lockstep.shard.TopicContext;
import lockstep.shard.leader.access.QuotaGuard;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;
import lockstep.shard.topic.Evictable;
import lockstep.shard.topic.Partition;
import lockstep.shard.topic.TopicCommand;
import lockstep.shard.topic.TopicTable;
import org.jspecify.annotations.Nullable;

/**
 * Deletes the old values of a shard's partitions: at the end of their retention, or earlier if a
 * node's disk budget or a quota needs their space. That is an <i>eviction</i>.
 *
 * <p>Near such a limit, each leader publishes an {@link EvictionOffer}. It evicts a value only if
 * the recent offers would exceed the limit even without all the older values in them. So the oldest
 * values of all shards go, and no more than the excess. A shard without a recent offer counts as
 * empty. An estimate decides only whether to publish.
 *
 * <p>A quota's estimate includes the last report of a shard without a leader, which is too old to
 * evict by. The values that it would evict count as free room instead, until that shard returns.
 */
final class TopicTrimmer {
  private final Term term;
  private final TopicTable table;

  TopicTrimmer(Term term, TopicTable table) {
    this.term = term;
    this.table = table;
  }

  /** Requires that every value is stamped. */
  void trimPartitions() {
    TopicContext context = term.context.getTopicContext();
    for (Partition partition : table.getPartitions()) {
      trimPartition(partition, partition.findRetainedOffset(context.getExpiryMillis()));
    }
    Round round = new Round(context);
    round.checkDiskLimits();
    term.quotas.listFillingQuotas().forEach(round::checkQuota);
    term.quotas.setCredits(round.creditsByPrefix);
    round.evictions.setOwnOffers(term.shard, round.ownOffers, term.context.nanoTime());
    round.offsetsByPartition.forEach(this::trimPartition);
  }

  private void trimPartition(Partition partition, long offset) {
    if (offset > partition.getStartOffset()) {
      term.appendCommand(
          new Command.ChangeTopic(new TopicCommand.Trim(partition.getName(), offset)));
    }
  }

  /** One check of all limits, during which the partitions do not change. */
  private final class Round {
    final EvictionTable evictions;
    final long nowMillis;
    final List<EvictionOffer> ownOffers = new ArrayList<>();
    final Map<String, Long> creditsByPrefix = new HashMap<>();
    final Map<Partition, Long> offsetsByPartition = new LinkedHashMap<>();
    final Map<Partition, List<Evictable>> evictablesByPartition = new HashMap<>();

    Round(TopicContext context) {
      evictions = context.getEvictionTable();
      nowMillis = context.currentTimeMillis();
    }

    void checkDiskLimits() {
      List<EvictionTable.DiskLimit> limits =
          evictions.getDiskLimits().stream()
              .filter(limit -> limit.shards().contains(term.shard))
              .toList();
      if (limits.isEmpty()) {
        return;
      }
      List<Partition> partitions = List.copyOf(table.getPartitions());
      long usedBytes = partitions.stream().mapToLong(Partition::getFileBytes).sum();
      Usage usage = measureUsage(null, usedBytes, partitions, Evictable::fileBytes);
      publishUsage(usage);
      limits.forEach(limit -> evictExcess(usage, limit.maxBytes(), limit.shards()::contains));
    }

    void checkQuota(QuotaGuard.FillingQuota quota) {
      long usedBytes =
          quota.otherBytes() + quota.partitions().stream().mapToLong(Partition::countBytes).sum();
      Usage usage =
          measureUsage(quota.prefix(), usedBytes, quota.partitions(), Evictable::valueBytes);
      if (!usage.evictables().isEmpty()
          || usage.otherOffers().stream().anyMatch(offer -> !offer.batches().isEmpty())) {
        publishUsage(usage);
        evictExcess(usage, quota.evictionBytes(), shard -> true);
        if (!IntStream.range(0, term.shardMap.shardCount())
            .allMatch(shard -> shard == term.shard || term.context.isShardReachable(shard))) {
          creditsByPrefix.put(quota.prefix(), usage.computeCreditBytes(quota.estimatedBytes()));
        }
      }
    }

    private Usage measureUsage(
        @Nullable String quotaPrefix,
        long usedBytes,
        List<Partition> partitions,
        ToLongFunction<Evictable> getBytes) {
      List<Evictable> evictables =
          partitions.stream()
              .flatMap(partition -> listEvictables(partition).stream())
              .filter(evictable -> getBytes.applyAsLong(evictable) > 0)
              .sorted(Comparator.comparingLong(Evictable::millis))
              .toList();
      List<EvictionOffer> otherOffers =
          evictions.listOffers(quotaPrefix, term.context.nanoTime()).stream()
              .filter(offer -> offer.shard() != term.shard)
              .toList();
      return new Usage(quotaPrefix, usedBytes, evictables, getBytes, otherOffers);
    }

    private List<Evictable> listEvictables(Partition partition) {
      return evictablesByPartition.computeIfAbsent(
          partition, unused -> partition.listEvictables(nowMillis));
    }

    private void publishUsage(Usage usage) {
      if (usage.usedBytes() > 0) {
        ownOffers.add(
            new EvictionOffer(
                term.shard,
                term.context.getTerm(),
                usage.quotaPrefix(),
                usage.usedBytes(),
                EvictionOffer.mergeBatches(usage.listBatches())));
      }
    }

    private void evictExcess(Usage usage, long maxBytes, IntPredicate sharesLimit) {
      List<EvictionOffer> offers =
          usage.otherOffers().stream().filter(offer -> sharesLimit.test(offer.shard())).toList();
      long excessBytes =
          usage.usedBytes() + offers.stream().mapToLong(EvictionOffer::usedBytes).sum() - maxBytes;
      for (Evictable evictable : usage.evictables()) {
        long olderBytes = 0;
        for (EvictionOffer offer : offers) {
          olderBytes += offer.countBytesBefore(evictable.millis(), term.shard);
        }
        if (olderBytes >= excessBytes) {
          return;
        }
        offsetsByPartition.merge(evictable.partition(), evictable.endOffset(), Math::max);
        excessBytes -= usage.getBytes().applyAsLong(evictable);
      }
    }
  }

  /** This shard's part of a limit, with its {@code evictables} from the oldest on. */
  private record Usage(
      @Nullable String quotaPrefix,
      long usedBytes,
      List<Evictable> evictables,
      ToLongFunction<Evictable> getBytes,
      List<EvictionOffer> otherOffers) {
    /** Returns the part of {@code estimatedBytes} that no offer has, and evictions could free. */
    long computeCreditBytes(long estimatedBytes) {
      long unmeasuredBytes = estimatedBytes - usedBytes;
      long evictableBytes = evictables.stream().mapToLong(getBytes).sum();
      for (EvictionOffer offer : otherOffers) {
        unmeasuredBytes -= offer.usedBytes();
        evictableBytes += offer.batches().stream().mapToLong(EvictionOffer.Batch::byteCount).sum();
      }
      return Math.max(0, Math.min(unmeasuredBytes, evictableBytes));
    }

    List<EvictionOffer.Batch> listBatches() {
      return evictables.stream()
          .map(
              evictable ->
                  new EvictionOffer.Batch(evictable.millis(), getBytes.applyAsLong(evictable)))
          .toList();
    }
  }
}
