package lockstep.shard.leader;

import java.util.HashSet;
import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Checks the operations that clients send against {@link Limits}, before anything is logged. */
final class OperationChecks {
  private static final int OVERHEAD_BYTES = 16;

  private OperationChecks() {}

  /** Returns why {@code operation} cannot run in {@code session}, or null if it can. */
  static Result.@Nullable Failed findViolation(
      ShardState state, LeaderSession session, Operation operation) {
    if (operation instanceof Operation.Transact transact) {
      return findViolation(session, transact);
    }
    ObjectName name = getTarget(operation);
    if (!state.isLocal(name)) {
      return new Result.Failed(
          FailureKind.NOT_FOUND,
          name
              + " belongs to shard "
              + name.getShard(state.shardCount)
              + ", not to shard "
              + state.shard);
    } else if (operation.getPayloadBytes() > Limits.MAX_VALUE_BYTES) {
      return createLimitFailure(
          "the value for channel " + name,
          operation.getPayloadBytes(),
          "bytes",
          Limits.MAX_VALUE_BYTES);
    } else if (operation instanceof Operation.Watch
        && !isRepeatedWatch(state, session, operation)
        && state.watches.countWatches(session.getId()) >= Limits.MAX_WATCHES) {
      return createLimitFailure(
          "the session", Limits.MAX_WATCHES + 1, "watches on one shard", Limits.MAX_WATCHES);
    }
    return null;
  }

  private static Result.@Nullable Failed findViolation(
      LeaderSession session, Operation.Transact transact) {
    int callBytes = transact.call().payload().length;
    int keyCount = transact.keys().size() + transact.listAllDeliveries().size();
    int channelCount = Math.max(transact.putChannels().size(), transact.unadmittedPuts().size());
    BundleId bundleId = transact.call().bundleId();
    if (callBytes > Limits.MAX_CALL_BYTES) {
      return createLimitFailure("the call", callBytes, "bytes", Limits.MAX_CALL_BYTES);
    } else if (keyCount > Limits.MAX_TRANSACTION_KEYS) {
      return createLimitFailure("the transaction", keyCount, "keys", Limits.MAX_TRANSACTION_KEYS);
    } else if (channelCount > Limits.MAX_TRANSACTION_PUTS) {
      return createLimitFailure(
          "the transaction", channelCount, "channels", Limits.MAX_TRANSACTION_PUTS);
    } else if (session.getRunningBytes() > 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES) {
      return createLimitFailure(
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

  static Result.Failed createLimitFailure(String subject, long count, String unit, long limit) {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        subject
            + " has "
            + count
            + " "
            + unit
            + ", and the limit is "
            + limit
            + "; split it into smaller parts");
  }

  /** Returns a size that is at most about the encoded size of {@code operation}. */
  static int estimateBytes(Operation operation) {
    int byteCount = OVERHEAD_BYTES + operation.getPayloadBytes();
    if (operation instanceof Operation.Transact transact) {
      byteCount +=
          2
              * (transact.keys().size()
                  + transact.listAllDeliveries().size()
                  + transact.putChannels().size()
                  + transact.unadmittedPuts().size());
    }
    return byteCount;
  }

  private static ObjectName getTarget(Operation operation) {
    if (operation instanceof Operation.ChannelOperation channelOperation) {
      return channelOperation.channel();
    }
    return operation instanceof Operation.Watch watch
        ? watch.name()
        : ((Operation.Unwatch) operation).name();
  }

  /** Returns whether {@code operation} only asks for the version of a watch that exists. */
  static boolean isRepeatedWatch(ShardState state, LeaderSession session, Operation operation) {
    return operation instanceof Operation.Watch watch
        && state.watches.getVersion(session.getId(), watch.name()) != 0;
  }

  private static boolean hasDuplicate(List<?> elements) {
    if (elements.size() == 2) {
      return elements.get(0).equals(elements.get(1));
    }
    return elements.size() > 2 && new HashSet<>(elements).size() < elements.size();
  }
}
