package lockstep.replica;

import java.util.List;
import java.util.Objects;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.Survivor;
import lockstep.cluster.Route;
import lockstep.invariant.Invariants;
import lockstep.peer.PeerDirectory;
import lockstep.raft.EntryId;
import lockstep.raft.LeaderRole;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftMessage;
import lockstep.raft.RaftReplica;
import lockstep.raft.ReplicaAddress;
import lockstep.raft.SavedState;
import lockstep.replica.checkpoint.Checkpointer;
import lockstep.replica.checkpoint.CommitRecorder;
import lockstep.replica.checkpoint.IdentityStore;
import lockstep.replica.checkpoint.TailCopier;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.replica.leader.Leadership;
import lockstep.replica.recovery.ForcedState;
import lockstep.replica.recovery.RecoveryState;
import lockstep.replica.recovery.UnchosenReplica;
import lockstep.replica.state.ReplicaState;
import lockstep.replica.state.StateSizeEstimate;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.transfer.TransferPlanner;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.WalRecord;
import lockstep.shard.StateMachine;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a shard: its Raft core and its state machine. A follower applies committed entries
 * in batches; a leader applies them as it appends them.
 *
 * <p>Every input that can change Raft's state is a <i>step</i>. It runs the input, and then acts on
 * what Raft has changed, which fills the loop's {@code OutputBatch}. The inputs of the data path
 * have methods of their own, which allocate nothing and leave a leader's entry open.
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

  private final int shard;
  private final ReplicaContext context;
  private final RaftReplica raft;
  private final RaftLog log;
  private final ReplicaState state;
  private final ReplicaSegments segments;
  private final Checkpointer checkpointer;
  private final TransferPlanner transferPlanner;
  private final RecoveryState recovery;
  private final CommitRecorder commitRecorder;
  private final TailCopier tailCopier;
  private final IdentityStore identity;
  private final StateSizeEstimate size = new StateSizeEstimate();

  private @Nullable Leadership leadership;

  private boolean isStopped;
  private boolean isApplyScheduled;
  private boolean isCheckpointAwaitingLoad;
  private int ticksSinceApply;

  /** The size of the entries after the applied index; an estimate after a reload. */
  private long unappliedBytes;

  /** The size of the entries since the last checkpoint. */
  private long logBytes;

  private long evictableIndex;

  /** When this replica last had a leader. */
  private long lastLeaderNanos;

  Replica(
      int shard,
      IdentityStore identity,
      SavedState saved,
      long snapshotIndex,
      ReplicaContext context) {
    this.shard = shard;
    this.identity = identity;
    this.context = context;
    log = saved.log();
    lastLeaderNanos = context.nanoTime();

    ReplicaIo io = new ReplicaIo(shard, saved.replicaId(), this, context);
    raft = new RaftReplica(saved, io, context.getServices().timeouts());
    recovery = new RecoveryState(shard, raft, context);
    commitRecorder = new CommitRecorder(shard, raft, context);
    state = new ReplicaState(shard, log, context, () -> step(this::handleLoaded));
    segments = state.getSegments();
    checkpointer =
        new Checkpointer(
            shard,
            raft,
            snapshotIndex,
            segments,
            context,
            header -> step(() -> handlePublished(header)));
    tailCopier = new TailCopier(shard, raft, io, state, checkpointer, commitRecorder, context);
    transferPlanner =
        new TransferPlanner(
            shard,
            log,
            checkpointer::getSnapshotIndex,
            size,
            () -> step(this::startCheckpoint),
            context);
    state.reloadThrough(snapshotIndex, raft.getCommitIndex());
  }

  long getReplicaId() {
    return raft.getReplicaId();
  }

  @Nullable Leadership getLeadership() {
    return leadership;
  }

  TransferPlanner getTransferPlanner() {
    return transferPlanner;
  }

  RecoveryState getRecovery() {
    return recovery;
  }

  Checkpointer getCheckpointer() {
    return checkpointer;
  }

  ReplicaSegments getSegments() {
    return segments;
  }

  /** Keeps the blocks of the present state. Call it in a step. */
  ReplicaSegments.Pin pinBlocks() {
    writeCommittedBlocks();
    return segments.pinBlocks();
  }

  private void writeCommittedBlocks() {
    state.collectBlocks(state.getAppliedIndex());
    segments.handleCommit(raft.getCommitIndex());
  }

  boolean isLoaded() {
    return state.isLoaded();
  }

  @Nullable StateMachine acquireMachine() {
    return state.acquireMachine();
  }

  boolean isReadyToLead() {
    return !isStopped
        && recovery.allowsLeadership()
        && !context.getServices().directory().isStopping()
        && state.isLoaded()
        && countUnappliedEntries() <= MAX_APPLY_BACKLOG;
  }

  /**
   * Returns whether this replica must stand for election although it is unloaded, because the
   * others have elected nobody. Their gates may require its log, which only a leader can send.
   */
  boolean mustSupplyLog() {
    return !isStopped
        && state.isSuspended()
        && recovery.allowsLeadership()
        && !raft.hasLiveLeader()
        && raft.getMembership().getVoters().size() > 1
        && context.nanoTime() - lastLeaderNanos
            > 2 * context.getServices().timeouts().getElectionNanos();
  }

  private long countUnappliedEntries() {
    return raft.getCommitIndex() - state.getAppliedIndex();
  }

  /**
   * Runs {@code input} after closing a leader's entry, so it may end the term or append an entry.
   */
  void step(Runnable input) {
    if (!isStopped) {
      closeEntry();
      input.run();
      processRaftOutput();
    }
  }

  void step(int sourceNodeId, ReplicaMessage.Raft envelope) {
    RaftMessage message = envelope.message();
    if (recovery.checkMessage(sourceNodeId, envelope.historyId(), message) && tryAdmit(message)) {
      if (message.term() > raft.getTerm()) {
        closeEntry();
      }
      raft.handleMessage(new ReplicaAddress(sourceNodeId, envelope.sourceReplicaId()), message);
    }
    processRaftOutput();
  }

  /** Refuses entries that would fill the heap or the disk. Their leader sends them again. */
  private boolean tryAdmit(RaftMessage message) {
    if (message.term() > raft.getTerm()
        || !(message instanceof RaftMessage.Append append)
        || append.entries().isEmpty()) {
      return true;
    }
    long bytes = 0;
    for (int index = 0; index < append.entries().size(); index++) {
      bytes += append.entries().get(index).getSizeBytes();
    }
    boolean isCommitted = append.commitIndex() > append.previousIndex();
    return !state.isSuspended()
        && !segments.isBackedUp()
        && context.getServices().admission().tryAdmitEntries(bytes, isCommitted);
  }

  void handleSynced(long syncedPosition) {
    if (tailCopier.tryFinishCopy(syncedPosition) && !state.isLoaded() && !state.isSuspended()) {
      // The running load may read positions that are no longer pinned.
      state.reload(checkpointer.getSnapshotIndex());
    }
    tailCopier.continueReading();
    raft.handleSynced(syncedPosition);
    processRaftOutput();
  }

  boolean isAwaitingSync() {
    return raft.isAwaitingSync() || tailCopier.isBusy();
  }

  void flush() {
    if (leadership != null) {
      leadership.flush();
      processRaftOutput();
    }
  }

  void handleNodeFailure(int nodeId) {
    step(() -> raft.handleNodeFailure(nodeId));
  }

  void handleNodeConnected(int nodeId) {
    recovery.handleNodeConnected(nodeId);
    raft.handleNodeConnected(nodeId);
  }

  void handleRoute(Route route) {
    if (leadership != null) {
      leadership.handleRoute(route);
    } else if (route.leader() == null && route.term() == raft.getTerm()) {
      step(raft::handleResignation);
    }
  }

  void handleTick() {
    step(this::maintainState);
    if (!recovery.hasStartedRaft()) {
      return;
    }
    step(raft::handleTick);
    if (raft.hasLiveLeader()) {
      lastLeaderNanos = context.nanoTime();
    }
    state.setMayLead(!raft.hasLiveLeader() && recovery.allowsLeadership());
    if (leadership != null) {
      step(leadership::handleTick);
    } else if (++ticksSinceApply >= MAX_APPLY_DELAY_TICKS) {
      applyCommittedEntries();
    }
    trimLog();
  }

  private void maintainState() {
    writeCommittedBlocks();
    segments.handleTick();
    checkpointer.writeIfCommitted();
    if (checkpointer.dropStalledCapture()) {
      LOGGER.info("shard {}: reloading to checkpoint at index {}", shard, raft.getCommitIndex());
      stepDown();
      isCheckpointAwaitingLoad = true;
      state.reload(checkpointer.getSnapshotIndex());
    } else if (state.canResume()) {
      state.reload(checkpointer.getSnapshotIndex());
    } else if (state.isLoaded()
        && context.getServices().admission().getStatus().excessShards().contains(shard)) {
      stepDown();
      state.suspend(Math.max(1, size.getHeapBytes()));
    }
    recovery.handleTick();
    commitRecorder.handleTick();
  }

  /** Ends every step: follows Raft's role, and applies or releases what has committed. */
  private void processRaftOutput() {
    segments.handleCommit(raft.getCommitIndex());
    if (recovery.takeStepDownRequest()) {
      stepDown();
    }
    LeaderRole leader = raft.getLeader();
    if (leadership != null && leadership.getLeader() != leader) {
      stopLeadership();
    }
    if (leader != null && leadership == null && !state.isLoaded()) {
      // It was elected only to supply its log, which a majority has once its first entry commits.
      if (leader.hasCommittedEntry()) {
        LOGGER.info("shard {}: this unloaded replica has sent its log to a majority", shard);
        lastLeaderNanos = context.nanoTime();
        stepDown();
      }
    } else if (leader != null) {
      Leadership current = leadership != null ? leadership : startLeadership(leader);
      current.processRaftOutput();
      EntryId lostEntry = current.findLostEntry();
      if (lostEntry != null) {
        recovery.handleLostCommit(lostEntry);
        if (recovery.takeStepDownRequest()) {
          stepDown();
        }
      }
    } else if (unappliedBytes >= MIN_APPLY_BYTES
        || countUnappliedEntries() >= MAX_APPLY_BACKLOG / 2) {
      applyCommittedEntries();
    }
    checkInvariants();
  }

  private void checkInvariants() {
    raft.checkInvariants();
    long snapshotIndex = checkpointer.getSnapshotIndex();
    Invariants.checkOrder("base index", log.getBaseIndex(), "snapshot index", snapshotIndex);
    Invariants.checkOrder("snapshot index", snapshotIndex, "commit index", raft.getCommitIndex());
    Invariants.checkOrder(
        "applied index", state.getAppliedIndex(), "last index", log.getLastIndex());
  }

  /**
   * Starts a snapshot, in a step. If the published one is already current, or the state is
   * suspended, copies the entries after it.
   */
  void startCheckpoint() {
    StateMachine machine = state.acquireMachine();
    if (machine != null && state.getAppliedIndex() > checkpointer.getSnapshotIndex()) {
      if (!checkpointer.isBusy()) {
        writeCommittedBlocks();
        checkpointer.startWriting(machine, state.getAppliedIndex());
      }
      return;
    }
    if (machine != null) {
      tailCopier.startCopy();
    } else if (state.isSuspended()) {
      tailCopier.startCopyFromDisk();
    }
    finishCheckpoint();
  }

  private void finishCheckpoint() {
    logBytes = 0;
    size.handleCheckpoint();
    identity.saveAgain();
    commitRecorder.saveCommit();
  }

  long saveVote(WalRecord.Vote vote) {
    long position = identity.save(vote);
    commitRecorder.saveCommit();
    return position;
  }

  void countLogBytes(int bytes) {
    logBytes += bytes;
    context.getServices().admission().countEntry(shard, bytes);
    transferPlanner.countEntry(bytes);
    unappliedBytes += leadership == null ? bytes : 0;
  }

  ShardUsage measureUsage(long syncedPosition) {
    size.update(state, checkpointer.isBusy(), logBytes - unappliedBytes);
    LeaderRole leader = raft.getLeader();
    return new ShardUsage(
        identity.advancePin(findPosition(checkpointer.getSnapshotIndex() + 1), syncedPosition),
        leader == null ? Long.MAX_VALUE : findPosition(leader.getFirstNeededIndex()),
        size.getStateBytes() + tailCopier.getSuspendedBytes(),
        size.getHeapBytes(),
        size.getHeapBytes() + log.getCacheBytes() + segments.getFiles().getQueuedBytes(),
        size.getReplayExcessBytes(),
        logBytes,
        tailCopier.getCopiedBytes(),
        log.getLastIndex() - log.getBaseIndex(),
        leadership == null ? null : leadership.getMaintenance().getLoad(),
        /* isCheckpointing= */ !identity.isSynced(syncedPosition)
            || checkpointer.isBusy()
            || tailCopier.isBusy(),
        /* isSettled= */ isReadyToLead() && raft.getMembership().isVoter(getReplicaId()),
        segments.measureUsage(size.getTopics(), size.getStateBytes()));
  }

  /** Returns the WAL position of entry {@code index}, or Long.MAX_VALUE after the last one. */
  private long findPosition(long index) {
    return index <= log.getLastIndex() ? log.getPosition(index) : Long.MAX_VALUE;
  }

  void handleTruncation(long firstRemovedIndex) {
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
    segments.closeFiles();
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
        log.getMembership(log.getLastIndex()),
        recovery.getLineage());
  }

  /** Ends this replica, and returns its state after every entry, committed or not. */
  UnchosenReplica stopAsUnchosen() {
    return new UnchosenReplica(
        shard, getReplicaId(), log.getLastIndex(), stopAfterAllEntries(), segments.getFiles());
  }

  /** As {@link #stopAsUnchosen}, for a replica whose state the shard continues from. */
  ForcedState stopAsForced() {
    return new ForcedState(stopAfterAllEntries(), segments.getFiles(), /* isOwnCopy= */ true);
  }

  private StateMachine stopAfterAllEntries() {
    stepDown();
    state.applyThrough(log.getLastIndex(), Long.MAX_VALUE);
    StateMachine machine = Objects.requireNonNull(state.acquireMachine());
    state.collectBlocks(log.getLastIndex());
    segments.handleCommit(log.getLastIndex());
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
    } else if (leadership != null) {
      return ReplicaRole.LEADER;
    } else if (raft.isCandidate() || raft.getLeader() != null) {
      // A leader without its state serves no request, so the shard still needs an election.
      return ReplicaRole.CANDIDATE;
    }
    return raft.getMembership().isVoter(getReplicaId())
        ? ReplicaRole.FOLLOWER
        : ReplicaRole.LEARNER;
  }

  private Leadership startLeadership(LeaderRole leader) {
    LOGGER.info(
        "shard {}: leading term {}, because {}", shard, raft.getTerm(), raft.getElectionCause());
    unappliedBytes = 0;
    leadership = new Leadership(shard, raft, leader, state, context);

    return leadership;
  }

  private void stepDown() {
    closeEntry();
    raft.stepDown();
    stopLeadership();
  }

  private void stopLeadership() {
    if (leadership != null) {
      LOGGER.info("shard {}: no longer leading; the term is {}", shard, raft.getTerm());
      leadership.stop();
      leadership = null;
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
      startCheckpoint();
    }
  }

  private void handlePublished(SnapshotFormat.Header header) {
    segments.handlePublished(header.manifest());
    LogPrefix prefix = header.prefix();
    boolean wasLogDiscarded = raft.installSnapshot(prefix);
    if (wasLogDiscarded) {
      log.restoreEarlierTerms(header.termStarts());
    }
    if (wasLogDiscarded || !state.isLoaded()) {
      state.reload(prefix.index());
    }
    finishCheckpoint();
  }

  private void applyCommittedEntries() {
    ticksSinceApply = 0;
    // A smaller backlog stays cached until the load ends, which saves reading it from the WAL.
    long appliedBytes =
        !state.isLoaded() && unappliedBytes >= MIN_APPLY_BYTES
            ? state.extendLoad(raft.getCommitIndex())
            : state.applyThrough(raft.getCommitIndex(), APPLY_BATCH_BYTES);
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

  /** Entries stay cached for one more tick, in case this replica is elected and must send them. */
  private void trimLog() {
    long evictedIndex = evictableIndex;
    evictableIndex =
        Math.min(Math.min(raft.getCommitIndex(), state.getAppliedIndex()), log.getSyncedIndex());
    evictedIndex = Math.min(evictedIndex, evictableIndex);
    LeaderRole leader = raft.getLeader();
    if (leader != null
        && log.getCacheBytes() <= context.getServices().options().logCacheBytes()
        && !context.getServices().admission().getStatus().isHeapLow()) {
      evictedIndex = Math.min(evictedIndex, leader.getReplicatedIndex());
    }
    log.evict(evictedIndex);
    log.compact(context.getServices().wal().getStartPosition(), checkpointer.getSnapshotIndex());
  }
}
