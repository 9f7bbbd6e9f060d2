package lockstep.client;

import clojure.lang.Util;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.client.channel.Deliveries;
import lockstep.client.channel.HandlerContext;
import lockstep.client.channel.RemoteChannel;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.DeliveryState;
import lockstep.function.CapturedCall;
import lockstep.protocol.Call;
import lockstep.protocol.CallResult;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Envelope;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TransactionCall;
import lockstep.protocol.TransactionCall.Mark;
import lockstep.value.Handle;
import org.jspecify.annotations.Nullable;

/**
 * The deliveries that one transaction can identify: those whose objects it captures, and that of
 * the calling handler. It pins the held ones until {@link #unpinLeases}. Those of a channel that
 * the body also captures are predicted; the server acquires the others if a run uses one.
 */
final class TransactionDeliveries {
  private static final int MAX_PREDICTED_COUNT = 256;

  /**
   * A larger value of a handler is not sent for comparisons, so only its own object identifies it.
   */
  private static final int MAX_COMPARED_BYTES = 64 << 10;

  /** A handler's value up to this size is sent even if the body does not capture its channel. */
  private static final int MAX_SCALAR_BYTES = 64;

  private final CapturedCall call;
  private final long clusterId;
  private final int maxCount;

  /** The pinned leases, the predicted ones first. */
  private final List<DeliveryLease> leases = new ArrayList<>(1);

  private final Map<DeliveryLease, Mark> marks = new HashMap<>(2);
  private final int predictedCount;
  private final boolean includesHandledValue;
  private final Call submittedCall;

  /** {@code keyCount} is the number of keys that the request lists besides the deliveries. */
  TransactionDeliveries(
      CapturedCall call, @Nullable HandlerContext handler, long clusterId, int keyCount) {
    this.call = call;
    this.clusterId = clusterId;
    maxCount = Limits.MAX_TRANSACTION_KEYS - keyCount;
    List<@Nullable DeliveryLease> payloadLeases = findLeases(call.markedValues());
    List<@Nullable DeliveryLease> bundleLeases = findLeases(call.bundledMarkedValues());
    int handledIndex = handler == null ? -1 : findMarkIndex(handler.delivery().getValue());
    HandlerContext comparedHandler =
        handler != null
                && handler.isIdentifiedByEqualValue()
                && (handledIndex >= 0 || shouldSendValue(handler))
            ? handler
            : null;
    if (comparedHandler != null) {
      pinIfPredicted(comparedHandler.getLease());
    }
    payloadLeases.forEach(this::pinIfPredicted);
    bundleLeases.forEach(this::pinIfPredicted);
    predictedCount = leases.size();
    includesHandledValue = hasHandledLease();
    TransactionCall.Handled handled =
        comparedHandler == null
            ? null
            : new TransactionCall.Handled(
                getMark(comparedHandler.getLease()),
                Math.max(handledIndex, 0),
                handledIndex >= 0 ? null : Envelope.unwrapValue(comparedHandler.storedValue()));
    TransactionCall parts =
        new TransactionCall(
            call.call().payload(),
            listMarks(payloadLeases),
            listMarks(bundleLeases),
            handled,
            listPromiseChannels());
    submittedCall = new Call(call.call().bundleId(), parts.encode());
  }

  private static List<@Nullable DeliveryLease> findLeases(List<Object> markedValues) {
    List<@Nullable DeliveryLease> found = new ArrayList<>(markedValues.size());
    markedValues.forEach(value -> found.add(Deliveries.findLease(value)));
    return found;
  }

  private boolean hasHandledLease() {
    for (DeliveryLease lease : leases) {
      if (lease.isHandled()) {
        return true;
      }
    }
    return false;
  }

  private int findMarkIndex(Object value) {
    for (int index = 0; index < call.markedValues().size(); index++) {
      if (Util.identical(call.markedValues().get(index), value)) {
        return index;
      }
    }
    return -1;
  }

