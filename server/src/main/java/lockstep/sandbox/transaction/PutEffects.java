package lockstep.sandbox.transaction;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Supplier;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.TransactionInput;
import lockstep.handle.ChannelHandle;
import lockstep.handle.Handles;
import lockstep.handle.LockstepException;
import lockstep.handle.PutOptions;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.TopicName;
import lockstep.sandbox.guard.Guard;
import org.jspecify.annotations.Nullable;

/** The puts of one run. */
final class PutEffects {
  final List<Evaluation.Put> puts = new ArrayList<>();
  final List<ObjectName> unreservedChannels = new ArrayList<>();

  /** See {@link PutOptions#allowNilFieldsInKey}. */
  boolean allowsNilFieldsInKeys;

  private final TransactionInput input;
  private final CallRuntime runtime;

  /** It is the same in each run of a call. */
  private @Nullable UUID seed;

  PutEffects(TransactionInput input, CallRuntime runtime) {
    this.input = input;
    this.runtime = runtime;
  }

  void setSeed(@Nullable UUID callSeed) {
    seed = callSeed;
  }

  /** Returns true, or throws, so that no transaction commits without its put unnoticed. */
  boolean put(ChannelHandle channel, @Nullable Object value, PutOptions givenOptions) {
    if (value == null) {
      throw new IllegalArgumentException("Can't put nil on channel");
    }
    PutOptions options = allowsNilFieldsInKeys ? givenOptions.allowNilFieldsInKey() : givenOptions;
    boolean isOpen =
        putEncodedValue(
            channel,
            TopicName.isTopic(channel.getObjectName())
                ? options.createKeyName(
                    channel.getObjectName(), runtime::encodeValue, this::computeKeylessHash)
                : channel.getObjectName(),
            () -> {
              byte[] encoded = runtime.encodeValue(value);
              return options.isDefault()
                  ? encoded
                  : options.wrapValue(encoded, runtime::encodeValue);
            });
    if (!isOpen) {
      throw LockstepException.fromFailure(
          FailureKind.NOT_FOUND,
          channel
              + " is closed, so a transaction cannot put on it; to reopen it, drain and delete it, and create it again");
    }
    return true;
  }

  private long computeKeylessHash() {
    byte[] bytes = String.valueOf(seed).getBytes(UTF_8);
    return ObjectName.computeHash(bytes, 0, bytes.length);
  }

  /**
   * Calls {@code encoder} only if the run has room on {@code name}, the target in {@code channel}.
   * Returns false if that is closed.
   */
  boolean putEncodedValue(ChannelHandle channel, ObjectName name, Supplier<byte[]> encoder) {
    if (TopicName.isSubscription(name)) {
      throw LockstepException.fromFailure(
          FailureKind.FUNCTION_REJECTED,
          channel
              + " accepts no puts. A put on its topic reaches every subscription, so to retry a dead letter, consume the dead-letter channel with the subscription's handler");
    }
    switch (input.getPutAccess(name)) {
      case CLOSED -> {
        return false;
      }
      case NOT_FOUND -> throw Handles.createNotFoundException(channel, null);
      case UNBUFFERED ->
          throw LockstepException.fromFailure(
              FailureKind.FUNCTION_REJECTED,
              ChannelBuffer.describeUnbufferedRefusal(
                  channel.getObjectName(), "a put in a transaction or a dead letter"));
      case NOT_RESERVED -> {
        if (!unreservedChannels.contains(name)) {
          unreservedChannels.add(name);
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
        puts.add(new Evaluation.Put(name, encoder.get()));
      }
    }
    return true;
  }
}
