package lockstep.handle;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/** A pure predicate that is stored with an object, and that every new value must satisfy. */
@FunctionalInterface
public interface Validator<T extends @Nullable Object> extends Serializable {
  boolean isValid(T value);
}
