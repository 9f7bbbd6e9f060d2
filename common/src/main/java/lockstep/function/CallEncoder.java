package lockstep.function;

import lockstep.value.HandleResolver;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Encodes functions and their arguments on a client. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class CallEncoder {
  public CallEncoder(CodeVerifier verifier) {}

  public static void startWarmUp() {}

  public ValueCodec createValueCodec(HandleResolver handleResolver) {
    throw new UnsupportedOperationException();
  }

  public CapturedCall encode(@Nullable Object... values) {
    throw new UnsupportedOperationException();
  }
}
