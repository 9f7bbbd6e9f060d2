package lockstep.handle;

import clojure.lang.Keyword;

/** Why a {@link LockstepException} was thrown. All but {@link #OUTCOME_UNKNOWN} changed nothing. */
public enum ErrorType {
  /** The operation was not applied and never will be, so it is safe to repeat. */
  UNAVAILABLE("unavailable", "unavailable"),

  /** The operation may have been applied, so repeating it could apply it twice. */
  OUTCOME_UNKNOWN("outcome-unknown", "fault"),

  /** A function or a value cannot be shipped, or the sandbox refused it. */
  FUNCTION_REJECTED("function-rejected", "unsupported"),

  LIMIT_EXCEEDED("limit-exceeded", "incorrect"),
  NOT_FOUND("not-found", "not-found"),

  /** The client does not hold the delivery: it was acknowledged or given to another taker. */
  DELIVERY_REVOKED("delivery-revoked", "conflict"),
  /** The client lacks a permission; see {@link ForbiddenException}. */
  FORBIDDEN("forbidden", "forbidden"),

  /** A snapshot is closed or expired, or the servers have dropped it. A new one can be taken. */
  SNAPSHOT_LOST("snapshot-lost", "interrupted"),

  /** A watch may have missed commits. Only the uncaught exception handler receives this. */
  LAGGED("lagged", "conflict"),
  WATCH_SKIPPED("watch-skipped", "busy");

  private final String keywordName;
  private final String anomalyCategory;

  ErrorType(String keywordName, String anomalyCategory) {
    this.keywordName = keywordName;
    this.anomalyCategory = anomalyCategory;
  }

  /** Returns the value of {@code :type} in the exception's data. */
  public Keyword getKeyword() {
    return Keyword.intern("lockstep", keywordName);
  }

  /** Returns the value of {@code :cognitect.anomalies/category} in the exception's data. */
  Keyword getAnomalyCategory() {
    return Keyword.intern("cognitect.anomalies", anomalyCategory);
  }
}
