package lockstep.sandbox.transaction;

import java.util.ArrayList;
import java.util.List;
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
import lockstep.sandbox.guard.Guard;
import org.jspecify.annotations.Nullable;

/** The puts of one run. */
final class PutEffects {
  final List<Evaluation.Put> puts = new ArrayList<>();
  final List<ObjectName> unreservedChannels = new ArrayList<>();
  private final TransactionInput input;
  private final CallRuntime runtime;

  PutEffects(TransactionInput input, CallRuntime runtime) {
    this.input = input;
    this.runtime = runtime;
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
}
