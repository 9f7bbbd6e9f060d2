package lockstep.sandbox.runtime;

import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import lockstep.function.ClassRequests;
import lockstep.function.SourceLocations;
import lockstep.function.verifier.VerificationException;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import lockstep.sandbox.guard.SandboxError;
import lockstep.value.IncompatibleRecordException;
import lockstep.value.MissingClassError;
import lockstep.value.UnencodableValueException;
import lockstep.value.ValueCodec;
import lockstep.value.ValueLimitException;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** Describes how a run failed: by a refusal of the sandbox, or by the function's own exception. */
final class Failures {
  private static final int MAX_PATH_FUNCTIONS = 12;
  private static final int MAX_MESSAGE_LENGTH = 4000;

  private Failures() {}

  /** Returns null if {@code thrown} is an exception of the function. Runs no shipped code. */
  static Result.@Nullable Failed describeRefusal(Throwable thrown) {
    if (thrown instanceof SandboxError error) {
      return createFailure(error.getKind(), error.getMessage() + describePath(error));
    }
    if (thrown instanceof StackOverflowError) {
      return createFailure(
          FailureKind.LIMIT_EXCEEDED,
          "The function overflowed the stack. Look for unbounded recursion or deeply nested lazy"
              + " sequences, or use recur."
              + describePath(thrown));
    }
    if (thrown instanceof VirtualMachineError) {
      return createFailure(
          FailureKind.LIMIT_EXCEEDED,
          "The function ran out of memory. Allocate less, or give the servers a larger heap."
              + describePath(thrown));
    }
    if (thrown instanceof MissingClassError error) {
      return ClassRequests.createRequest(
          error,
          truncateMessage(
              "The function is refused because " + error.describeRefusal() + describePath(thrown)));
    }
    if (thrown instanceof LinkageError) {
      return createFailure(
          FailureKind.FUNCTION_REJECTED,
          "The function uses a class or member that the server lacks ("
              + thrown
              + "). Use it in the client, and pass the result as an argument."
              + describePath(thrown));
    }
    if (thrown instanceof ValueLimitException) {
      return createFailure(FailureKind.LIMIT_EXCEEDED, String.valueOf(thrown.getMessage()));
    }
    if (thrown instanceof VerificationException
        || thrown instanceof UnencodableValueException
        || thrown instanceof IncompatibleRecordException) {
      return createFailure(FailureKind.FUNCTION_REJECTED, String.valueOf(thrown.getMessage()));
    }
    if (thrown instanceof MalformedDataException) {
      return createFailure(
          FailureKind.FUNCTION_REJECTED, "The call is malformed: " + thrown.getMessage());
    }
    return null;
  }

  static boolean isExceededLimit(Throwable thrown) {
    Result.Failed refusal = describeRefusal(thrown);
    return refusal != null && refusal.kind() == FailureKind.LIMIT_EXCEEDED;
  }

  /** Describes anything that a run throws. May run shipped code, so the caller meters it. */
  static Result.Failed describeFailure(
      Throwable thrown, ValueCodec codec, boolean realizesSequences) {
    Result.Failed refusal = describeRefusal(thrown);
    if (refusal != null) {
      return refusal;
    }
    // The toString of an ex-info would print its data, which may be infinite.
    String message = thrown.getMessage();
    return new Result.Failed(
        FailureKind.THROWN,
        thrown.getClass().getName() + (message == null ? "" : ": " + truncateMessage(message)),
        codec.encodeException(thrown, Failures::selectFunctionFrames, realizesSequences));
  }

  /** Returns the frames from the top to the outermost function, without the server's own. */
  static StackTraceElement[] selectFunctionFrames(StackTraceElement[] frames) {
    int frameCount = frames.length;
    while (frameCount > 0
        && !isShipped(frames[frameCount - 1])
        && !isClojureFunction(frames[frameCount - 1])) {
      frameCount--;
    }
    return Arrays.stream(frames, 0, frameCount)
        .filter(frame -> isShipped(frame) || !frame.getClassName().startsWith("lockstep.sandbox."))
        .map(
            frame ->
                new StackTraceElement(
                    frame.getClassName(),
                    frame.getMethodName(),
                    frame.getFileName(),
                    frame.getLineNumber()))
        .toArray(StackTraceElement[]::new);
  }

  private static boolean isShipped(StackTraceElement frame) {
    return BundleClassLoader.NAME.equals(frame.getClassLoaderName());
  }

  /** Describes an exception that ended a step which must not throw. Runs no shipped code. */
  static Result.Failed describeUnexpected(String step, Throwable thrown) {
    Result.Failed refusal = describeRefusal(thrown);
    if (refusal != null) {
      return refusal;
    }
    // Only the class name is safe here: a shipped exception class can override getMessage.
    boolean isShipped = thrown.getClass().getClassLoader() instanceof BundleClassLoader;
    return createFailure(
        FailureKind.FUNCTION_REJECTED,
        step
            + " failed with "
            + thrown.getClass().getName()
            + (isShipped ? "" : ": " + thrown.getMessage()));
  }

  static Result.Failed createFailure(FailureKind kind, String message) {
    return new Result.Failed(kind, truncateMessage(message));
  }

  private static String truncateMessage(String message) {
    return message.substring(0, Math.min(message.length(), MAX_MESSAGE_LENGTH));
  }

  /**
   * Lists the shipped functions on the stack of {@code thrown}, and the built-in ones that they
   * call directly, each once and outermost first.
   */
  private static String describePath(Throwable thrown) {
    Set<String> functions = new LinkedHashSet<>();
    StackTraceElement[] frames = thrown.getStackTrace();
    boolean isInBuiltInFunction = false;
    String location = "";
    for (int index = frames.length - 1; index >= 0; index--) {
      boolean isShipped = isShipped(frames[index]);
      if (isShipped || (!isInBuiltInFunction && isClojureFunction(frames[index]))) {
        functions.add(getFunctionName(frames[index], isShipped));
        isInBuiltInFunction = !isShipped;
        location = isShipped ? SourceLocations.describeFrame(frames[index]) : location;
      }
    }
    List<String> innermost =
        List.copyOf(functions)
            .subList(Math.max(0, functions.size() - MAX_PATH_FUNCTIONS), functions.size());
    return innermost.isEmpty()
        ? ""
        : " Reached through: "
            + SourceLocations.appendLocation(String.join(" -> ", innermost), location);
  }

  private static boolean isClojureFunction(StackTraceElement frame) {
    String className = frame.getClassName();
    return className.startsWith("clojure.")
        && Objects.equals(frame.getClassLoaderName(), Failures.class.getClassLoader().getName())
        && !className.startsWith("clojure.lang.")
        && !className.startsWith("clojure.core.protocols$")
        && !className.startsWith("clojure.core$fn__");
  }

  private static String getFunctionName(StackTraceElement frame, boolean isShipped) {
    return SourceLocations.describeFunction(
        frame.getClassName(), isShipped ? frame.getMethodName() : "invoke");
  }
}
