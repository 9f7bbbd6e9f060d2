package lockstep.shard.leader.transaction.coordinator;

import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TopicName;
import lockstep.shard.ShardStatistics;
import lockstep.shard.expiry.ExpiryTable;
import lockstep.shard.leader.access.QuotaGuard;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.leader.term.Term;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a transaction that would add data to a shard whose node is short of disk or heap, or
 * under a prefix whose quota is used up.
 *
 * <p>Under pressure, the writes and puts on the affected shards must add less than the
 * transaction's acknowledgements free on such shards, with 256 bytes to spare for each. A channel
 * value counts as its size plus 256 bytes. At the critical level nothing is to spare, and a channel
 * value counts as its size plus 64 bytes.
 */
final class GrowthCheck {
  /** Growth allowed per acknowledged delivery, so that workers can drain a backlog. */
  private static final int BYTES_PER_ACKNOWLEDGEMENT = 256;

  private GrowthCheck() {}

  /** Returns why {@code completed} may not commit now, or null. */
  static Result.@Nullable Failed findViolation(
      Term term, Evaluation.Completed completed, TransactionView view) {
    Result.Failed refusal = findShortageRefusal(term, completed, view);
    return refusal != null ? refusal : admitToQuotas(term.quotas, completed, view);
  }

  private static Result.@Nullable Failed findShortageRefusal(
      Term term, Evaluation.Completed completed, TransactionView view) {
    Map<Integer, ResourcePressure> pressures = term.context.getResourcePressures();
    Result.Failed resultRefusal = term.memory.findResultRefusal(completed.result().length);
    Result.Failed refusal =
        resultRefusal != null ? resultRefusal : findTopicRefusal(term, completed, view);
    if (pressures.isEmpty() || refusal != null) {
      return refusal;
    }
    long growthBytes = 0;
    // How much less than the estimate of the heap this counts, so that workers can drain a backlog.
    long allowanceBytes = 0;
    boolean isCritical = false;
    for (int index : completed.acknowledgedDeliveries()) {
      growthBytes -= BYTES_PER_ACKNOWLEDGEMENT;
      allowanceBytes += BYTES_PER_ACKNOWLEDGEMENT;
      int shard = view.getChannelOwner(view.getDeliveries().get(index).channel());
      if (pressures.containsKey(shard)) {
        growthBytes -= LeaderMemory.BYTES_PER_VALUE + view.getDeliveryBytes(index);
        allowanceBytes += LeaderMemory.BYTES_PER_VALUE - ShardStatistics.VALUE_OVERHEAD_BYTES;
      }
    }
    ResourcePressure cause = null;
    int causeShard = 0;
    for (Evaluation.Put put : completed.puts()) {
      int shard = view.getChannelOwner(put.channel());
      ResourcePressure pressure = pressures.get(shard);
      if (pressure != null) {
        growthBytes += LeaderMemory.BYTES_PER_VALUE + put.value().length;
        allowanceBytes -= LeaderMemory.BYTES_PER_VALUE - ShardStatistics.VALUE_OVERHEAD_BYTES;
        isCritical |= pressure.isCritical();
        cause = pressure;
        causeShard = shard;
      }
    }
    for (Evaluation.Write write : completed.writes()) {
      // The home of a moved key keeps a copy, and logs the writes that are watched.
      int home = term.shardMap.getOwner(write.name());
      int shard = pressures.containsKey(home) ? home : view.getOwner(write.name());
      ResourcePressure pressure = pressures.get(shard);
      if (pressure != null) {
        growthBytes +=
            countBytes(write.name(), write.object())
                + countTtlBytes(view, write)
                - countBytes(write.name(), view.getObject(write.name()));
        isCritical |= pressure.isCritical();
        if (write.object() != null && view.getObject(write.name()) == null) {
          allowanceBytes += ShardStatistics.OBJECT_OVERHEAD_BYTES;
        }
        if (write.object() != null
            && (cause == null || cause.resource() != ResourcePressure.Resource.DISK)) {
          cause = pressure;
          causeShard = shard;
        }
      }
    }
    growthBytes += isCritical ? allowanceBytes : 0;
    // A value of the same size takes no more heap, but it does lengthen the log on disk.
    return cause != null
            && (growthBytes > 0
                || (growthBytes == 0 && cause.resource() == ResourcePressure.Resource.DISK))
        ? Failures.createPressureFailure(cause, causeShard)
        : null;
  }

  private static Result.@Nullable Failed findTopicRefusal(
      Term term, Evaluation.Completed completed, TransactionView view) {
    for (int index = 0; index < completed.puts().size(); index++) {
      ObjectName name = completed.puts().get(index).channel();
      TopicPressure pressure =
          name.isTopicName()
              ? term.context.getTopicContext().findPressure(view.getChannelOwner(name))
              : null;
      if (pressure != null && pressure.isFull()) {
        return Result.Failed.createShortage(pressure.describeRefusal(TopicName.describe(name)));
      }
    }
    return null;
  }

  /** The coordinator cannot tell whether an object of another shard already has a TTL. */
  private static long countTtlBytes(TransactionView view, Evaluation.Write write) {
    TimeToLive ttl = write.ttl();
    return ttl != null && ttl.isLimited() && !view.hasLocalTtl(write.name())
        ? ExpiryTable.estimateEntryBytes(write.name())
        : 0;
  }

  private static long countBytes(ObjectName name, @Nullable StoredObject object) {
    return object == null ? 0 : name.getBytes().length + (long) object.countBytes();
  }

  /** Admits the growth of {@code completed}, or returns why a quota refuses it. */
  private static Result.@Nullable Failed admitToQuotas(
      QuotaGuard quotas, Evaluation.Completed completed, TransactionView view) {
    if (!quotas.isChecking()) {
      return null;
    }
    for (int index = 0; index < completed.writes().size(); index++) {
      ObjectName name = completed.writes().get(index).name();
      quotas.addGrowth(
          name,
          countQuotaBytes(name, completed.writes().get(index).object())
              - countQuotaBytes(name, view.getObject(name)));
    }
    for (int index = 0; index < completed.puts().size(); index++) {
      Evaluation.Put put = completed.puts().get(index);
      quotas.addGrowth(put.channel(), ShardStatistics.VALUE_OVERHEAD_BYTES + put.value().length);
    }
    for (int position = 0; position < completed.acknowledgedDeliveries().size(); position++) {
      int index = completed.acknowledgedDeliveries().get(position);
      ObjectName channel = view.getDeliveries().get(index).channel();
      // The value of a topic stays for its other subscriptions.
      boolean freesValue = !channel.isTopicName() && quotas.isNearlyFull(channel);
      quotas.addGrowth(
          channel,
          -ShardStatistics.VALUE_OVERHEAD_BYTES - (freesValue ? view.getDeliveryBytes(index) : 0));
    }
    return quotas.admitTransaction(completed.acknowledgedDeliveries().size());
  }

  private static long countQuotaBytes(ObjectName name, @Nullable StoredObject object) {
    return object == null ? 0 : ShardStatistics.OBJECT_OVERHEAD_BYTES + countBytes(name, object);
  }
}
