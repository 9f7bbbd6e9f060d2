package lockstep.shard.leader.transaction.origin;

import it.unimi.dsi.fastutil.ints.IntSet;
import lockstep.shard.LinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * The state of a transaction at its origin. It passes through {@link Unassigned} between any two
 * others, except from {@link Forwarded} to {@link Bound}, so it never has two coordinators.
 */
sealed interface TransactionState {
  /** What a transaction in the {@link WaitQueue} waits for. */
  enum Cause {
    /** The end of the session's earlier ordered call on its key. */
    PREDECESSOR,
    /** Room in the pool of transaction values. */
    MEMORY,
    /** The replies to its probes. */
    PROBES,
    /** The proposal of the coordinator to which it was forwarded. */
    PROPOSAL
  }

  /** Returns why the transaction is in the {@link WaitQueue}, or null if it is not. */
  default @Nullable Cause getWaitCause() {
    return null;
  }

  default boolean hasCoordinator() {
    return this instanceof Local || this instanceof Forwarded || this instanceof Bound;
  }

  default boolean canChangeTo(TransactionState next) {
    if (this instanceof Ended) {
      return false;
    } else if (next instanceof Bound bound) {
      return this instanceof Forwarded forwarded && forwarded.coordinator == bound.coordinator;
    }
    return this instanceof Unassigned || next instanceof Unassigned || next instanceof Ended;
  }

  /** The origin is about to choose the next state, within the present input. */
  enum Unassigned implements TransactionState {
    INSTANCE
  }

  /** It waits for something on this shard. */
  record Waiting(Cause cause) implements TransactionState {
    @Override
    public Cause getWaitCause() {
      return cause;
    }
  }

  /** It waits outside the queues of keys, until each of its shards has answered a probe. */
  final class Parked implements TransactionState {
    final IntSet unansweredShards;
    long probeNanos;

    Parked(IntSet unansweredShards, long nowNanos) {
      this.unansweredShards = unansweredShards;
      probeNanos = nowNanos;
    }

    @Override
    public Cause getWaitCause() {
      return Cause.PROBES;
    }
  }

  /** This shard coordinates it. */
  record Local(long attemptId) implements TransactionState {}

  /** It has been sent to {@code coordinator}, which has no attempt that may decide it yet. */
  record Forwarded(int coordinator, long sentNanos) implements TransactionState {
    @Override
    public Cause getWaitCause() {
      return Cause.PROPOSAL;
    }
  }

  /** One attempt of another shard may decide it, until that attempt ends here. */
  final class Bound implements TransactionState {
    final int coordinator;
    final long attemptId;

    /** Why the coordinator has aborted the attempt, whose decision has not arrived yet. */
    LinkMessage.@Nullable AbortCause abortCause;

    /** Whether the client has given up, so that an abort ends the request. */
    boolean isAbandoned;

    Bound(int coordinator, long attemptId) {
      this.coordinator = coordinator;
      this.attemptId = attemptId;
    }

    boolean isAttempt(int source, long id) {
      return coordinator == source && attemptId == id;
    }
  }

  /** Its request has completed, or its session has ended. */
  enum Ended implements TransactionState {
    INSTANCE
  }
}
