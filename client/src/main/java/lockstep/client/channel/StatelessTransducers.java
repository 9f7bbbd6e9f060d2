package lockstep.client.channel;

import clojure.lang.IFn;
import clojure.lang.RT;
import java.lang.reflect.Field;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the transducers of clojure.core that keep no state, by the classes of their closures.
 * {@code remove}, {@code replace} and {@code mapcat} are built from those listed here.
 */
final class StatelessTransducers {
  private static final IFn IDENTITY = getFunction("identity");
  private static final Class<?> COMPOSITION_CLASS =
      getFunction("comp").invoke(IDENTITY, IDENTITY).getClass();
  private static final Set<Class<?>> STEP_CLASSES =
      Set.of(
          IDENTITY.getClass(),
          getFunction("cat").getClass(),
          getFunction("map").invoke(IDENTITY).getClass(),
          getFunction("filter").invoke(IDENTITY).getClass(),
          getFunction("keep").invoke(IDENTITY).getClass());

  private StatelessTransducers() {}

  private static IFn getFunction(String name) {
    return (IFn) RT.var("clojure.core", name).getRawRoot();
  }

  /** Throws {@link IllegalArgumentException} unless each step of {@code transducer} is listed. */
  static void requireStateless(@Nullable Object transducer) {
    if (transducer != null && transducer.getClass() == COMPOSITION_CLASS) {
      requireStateless(readCapturedValue(transducer, "f"));
      requireStateless(readCapturedValue(transducer, "g"));
    } else if (transducer == null || !STEP_CLASSES.contains(transducer.getClass())) {
      throw new IllegalArgumentException(
          "the transducer of a channel must be composed of map, filter, remove, keep, mapcat, cat"
              + " and replace, but has the step "
              + (transducer == null ? "nil" : transducer.getClass().getName())
              + "; its state would be neither durable nor shared between producers. Keep the state"
              + " in a ref and call lsa/put! in the same ls/dosync, or wrap a stateless transducer"
              + " xf as (mapcat #(into [] xf [%]))");
    }
  }

  private static @Nullable Object readCapturedValue(Object closure, String name) {
    try {
      Field field = closure.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(closure);
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException("comp of this Clojure version does not capture " + name, e);
    }
  }
}
