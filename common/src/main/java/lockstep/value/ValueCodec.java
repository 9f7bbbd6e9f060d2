package lockstep.value;

import org.jspecify.annotations.Nullable;

/** Converts state values to and from bytes. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class ValueCodec {
  public ValueCodec(HandleResolver handleResolver, CodeResolver codeResolver) {}

  public byte[] encode(@Nullable Object value) {
    throw new UnsupportedOperationException();
  }

  public byte[] encodeException(Throwable exception) {
    throw new UnsupportedOperationException();
  }

  public @Nullable Object decode(byte[] bytes) {
    throw new UnsupportedOperationException();
  }
}
