package lockstep.sandbox.transaction;

import clojure.lang.PersistentVector;
import clojure.lang.Tuple;
import clojure.lang.Util;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.Procedure;
import lockstep.handle.PutOptions;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.RunEnvironment;
import org.jspecify.annotations.Nullable;

/** The acknowledgements and puts of one run. */
final class ChannelEffects {
  final List<Integer> acknowledgedDeliveries = new ArrayList<>(1);
  final List<Evaluation.Put> puts = new ArrayList<>();
  final List<ObjectName> unreservedChannels = new ArrayList<>();

  /** The deliveries that the run has acknowledged, or passed in {@link #passRefusedDelivery}. */
  private final BitSet usedIndexes = new BitSet();

  private final TransactionInput input;
  private final WorkingSet workingSet;
  private final CallRuntime runtime;
  private final @Nullable Object[] deliveryValues;

  /** The objects that the client took. Each matches only the delivery that the client gave it. */
  private final List<Object> markedValues;

  /** The acknowledgements that matched no delivery, each as {@link #describeUse} gives it. */
  private final List<@Nullable Object> unmatchedAcknowledgements = new ArrayList<>();

  /** The same for the calls of {@link #isHeld}. */
  private final List<@Nullable Object> unmatchedChecks = new ArrayList<>();

  /** The complements of the indexes of the deliveries that the run found revoked. */
  private PersistentVector refusedIndexes = PersistentVector.EMPTY;

  private @Nullable ChannelHandle revokedChannel;

  /** The channel of a held delivery that a check found after it had passed a revoked one. */
  private @Nullable ChannelHandle ambiguousChannel;

  private int checkCount;

  /** Whether the run had missed no key and no channel at its first unmatched check. */
  private boolean isCheckFirstGuess;

  /** {@code deliveryValues} has the value of each of the input's deliveries. */
  ChannelEffects(
      TransactionInput input,
      WorkingSet workingSet,
      @Nullable Object[] deliveryValues,
      List<Object> markedValues) {
    this.input = input;
    this.workingSet = workingSet;
    this.runtime = workingSet.runtime;
    this.deliveryValues = deliveryValues;
    this.markedValues = markedValues;
  }

  void acknowledge(ChannelHandle channel, @Nullable Object value) {
    int index = findDelivery(channel, value, usedIndexes);
    if (index < 0 && isAcknowledged(channel, value)) {
      index = findEqualDelivery(channel, value, usedIndexes);
    }
    if (index < 0) {
      unmatchedAcknowledgements.addAll(describeUse(channel, value));
    } else if (!checkDelivery(index)) {
      revokedChannel = channel;
      throw LockstepException.fromFailure(FailureKind.DELIVERY_REVOKED, describeRevoked(channel));
    } else {
      acknowledgedDeliveries.add(index);
      usedIndexes.set(index);
    }
  }

  /** Returns {@link lockstep.protocol.CallResult#endedDeliveries}. */
  @Nullable List<Integer> listEndedDeliveries() {
    if (acknowledgedDeliveries.size() == deliveryValues.length) {
      return null;
    }
    List<Integer> indexes = new ArrayList<>();
    for (Object index : refusedIndexes) {
      indexes.add((Integer) index);
    }
    indexes.addAll(acknowledgedDeliveries);
    return indexes;
  }

  boolean isHeld(ChannelHandle channel, @Nullable Object value) {
    int index = findDelivery(channel, value, usedIndexes);
    checkCount++;
    if (index >= 0) {
      return (refusedIndexes.contains(~index) && findMarkedIndex(value) < 0)
          ? passRefusedDelivery(channel, value, index)
          : checkMatchedDelivery(channel, value, index);
    }
    boolean isAcknowledged = value != null && isAcknowledged(channel, value);
    if (value == null || (isAcknowledged && findMarkedIndex(value) >= 0)) {
      return false;
    }
    // The run will have no effect. It continues on the likelier branch, to find further values.
    reportCheck(channel, value);
    // Ends a loop that acknowledges while the value is held, after more than a transaction may use.
    return !isAcknowledged
        && unmatchedAcknowledgements.size()
            <= Limits.MAX_TRANSACTION_KEYS * Procedure.REPORTED_USE_LENGTH;
  }

  private void reportCheck(ChannelHandle channel, @Nullable Object value) {
    if (unmatchedChecks.isEmpty()) {
      isCheckFirstGuess = unreservedChannels.isEmpty() && workingSet.getMissingKeys().isEmpty();
    }
    unmatchedChecks.addAll(describeUse(channel, value));
  }

