package lockstep.value;

import org.jspecify.annotations.Nullable;

/**
 * A value with its encoding.
 *
 * @param isPlain whether the value is immutable, uses no application class, and behaves exactly as
 *     a decoded copy does, so that it can replace one in any call
 */
public record CodedValue(@Nullable Object value, byte[] bytes, boolean isPlain) {}
