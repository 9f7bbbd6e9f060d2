package lockstep.protocol;

/** Why an operation changed nothing. */
public enum FailureKind {
  /** The function or a validator threw, or a validator returned false. */
  THROWN,
  FUNCTION_REJECTED,
  LIMIT_EXCEEDED,
  NOT_FOUND,
  DELIVERY_REVOKED,
  /** The client lacks a permission. {@link Result.Failed#exception} has the name in UTF-8. */
  FORBIDDEN
}
