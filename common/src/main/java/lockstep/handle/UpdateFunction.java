package lockstep.handle;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * A pure function from the current value to the next one, which runs on a server. It is {@link
 * Serializable} so that the compiler records a lambda's code and captured values; Java
 * serialization is never used.
 */
@FunctionalInterface
public interface UpdateFunction<T extends @Nullable Object> extends Serializable {
  T apply(T value);
}
