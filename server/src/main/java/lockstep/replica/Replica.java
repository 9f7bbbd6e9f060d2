package lockstep.replica;

import java.util.List;
import java.util.Objects;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.Survivor;
import lockstep.cluster.Route;
import lockstep.peer.PeerDirectory;
import lockstep.raft.EntryId;
import lockstep.raft.LeaderRole;
import lockstep.raft.LogEntry;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.raft.ReplicaAddress;
import lockstep.raft.SavedState;
import lockstep.shard.StateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a shard: its Raft core and its state machine. A follower applies committed entries
 * in batches; a leader applies them as it appends them.
 */
final class Replica {
  /** Entries applied per loop task, so that a replica that catches up does not stall the others. */
  private static final long APPLY_BATCH_BYTES = 256 * 1024;

  /**
   * A follower waits for this much, or for {@link #MAX_APPLY_DELAY_TICKS}. A batch then has all
   * steps of most transactions, and the later ones find their state in the processor's cache.
   */
  private static final long MIN_APPLY_BYTES = 128 * 1024;

  private static final int MAX_APPLY_DELAY_TICKS = 5;

  /** Entries that may still await application when a replica offers to lead. */
  private static final long MAX_APPLY_BACKLOG = 4096;

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final ShardHost host;
  private final int shard;
  private final ReplicaContext context;
  private final RaftReplica raft;
  private final RaftLog log;
  private final ReplicaState state;
  private final Checkpointer checkpointer;
  private final TransferPlanner transferPlanner;
  private final RecoveryState recovery;
  private final CommitRecorder commitRecorder;
  private final TailCopier tailCopier;

  private @Nullable Leadership leadership;
  private @Nullable GroupMaintenance maintenance;

  private boolean isStopped;
  private boolean isApplyScheduled;
  private boolean isCheckpointAwaitingLoad;
  private int ticksSinceApply;

  /** The size of the entries after the applied index; an estimate after a reload. */
  private long unappliedBytes;

  private long evictableIndex;

  Replica(ShardHost host, SavedState saved, long snapshotIndex, ReplicaContext context) {
    this.host = host;
    this.shard = host.getShard();
    this.context = context;
    log = saved.log();

    ReplicaIo io = new ReplicaIo(host, saved.replicaId(), this, context);
    raft = new RaftReplica(saved, io, context.getServices().timeouts());
    recovery = new RecoveryState(shard, raft, context, this::stepDown);
    commitRecorder = new CommitRecorder(host, raft, context);
    state = new ReplicaState(shard, log, context, this::handleLoaded);
    checkpointer = new Checkpointer(shard, raft, snapshotIndex, context, this::handlePublished);
    tailCopier = new TailCopier(host, raft, io, state, checkpointer, commitRecorder, context);
    transferPlanner = new TransferPlanner(host, log, checkpointer::getSnapshotIndex, context);
    state.reloadThrough(snapshotIndex, raft.getCommitIndex());
  }

