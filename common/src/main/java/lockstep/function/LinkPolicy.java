package lockstep.function;

import clojure.lang.Var;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import java.util.Set;

/**
 * Decides which built-in code a bundle or a call may name. A method refuses by throwing an
 * unchecked exception, which reaches the caller of {@link LinkedBundle} unchanged. Thread-safe.
 */
public interface LinkPolicy {
  /** Returns the built-in Var {@code name}, such as {@code clojure.core/inc}. */
  Var resolveVar(String name);

  /** Returns the built-in class {@code name}, which shipped code uses as a value. */
  Class<?> resolveClass(String name);

  /** Verifies and links the bundle that a stored comparator embeds. Should cache its result. */
  LinkedBundle loadBundle(byte[] encodedBundle);

  default Clock createSystemClock(ZoneId zone) {
    return Clock.system(zone);
  }

  /** Receives a log entry of running code; see {@link CallerOutputs}. */
  default void emitOutput(List<?> output) {
    CallerOutputs.emitOutput(output);
  }

  /** Receives the mutable constants of a bundle whose code is about to run, as an identity set. */
  default void protectData(Set<Object> objects) {}

  /** Returns the error with which running code is refused. */
  default Error refuseCall(String message) {
    return new LinkageError(message);
  }
}
