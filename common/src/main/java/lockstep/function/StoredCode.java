package lockstep.function;

import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/**
 * A stored validator or comparator. Its bundle has other copies of the application's classes than
 * that of the running call, so each value that passes between them is converted.
 */
public record StoredCode(LinkedBundle bundle, DecodedCall call) {
  /** Returns whether this code can tell its own classes from those of {@code caller}. */
  public boolean needsConversion(ValueCodec caller) {
    return bundle.needsConversion(caller, call);
  }

  /** Returns {@code value}, which has the classes of {@code caller}, as this code must see it. */
  public @Nullable Object convertFromCaller(@Nullable Object value, ValueCodec caller) {
    return needsConversion(caller)
        ? bundle.getValueCodec().convertValue(value, caller, call.genericLayouts())
        : value;
  }

  /** Returns a {@code value} of this code as {@code caller} would read it once it is stored. */
  public @Nullable Object convertToCaller(@Nullable Object value, ValueCodec caller) {
    return caller.decode(bundle.getValueCodec().encode(value));
  }

  /** Returns whether {@link #convertFromCaller} of {@code other} gives the same classes. */
  public boolean hasSameClasses(StoredCode other) {
    return bundle.equals(other.bundle) && call.genericLayouts().equals(other.call.genericLayouts());
  }
}
