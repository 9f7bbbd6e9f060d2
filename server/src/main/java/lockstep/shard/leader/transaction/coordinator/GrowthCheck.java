package lockstep.shard.leader.transaction.coordinator;

import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.protocol.TopicName;
import lockstep.shard.ShardStatistics;
import lockstep.shard.channel.OrderingKeyTable;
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
 * value counts as its size plus 256 bytes. The shards at the critical level must also balance among
 * themselves, with nothing to spare, and by the estimate of their heap.
 */
final class GrowthCheck {
  /** Growth allowed per acknowledged delivery, so that workers can drain a backlog. */
  private static final int BYTES_PER_ACKNOWLEDGEMENT = 256;

  /** The net growth of one transaction on some shards that are under pressure. */
  private static final class Balance {
    long growthBytes;
    private @Nullable ResourcePressure cause;
    private int causeShard;

    /** Counts a put or a write that stores something on {@code shard}. */
    void recordCause(ResourcePressure pressure, int shard) {
      if (cause == null || cause.resource() != ResourcePressure.Resource.DISK) {
        cause = pressure;
        causeShard = shard;
      }
    }

    Result.@Nullable Failed findRefusal() {
      // A value of the same size takes no more heap, but it does lengthen the log on disk.
      return cause != null
              && (growthBytes > 0
                  || (growthBytes == 0 && cause.resource() == ResourcePressure.Resource.DISK))
          ? Failures.createPressureFailure(cause, causeShard)
          : null;
    }
  }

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
    Balance total = new Balance();
    Balance critical = new Balance();
    for (int index : completed.acknowledgedDeliveries()) {
      total.growthBytes -= BYTES_PER_ACKNOWLEDGEMENT;
      DeliveryId delivery = view.getDeliveries().get(index);
      ResourcePressure pressure = pressures.get(view.getChannelOwner(delivery.channel()));
      if (pressure != null && freesValue(delivery)) {
        total.growthBytes -= LeaderMemory.BYTES_PER_VALUE + view.getDeliveryBytes(index);
        if (pressure.isCritical()) {
          critical.growthBytes -=
              ShardStatistics.VALUE_OVERHEAD_BYTES + view.getDeliveryBytes(index);
        }
      }
    }
    for (Evaluation.Put put : completed.puts()) {
      int shard = view.getChannelOwner(put.channel());
      ResourcePressure pressure = pressures.get(shard);
      if (pressure != null) {
        total.growthBytes += LeaderMemory.BYTES_PER_VALUE + put.value().length;
        total.recordCause(pressure, shard);
        if (pressure.isCritical()) {
          critical.growthBytes +=
              ShardStatistics.VALUE_OVERHEAD_BYTES
                  + put.value().length
                  + OrderingKeyTable.estimateKeyBytes(put.value());
          critical.recordCause(pressure, shard);
        }
      }
    }
    for (Evaluation.Write write : completed.writes()) {
      // The home of a moved key keeps a copy, and logs the writes that are watched.
      int home = term.shardMap.getOwner(write.name());
      int shard = pressures.containsKey(home) ? home : view.getOwner(write.name());
      ResourcePressure pressure = pressures.get(shard);
      if (pressure != null) {
        countWrite(total, write, view, pressure, shard);
        if (pressure.isCritical()) {
          countWrite(critical, write, view, pressure, shard);
          if (write.object() != null && view.getObject(write.name()) == null) {
            critical.growthBytes += ShardStatistics.OBJECT_OVERHEAD_BYTES;
          }
        }
      }
    }
    Result.Failed criticalRefusal = critical.findRefusal();
    return criticalRefusal != null ? criticalRefusal : total.findRefusal();
  }

  private static void countWrite(
      Balance balance,
      Evaluation.Write write,
      TransactionView view,
      ResourcePressure pressure,
      int shard) {
    balance.growthBytes +=
        countBytes(write.name(), write.object())
            + countTtlBytes(view, write)
            - countBytes(write.name(), view.getObject(write.name()));
    if (write.object() != null) {
      balance.recordCause(pressure, shard);
    }
  }

  /** A promise keeps its value. So does a topic, whose next value then refills the window. */
  private static boolean freesValue(DeliveryId delivery) {
    return !delivery.isPromised() && !delivery.channel().isTopicName();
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
      DeliveryId delivery = view.getDeliveries().get(index);
      ObjectName channel = delivery.channel();
      boolean freesValue = freesValue(delivery) && quotas.isNearlyFull(channel);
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
