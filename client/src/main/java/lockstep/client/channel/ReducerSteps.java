package lockstep.client.channel;

import clojure.lang.Fn;
import java.lang.reflect.Field;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Inspects the reducing function of a transducer. Each step is a closure that has captured the
 * next, and the last has captured an instance of {@code sinkClass}.
 */
final class ReducerSteps {
  private ReducerSteps() {}

  /** Returns false if all steps are those of clojure.core, and none partitions. */
  static boolean canHoldInputs(Object reducer, Class<?> sinkClass) {
    Object step = reducer;
    while (step != null
        && step.getClass().getName().startsWith("clojure.core$")
        && !isPartition(step)) {
      step = getCapturedValues(step).get("rf");
    }
    return !sinkClass.isInstance(step);
  }

  static boolean endsWithPartition(Object reducer, Class<?> sinkClass) {
    return endsWithPartition(
        reducer, sinkClass, Collections.newSetFromMap(new IdentityHashMap<>()));
  }

  private static boolean endsWithPartition(
      @Nullable Object step, Class<?> sinkClass, Set<Object> visitedSteps) {
    if (step instanceof Fn && visitedSteps.add(step)) {
      for (Object next : getCapturedValues(step).values()) {
        if (sinkClass.isInstance(next)
            ? isPartition(step)
            : endsWithPartition(next, sinkClass, visitedSteps)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean isPartition(Object step) {
    return step.getClass().getName().startsWith("clojure.core$partition_");
  }

  private static Map<String, Object> getCapturedValues(Object closure) {
    Map<String, Object> values = new HashMap<>();
    for (Field field : closure.getClass().getDeclaredFields()) {
      try {
        if (field.trySetAccessible()) {
          values.put(field.getName(), field.get(closure));
        }
      } catch (IllegalAccessException e) {
        throw new IllegalStateException("cannot read the accessible field " + field, e);
      }
    }
    return values;
  }
}
