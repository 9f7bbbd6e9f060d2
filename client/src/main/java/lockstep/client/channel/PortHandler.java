package lockstep.client.channel;

import java.util.concurrent.locks.Lock;

/** One pending operation of core.async: a put, a take, or one clause of an {@code alts!}. */
public interface PortHandler {
  /** Returns the lock that all clauses of one {@code alts!} share. */
  Lock getLock();

  /** Returns the gate that the local clauses of the call pass before they take that lock. */
  PollGate getGate();

  /** Returns whether the caller starts the call again after an {@link UntakenOfferException}. */
  default boolean canRestartCall() {
    return false;
  }

  /** Returns a number that all clauses of one {@code alts!} share, and no other call has. */
  long getCallId();

  /**
   * Returns false if the call is known to have neither {@code :priority} nor {@code :default}, so
   * that any ready clause may win.
   */
  boolean isOrderSignificant();

  /** Returns false once this or another clause has been committed. Needs no lock. */
  boolean isActive();

  /**
   * Runs {@code parking} at once if an exception of a later port would withdraw this clause.
   * Otherwise it runs only after all ports have been tried without one.
   */
  void runWhenWaiting(Runnable parking);

  /** Selects this clause, under the lock, and returns the callback for its result. */
  PortCallback commit();
}
