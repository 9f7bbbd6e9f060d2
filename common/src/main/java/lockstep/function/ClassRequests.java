package lockstep.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.value.MissingClassError;

/**
 * The classes that servers have asked for, by function. A function need not name the class of a
 * stored record or enum constant. If its run needs that class, it fails with no effect, and the
 * client repeats it with the class, which all later calls of the function include. Thread-safe.
 */
public final class ClassRequests {
  private static final int MAX_FUNCTION_COUNT = 4096;

  /** Bounds how often one call is repeated. */
  private static final int MAX_CLASSES_PER_FUNCTION = 1024;

  /** The classes that one call includes. */
  public static final class Inclusion {
    /** The first root of the call, or a constant if it has none. */
    private final Object functionKey;

    final List<RequestedClass> classes;

    private Inclusion(Object functionKey, List<RequestedClass> classes) {
      this.functionKey = functionKey;
      this.classes = classes;
    }
  }

  private static final Inclusion BUILT_IN_CALL = new Inclusion(new Object(), List.of());

  private final Map<Object, Inclusion> inclusions = new ConcurrentHashMap<>();

  ClassRequests() {}

  /** Returns the failure with which a server asks for the class of {@code error}. */
  public static Result.Failed createRequest(MissingClassError error, String message) {
    return new Result.Failed(
        FailureKind.FUNCTION_REJECTED, message, error.getClassName().getBytes(UTF_8));
  }

  Inclusion getInclusion(List<Object> roots) {
    Object key = roots.isEmpty() ? BUILT_IN_CALL.functionKey : roots.get(0);
    Inclusion inclusion = inclusions.isEmpty() ? null : inclusions.get(key);
    if (inclusion != null) {
      return inclusion;
    }
    return roots.isEmpty() ? BUILT_IN_CALL : new Inclusion(key, List.of());
  }

  /** Returns the classes that the function of {@code sent} includes by now. */
  Inclusion updateInclusion(Inclusion sent) {
    return inclusions.getOrDefault(sent.functionKey, sent);
  }

  /** Returns whether {@code result} asks for a class that is not in {@code sent}, and adds it. */
  boolean acceptRequest(Inclusion sent, Result result) {
    if (!(result instanceof Result.Failed failure)
        || failure.kind() != FailureKind.FUNCTION_REJECTED
        || failure.exception() == null) {
      return false;
    }
    RequestedClass requested = new RequestedClass(new String(failure.exception(), UTF_8));
    if (sent.classes.contains(requested) || sent.classes.size() >= MAX_CLASSES_PER_FUNCTION) {
      return false;
    }
    if (inclusions.size() >= MAX_FUNCTION_COUNT) {
      inclusions.clear();
    }
    inclusions.compute(
        sent.functionKey,
        (key, known) ->
            new Inclusion(
                key,
                Stream.concat((known == null ? sent : known).classes.stream(), Stream.of(requested))
                    .distinct()
                    .toList()));
    return true;
  }
}
