package lockstep.fault.client;

/** What a load sends. */
public enum OperationKind {
  READ,
  SWAP,
  /**
   * A {@code dosync} on a key of each of the load's key sets; it writes each with odds of 3 to 1.
   */
  TRANSACTION,
  PUT,
  /** A {@link #PUT} or a {@link #TRANSACTIONAL_PUT} with a delay, an ordering key or both. */
  PUT_WITH_OPTIONS,
  /** A {@link #TRANSACTION} that also puts a task. */
  TRANSACTIONAL_PUT
}
