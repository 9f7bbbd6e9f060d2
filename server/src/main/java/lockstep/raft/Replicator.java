package lockstep.raft;

import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import lockstep.raft.RaftMessage.Append;
import lockstep.raft.RaftMessage.AppendAccepted;
import lockstep.raft.RaftMessage.AppendRejected;
import lockstep.raft.RaftMessage.SnapshotRequired;

/**
 * A leader's view of one other replica. It probes with heartbeats until the logs match, then
 * pipelines entries within a window.
 */
final class Replicator {
  private static final int MAX_MESSAGE_BYTES = 256 * 1024;
  private static final int MAX_IN_FLIGHT_BYTES = 4 << 20;
  private static final int MAX_LOADED_ENTRIES = 2048;

  private final RaftState state;
  private final RaftLog log;
  private final ReplicaAddress target;
  private final LongSupplier leaderReadRound;

  /** The last index and the size of each message that is not yet acknowledged. */
  private final LongArrayFIFOQueue inFlightIndexes = new LongArrayFIFOQueue();

  private final LongArrayFIFOQueue inFlightSizes = new LongArrayFIFOQueue();
  private final CatchUpLimiter catchUp = new CatchUpLimiter();
  private long inFlightBytes;

  private boolean isProbing;
  private boolean isLoading;
  private boolean isStopped;
  private boolean isReadyToLead;
  private long nextIndex;
  private long syncedIndex;
  private long readRound;
  private long lastSendNanos;
  private long lastReplyNanos;

  /** Assumes that the replica has the whole log; a rejection corrects that. */
  Replicator(RaftState state, ReplicaAddress target, LongSupplier leaderReadRound) {
    this.state = state;
    this.log = state.log;
    this.target = target;
    this.leaderReadRound = leaderReadRound;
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
    long timeoutNanos =
        state.host.isNodeAlive(target.nodeId())
            ? state.timeouts.getElectionNanos()
            : 2 * state.timeouts.failureNanos();
    return state.host.nanoTime() - lastReplyNanos <= timeoutNanos;
  }

  /** Returns whether the replica answers and has been sent every entry. */
  boolean isCaughtUp() {
    return !isProbing
        && syncedIndex > 0
        && nextIndex > state.getCommitIndex()
        && state.host.isNodeAlive(target.nodeId())
        && isActive();
  }

  void stop() {
    isStopped = true;
  }

  /** Returns the first index that the replica will need, after a snapshot if it must fetch one. */
  long getFirstNeededIndex() {
    return Math.max(syncedIndex, log.getBaseIndex()) + 1;
  }

  /** Reports an entry of {@code bytes} that the leader has appended. */
  void handleAppended(int bytes) {
    catchUp.countAppended(bytes);
    sendEntries();
  }

  void handleTick() {
    catchUp.handleTick(state.getCommitIndex(), isLaggingVoter() && !isProbing && isActive());
    sendEntries();
    // A replica that has fetched a snapshot says so only in reply, while the log moves on.
    boolean needsSnapshot =
        nextIndex <= log.getBaseIndex() && state.host.isNodeAlive(target.nodeId());
    if (needsSnapshot
        || state.host.nanoTime() - lastSendNanos >= state.timeouts.getHeartbeatNanos()) {
      sendHeartbeat();
    }
  }

  void handleAccepted(AppendAccepted reply) {
    recordReply(reply.readRound());
    isReadyToLead = reply.isReadyToLead();
    syncedIndex = Math.max(syncedIndex, reply.syncedIndex());
    if (isProbing && reply.matchIndex() >= Math.max(nextIndex - 1, log.getBaseIndex())) {
      isProbing = false;
    }
    nextIndex = Math.max(nextIndex, reply.matchIndex() + 1);
    while (!inFlightIndexes.isEmpty() && inFlightIndexes.firstLong() <= syncedIndex) {
      inFlightIndexes.dequeueLong();
      inFlightBytes -= inFlightSizes.dequeueLong();
    }
    sendEntries();
  }

  void handleRejected(AppendRejected reply) {
    recordReply(reply.readRound());
    if (isProbing && reply.previousIndex() != nextIndex - 1) {
      return;
    }
    startProbing(Math.min(reply.previousIndex(), reply.hintIndex() + 1));
  }

  void sendHeartbeat() {
    if (nextIndex <= log.getBaseIndex()) {
      isProbing = true;
      send(new SnapshotRequired(state.getTerm(), log.getBaseIndex(), leaderReadRound.getAsLong()));
    } else {
      sendAppend(List.of());
    }
  }

  /** Sends the entries that the replica lacks, as far as the window allows. */
  private void sendEntries() {
    while (!isProbing && nextIndex <= log.getLastIndex() && inFlightBytes < MAX_IN_FLIGHT_BYTES) {
      if (nextIndex <= log.getBaseIndex()) {
        startProbing(nextIndex);
      } else if (!catchUp.hasCredit() && isLaggingVoter()) {
        return;
      } else if (nextIndex < log.getFirstCachedIndex()) {
        loadEntries();
        return;
      } else {
        sendAppend(collectCachedEntries());
      }
    }
  }

  /** Learners are exempt: they need far more entries, which would take too long at this rate. */
  private boolean isLaggingVoter() {
    return nextIndex <= state.getCommitIndex() && state.getMembership().isVoter(target.replicaId());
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
    if (nextIndex == log.getLastIndex()) {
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

  private void loadEntries() {
    if (isLoading) {
      return;
    }
    isLoading = true;
    long startIndex = nextIndex;
    long endIndex = Math.min(log.getFirstCachedIndex(), startIndex + MAX_LOADED_ENTRIES);
    state.host.loadEntries(
        log.getPositions(startIndex, endIndex),
        entries -> {
          isLoading = false;
          // Deleted entries yield an empty list; the log's base passes them by the next heartbeat.
          if (isStopped || entries.isEmpty()) {
            return;
          }
          if (!isProbing && nextIndex == startIndex && startIndex > log.getBaseIndex()) {
            sendAppend(entries);
          }
          sendEntries();
        });
  }

  private void sendAppend(List<LogEntry> entries) {
    long previousIndex = nextIndex - 1;
    send(
        new Append(
            state.getTerm(),
            previousIndex,
            log.getTerm(previousIndex),
            entries,
            state.getCommitIndex(),
            leaderReadRound.getAsLong()));
    if (!entries.isEmpty()) {
      long bytes = 0;
      for (int offset = 0; offset < entries.size(); offset++) {
        bytes += entries.get(offset).getSizeBytes();
      }
      if (isLaggingVoter()) {
        catchUp.countSent(bytes);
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
