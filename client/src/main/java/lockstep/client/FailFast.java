package lockstep.client;

/**
 * Which reads and writes of atoms and refs fail at once, with no effect, while a shard that they
 * need has had no leader for longer than an election. The others wait for the client's timeout.
 */
public enum FailFast {
  NEVER,

  /**
   * Those after whose failure a consumer gives its value back: a handler's reads and blocking
   * writes before the value is acknowledged, and the transaction that acknowledges it.
   */
  HANDLERS,
  ALWAYS
}
