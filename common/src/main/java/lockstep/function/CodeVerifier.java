package lockstep.function;

/**
 * The allowlist, as a client applies it to its own calls for an early error. A method refuses by
 * throwing an unchecked exception. Thread-safe.
 */
public interface CodeVerifier {
  void verifyBundle(Bundle bundle);

  /** Checks a built-in Var, such as {@code clojure.core/inc}, that a call's payload names. */
  void verifyVar(String name);
}
