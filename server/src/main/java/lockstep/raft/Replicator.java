package lockstep.raft;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import lockstep.raft.RaftMessage.Append;
import lockstep.raft.RaftMessage.AppendAccepted;
import lockstep.raft.RaftMessage.AppendRejected;
import lockstep.raft.RaftMessage.SnapshotRequired;
import org.jspecify.annotations.Nullable;

/**
 * A leader's view of one other replica. It probes with heartbeats until the logs match, then
 * pipelines entries within a window.
 */
final class Replicator {
  private static final int MAX_MESSAGE_BYTES = 256 * 1024;
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;

  /** With fewer unacknowledged messages, the next entry may be too far off to wait for. */
  private static final int MIN_PIPELINED_MESSAGES = 2;

  private final RaftState state;
  private final RaftLog log;
  private final ReplicaAddress target;
  private final LeaderRole leader;

  /** The last index and the size of each message that is not yet acknowledged. */
  private final LongArrayFIFOQueue inFlightIndexes = new LongArrayFIFOQueue();

  private final LongArrayFIFOQueue inFlightSizes = new LongArrayFIFOQueue();
  private long inFlightBytes;

  /** Null unless the replica needs more than the cache holds, or did and is not yet current. */
  private @Nullable CatchUp catchUp;

  private boolean isProbing;

  /** Whether the last entry waits for the next, so that they share a message. */
  private boolean isLastEntryDeferred;

  private boolean isReadyToLead;
  private long nextIndex;
  private long syncedIndex;
  private long rejectedIndex;
  private long readRound;
  private long lastSendNanos;
  private long lastReplyNanos;

  /** Assumes that the replica has the whole log; a rejection corrects that. */
  Replicator(RaftState state, ReplicaAddress target, LeaderRole leader) {
    this.state = state;
    this.log = state.log;
    this.target = target;
    this.leader = leader;
    nextIndex = log.getLastIndex() + 1;
    lastSendNanos = state.host.nanoTime();
    lastReplyNanos = lastSendNanos;
  }

  ReplicaAddress getTarget() {
    return target;
  }

  long getSyncedIndex() {
    return syncedIndex;
  }

  long getReadRound() {
    return readRound;
  }

  boolean isReadyToLead() {
    return isReadyToLead;
  }

  /** Returns whether the replica counts for check-quorum. Only replies count. */
  boolean isActive() {
    return state.host.isNodeAlive(target.nodeId())
        ? !state.isSilent(target.nodeId(), lastReplyNanos)
        : state.host.nanoTime() - lastReplyNanos <= 2 * state.timeouts.getFailureNanos();
  }

  /** Returns whether the replica answers and has been sent every committed entry. */
  boolean isCaughtUp() {
    return !isProbing && syncedIndex > 0 && nextIndex > state.getCommitIndex() && isReachable();
  }

  /** Returns whether the replica has reported a gap in its log, and has not filled it since. */
  boolean hasLogGap() {
    return syncedIndex < rejectedIndex;
  }

  boolean hasBeenSentAllEntries() {
    return !isProbing && nextIndex > log.getLastIndex();
  }

  /** Returns whether the replica answers, and is not known to lag. */
  boolean isCurrent() {
    return catchUp == null && isReachable();
  }

  void stop() {
    finishCatchUp();
  }

  /** Returns the first index that the replica will need, after a snapshot if it must fetch one. */
  long getFirstNeededIndex() {
    return Math.max(syncedIndex, getSnapshotIndex()) + 1;
  }

  /**
   * Reports an entry of {@code bytes} that the leader has appended. It is sent at once, unless the
   * pipeline is busy and has every earlier entry. Then the leader may {@link #sendDeferredEntry}.
   */
  void handleAppended(int bytes) {
    if (catchUp != null) {
      catchUp.countAppended(bytes);
    }
    isLastEntryDeferred =
        nextIndex == log.getLastIndex() && inFlightIndexes.size() >= MIN_PIPELINED_MESSAGES;
    if (!isLastEntryDeferred) {
      sendEntries();
    }
  }

  void sendDeferredEntry() {
    if (isLastEntryDeferred) {
      sendEntries();
    }
  }

  void handleTick() {
    if (!isReachable() || nextIndex > state.getCommitIndex()) {
      finishCatchUp();
    } else if (catchUp != null && !catchUp.isStarted()) {
      requestStart(catchUp);
    }
    sendEntries();
    // A replica that has fetched a snapshot says so only in reply, while the log moves on.
    if (isFetchingSnapshot()
        || state.host.nanoTime() - lastSendNanos >= state.timeouts.getHeartbeatNanos()) {
      sendHeartbeat();
    }
  }

