package lockstep.replica.recovery;

import lockstep.raft.EntryId;
import lockstep.raft.Member;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a replica out of its group while the shard is known to have lost a committed entry, and
 * tells the other members. That lasts until an operator accepts the loss.
 */
final class LostCommitGuard {
  private static final Logger LOGGER = LoggerFactory.getLogger(LostCommitGuard.class);

  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private @Nullable EntryId lostEntry;
  private long nextNoticeNanos;

  LostCommitGuard(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
  }

  boolean isBlocking() {
    return lostEntry != null;
  }

  /** Returns the term of the lost entry, or 0 if there is none. */
  long getLostTerm() {
    return lostEntry == null ? 0 : lostEntry.term();
  }

  /** Starts blocking, unless the log has {@code entry} or its loss was accepted. */
  void handleLoss(EntryId entry) {
    if (lostEntry == null
        && !raft.getLog().hasEntry(entry)
        && !RecoveryGate.hasSkippedTerms(entry.term(), raft.getTerm())) {
      LOGGER.error(
          "shard {}: a client was confirmed index {} of term {}, which the replicas no longer have;"
              + " the shard stops. See `lockstep status`",
          shard,
          entry.index(),
          entry.term());
      lostEntry = entry;
      nextNoticeNanos = context.nanoTime();
    }
  }

  /** Stops blocking if {@code term} shows that the loss was accepted on another replica. */
  void handleTerm(long term) {
    if (lostEntry != null && RecoveryGate.hasSkippedTerms(lostEntry.term(), term)) {
      lostEntry = null;
    }
  }

  void handleTick() {
    if (lostEntry == null || context.nanoTime() - nextNoticeNanos < 0) {
      return;
    }
    nextNoticeNanos = context.nanoTime() + context.getServices().timeouts().getFailureNanos();
    for (Member member : raft.getMembership().members()) {
      context
          .getBatch()
          .addMessage(member.nodeId(), new ReplicaMessage.CommitLost(shard, lostEntry));
    }
  }

  void acceptLoss(TermSkip skip) {
    if (lostEntry != null) {
      raft.abstainThrough(skip.skipTerms(Math.max(raft.getTerm(), lostEntry.term())));
      lostEntry = null;
    }
  }
}
