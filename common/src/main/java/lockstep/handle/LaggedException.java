package lockstep.handle;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;

/**
 * A subscription has missed values that {@code :max-bytes} deleted. Its data has {@code :count}.
 */
public final class LaggedException extends LockstepException {
  private static final long serialVersionUID = 1;
  private static final Keyword COUNT_KEY = Keyword.intern("count");

  private final long missedCount;

  /** {@code subject} is the operation that found the subscription lagged. */
  public LaggedException(String subject, long missedCount) {
    super(
        ErrorType.LAGGED,
        ("%s failed: the subscription has missed %d values, which were deleted before it"
                + " acknowledged them; call seek! to continue")
            .formatted(subject, missedCount));
    this.missedCount = missedCount;
  }

  public long getMissedCount() {
    return missedCount;
  }

  @Override
  public IPersistentMap getData() {
    return super.getData().assoc(COUNT_KEY, missedCount);
  }
}