  /**
   * The client selected the delivery of an unmarked value by equality, and another of its calls may
   * have settled it since. So false is final only once the client has submitted a placeholder.
   */
  private boolean checkMatchedDelivery(ChannelHandle channel, @Nullable Object value, int index) {
    boolean isHeld = checkDelivery(index);
    if (!isHeld
        && findMarkedIndex(value) < 0
        && !input.getDeliveries().get(index).isPlaceholder()) {
      reportCheck(channel, value);
    }
    return isHeld;
  }

  /**
   * Checks the next delivery of {@code value}, since the revoked one at {@code index} has answered
   * an earlier check. The last delivery answers all further checks.
   */
  private boolean passRefusedDelivery(ChannelHandle channel, @Nullable Object value, int index) {
    usedIndexes.set(index);
    int nextIndex = findDelivery(channel, value, usedIndexes);
    if (nextIndex < 0) {
      usedIndexes.clear(index);
      return false;
    }
    boolean isHeld = checkMatchedDelivery(channel, value, nextIndex);
    ambiguousChannel = isHeld ? channel : ambiguousChannel;
    return isHeld;
  }

  boolean hasUnmatchedChecks() {
    return !unmatchedChecks.isEmpty();
  }

  /** Returns whether the delivery at {@code index} is held, and records it otherwise. */
  private boolean checkDelivery(int index) {
    if (input.isDeliveryRevoked(index) && !refusedIndexes.contains(~index)) {
      refusedIndexes = refusedIndexes.cons(~index);
    }
    return !input.isDeliveryRevoked(index);
  }

  /** Returns the channel, and either the value and nil, or nil and the value's marked index. */
  private List<@Nullable Object> describeUse(ChannelHandle channel, @Nullable Object value) {
    long index = findMarkedIndex(value);
    return index < 0 ? Arrays.asList(channel, value, null) : Arrays.asList(channel, null, index);
  }

  private int findMarkedIndex(@Nullable Object value) {
    for (int index = 0; index < markedValues.size(); index++) {
      if (ObjectState.isSame(markedValues.get(index), value)) {
        return index;
      }
    }
    return -1;
  }

  private int findDelivery(ChannelHandle channel, @Nullable Object value, BitSet skippedIndexes) {
    int index = findDelivery(channel, value, skippedIndexes, ObjectState::isSame);
    return index >= 0 || findMarkedIndex(value) >= 0
        ? index
        : findEqualDelivery(channel, value, skippedIndexes);
  }

  /** For a {@code value} that matches no delivery apart from those that the run acknowledged. */
  private boolean isAcknowledged(ChannelHandle channel, @Nullable Object value) {
    return findDelivery(channel, value, new BitSet()) >= 0;
  }

  private int findEqualDelivery(
      ChannelHandle channel, @Nullable Object value, BitSet skippedIndexes) {
    int index = findDelivery(channel, value, skippedIndexes, Util::equiv);
    return index < 0 ? findDelivery(channel, value, skippedIndexes, this::hasSameEncoding) : index;
  }

  private int findDelivery(
      ChannelHandle channel,
      @Nullable Object value,
      BitSet skippedIndexes,
      BiPredicate<@Nullable Object, @Nullable Object> isMatch) {
    List<DeliveryId> deliveries = input.getDeliveries();
    int count = Math.min(deliveries.size(), deliveryValues.length);
    for (int index = skippedIndexes.nextClearBit(0);
        index < count;
        index = skippedIndexes.nextClearBit(index + 1)) {
      if (isMatch.test(deliveryValues[index], value)
          && deliveries.get(index).channel().equals(channel.getName())) {
        return index;
      }
    }
    return -1;
  }

  /** Matches copies of a value that are not equal, such as those that hold an array or NaN. */
  private boolean hasSameEncoding(@Nullable Object first, @Nullable Object second) {
    return Arrays.equals(runtime.encodeValue(first), runtime.encodeValue(second));
  }

  boolean put(ChannelHandle channel, @Nullable Object value, PutOptions options) {
    if (value == null) {
      throw new IllegalArgumentException("Can't put nil on channel");
    }
    return putEncodedValue(
        channel,
        () -> {
          byte[] encoded = runtime.encodeValue(value);
          return options.isDefault() ? encoded : options.wrapValue(encoded, runtime::encodeValue);
        });
  }

