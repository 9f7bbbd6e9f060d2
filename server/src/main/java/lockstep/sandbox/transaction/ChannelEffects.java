package lockstep.sandbox.transaction;

import clojure.lang.PersistentVector;
import clojure.lang.Tuple;
import clojure.lang.Util;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiPredicate;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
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

  private final BitSet acknowledgedIndexes = new BitSet();
  private final TransactionInput input;
  private final CallRuntime runtime;
  private final @Nullable Object[] deliveryValues;

  /** Alternating channels and values of the acknowledgements that matched no delivery. */
  private final List<@Nullable Object> unmatchedAcknowledgements = new ArrayList<>();

  /** The same for the calls of {@link #isHeld}. */
  private PersistentVector unmatchedChecks = PersistentVector.EMPTY;

  /** The complements of the indexes of the deliveries that {@link #isHeld} found revoked. */
  private PersistentVector refusedIndexes = PersistentVector.EMPTY;

  private @Nullable ChannelHandle revokedChannel;

  /** {@code deliveryValues} has the value of each of the input's deliveries. */
  ChannelEffects(TransactionInput input, CallRuntime runtime, @Nullable Object[] deliveryValues) {
    this.input = input;
    this.runtime = runtime;
    this.deliveryValues = deliveryValues;
  }

  void acknowledge(ChannelHandle channel, @Nullable Object value) {
    int index = findDelivery(channel, value, acknowledgedIndexes);
    if (index < 0) {
      unmatchedAcknowledgements.add(channel);
      unmatchedAcknowledgements.add(value);
    } else if (input.isDeliveryRevoked(index)) {
      revokedChannel = channel;
      throw LockstepException.fromFailure(FailureKind.DELIVERY_REVOKED, describeRevoked(channel));
    } else {
      acknowledgedDeliveries.add(index);
      acknowledgedIndexes.set(index);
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
    int index = findDelivery(channel, value, acknowledgedIndexes);
    if (index >= 0) {
      if (input.isDeliveryRevoked(index) && !refusedIndexes.contains(~index)) {
        refusedIndexes = refusedIndexes.cons(~index);
      }
      return !input.isDeliveryRevoked(index);
    } else if (value == null || findDelivery(channel, value, new BitSet()) >= 0) {
      return false;
    }
    // The run will have no effect. It continues on the likelier branch, to find further values.
    unmatchedChecks = unmatchedChecks.cons(channel).cons(value);
    return true;
  }

  private int findDelivery(ChannelHandle channel, @Nullable Object value, BitSet skippedIndexes) {
    int index = findDelivery(channel, value, skippedIndexes, ObjectState::isSame);
    if (index < 0) {
      index = findDelivery(channel, value, skippedIndexes, Util::equiv);
    }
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
    switch (input.getPutAccess(channel.getName())) {
      case CLOSED -> {
        return false;
      }
      case NOT_FOUND -> throw Handles.createNotFoundException(channel, null);
      case NOT_RESERVED -> {
        if (!unreservedChannels.contains(channel.getName())) {
          unreservedChannels.add(channel.getName());
        }
      }
      case OPEN -> {
        if (puts.size() == Limits.MAX_TRANSACTION_PUTS) {
          throw Guard.exceedLimit(
              "a transaction puts more than "
                  + Limits.MAX_TRANSACTION_PUTS
                  + " values, at "
                  + channel
                  + "; split it into smaller transactions.");
        }
        byte[] encoded = runtime.encodeValue(value);
        if (!options.isDefault()) {
          encoded = options.wrapValue(encoded, runtime::encodeValue);
        }
        puts.add(new Evaluation.Put(channel.getName(), encoded));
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
    if (revokedChannel != null && unmatchedChecks.isEmpty()) {
      return new Result.Failed(FailureKind.DELIVERY_REVOKED, describeRevoked(revokedChannel));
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
        runtime.encodeValue(
            Tuple.create(
                PersistentVector.create(unmatchedAcknowledgements),
                RunEnvironment.getCurrent().getClockSamples(),
                unmatchedChecks)));
  }

  private static String describeRevoked(ChannelHandle channel) {
    return "the transaction had no effect: its delivery from "
        + channel
        + " was already acknowledged or given to another taker; drop the value";
  }
}
