package lockstep.handle;

import clojure.lang.ExceptionInfo;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import java.util.function.UnaryOperator;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * An error of Lockstep itself, as opposed to one thrown by an application's function. In Clojure it
 * is an {@code ex-info} whose data has {@code :type}.
 */
public class LockstepException extends ExceptionInfo {
  private static final long serialVersionUID = 1;
  private static final Keyword TYPE_KEY = Keyword.intern("type");
  private static final Keyword CATEGORY_KEY = Keyword.intern("cognitect.anomalies", "category");

  private final ErrorType type;

  public LockstepException(ErrorType type, String message) {
    this(type, message, null);
  }

  public LockstepException(ErrorType type, String message, @Nullable Throwable cause) {
    super(
        message,
        new PersistentArrayMap(
            new Object[] {TYPE_KEY, type.getKeyword(), CATEGORY_KEY, type.getAnomalyCategory()}),
        cause);
    this.type = type;
  }

  public ErrorType getType() {
    return type;
  }

  /** Returns this exception for a method that returns what {@code mapper} makes of its result. */
  protected LockstepException mapResult(UnaryOperator<@Nullable Object> mapper) {
    return this;
  }

  /** Returns the exception for a failure of any kind but {@link FailureKind#THROWN}. */
  public static LockstepException fromFailure(FailureKind kind, String message) {
    return new LockstepException(ErrorType.valueOf(kind.name()), message);
  }

  /** As {@link #fromFailure(FailureKind, String)}, also for a denial or a shortage. */
  public static LockstepException fromFailure(Result.Failed failure) {
    if (failure.isShortage()) {
      return new ShortageException(failure.message());
    }
    return failure.kind() == FailureKind.FORBIDDEN
        ? new ForbiddenException(failure.message(), failure)
        : fromFailure(failure.kind(), failure.message());
  }

  /** Returns the protocol form of an exception that was thrown on a server. */
  public Result.Failed toFailure() {
    return new Result.Failed(FailureKind.valueOf(type.name()), String.valueOf(getMessage()));
  }
}