  private boolean shouldSendValue(HandlerContext handler) {
    return handler.storedValue().length
        <= (capturesChannel(handler.getLease()) ? MAX_COMPARED_BYTES : MAX_SCALAR_BYTES);
  }

  private boolean capturesChannel(DeliveryLease lease) {
    for (Handle handle : call.handles()) {
      if (handle instanceof RemoteChannel<?> channel && channel.isSourceOf(lease)) {
        return true;
      }
    }
    return false;
  }

  private void pinIfPredicted(@Nullable DeliveryLease lease) {
    if (lease != null && leases.size() < MAX_PREDICTED_COUNT && capturesChannel(lease)) {
      var unused = getMark(lease);
    }
  }

  private List<Mark> listMarks(List<@Nullable DeliveryLease> markedLeases) {
    List<Mark> listed = new ArrayList<>(markedLeases.size());
    markedLeases.forEach(lease -> listed.add(getMark(lease)));
    return listed;
  }

  /** Pins a held {@code lease} at its first use. */
  private Mark getMark(@Nullable DeliveryLease lease) {
    return lease == null
            || lease.getId().isPromised()
            || lease.getDetails().clusterId() != clusterId
        ? new Mark.Unknown()
        : marks.computeIfAbsent(lease, this::createMark);
  }

  private Mark createMark(DeliveryLease lease) {
    if (leases.size() == maxCount && lease.getState() == DeliveryState.HELD) {
      return new Mark.OverLimit();
    } else if (!lease.tryPin()) {
      return new Mark.Ended(lease.getId().channel());
    }
    leases.add(lease);
    return new Mark.Listed(leases.size() - 1);
  }

  private List<ObjectName> listPromiseChannels() {
    List<ObjectName> names = new ArrayList<>();
    for (Handle handle : call.handles()) {
      if (handle instanceof RemoteChannel<?> channel && channel.isKnownPromise()) {
        names.add(channel.getObjectName());
      }
    }
    return names;
  }

  Operation.Transact createOperation(List<ObjectName> keys, List<ObjectName> putChannels) {
    // The requeue of an ended delivery must fail, and not wait for room first.
    putChannels.removeIf(channel -> marks.containsValue(new Mark.Ended(channel)));
    return new Operation.Transact(
        submittedCall,
        keys,
        listIds(0, predictedCount),
        putChannels,
        /* isOrdered= */ false,
        /* areKeysPredicted= */ false,
        List.of(),
        listIds(predictedCount, leases.size()));
  }

  private List<DeliveryId> listIds(int startIndex, int endIndex) {
    List<DeliveryId> ids = new ArrayList<>(endIndex - startIndex);
    for (int index = startIndex; index < endIndex; index++) {
      ids.add(leases.get(index).getId());
    }
    return ids;
  }

  /** Returns whether a consumer's handler is working on one of the predicted deliveries. */
  boolean includesHandledValue() {
    return includesHandledValue;
  }

  /** Records what {@code result} tells of the deliveries; null is no result. Idempotent. */
  synchronized void unpinLeases(@Nullable Result result) {
    if (leases.isEmpty()) {
      return;
    }
    List<Integer> endedIndexes = listEndedIndexes(result);
    if (endedIndexes == null) {
      leases.forEach(DeliveryLease::markSettled);
    } else {
      for (int index : endedIndexes) {
        if (index < 0) {
          leases.get(~index).markRevoked();
        } else {
          leases.get(index).markSettled();
        }
      }
    }
    leases.forEach(DeliveryLease::unpin);
    leases.clear();
  }

  /** Returns {@link CallResult#endedDeliveries}. */
  private static @Nullable List<Integer> listEndedIndexes(@Nullable Result result) {
    if (result instanceof Result.Returned returned) {
      return CallResult.decode(returned.value()).endedDeliveries();
    } else if (result instanceof Result.Failed failed
        && failed.kind() == FailureKind.DELIVERY_REVOKED
        && failed.exception() != null) {
      return CallResult.decode(failed.exception()).endedDeliveries();
    }
    return List.of();
  }
}