  long getReplicaId() {
    return raft.getReplicaId();
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  @Nullable GroupMaintenance getMaintenance() {
    return maintenance;
  }

  TransferPlanner getTransferPlanner() {
    return transferPlanner;
  }

  RecoveryState getRecovery() {
    return recovery;
  }

  void saveCommit() {
    commitRecorder.saveCommit();
  }

  private void stepDown() {
    closeEntry();
    raft.stepDown();
    stopLeadership();
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  boolean isLoaded() {
    return state.isLoaded();
  }

  @Nullable StateMachine acquireMachine() {
    return state.acquireMachine();
  }

  long takeLoadPeakHeapBytes() {
    return state.takeLoadPeakHeapBytes();
  }

  long getLogCacheBytes() {
    return log.getCacheBytes();
  }

  TailCopier getTailCopier() {
    return tailCopier;
  }

  long countLogEntries() {
    return log.getLastIndex() - log.getBaseIndex();
  }

  boolean isReadyToLead() {
    return !isStopped
        && recovery.allowsLeadership()
        && !context.getServices().directory().isStopping()
        && state.isLoaded()
        && countUnappliedEntries() <= MAX_APPLY_BACKLOG;
  }

  private long countUnappliedEntries() {
    return raft.getCommitIndex() - state.getAppliedIndex();
  }

  /** Returns whether this replica is a voter whose state is loaded. */
  boolean isServing() {
    return isReadyToLead() && raft.getMembership().isVoter(getReplicaId());
  }

  /** Returns the position of the first entry that the snapshot lacks, or Long.MAX_VALUE. */
  long getFirstNeededPosition() {
    return findPosition(checkpointer.getSnapshotIndex() + 1);
  }

  /** Returns the position of the first entry that a live follower needs, or Long.MAX_VALUE. */
  long getFollowerPosition() {
    LeaderRole leader = raft.getLeader();
    return leader == null ? Long.MAX_VALUE : findPosition(leader.getFirstNeededIndex());
  }

  private long findPosition(long index) {
    return index <= log.getLastIndex() ? log.getPosition(index) : Long.MAX_VALUE;
  }

  void handleRaftMessage(ReplicaAddress source, long historyId, RaftMessage message) {
    if (!recovery.checkMessage(source.nodeId(), historyId, message)) {
      return;
    }
    if (message.term() > raft.getTerm()) {
      closeEntry();
    } else if (message instanceof RaftMessage.Append append
        && !append.entries().isEmpty()
        && (context.isLogStalled() || state.isSuspended() || !tryReserveDisk(append))) {
      // The leader sends them again. Here they would fill the heap or the disk.
      return;
    }
    raft.handleMessage(source, message);
    advance();
  }

  private boolean tryReserveDisk(RaftMessage.Append append) {
    return context.tryReserveEntryBytes(
        append.entries().stream().mapToLong(LogEntry::getSizeBytes).sum(),
        /* isCommitted= */ append.commitIndex() > append.previousIndex());
  }

  void handleSynced(long syncedPosition) {
    if (tailCopier.tryFinishCopy(syncedPosition) && !state.isLoaded() && !state.isSuspended()) {
      // The running load may read positions that are no longer pinned.
      state.reload(checkpointer.getSnapshotIndex());
    }
    tailCopier.continueReading();
    raft.handleSynced(syncedPosition);
    advance();
  }

  void handleNodeFailure(int nodeId) {
    raft.handleNodeFailure(nodeId);
    advance();
  }

  void handleNodeConnected(int nodeId) {
    recovery.handleNodeConnected(nodeId);
    raft.handleNodeConnected(nodeId);
  }

  void handleRoute(Route route) {
    if (leadership != null) {
      leadership.handleRoute(route);
    } else if (route.leader() == null && route.term() == raft.getTerm()) {
      raft.handleResignation();
      advance();
    }
  }

  void handleTick() {
    checkpointer.handleTick();
    if (checkpointer.dropStalledCapture()) {
      LOGGER.info("shard {}: reloading to checkpoint at index {}", shard, raft.getCommitIndex());
      stepDown();
      isCheckpointAwaitingLoad = true;
      state.reload(checkpointer.getSnapshotIndex());
    } else if (state.canResume()) {
      state.reload(checkpointer.getSnapshotIndex());
    } else if (state.isLoaded() && context.mustUnload(shard)) {
      stepDown();
      state.suspend(Math.max(1, host.getUsage().stateHeapBytes()));
    }
    recovery.handleTick();
    commitRecorder.handleTick();
    if (!recovery.hasStartedRaft()) {
      return;
    }
    closeEntry();
    raft.handleTick();
    advance();
    if (leadership != null && maintenance != null) {
      maintenance.handleTick();
      leadership.handleTick();
    } else if (++ticksSinceApply >= MAX_APPLY_DELAY_TICKS) {
      applyCommittedEntries();
    }
    trimLog();
  }

  /**
   * Starts a snapshot. If the published one is already current, or the state is suspended, copies
   * the entries after it and returns false.
   */
  boolean startCheckpoint() {
    closeEntry();
    StateMachine machine = state.acquireMachine();
    if (machine == null) {
      if (state.isSuspended()) {
        tailCopier.startCopyFromDisk();
      }
      return false;
    }
    boolean isNeeded = state.getAppliedIndex() > checkpointer.getSnapshotIndex();
    if (!isNeeded) {
      tailCopier.startCopy();
    } else if (!checkpointer.isBusy()) {
      checkpointer.startWriting(machine, state.getAppliedIndex());
    }
    return isNeeded;
  }

  void countLogBytes(int bytes) {
    host.countLogBytes(bytes);
    transferPlanner.countEntry(bytes);
    unappliedBytes += leadership == null ? bytes : 0;
  }

  long getUnappliedBytes() {
    return unappliedBytes;
  }

  void handleTruncation(long firstRemovedIndex) {
    checkpointer.handleTruncation(firstRemovedIndex);
    if (state.getAppliedIndex() >= firstRemovedIndex) {
      LOGGER.info("shard {}: entries from {} did not commit; reloading", shard, firstRemovedIndex);
      stopLeadership();
      state.reload(checkpointer.getSnapshotIndex());
    }
  }

  /** Ends this replica, which has been removed from its group. */
  void stop() {
    stepDown();
    state.discard();
    isStopped = true;
  }

  Survivor describeSurvivor() {
    PeerDirectory directory = context.getServices().directory();
    return new Survivor(
        shard,
        directory.getOwnNodeId(),
        directory.getOwnIncarnation(),
        recovery.findRole() == ReplicaRole.DIVERGED
            ? Survivor.Condition.DIVERGED
            : Survivor.Condition.RUNNING,
        recovery.getHistoryId(),
        log.getLastTerm(),
        log.getLastIndex(),
        log.getMembership(log.getLastIndex()));
  }

  /** Ends this replica, and returns its state after every entry, committed or not. */
  UnchosenReplica stopAsUnchosen() {
    return new UnchosenReplica(shard, getReplicaId(), log.getLastIndex(), stopAfterAllEntries());
  }

  /** As {@link #stopAsUnchosen}, for a replica whose state the shard continues from. */
  StateMachine stopAfterAllEntries() {
    closeEntry();
    state.applyThrough(log.getLastIndex(), Long.MAX_VALUE);
    StateMachine machine = Objects.requireNonNull(state.acquireMachine());
    stop();
    return machine;
  }

  ReplicaStatus getStatus() {
    LeaderRole leader = raft.getLeader();
    StateMachine machine = state.acquireMachine();
    List<MemberStatus> members =
        raft.getMembership().members().stream()
            .map(
                member ->
                    new MemberStatus(
                        member.nodeId(),
                        member.isVoter(),
                        leader != null && leader.isCaughtUp(member) && !leader.hasLogGap(member)))
            .toList();
    return new ReplicaStatus(
        shard,
        getRole(),
        raft.getTerm(),
        log.getLastIndex(),
        raft.getCommitIndex(),
        machine == null ? 0 : state.getAppliedIndex(),
        members,
        recovery.getAwaitedNodeIds(),
        recovery.isVerified() && raft.hasLiveLeader(),
        machine == null ? null : machine.getStatistics());
  }

  private ReplicaRole getRole() {
    ReplicaRole recoveryRole = recovery.findRole();
    if (recoveryRole != null) {
      return recoveryRole;
    } else if (raft.getLeader() != null) {
      return ReplicaRole.LEADER;
    } else if (raft.isCandidate()) {
      return ReplicaRole.CANDIDATE;
    }
    return raft.getMembership().isVoter(getReplicaId())
        ? ReplicaRole.FOLLOWER
        : ReplicaRole.LEARNER;
  }

  /** Acts on whatever the last call into Raft changed. */
  private void advance() {
    LeaderRole leader = raft.getLeader();
    if (leadership != null && leadership.getLeader() != leader) {
      stopLeadership();
    }
    if (leader == null) {
      if (unappliedBytes >= MIN_APPLY_BYTES || countUnappliedEntries() >= MAX_APPLY_BACKLOG / 2) {
        applyCommittedEntries();
      }
      return;
    }
    Leadership current = leadership != null ? leadership : startLeadership(leader);
    current.advance();
    EntryId lostEntry = current.findLostEntry();
    if (lostEntry != null) {
      recovery.handleLostCommit(lostEntry);
    }
  }

  private Leadership startLeadership(LeaderRole leader) {
    if (!state.isLoaded()) {
      throw new IllegalStateException("shard " + shard + " was elected without its state");
    }
    LOGGER.info(
        "shard {}: leading term {}, because {}", shard, raft.getTerm(), raft.getElectionCause());
    unappliedBytes = 0;
    leadership = new Leadership(shard, raft, leader, state, context);
    maintenance = new GroupMaintenance(shard, raft, leadership, context);
    return leadership;
  }

  private void stopLeadership() {
    if (leadership != null) {
      LOGGER.info("shard {}: no longer leading; the term is {}", shard, raft.getTerm());
      leadership.stop();
      leadership = null;
      maintenance = null;
    }
  }

  private void closeEntry() {
    if (leadership != null) {
      leadership.closeEntry();
    }
  }

  private void handleLoaded() {
    applyCommittedEntries();
    if (isCheckpointAwaitingLoad) {
      // An election would apply the uncommitted entries again.
      isCheckpointAwaitingLoad = false;
      state.applyThrough(raft.getCommitIndex(), Long.MAX_VALUE);
      host.startCheckpoint();
    }
  }

  private void applyCommittedEntries() {
    ticksSinceApply = 0;
    long appliedBytes = state.applyThrough(raft.getCommitIndex(), APPLY_BATCH_BYTES);
    unappliedBytes =
        state.getAppliedIndex() == log.getLastIndex()
            ? 0
            : Math.max(0, unappliedBytes - appliedBytes);
    if (state.isLoaded() && state.getAppliedIndex() < raft.getCommitIndex() && !isApplyScheduled) {
      isApplyScheduled = true;
      context.executeAfterIo(
          () -> {
            isApplyScheduled = false;
            applyCommittedEntries();
          });
    }
  }

  private void handlePublished(SnapshotFormat.Header header) {
    LogPrefix prefix = header.prefix();
    closeEntry();
    boolean wasLogDiscarded = raft.installSnapshot(prefix);
    if (wasLogDiscarded) {
      log.restoreEarlierTerms(header.termStarts());
    }
    if (raft.getLeader() == null) {
      stopLeadership();
    }
    if (wasLogDiscarded || !state.isLoaded()) {
      state.reload(prefix.index());
    }
    host.finishCheckpoint();
    advance();
  }

  /** Entries stay cached for one more tick, in case this replica is elected and must send them. */
  private void trimLog() {
    long evictedIndex = evictableIndex;
    evictableIndex =
        Math.min(Math.min(raft.getCommitIndex(), state.getAppliedIndex()), log.getSyncedIndex());
    evictedIndex = Math.min(evictedIndex, evictableIndex);
    LeaderRole leader = raft.getLeader();
    if (leader != null
        && log.getCacheBytes() <= context.getServices().logCacheBytes()
        && !context.isHeapLow()) {
      evictedIndex = Math.min(evictedIndex, leader.getReplicatedIndex());
    }
    log.evict(evictedIndex);
    log.compact(context.getServices().wal().getStartPosition(), checkpointer.getSnapshotIndex());
  }
}
