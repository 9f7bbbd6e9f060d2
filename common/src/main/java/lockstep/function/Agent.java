package lockstep.function;

import java.lang.instrument.Instrumentation;
import org.jspecify.annotations.Nullable;

/**
 * The Java agent through which a client reads the classes that the Clojure compiler generates. The
 * system class loader loads it, so it uses no other class of this library.
 */
public final class Agent {
  private static volatile @Nullable Instrumentation instrumentation;

  private Agent() {}

  public static void premain(String arguments, Instrumentation provided) {
    instrumentation = provided;
  }

  public static void agentmain(String arguments, Instrumentation provided) {
    instrumentation = provided;
  }

  public static @Nullable Instrumentation getInstrumentation() {
    return instrumentation;
  }
}
