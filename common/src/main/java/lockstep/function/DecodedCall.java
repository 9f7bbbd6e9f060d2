package lockstep.function;

import clojure.lang.Associative;
import org.jspecify.annotations.Nullable;

/**
 * The values that were passed to {@link CallEncoder#encode}.
 *
 * @param bindings the caller's dynamic bindings, for {@code Var.pushThreadBindings}; null if none
 * @param capturedData the copies of the caller's mutable objects, which the call must not change
 */
public record DecodedCall(
    @Nullable Object[] values, @Nullable Associative bindings, MutableData capturedData) {}
