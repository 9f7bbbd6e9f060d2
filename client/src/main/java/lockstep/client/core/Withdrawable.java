package lockstep.client.core;

/**
 * A waiting take. {@link #cancel} ends it at once, and gives back a value that is under way, like
 * one that a consumer has prefetched. Other takers may have got later values by then.
 */
public interface Withdrawable extends Cancellable {
  /** What a take does with a value that the shard gave it before the withdrawal arrived. */
  enum Mode {
    /** It completes with the value. */
    ACCEPT,

    /** It gives the value back, or completes with it if a later one has been delivered. */
    ACCEPT_IF_OVERTAKEN,

    /**
     * It ends at once and gives the value back, even one that its handler already has. If a later
     * value has been delivered, it returns with a higher delivery count.
     */
    ABANDON
  }

  /**
   * Ends the take as {@code mode} says. Except for {@link Mode#ABANDON}, this waits for the shard
   * if the demand of the take was sent. Thread-safe and idempotent.
   */
  void withdraw(Mode mode);
}
