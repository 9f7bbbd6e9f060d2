package lockstep.shard.leader;

import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.memory.MemoryAccount;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredFailure;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.shard.ShardStatistics;
import lockstep.shard.channel.Channel;
import lockstep.shard.expiry.ExpiryTable;
import org.jspecify.annotations.Nullable;

/** Refuses what would add data to a shard that has a replica on a node short of disk or heap. */
final class ShortageChecks {
  /** Growth allowed per acknowledged delivery, so that workers can drain a backlog. */
  static final int BYTES_PER_ACKNOWLEDGEMENT = 256;

  /** The cost of a channel value beyond its bytes, so that many small puts count as growth. */
  private static final int BYTES_PER_VALUE = 256;

  /** The size up to which a channel that has a taker accepts puts despite a shortage. */
  private static final int DRAINING_CHANNEL_BYTES = 64 << 10;

  private ShortageChecks() {}

  static boolean isDiskShort(LeaderLog log) {
    ResourcePressure shortage = findShortage(log);
    return shortage != null && shortage.resource() == ResourcePressure.Resource.DISK;
  }

  private static @Nullable ResourcePressure findShortage(LeaderLog log) {
    Map<Integer, ResourcePressure> shortages = log.context.getResourcePressures();
    return shortages.isEmpty() ? null : shortages.get(log.state.shard);
  }

  /**
   * Returns why {@code operation} may not run now, or null. A transaction is checked by its
   * outcome.
   */
  static Result.@Nullable Failed findViolation(LeaderLog log, Operation operation) {
    ResourcePressure shortage = findShortage(log);
    if (shortage == null) {
      return null;
    }
    boolean addsData =
        (operation.isPut() && !(operation instanceof Operation.PutReserved))
            || operation instanceof Operation.Offer
            || operation instanceof Operation.Reserve
            || (operation instanceof Operation.Watch
                && shortage.resource() == ResourcePressure.Resource.HEAP)
            || (operation instanceof Operation.CreateChannel create
                && log.state.channels.findChannel(create.channel()) == null);
    // Otherwise the allowances of many channels would add up to more than the heap.
    int maxChannelBytes =
        shortage.isCritical() && shortage.resource() == ResourcePressure.Resource.HEAP
            ? MemoryAccount.GRANULE_BYTES - operation.getPayloadBytes()
            : DRAINING_CHANNEL_BYTES;
    boolean isExempt =
        operation instanceof Operation.ChannelOperation use
            && isBeingDrained(log, use, maxChannelBytes);
    return addsData && !isExempt ? createFailure(shortage, log.state.shard) : null;
  }

  /**
   * Returns {@code operation} without the exception that it would add to a value during a shortage.
   * Refusing it would leave the value held.
   */
  static Operation.ChannelOperation removeGrowth(
      LeaderLog log, Operation.ChannelOperation operation) {
    if (operation instanceof Operation.DelayedNack nack
        && nack.failure() != null
        && log.context.getResourcePressures().containsKey(log.state.shard)) {
      return new Operation.DelayedNack(
          nack.delivery(), nack.delayMillis(), StoredFailure.abbreviateFailure(nack.failure()));
    }
    return operation;
  }

  /**
   * Returns whether the channel of {@code write} has a taker and holds less than {@code maxBytes}.
   * A worker may have to put its result there before it acknowledges its task.
   */
  private static boolean isBeingDrained(
      LeaderLog log, Operation.ChannelOperation write, int maxBytes) {
    Channel channel = log.state.channels.findChannel(write.channel());

    return channel != null
        && channel.hasTaker()
        && channel.getParkedWriteCount() == 0
        && channel.getByteCount() + BYTES_PER_VALUE * channel.countAllValues() < maxBytes;
  }

  /** Returns why {@code completed} may not commit now, or null. */
  static Result.@Nullable Failed findViolation(
      LeaderLog log, Evaluation.Completed completed, TransactionView view) {
    Map<Integer, ResourcePressure> shortages = log.context.getResourcePressures();
    Result.Failed resultRefusal = log.memory.findResultRefusal(completed.result().length);
    if (shortages.isEmpty() || resultRefusal != null) {
      return resultRefusal;
    }
    long growthBytes = 0;
    // How much less than the estimate of the heap this counts, so that workers can drain a backlog.
    long allowanceBytes = 0;
    boolean isCritical = false;
    for (int index : completed.acknowledgedDeliveries()) {
      growthBytes -= BYTES_PER_ACKNOWLEDGEMENT;
      allowanceBytes += BYTES_PER_ACKNOWLEDGEMENT;
      int shard = view.getDeliveries().get(index).channel().getShard(log.state.shardCount);
      if (shortages.containsKey(shard)) {
        growthBytes -= BYTES_PER_VALUE + view.getDeliveryBytes(index);
        allowanceBytes += BYTES_PER_VALUE - ShardStatistics.VALUE_OVERHEAD_BYTES;
      }
    }
    ResourcePressure cause = null;
    int causeShard = 0;
    for (Evaluation.Put put : completed.puts()) {
      int shard = put.channel().getShard(log.state.shardCount);
      ResourcePressure shortage = shortages.get(shard);
      if (shortage != null) {
        growthBytes += BYTES_PER_VALUE + put.value().length;
        allowanceBytes -= BYTES_PER_VALUE - ShardStatistics.VALUE_OVERHEAD_BYTES;
        isCritical |= shortage.isCritical();
        cause = shortage;
        causeShard = shard;
      }
    }
    for (Evaluation.Write write : completed.writes()) {
      int shard = write.name().getShard(log.state.shardCount);
      ResourcePressure shortage = shortages.get(shard);
      if (shortage != null) {
        growthBytes +=
            countBytes(write.name(), write.object())
                + countTtlBytes(log, write)
                - countBytes(write.name(), view.getObject(write.name()));
        isCritical |= shortage.isCritical();
        if (write.object() != null && view.getObject(write.name()) == null) {
          allowanceBytes += ShardStatistics.OBJECT_OVERHEAD_BYTES;
        }
        if (write.object() != null
            && (cause == null || cause.resource() != ResourcePressure.Resource.DISK)) {
          cause = shortage;
          causeShard = shard;
        }
      }
    }
    growthBytes += isCritical ? allowanceBytes : 0;
    // A value of the same size takes no more heap, but it does lengthen the log on disk.
    return cause != null
            && (growthBytes > 0
                || (growthBytes == 0 && cause.resource() == ResourcePressure.Resource.DISK))
        ? createFailure(cause, causeShard)
        : null;
  }

  /** The coordinator cannot tell whether an object of another shard already has a TTL. */
  private static long countTtlBytes(LeaderLog log, Evaluation.Write write) {
    TimeToLive ttl = write.ttl();
    return ttl != null && ttl.isLimited() && !log.state.objects.expiries.hasTtl(write.name())
        ? ExpiryTable.estimateEntryBytes(write.name())
        : 0;
  }

  private static long countBytes(ObjectName name, @Nullable StoredObject object) {
    return object == null ? 0 : name.getBytes().length + (long) object.countBytes();
  }

  private static Result.Failed createFailure(ResourcePressure shortage, int shard) {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        "node "
            + shortage.nodeId()
            + " is "
            + shortage.describeResource()
            + ", so shard "
            + shard
            + " refuses writes that add data; delete objects, drain channels or add capacity");
  }
}
