package lockstep.function;

import clojure.lang.Var;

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
}
