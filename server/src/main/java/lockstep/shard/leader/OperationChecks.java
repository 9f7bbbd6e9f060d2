package lockstep.shard.leader;

import java.util.HashSet;
import java.util.List;
import lockstep.memory.MemoryAccount;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.leader.term.Term;
import lockstep.shard.object.WatchTable;
import org.jspecify.annotations.Nullable;

/**
 * Checks the operations of clients against their permissions, {@link Limits}, resource pressure and
 * quotas, before they are logged.
 *
 * <p>Under resource pressure, a put outside a transaction is admitted only on a channel that has a
 * taker and holds less than 64 KiB. From 125% of {@code max-state-size}, the channel and the new
 * value must take less than 4 KiB.
 */
final class OperationChecks {
  /** The size up to which a channel that has a taker accepts puts despite resource pressure. */
  private static final int DRAINING_CHANNEL_BYTES = 64 << 10;

  /** The length up to which comparing all pairs of a list is cheaper than hashing. */
  private static final int MAX_PAIRWISE_COUNT = 8;

  private final Term term;
  private final WatchTable watchTable;
  private final ChannelTable channelTable;

  OperationChecks(Term term, WatchTable watchTable, ChannelTable channelTable) {
    this.term = term;
    this.watchTable = watchTable;
    this.channelTable = channelTable;
  }

  /** Returns why {@code operation} cannot run in {@code session}, or null if it can. */
  Result.@Nullable Failed findViolation(LeaderSession session, Operation operation) {
    if (operation instanceof Operation.Transact transact) {
      return findCallViolation(session, transact);
    }
    ObjectName name = getTarget(operation);
    Result.Failed denial = term.access.findDenial(session.session.getPrincipal(), name, operation);
    if (denial != null) {
      return denial;
    } else if (!term.isLocal(name)) {
      return new Result.Failed(
          FailureKind.NOT_FOUND,
          name
              + " belongs to shard "
              + term.shardMap.getOwner(name)
              + ", not to shard "
              + term.shard);
    } else if (operation.getPayloadBytes() > Limits.MAX_VALUE_BYTES) {
      return Failures.createLimitFailure(
          "the value for channel " + name,
          operation.getPayloadBytes(),
          "bytes",
          Limits.MAX_VALUE_BYTES);
    } else if (operation instanceof Operation.Watch
        && watchTable.getVersion(session.getId(), name) != 0) {
      // The request only asks for the version of a watch that exists.
      return null;
    } else if (operation instanceof Operation.Watch
        && watchTable.countWatches(session.getId()) >= Limits.MAX_WATCHES) {
      return Failures.createLimitFailure(
          "the session", Limits.MAX_WATCHES + 1, "watches on one shard", Limits.MAX_WATCHES);
    }
    Result.Failed violation = findGrowthViolation(operation);
    Operation.ChannelOperation use = operation.asChannelOperation();
    return violation == null && use != null
        ? term.quotas.admitOperation(session.getId(), use)
        : violation;
  }

  private static Result.@Nullable Failed findCallViolation(
      LeaderSession session, Operation.Transact transact) {
    int callBytes = transact.call().payload().length;
    int keyCount = transact.keys().size() + transact.listAllDeliveries().size();
    int channelCount = Math.max(transact.putChannels().size(), transact.unadmittedPuts().size());
    BundleId bundleId = transact.call().bundleId();
    if (callBytes > Limits.MAX_CALL_BYTES) {
      return Failures.createLimitFailure("the call", callBytes, "bytes", Limits.MAX_CALL_BYTES);
    } else if (keyCount > Limits.MAX_TRANSACTION_KEYS) {
      return Failures.createLimitFailure(
          "the transaction", keyCount, "keys", Limits.MAX_TRANSACTION_KEYS);
    } else if (channelCount > Limits.MAX_TRANSACTION_PUTS) {
      return Failures.createLimitFailure(
          "the transaction", channelCount, "channels", Limits.MAX_TRANSACTION_PUTS);
    } else if (session.getRunningBytes() > 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES) {
      return Failures.createLimitFailure(
          "the session",
          session.getRunningBytes(),
          "bytes of unanswered requests",
          Limits.MAX_UNANSWERED_REQUEST_BYTES);
    } else if (hasDuplicate(transact.keys())
        || hasDuplicate(transact.listAllDeliveries())
        || hasDuplicate(transact.putChannels())) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "the transaction lists a key, a delivery or a channel twice");
    } else if (transact.isOrdered() && transact.keys().size() != 1) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "an ordered call must list 1 key, not " + transact.keys().size());
    } else if (bundleId != null && bundleId.equals(session.oversizedBundle)) {
      return new Result.Failed(
          FailureKind.FUNCTION_REJECTED,
          "the function's code exceeds "
              + Limits.MAX_BUNDLE_BYTES
              + " bytes; pass large data as an argument");
    }
    return null;
  }

  /** Returns the name of {@code operation}, which is no transaction. */
  static ObjectName getTarget(Operation operation) {
    Operation.ChannelOperation channelOperation = operation.asChannelOperation();
    if (channelOperation != null) {
      return channelOperation.channel();
    }
    return operation instanceof Operation.Watch watch
        ? watch.name()
        : ((Operation.Unwatch) operation).name();
  }

  private static boolean hasDuplicate(List<?> elements) {
    if (elements.size() > MAX_PAIRWISE_COUNT) {
      return new HashSet<>(elements).size() < elements.size();
    }
    for (int index = 1; index < elements.size(); index++) {
      if (elements.indexOf(elements.get(index)) < index) {
        return true;
      }
    }
    return false;
  }

  /** A transaction is checked by its outcome instead. */
  private Result.@Nullable Failed findGrowthViolation(Operation operation) {
    ResourcePressure pressure = term.findPressure();
    if (pressure == null) {
      return null;
    }
    // A reservation has no size, so its exemption must end at some level.
    boolean addsData =
        (operation.isPut()
                && (pressure.isCritical() || !(operation instanceof Operation.PutReserved)))
            || operation instanceof Operation.Offer
            || operation instanceof Operation.Reserve
            || (operation instanceof Operation.Watch
                && pressure.resource() == ResourcePressure.Resource.HEAP)
            || (operation instanceof Operation.CreateChannel create
                && channelTable.findChannel(create.channel()) == null);
    // Otherwise the allowances of many channels would add up to more than the heap.
    int maxChannelBytes =
        pressure.isCritical() && pressure.resource() == ResourcePressure.Resource.HEAP
            ? MemoryAccount.GRANULE_BYTES - operation.getPayloadBytes()
            : DRAINING_CHANNEL_BYTES;
    boolean isExempt =
        operation instanceof Operation.ChannelOperation use && isBeingDrained(use, maxChannelBytes);
    return addsData && !isExempt ? Failures.createPressureFailure(pressure, term.shard) : null;
  }

  /**
   * Returns whether the channel of {@code write} has a taker and holds less than {@code maxBytes}.
   * A worker may have to put its result there before it acknowledges its task.
   */
  private boolean isBeingDrained(Operation.ChannelOperation write, int maxBytes) {
    Channel channel = channelTable.findChannel(write.channel());

    return channel != null
        && channel.hasTaker()
        && channel.getParkedWriteCount() == 0
        && channel.getByteCount() + LeaderMemory.BYTES_PER_VALUE * channel.countAllValues()
            < maxBytes;
  }
}
