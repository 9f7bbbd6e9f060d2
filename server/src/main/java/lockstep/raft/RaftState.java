package lockstep.raft;

import java.util.ArrayList;
import java.util.List;
import lockstep.invariant.Invariants;
import lockstep.raft.RaftMessage.VoteReply;
import lockstep.raft.RaftMessage.VoteRequest;
import lockstep.time.Timeouts;

/** What all roles of a replica share: the term, the vote, the log and the rules for saving them. */
final class RaftState {
  private record HeldMessage(ReplicaAddress target, RaftMessage message) {}

  final long replicaId;
  final RaftLog log;
  final RaftHost host;
  final Timeouts timeouts;

  /** See {@link RaftReplica#setMinElectionTerm}. */
  long minElectionTerm;

  private final List<HeldMessage> heldMessages = new ArrayList<>();
  private long term;
  private long votedFor;
  private long commitIndex;
  private long votePosition;
  private boolean isVoteSynced = true;

  RaftState(SavedState saved, RaftHost host, Timeouts timeouts) {
    this.replicaId = saved.replicaId();
    this.term = saved.term();
    this.votedFor = saved.votedFor();
    this.commitIndex = saved.commitIndex();
    this.log = saved.log();
    this.host = host;
    this.timeouts = timeouts;
  }

  long getTerm() {
    return term;
  }

  long getVotedFor() {
    return votedFor;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  Membership getMembership() {
    return log.getMembership(log.getLastIndex());
  }

  boolean isVoteSynced() {
    return isVoteSynced;
  }

  void setVote(long newTerm, long newVotedFor) {
    if (newTerm < term || (newTerm == term && votedFor != 0 && votedFor != newVotedFor)) {
      throw new IllegalStateException(
          "cannot vote for %d in term %d after voting for %d in term %d"
              .formatted(newVotedFor, newTerm, votedFor, term));
    }
    term = newTerm;
    votedFor = newVotedFor;
    votePosition = host.saveVote(term, votedFor);
    isVoteSynced = false;
    heldMessages.removeIf(held -> held.message().term() < term);
  }

  void advanceCommitIndex(long index) {
    Invariants.checkOrder("new commit index", index, "last index", log.getLastIndex());
    commitIndex = Math.max(commitIndex, index);
  }

  void appendEntry(LogEntry entry) {
    Invariants.checkOrder("last term", log.getLastTerm(), "appended term", entry.term());
    Invariants.checkOrder("appended term", entry.term(), "current term", term);
    log.append(entry, host.saveEntry(log.getLastIndex() + 1, entry, commitIndex));
  }

  /** Sends {@code message} once the term and the vote that it reflects are durable. */
  void send(ReplicaAddress target, RaftMessage message) {
    if (isVoteSynced) {
      host.send(target, message);
      return;
    }
    // The latest message of a type supersedes earlier ones, which bounds the list on a slow disk.
    heldMessages.removeIf(
        held -> held.target().equals(target) && haveSameType(held.message(), message));
    heldMessages.add(new HeldMessage(target, message));
  }

  private static boolean haveSameType(RaftMessage first, RaftMessage second) {
    return (first instanceof VoteReply firstReply && second instanceof VoteReply secondReply)
        ? firstReply.isPreVote() == secondReply.isPreVote()
        : first.getClass() == second.getClass();
  }

  void markSynced(long syncedPosition) {
    log.markSynced(syncedPosition);
    if (!isVoteSynced && votePosition < syncedPosition) {
      isVoteSynced = true;
      heldMessages.forEach(held -> host.send(held.target(), held.message()));
      heldMessages.clear();
    }
  }

  /** The election restriction of the Raft paper, section 5.4.1. */
  boolean isCandidateUpToDate(VoteRequest request) {
    return request.lastTerm() > log.getLastTerm()
        || (request.lastTerm() == log.getLastTerm() && request.lastIndex() >= log.getLastIndex());
  }

  /** Returns whether the replica on {@code nodeId} has been silent for the election timeout. */
  boolean isSilent(int nodeId, long lastContactNanos) {
    long silenceNanos = host.nanoTime() - lastContactNanos;
    return silenceNanos > timeouts.getElectionNanos()
        && (silenceNanos > timeouts.getBlockedElectionNanos()
            || !host.isNodeAlive(nodeId)
            || !host.wasBlockedSince(nodeId, host.nanoTime() - timeouts.getElectionNanos()));
  }
}
