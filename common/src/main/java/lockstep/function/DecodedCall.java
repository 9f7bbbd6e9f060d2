package lockstep.function;

import clojure.lang.Associative;
import org.jspecify.annotations.Nullable;

/**
 * The values that were passed to {@link CallEncoder#encode}.
 *
 * @param bindings the caller's dynamic bindings, for {@code Var.pushThreadBindings}; null if none
 */
public record DecodedCall(@Nullable Object[] values, @Nullable Associative bindings) {}
