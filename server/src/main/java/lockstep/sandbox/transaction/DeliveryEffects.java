package lockstep.sandbox.transaction;

import clojure.lang.Util;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import lockstep.evaluation.TransactionInput;
import lockstep.function.DecodedCall;
import lockstep.function.MarkedValue;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.protocol.CallResult;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TransactionCall;
import lockstep.protocol.TransactionCall.Mark;
import lockstep.sandbox.guard.Guard;
import org.jspecify.annotations.Nullable;

/** The acknowledgements and the checks of deliveries in one run. */
final class DeliveryEffects {
  /** Indexes into {@link TransactionInput#getDeliveries}. */
  final List<Integer> acknowledgedIndexes = new ArrayList<>(1);

  private final TransactionInput input;
  private final CallRuntime runtime;
  private final TransactionCall table;
  private final DecodedCall call;
  private final BitSet isAcknowledged = new BitSet();
  private @Nullable BitSet isRevoked;

  /** Whether a check by an equal value has found the handler's delivery revoked. */
  private boolean hasFailedEqualCheck;

  private @Nullable ChannelHandle revokedChannel;

  DeliveryEffects(
      TransactionInput input, CallRuntime runtime, TransactionCall table, DecodedCall call) {
    this.input = input;
    this.runtime = runtime;
    this.table = table;
    this.call = call;
  }

  void acknowledge(ChannelHandle channel, @Nullable Object value) {
    Mark mark = findIdenticalMark(channel, value);
    mark = mark != null ? mark : selectHandledMark(channel, value);
    if (mark != null) {
      acknowledgeDelivery(channel, mark);
    }
  }

  void acknowledgeDelivery(ChannelHandle channel, Mark mark) {
    if (!(mark instanceof Mark.Listed listed) || !isHeld(mark)) {
      throw createRevokedException(channel);
    }
    acknowledgedIndexes.add(listed.index());
    isAcknowledged.set(listed.index());
  }

  boolean isHeld(ChannelHandle channel, @Nullable Object value) {
    Mark mark = findIdenticalMark(channel, value);
    if (mark != null) {
      return isHeld(mark);
    }
    Mark handledMark = selectHandledMark(channel, value);
    if (handledMark == null) {
      return false;
    }
    hasFailedEqualCheck = !isHeld(handledMark);
    return !hasFailedEqualCheck;
  }

  private boolean isHeld(Mark mark) {
    if (!(mark instanceof Mark.Listed listed) || isAcknowledged.get(listed.index())) {
      return false;
    }
    if (!input.isDeliveryRevoked(listed.index())) {
      return true;
    }
    isRevoked = isRevoked == null ? new BitSet() : isRevoked;
    isRevoked.set(listed.index());
    return false;
  }

  private @Nullable Mark findIdenticalMark(ChannelHandle channel, @Nullable Object value) {
    Mark mark = findMark(call.markedValues(), table.payloadMarks(), value);
    if (mark == null) {
      mark = findMark(call.bundledMarkedValues(), table.bundleMarks(), value);
    }
    if (mark instanceof Mark.OverLimit) {
      throw Guard.exceedLimit(
          "a transaction that uses a delivery of "
              + channel
              + " captures more than "
              + input.getDeliveries().size()
              + " held values; capture only those that it uses.");
    }
    return mark != null && isOfChannel(mark, channel) ? mark : null;
  }

  private static @Nullable Mark findMark(
      List<MarkedValue> markedValues, List<Mark> marks, @Nullable Object value) {
    for (int position = 0; position < markedValues.size(); position++) {
      MarkedValue marked = markedValues.get(position);
      if (ObjectState.isSame(marked.object(), value)) {
        return marks.get(marked.index());
      }
    }
    return null;
  }

  private boolean isOfChannel(Mark mark, ChannelHandle channel) {
    return mark instanceof Mark.Listed listed
        ? TopicName.isSource(
            input.getDeliveries().get(listed.index()).channel(), channel.getObjectName())
        : mark instanceof Mark.Ended ended
            && TopicName.isSource(ended.channel(), channel.getObjectName());
  }

  /**
   * Returns null for a promise channel. A use that follows an acknowledgement or a failed check may
   * mean another delivery of an equal value, for which "not held" would be a wrong answer. So it
   * ends the run.
   */
  private @Nullable Mark selectHandledMark(ChannelHandle channel, @Nullable Object value) {
    TransactionCall.Handled handled = table.handled();
    if (handled == null
        || !isOfChannel(handled.mark(), channel)
        || (handled.mark() instanceof Mark.Listed listed && isAcknowledged.get(listed.index()))
        || !Util.equiv(getHandledValue(handled), value)) {
      if (table.promiseChannels().contains(channel.getObjectName())) {
        return null;
      }
      throw Guard.refuse(Handles.describeUnidentifiedDelivery(channel) + ".");
    } else if (hasFailedEqualCheck) {
      throw createRevokedException(channel);
    }
    return handled.mark();
  }

  private @Nullable Object getHandledValue(TransactionCall.Handled handled) {
    byte[] encodedValue = handled.encodedValue();
    return encodedValue != null
        ? runtime.decodeValue(encodedValue)
        : call.markedValues().stream()
            .filter(marked -> marked.index() == handled.markIndex())
            .findFirst()
            .orElseThrow()
            .object();
  }

  private LockstepException createRevokedException(ChannelHandle channel) {
    revokedChannel = channel;
    return LockstepException.fromFailure(FailureKind.DELIVERY_REVOKED, describeRevocation(channel));
  }

  /** Returns whether the run failed to acknowledge a delivery of one of {@code channels}. */
  boolean hasRevocationOn(List<ObjectName> channels) {
    return revokedChannel != null && channels.contains(revokedChannel.getObjectName());
  }

  /** Returns {@link CallResult#endedDeliveries} of a run that commits. */
  @Nullable List<Integer> listEndedDeliveries() {
    if (acknowledgedIndexes.size() == input.getDeliveries().size()) {
      return null;
    }
    List<Integer> indexes = listRevokedDeliveries();
    indexes.addAll(acknowledgedIndexes);
    return indexes;
  }

  private List<Integer> listRevokedDeliveries() {
    List<Integer> indexes = new ArrayList<>();
    if (isRevoked != null) {
      isRevoked.stream().forEach(index -> indexes.add(~index));
    }
    return indexes;
  }

  /**
   * Returns the failure of a run that acknowledged a delivery that is not held, whether or not it
   * caught the exception.
   */
  Result.@Nullable Failed findFailure() {
    return revokedChannel == null
        ? null
        : new Result.Failed(
            FailureKind.DELIVERY_REVOKED,
            describeRevocation(revokedChannel),
            new CallResult(runtime.encodeValue(null), null, null, null, listRevokedDeliveries())
                .encode());
  }

  private static String describeRevocation(ChannelHandle channel) {
    return "the transaction had no effect: its delivery from "
        + channel
        + " was already acknowledged or given to another taker; drop the value";
  }
}
