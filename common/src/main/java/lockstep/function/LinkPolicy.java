package lockstep.function;

import clojure.lang.Var;
import java.time.Clock;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.CallerLocale;
import org.jspecify.annotations.Nullable;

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

  /** Sets the defaults that this thread's shipped code sees, and returns the previous ones. */
  default @Nullable CallerLocale replaceLocale(@Nullable CallerLocale locale) {
    return null;
  }

  /** Sets the stored code that this thread runs, or null for a call's own. Returns the previous. */
  default @Nullable StoredCode replaceStoredCode(@Nullable StoredCode code) {
    return null;
  }

  default boolean isInStoredCode() {
    return false;
  }

  /** Returns a count that grows whenever this thread's code reads a default zone or locale. */
  default int countLocaleReads() {
    return 0;
  }

  /** {@code delta} is 1 when a stored comparator starts on this thread, and -1 when it ends. */
  default void countComparatorCall(int delta) {}

  /** Receives a log entry of running code; see {@link CallerOutputs}. */
  default void emitOutput(List<?> output) {
    CallerOutputs.emitOutput(output);
  }

  /** Receives the {@link SharedData} of a bundle whose code is about to run. */
  default void protectData(Predicate<Object> isShared, Set<Object> accessOrderedMaps) {}

  /** See {@link lockstep.value.CodeResolver#findStoredVersions}. */
  default @Nullable Map<Object, Object> findStoredVersions() {
    return null;
  }

  /** See {@link lockstep.value.CodeResolver#countClockAndRandomReads}. */
  default long countClockAndRandomReads() {
    return 0;
  }

  /** Returns the error with which running code is refused. */
  default Error refuseCall(String message) {
    return new LinkageError(message);
  }
}
