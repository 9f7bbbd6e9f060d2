package lockstep.client.channel;

import clojure.lang.AFn;
import clojure.lang.IFn;
import clojure.lang.Reduced;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import lockstep.client.runtime.UncaughtErrors;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.protocol.Limits;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * A stateless transducer that a channel handle applies to its puts. Thread-safe.
 *
 * @param exceptionHandler gets what the transducer throws; a result other than null is an output
 */
record PutTransducer(IFn transducer, @Nullable IFn exceptionHandler) {
  PutTransducer {
    StatelessTransducers.requireStateless(transducer);
  }

  /** Returns the encoded outputs for {@code input}. Throws if one request cannot put them all. */
  List<byte[]> transformInput(Object input, Function<@Nullable Object, byte[]> encoder) {
    OutputCollector collector = new OutputCollector(encoder);
    try {
      ((IFn) transducer.invoke(collector)).invoke(null, input);
    } catch (Throwable e) {
      if (exceptionHandler == null) {
        UncaughtErrors.reportError(e);
      } else {
        Object replacement = exceptionHandler.invoke(e);
        if (replacement != null) {
          collector.invoke(null, replacement);
        }
      }
    }
    if (collector.error != null) {
      throw collector.error;
    }
    return collector.outputs;
  }

  /** Ends the reduction at an invalid output, whose error is not for the exception handler. */
  private static final class OutputCollector extends AFn {
    private final Function<@Nullable Object, byte[]> encoder;
    private final List<byte[]> outputs = new ArrayList<>(1);
    private long payloadBytes = -Operation.PutAll.FURTHER_VALUE_BYTES;
    private @Nullable RuntimeException error;

    OutputCollector(Function<@Nullable Object, byte[]> encoder) {
      this.encoder = encoder;
    }

    @Override
    public @Nullable Object invoke(@Nullable Object result, @Nullable Object output) {
      try {
        addOutput(encoder.apply(output));
        return result;
      } catch (RuntimeException e) {
        error = e;
        return new Reduced(result);
      }
    }

    private void addOutput(byte[] encoded) {
      payloadBytes += encoded.length + Operation.PutAll.FURTHER_VALUE_BYTES;
      if (payloadBytes > Limits.MAX_VALUE_BYTES) {
        throw new LockstepException(
            ErrorType.LIMIT_EXCEEDED,
            "nothing was put, because the outputs of the transducer for one input exceed "
                + Limits.MAX_VALUE_BYTES
                + " bytes; split the input, or put the outputs one by one");
      }
      outputs.add(encoded);
    }
  }
}