  void handleAccepted(AppendAccepted reply) {
    recordReply(reply.readRound());
    isReadyToLead = reply.isReadyToLead();
    syncedIndex = Math.max(syncedIndex, reply.syncedIndex());
    if (isProbing && reply.matchIndex() >= Math.max(nextIndex - 1, getSnapshotIndex())) {
      isProbing = false;
    }
    nextIndex = Math.max(nextIndex, reply.matchIndex() + 1);
    while (!inFlightIndexes.isEmpty() && inFlightIndexes.firstLong() <= syncedIndex) {
      inFlightIndexes.dequeueLong();
      inFlightBytes -= inFlightSizes.dequeueLong();
    }
    if (!isLastEntryDeferred || inFlightIndexes.isEmpty()) {
      sendEntries();
    }
  }

  void handleRejected(AppendRejected reply) {
    recordReply(reply.readRound());
    if (isProbing && reply.previousIndex() != nextIndex - 1) {
      return;
    }
    rejectedIndex = Math.min(reply.previousIndex(), log.getLastIndex());
    startProbing(Math.min(reply.previousIndex(), reply.hintIndex() + 1));
  }

  void sendHeartbeat() {
    if (needsSnapshot()) {
      isProbing = true;
      startCatchUp();
    }
    if (isFetchingSnapshot()) {
      send(
          new SnapshotRequired(
              state.getTerm(), getSnapshotIndex(), state.getCommitIndex(), leader.getReadRound()));
    } else {
      sendAppend(List.of());
    }
  }

  /** Sends the entries that the replica lacks, as far as the window and the budget allow. */
  private void sendEntries() {
    isLastEntryDeferred = false;
    while (!isProbing && nextIndex <= log.getLastIndex() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      if (nextIndex > state.getCommitIndex()) {
        finishCatchUp();
      } else if (nextIndex < log.getFirstCachedIndex()) {
        startCatchUp();
      }
      if (needsSnapshot()) {
        startProbing(nextIndex);
        return;
      }
      List<LogEntry> entries =
          catchUp != null ? catchUp.takeEntries(nextIndex, isUrgent()) : collectCachedEntries();
      if (entries.isEmpty()) {
        return;
      }
      sendAppend(entries);
    }
  }

  private void startCatchUp() {
    if (catchUp == null && isReachable()) {
      catchUp = new CatchUp(state, target.nodeId(), this::sendEntries);
      requestStart(catchUp);
    }
  }

  private void requestStart(CatchUp waiting) {
    waiting.requestStart(
        new TransferHost.Request(
            target.nodeId(), nextIndex, leader.countCurrentVoters(), isUrgent()));
  }

  private void finishCatchUp() {
    if (catchUp != null) {
      catchUp.finish();
      catchUp = null;
    }
  }

  private boolean isReachable() {
    return state.host.isNodeAlive(target.nodeId()) && isActive();
  }

  private boolean isUrgent() {
    return state.getMembership().isVoter(target.replicaId()) && leader.isCommitBlocked();
  }

  /** Returns the index up to which entries are deleted, or cost more than a snapshot. */
  private long getSnapshotIndex() {
    return Math.max(log.getBaseIndex(), catchUp == null ? 0 : catchUp.getSnapshotIndex());
  }

  private boolean needsSnapshot() {
    return nextIndex <= getSnapshotIndex();
  }

  private boolean isFetchingSnapshot() {
    return needsSnapshot() && catchUp != null && catchUp.isStarted();
  }

  private void startProbing(long index) {
    isProbing = true;
    nextIndex = index;
    syncedIndex = Math.min(syncedIndex, index - 1);
    inFlightIndexes.clear();
    inFlightSizes.clear();
    inFlightBytes = 0;
    sendHeartbeat();
  }

  private List<LogEntry> collectCachedEntries() {
    if (nextIndex < log.getFirstCachedIndex()) {
      return List.of();
    } else if (nextIndex == log.getLastIndex()) {
      return List.of(log.getCachedEntry(nextIndex));
    }
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    for (long index = nextIndex;
        index <= log.getLastIndex() && bytes < MAX_MESSAGE_BYTES;
        index++) {
      LogEntry entry = log.getCachedEntry(index);
      entries.add(entry);
      bytes += entry.getSizeBytes();
    }
    return entries;
  }

  private void sendAppend(List<LogEntry> entries) {
    // While a replica waits for a snapshot, it rejects a heartbeat at the base, and so answers.
    long previousIndex = Math.max(nextIndex - 1, log.getBaseIndex());
    long previousTerm = log.getTerm(previousIndex);
    send(
        new Append(
            state.getTerm(),
            previousIndex,
            previousTerm,
            log.getTermId(previousTerm),
            entries,
            state.getCommitIndex(),
            leader.getReadRound()));
    if (!entries.isEmpty()) {
      long bytes = 0;
      for (int offset = 0; offset < entries.size(); offset++) {
        bytes += entries.get(offset).getSizeBytes();
      }
      nextIndex += entries.size();
      inFlightIndexes.enqueue(nextIndex - 1);
      inFlightSizes.enqueue(bytes);
      inFlightBytes += bytes;
    }
  }

  private void send(RaftMessage message) {
    lastSendNanos = state.host.nanoTime();
    state.send(target, message);
  }

  private void recordReply(long repliedRound) {
    lastReplyNanos = state.host.nanoTime();
    readRound = Math.max(readRound, repliedRound);
  }
}
