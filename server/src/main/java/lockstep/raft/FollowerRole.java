package lockstep.raft;

import java.util.List;
import lockstep.raft.RaftMessage.Append;
import lockstep.raft.RaftMessage.AppendAccepted;
import lockstep.raft.RaftMessage.AppendRejected;
import lockstep.raft.RaftMessage.SnapshotRequired;
import org.jspecify.annotations.Nullable;

/** Copies the log of one term's leader (Raft paper, section 5.3). Learners are followers too. */
final class FollowerRole implements Role {
  private final RaftState state;
  private final RaftLog log;

  private @Nullable ReplicaAddress leader;
  private long lastContactNanos;
  private long matchIndex;

  /** The highest index whose acknowledgement the host was given to send after a sync. */
  private long acknowledgedIndex;

  private long readRound;

  FollowerRole(RaftState state) {
    this.state = state;
    this.log = state.log;
  }

  @Nullable ReplicaAddress getLeader() {
    return leader;
  }

  void recordContact(ReplicaAddress source) {
    leader = source;
    lastContactNanos = state.host.nanoTime();
  }

  /** Returns whether there is a leader that has been silent for the election timeout. */
  boolean isLeaderSilent() {
    return leader != null && state.isSilent(leader.nodeId(), lastContactNanos);
  }

  void forgetLeader() {
    leader = null;
  }

  void handleAppend(ReplicaAddress source, Append append) {
    readRound = Math.max(readRound, append.readRound());
    long previousIndex = append.previousIndex();
    if (!hasEntry(previousIndex, append.previousTerm())) {
      long hintIndex =
          previousIndex > log.getLastIndex()
              ? log.getLastIndex()
              : Math.max(state.getCommitIndex(), log.getTermStartIndex(previousIndex) - 1);
      state.send(source, new AppendRejected(state.getTerm(), previousIndex, hintIndex, readRound));
      return;
    }
    List<LogEntry> entries = append.entries();
    for (int offset = 0; offset < entries.size(); offset++) {
      storeEntry(previousIndex + 1 + offset, entries.get(offset));
    }
    matchIndex = Math.max(matchIndex, previousIndex + entries.size());
    state.advanceCommitIndex(Math.min(append.commitIndex(), matchIndex));
    sendAcknowledgement(source, /* isHeartbeat= */ entries.isEmpty());
  }

  void handleSnapshotRequired(ReplicaAddress source, SnapshotRequired message) {
    readRound = Math.max(readRound, message.readRound());
    if (state.getCommitIndex() >= message.baseIndex()) {
      // The leader's base may have advanced since. No term was compared, so the reply must not
      // count toward a commit. The next Append compares the entry at this index.
      matchIndex = Math.max(matchIndex, Math.min(state.getCommitIndex(), message.commitIndex()));
    } else {
      state.host.fetchSnapshot(source.nodeId());
    }
    sendAcknowledgement(source, /* isHeartbeat= */ true);
  }

  /**
   * Reports that the acknowledgements for {@code nodeId} that awaited a sync may have been lost.
   */
  void handleNodeConnected(int nodeId) {
    if (leader != null && leader.nodeId() == nodeId) {
      acknowledgedIndex = 0;
    }
  }

  /** Returns whether the log has the leader's entry. Committed entries equal it by definition. */
  private boolean hasEntry(long index, long term) {
    return index < log.getBaseIndex() || log.contains(index, term);
  }

  private void storeEntry(long index, LogEntry entry) {
    if (hasEntry(index, entry.term())) {
      return;
    }
    if (index <= state.getCommitIndex()) {
      throw new IllegalStateException(
          "the leader of term " + state.getTerm() + " conflicts with committed entry " + index);
    }
    if (index <= log.getLastIndex()) {
      log.truncate(index);
      state.host.handleTruncation(index);
    }
    state.appendEntry(entry);
  }

  /**
   * Acknowledges unsynced entries in advance, so that their sync needs no step of this replica. If
   * a later leader replaces them meanwhile, the effect is that of a delayed acknowledgement.
   */
  private void sendAcknowledgement(ReplicaAddress target, boolean isHeartbeat) {
    long syncedIndex = Math.min(matchIndex, log.getSyncedIndex());
    boolean isSyncAwaited = matchIndex > Math.max(syncedIndex, acknowledgedIndex);
    if (isHeartbeat || !isSyncAwaited) {
      state.send(target, createAcknowledgement(syncedIndex));
    }
    if (isSyncAwaited) {
      acknowledgedIndex = matchIndex;
      state.host.sendAfterSync(target, createAcknowledgement(matchIndex));
    }
  }

  private AppendAccepted createAcknowledgement(long syncedIndex) {
    return new AppendAccepted(
        state.getTerm(), matchIndex, syncedIndex, readRound, state.host.isReadyToLead());
  }
}