  /** Calls {@code encoder} only if the run has room on {@code channel}. */
  boolean putEncodedValue(ChannelHandle channel, Supplier<byte[]> encoder) {
    if (hasUnmatchedChecks()) {
      // The run has no effect, and may be on a branch that the next one does not take.
      return true;
    }
    switch (input.getPutAccess(channel.getName())) {
      case CLOSED -> {
        return false;
      }
      case NOT_FOUND -> throw Handles.createNotFoundException(channel, null);
      case UNBUFFERED ->
          throw LockstepException.fromFailure(
              FailureKind.FUNCTION_REJECTED,
              ChannelBuffer.describeUnbufferedRefusal(
                  channel.getName(), "a put in a transaction or a dead letter"));
      case NOT_RESERVED -> {
        if (!unreservedChannels.contains(channel.getName())) {
          unreservedChannels.add(channel.getName());
        }
      }
      case OPEN, OPEN_FOR_REQUEUE -> {
        if (puts.size() == Limits.MAX_TRANSACTION_PUTS) {
          throw Guard.exceedLimit(
              "a transaction puts more than "
                  + Limits.MAX_TRANSACTION_PUTS
                  + " values, at "
                  + channel
                  + "; split it into smaller transactions.");
        }
        puts.add(new Evaluation.Put(channel.getName(), encoder.get()));
      }
    }
    return true;
  }

  /**
   * Returns the failure of a run that acknowledged a delivery that it does not hold, whether or not
   * it caught the exception. Unmatched acknowledgements and checks are returned to the client,
   * which looks for their deliveries and submits the transaction again with the clock samples of
   * this run.
   */
  Result.@Nullable Failed findFailure() {
    if (revokedChannel == null && checkCount > deliveryValues.length) {
      // The body checks a value repeatedly, so the check that passed may have been a repetition.
      revokedChannel = ambiguousChannel;
    }
    if (revokedChannel != null && unmatchedChecks.isEmpty()) {
      return new Result.Failed(
          FailureKind.DELIVERY_REVOKED,
          describeRevoked(revokedChannel),
          encodeReport(List.of(), List.of()));
    }
    if (unmatchedAcknowledgements.isEmpty() && unmatchedChecks.isEmpty()) {
      return null;
    }
    return new Result.Failed(
        FailureKind.DELIVERY_REVOKED,
        "the transaction had no effect: this client holds no delivery of the value that it"
            + (unmatchedAcknowledgements.isEmpty()
                ? " checks on " + unmatchedChecks.get(0)
                : " acknowledges on " + unmatchedAcknowledgements.get(0))
            + "; acknowledge each value once, as it was taken",
        encodeReport(unmatchedAcknowledgements, unmatchedChecks));
  }

  /** Returns {@link Evaluation.NeedsKeys#checkReport}. */
  Result.@Nullable Failed findCheckReport() {
    try {
      return isCheckFirstGuess ? findFailure() : null;
    } catch (Throwable encodingFailure) {
      // A reported value can be computed from the substitute for a missing key.
      return null;
    }
  }

  /**
   * Returns a report if an unmatched acknowledgement is on a channel where the run lacks room,
   * which its delivery would give it. The run has guessed the result of its put, so the values are
   * listed as checks, which the client need not hold.
   */
  Result.@Nullable Failed findRequeueReport() {
    for (int offset = 0;
        offset < unmatchedAcknowledgements.size();
        offset += Procedure.REPORTED_USE_LENGTH) {
      if (unmatchedAcknowledgements.get(offset) instanceof ChannelHandle channel
          && unreservedChannels.contains(channel.getName())) {
        List<@Nullable Object> checks = new ArrayList<>(unmatchedAcknowledgements);
        checks.addAll(unmatchedChecks);
        return new Result.Failed(
            FailureKind.DELIVERY_REVOKED,
            describeRevoked(channel),
            encodeReport(List.of(), checks));
      }
    }
    return null;
  }

  private byte[] encodeReport(
      List<@Nullable Object> acknowledgements, List<@Nullable Object> checks) {
    return runtime.encodeValue(
        Tuple.create(
            PersistentVector.create(acknowledgements),
            RunEnvironment.getCurrent().getClockSamples(),
            PersistentVector.create(checks),
            refusedIndexes));
  }

  private static String describeRevoked(ChannelHandle channel) {
    return "the transaction had no effect: its delivery from "
        + channel
        + " was already acknowledged or given to another taker; drop the value";
  }
}
