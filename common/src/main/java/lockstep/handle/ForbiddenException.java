package lockstep.handle;

import static java.nio.charset.StandardCharsets.UTF_8;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import lockstep.protocol.Result;

/**
 * The client's certificate lacks a permission that an operation needs. Its data has {@code :name}.
 */
public final class ForbiddenException extends LockstepException {
  private static final long serialVersionUID = 1;
  private static final Keyword NAME_KEY = Keyword.intern("name");

  private final String name;

  public ForbiddenException(String message, Result.Failed denial) {
    super(ErrorType.FORBIDDEN, message);
    name = denial.exception() == null ? "" : new String(denial.exception(), UTF_8);
  }

  /** Returns the name that was denied or, for a scan, the protected prefix. */
  public String getName() {
    return name;
  }

  @Override
  public IPersistentMap getData() {
    return super.getData().assoc(NAME_KEY, name);
  }
}
