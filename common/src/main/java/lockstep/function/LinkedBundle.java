package lockstep.function;

import lockstep.value.HandleResolver;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** A bundle whose classes are loaded and whose data is decoded. Thread-safe. */
@SuppressWarnings("DoNotCallSuggester")
public final class LinkedBundle {
  private LinkedBundle() {}

  public static LinkedBundle link(
      byte[] encodedBundle, ClassLoader loader, LinkPolicy policy, HandleResolver handleResolver) {
    throw new UnsupportedOperationException();
  }

  public static LinkedBundle createEmpty(LinkPolicy policy, HandleResolver handleResolver) {
    throw new UnsupportedOperationException();
  }

  public ValueCodec getValueCodec() {
    throw new UnsupportedOperationException();
  }

  public DecodedCall decodeCall(byte[] payload) {
    throw new UnsupportedOperationException();
  }

  public byte[] encodeCall(@Nullable Object... values) {
    throw new UnsupportedOperationException();
  }
}
