package lockstep.function;

import clojure.lang.Associative;
import clojure.lang.Var;
import java.util.List;
import java.util.Map;
import lockstep.value.RecordLayout;
import org.jspecify.annotations.Nullable;

/**
 * The values that were passed to {@link CallEncoder#encode}.
 *
 * @param bindings the caller's dynamic bindings, for {@code Var.pushThreadBindings}; null if none
 * @param genericLayouts those of the generic records in the call and its bundle, by class name
 * @param settableVars the Vars among {@code bindings} whose new values the caller takes back
 * @param capturedData the copies of the caller's mutable objects, which the call must not change
 * @param markedValues the copies of {@link CapturedCall#markedValues}
 * @param bundledMarkedValues the copies of {@link CapturedCall#bundledMarkedValues}
 */
public record DecodedCall(
    @Nullable Object[] values,
    @Nullable Associative bindings,
    List<Var> settableVars,
    MutableData capturedData,
    Map<String, RecordLayout> genericLayouts,
    List<MarkedValue> markedValues,
    List<MarkedValue> bundledMarkedValues) {}
