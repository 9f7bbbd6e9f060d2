package lockstep.value;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A value with its encoding.
 *
 * @param isPlain whether the value is immutable, uses no application class, and behaves exactly as
 *     a decoded copy does, so that it can replace one in any call
 * @param fragments the parts of {@code bytes} that {@link ValueCodec#encodeChange} can copy
 */
public record CodedValue(
    @Nullable Object value, byte[] bytes, boolean isPlain, List<Fragment> fragments) {}
