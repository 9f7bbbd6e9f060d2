package lockstep.sandbox.transaction;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.evaluation.AccessCheck;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.sandbox.guard.Guard;
import lockstep.sandbox.guard.RunEnvironment;
import org.jspecify.annotations.Nullable;

/**
 * The objects that a run has used, and the keys that it missed.
 *
 * <p>A run that misses a key has no effect, but it continues speculatively, so that one round trip
 * acquires the keys of a whole loop. A missing object reads as the latest available one, because
 * the elements of a loop usually have one shape. The guesses of a run are limited to a multiple of
 * its available keys: n keys take O(log n) rounds, and few are acquired in vain. Code whose latest
 * run used n keys may guess them all at once.
 */
final class WorkingSet {
  private static final int MAX_LINEAR_SEARCH_SIZE = 8;
  private static final int GUESSES_PER_AVAILABLE_KEY = 7;

  /** Guesses allowed once the run has read a missing object, which may have misled it. */
  private static final int MIN_GUESSES_AFTER_READ = 8;

  private static final int MIN_GUESSES_WITHOUT_READ = 256;

  /** Ends a speculative loop that keeps using the same keys. */
  private static final int MAX_SPECULATIVE_OPERATIONS = 8 * Limits.MAX_TRANSACTION_KEYS;

  final CallRuntime runtime;

  /** The bundle of a validator that could not run, even if the run caught the exception. */
  @Nullable BundleId missingBundle;

  /** Null if no name is protected. */
  private final @Nullable AccessCheck access;

  /** The principal whose validator is running, or null if that is the caller or none runs. */
  @Nullable String foreignAuthor;

  private final TransactionInput input;
  private final List<ObjectState> states = new ArrayList<>(4);
  private @Nullable Map<ObjectName, ObjectState> statesByName;
  private @Nullable Set<ObjectName> missingKeys;
  private @Nullable ObjectState latestPresentState;
  private int minGuessCount = MIN_GUESSES_WITHOUT_READ;
  private int speculativeOperationCount;
  private long readByteCount;

  WorkingSet(TransactionInput input, CallRuntime runtime) {
    this.input = input;
    this.runtime = runtime;
    access = input.getAccessCheck();
  }

  /** Returns the name in the caller's certificate, or "" without TLS. */
  String getPrincipal() {
    return input.getPrincipal();
  }

  /** Returns whether code that {@code author} has stored must not get the caller's permissions. */
  boolean isForeign(String author) {
    return access != null && !author.equals(getPrincipal());
  }

  /** Ends the run if stored code of another principal is running, and may not use {@code name}. */
  void checkForeignUse(ObjectName name, boolean isChange) {
    if (access == null) {
      return;
    }
    String author = RunEnvironment.getCurrent().isInComparator() ? "" : foreignAuthor;
    if (author != null && !access.checkForeignUse(author, name, isChange)) {
      throw new RunEnd();
    }
  }

  /** Returns the states in order of first use. The list grows when a further key is used. */
  List<ObjectState> getStates() {
    return states;
  }

  /** Returns the keys that the run missed; the first is certainly needed. */
  List<ObjectName> getMissingKeys() {
    return missingKeys == null ? List.of() : List.copyOf(missingKeys);
  }

  /** Returns the state of {@code name}, or null after recording it as missing. */
  @Nullable ObjectState findState(ObjectName name) {
    checkForeignUse(name, /* isChange= */ false);
    if (missingKeys != null && ++speculativeOperationCount > MAX_SPECULATIVE_OPERATIONS) {
      throw new RunEnd();
    }
    ObjectState state = findUsedState(name);
    if (state == null) {
      state = loadState(input.internName(name));
    }
    if (state != null && state.getKind() != null) {
      latestPresentState = state;
    }
    return state;
  }

  /**
   * Checks and counts {@code bytes} of the object {@code name}, which the run is about to decode.
   */
  void countRead(ObjectName name, byte[] bytes) {
    if (access != null && !access.checkRead(name)) {
      throw new RunEnd();
    }
    readByteCount += bytes.length;
    if (readByteCount > Limits.MAX_TRANSACTION_BYTES) {
      throw Guard.exceedLimit(
          "a transaction reads more than %d bytes, at \"%s\"; split it into smaller transactions."
              .formatted(Limits.MAX_TRANSACTION_BYTES, name));
    }
  }

  /** Returns what a read of a missing object yields. */
  @Nullable Object readSubstituteValue() {
    minGuessCount = MIN_GUESSES_AFTER_READ;
    return getSubstituteValue();
  }

  /** Returns what a write to a missing object yields, which most callers ignore. */
  @Nullable Object getSubstituteValue() {
    return latestPresentState == null ? null : latestPresentState.getValue();
  }

  /** Returns the state of {@code name} if the run has used it. */
  @Nullable ObjectState findUsedState(ObjectName name) {
    if (statesByName != null) {
      return statesByName.get(name);
    }
    for (int index = 0; index < states.size(); index++) {
      if (states.get(index).name.equals(name)) {
        return states.get(index);
      }
    }
    return null;
  }

  private @Nullable ObjectState loadState(ObjectName name) {
    if (missingKeys != null && missingKeys.contains(name)) {
      return null;
    }
    if (states.size() + (missingKeys == null ? 0 : missingKeys.size())
        >= Limits.MAX_TRANSACTION_KEYS) {
      throw Guard.exceedLimit(
          "a transaction uses more than "
              + Limits.MAX_TRANSACTION_KEYS
              + " atoms and refs, at \""
              + name
              + "\"; split it into smaller transactions.");
    }
    if (!input.isAvailable(name)) {
      addMissingKey(name);
      return null;
    }
    ObjectState state = new ObjectState(name, input.getObject(name), this);
    states.add(state);
    if (statesByName != null) {
      statesByName.put(name, state);
    } else if (states.size() > MAX_LINEAR_SEARCH_SIZE) {
      statesByName = new HashMap<>();
      for (ObjectState usedState : states) {
        statesByName.put(usedState.name, usedState);
      }
    }
    return state;
  }

  private void addMissingKey(ObjectName name) {
    if (missingKeys == null) {
      missingKeys = new LinkedHashSet<>();
    }
    int maxGuessCount =
        Math.max(
            Math.max(minGuessCount, runtime.getLatestKeyCount() - states.size()),
            GUESSES_PER_AVAILABLE_KEY * states.size());
    if (missingKeys.size() >= maxGuessCount) {
      throw new RunEnd();
    }
    missingKeys.add(name);
  }

  /**
   * Unwinds a run that is speculative or denied. Catching it gains nothing, since the run has no
   * effect.
   */
  private static final class RunEnd extends Error {
    private static final long serialVersionUID = 1;

    RunEnd() {
      super("the run has missed enough keys, or was denied one", null, false, false);
    }
  }
}
