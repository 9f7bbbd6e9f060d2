package lockstep.replica;

import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.LogTerms;
import lockstep.admin.Survivor;
import lockstep.cluster.Lineage;
import lockstep.cluster.Placement;
import lockstep.cluster.Route;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.ClientMessage.ShardMessage;
import lockstep.protocol.ServerMessage;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.raft.SavedState;
import lockstep.replica.checkpoint.IdentityStore;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.context.ReplicaMessage;
import lockstep.replica.leader.Leadership;
import lockstep.replica.recovery.ForcedState;
import lockstep.replica.recovery.RecoveryState;
import lockstep.replica.recovery.TermSkip;
import lockstep.replica.recovery.UnchosenReplica;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.transfer.SnapshotSender;
import lockstep.replica.wal.RecoveredShard;
import lockstep.replica.wal.SeedSnapshot;
import lockstep.replica.wal.WalRecord;
import lockstep.replica.wal.WalRecord.Tombstone;
import lockstep.replica.wal.WalRecord.Vote;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.CopySummary;
import lockstep.shard.StateMachine;
import lockstep.shard.link.Epochs;
import lockstep.storage.SegmentFiles;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's part in one shard, whether or not it has a replica. It creates and deletes the replica
 * as the committed membership demands. Confined to the shard's event loop, except for the methods
 * that are marked thread-safe.
 */
public final class ShardHost {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardHost.class);

  private final int shard;
  private final ReplicaContext context;
  private final PeerDirectory directory;
  private final SnapshotSender snapshotSender;
  private final IdentityStore identity;

  private volatile ShardUsage usage = ShardUsage.createWithoutReplica(0, false, false);
  private volatile boolean isVerified;
  private volatile boolean hasVerifiedReplica;
  private volatile @Nullable Route followedRoute;
  private @Nullable Replica replica;

  private boolean mayHaveLostReplica;

  /** Whether the files of a deleted replica may still exist, and whether they are being deleted. */
  private boolean hasStaleSnapshot;

  private boolean isDeletingSnapshot;

  /** While true there is no replica, and the log of the previous one stays pinned. */
  private boolean isReplacingReplica;

  private CompletableFuture<Boolean> epochStart = CompletableFuture.completedFuture(true);

  ShardHost(int shard, ReplicaContext context) {
    this.shard = shard;
    this.context = context;
    directory = context.getServices().directory();
    identity = new IdentityStore(context.getBatch());
    snapshotSender = new SnapshotSender(shard, context);
  }

  public int getShard() {
    return shard;
  }

  /** Returns the usage at the last tick. Thread-safe. */
  public ShardUsage getUsage() {
    return usage;
  }

  /**
   * Returns whether, at the last tick, no replica still had to rule out a rollback. Thread-safe.
   */
  public boolean isVerified() {
    return isVerified;
  }

  /** As {@link #isVerified}, but false without a replica, which a rollback may have removed. */
  public boolean hasVerifiedReplica() {
    return hasVerifiedReplica;
  }

  /**
   * Returns whether the node has what {@code route} asks of it: a voter, or no replica.
   * Thread-safe.
   */
  public boolean isSettledFor(Route route) {
    return route.equals(followedRoute) && getUsage().isSettled();
  }

  /**
   * Returns whether the node has been a member, or a forced recovery has recorded it as lost, and
   * this process has not since seen the shard with all of its voters on other nodes.
   */
  public boolean mayHaveLostReplica() {
    return mayHaveLostReplica;
  }

  /** Lets a restarted replica continue with a majority, although absent voters may have more. */
  public void skipAbsentVoters(int linkEpoch, long unixSeconds) {
    if (replica != null) {
      RecoveryState recovery = replica.getRecovery();
      replica.step(() -> recovery.acceptLoss(new TermSkip(linkEpoch, unixSeconds)));
    }
  }

  /** Resumes the replica on disk, or creates the shard's first one if this node is a founder. */
  void start(RecoveredShard recovered) {
    identity.restore(recovered);
    mayHaveLostReplica =
        recovered.identity() != null
            || getOrigin().membership().findMemberOnNode(directory.getOwnNodeId()) != null;
    LogPrefix snapshot = recovered.snapshot();
    Member seeded =
        snapshot != null && SeedSnapshot.isSeed(snapshot)
            ? findOwnMember(snapshot.membership())
            : null;
    if (seeded != null && identity.getReplicaId() < seeded.replicaId()) {
      resumeSeed(seeded, Objects.requireNonNull(snapshot));
    } else if (recovered.identity() instanceof Vote vote) {
      resumeReplica(vote, recovered);
    } else if (recovered.identity() instanceof Tombstone) {
      hasStaleSnapshot = true;
    } else {
      Member member = findOwnMember(getOrigin().membership());
      if (member != null) {
        createReplica(member);
      }
    }
  }

  /** Returns false if {@code message} has to wait in the leader. */
  public boolean step(ClientEndpoint client, ShardMessage message) {
    Leadership leadership = getLeadership();
    if (leadership == null) {
      context.getBatch().addReply(shard, client, new ServerMessage.NotLeader(shard));
    }
    return leadership == null || leadership.step(client, message);
  }

  /** Collects the body of an envelope of {@code LinkBatches}, or drops it if no replica leads. */
  void receiveLinkMessages(WireReader body) {
    Leadership leadership = getLeadership();
    if (leadership != null) {
      leadership.receiveLinkMessages(body);
    }
  }

  void stepLinkMessages() {
    Leadership leadership = getLeadership();
    if (leadership != null) {
      leadership.stepLinkMessages();
    }
  }

  public void step(int sourceNodeId, ReplicaMessage message) {
    if (message instanceof ReplicaMessage.LogQuery) {
      if (!isReplacingReplica) {
        context.getBatch().addMessage(sourceNodeId, createLogReport());
      }
      return;
    } else if (replica == null) {
      return;
    }
    if (message instanceof ReplicaMessage.Raft raft) {
      if (raft.targetReplicaId() == replica.getReplicaId()) {
        replica.step(sourceNodeId, raft);
      }

    } else if (message instanceof ReplicaMessage.SnapshotRequest request) {
      snapshotSender.handleRequest(sourceNodeId, request);
      replica.getSegments().handleTransfer();
    } else if (message instanceof ReplicaMessage.SnapshotChunk chunk) {
      replica.getCheckpointer().handleChunk(chunk);
    } else if (message instanceof ReplicaMessage.BlockRequest request) {
      if (replica.getRecovery().findRole() != ReplicaRole.DIVERGED) {
        replica.getSegments().handleRequest(sourceNodeId, request);
      }
    } else if (message instanceof ReplicaMessage.BlockReply reply) {
      replica.getSegments().handleReply(reply);
    } else if (message instanceof ReplicaMessage.ReplicaGone gone) {
      stepLeader(leader -> leader.getMaintenance().replaceMember(gone.replicaId()));
    } else {
      stepRecovery(replica, sourceNodeId, message);
    }
  }

  private static void stepRecovery(Replica target, int sourceNodeId, ReplicaMessage message) {
    target.step(() -> target.getRecovery().handleMessage(sourceNodeId, message));
  }

  /** Runs {@code input} as a step of the replica, or returns false if that does not lead. */
  public boolean stepLeader(Consumer<Leadership> input) {
    Leadership leadership = getLeadership();
    if (replica != null && leadership != null) {
      replica.step(() -> input.accept(leadership));
    }
    return leadership != null;
  }

  void flush() {
    if (replica != null) {
      replica.flush();
    }
  }

  void handleSynced(long syncedPosition) {
    if (replica != null) {
      replica.handleSynced(syncedPosition);
    }
  }

  boolean isAwaitingSync() {
    return replica != null && replica.isAwaitingSync();
  }

  public void handleNodeFailure(int nodeId) {
    if (replica != null) {
      replica.handleNodeFailure(nodeId);
    }
  }

  void handleNodeConnected(int nodeId) {
    if (replica != null) {
      replica.handleNodeConnected(nodeId);
    }
  }

  /** Reports that messages to the leader of {@code otherShard} may have been lost. */
  void handleLinkReset(int otherShard) {
    Leadership leadership = getLeadership();
    if (leadership != null && otherShard != shard) {
      leadership.handleLinkReset(otherShard);
    }
  }

  /** Reports that this shard's route has changed. */
  void handleRoute() {
    Route route = getRoute();
    if (route.membership().listAllNodeIds().contains(directory.getOwnNodeId())) {
      mayHaveLostReplica = true;
    } else if (route.membership().getVoters().size()
        >= directory.getDescriptor().countRequiredReplicas()) {
      mayHaveLostReplica = false;
    }
    if (replica != null) {
      replica.handleRoute(route);
    }
  }

  void handleTick() {
    if (isReplacingReplica) {
      return;
    }
    Route route = getRoute();
    if (replica == null) {
      followMembership(route);
    } else {
      checkReplica(replica, route);
    }
    if (isReplacingReplica) {
      return;
    }

    if (replica != null) {
      replica.handleTick();
    }
    hasVerifiedReplica = replica != null && replica.getRecovery().isVerified();
    isVerified = replica == null || hasVerifiedReplica;
    publishUsage();
    followedRoute = route;
  }

  /** Moves the shard's pin forward, by a snapshot if it has new entries. */
  public void startCheckpoint() {
    if (isReplacingReplica) {
      return;
    }
    if (replica == null) {
      identity.saveAgain();
    } else {
      replica.step(replica::startCheckpoint);
    }
    publishUsage();
  }

  private void publishUsage() {
    long syncedPosition = context.getServices().wal().getSyncedPosition();
    usage =
        replica != null
            ? replica.measureUsage(syncedPosition)
            : ShardUsage.createWithoutReplica(
                identity.advancePin(Long.MAX_VALUE, syncedPosition),
                !identity.isSynced(syncedPosition),
                getRoute().membership().findMemberOnNode(directory.getOwnNodeId()) == null);
  }

  public @Nullable ReplicaStatus getStatus() {
    return replica == null ? null : replica.getStatus();
  }

  /** Returns null if the node has no replica that a forced recovery may choose. */
  public @Nullable Survivor describeSurvivor() {
    return replica == null || replica.getRecovery().isUnchosen(getRoute())
        ? null
        : replica.describeSurvivor();
  }

  /** Returns null if the node has no replica. */
  public @Nullable SegmentFiles findSegmentFiles() {
    return replica == null ? null : replica.getSegments().getFiles();
  }

  /** Returns null if the node has no replica, or its state is not loaded. */
  public @Nullable CopySummary createSummary() {
    StateMachine machine = replica == null ? null : replica.acquireMachine();
    return machine == null ? null : machine.createSummary();
  }

  /** Returns the shard's epoch, as far as this node knows. */
  public int getEpoch() {
    return Epochs.getEpoch(Math.max(getRoute().term(), identity.getReplicaId()));
  }

  /** Returns the highest epoch that this host has seen, in its own shard or on a link. */
  public int findHighestEpoch() {
    StateMachine machine = replica == null ? null : replica.acquireMachine();
    ReplicaStatus status = getStatus();
    int ownEpoch = Math.max(getEpoch(), status == null ? 0 : Epochs.getLinkEpoch(status.term()));
    return Math.max(ownEpoch, machine == null ? 0 : machine.findHighestEpoch());
  }

  /** Returns the result of the last {@link #startEpoch}, or a completed one. */
  public CompletableFuture<Boolean> getEpochStart() {
    return epochStart;
  }

  /** Requires a replica. */
  public LogTerms describeLog() {
    return Objects.requireNonNull(replica).getRecovery().describeLog();
  }

  public boolean canReplaceReplica() {
    return !isReplacingReplica
        && !isDeletingSnapshot
        && (replica == null || (replica.isLoaded() && !replica.getCheckpointer().isPublishing()));
  }

  /** Returns whether the disk has room to save the replica, if there is one, with its topics. */
  public boolean tryAdmitUnchosenCopy() {
    if (replica == null || replica.getStatus().lastIndex() == 0) {
      return true;
    }
    // The last tick may have preceded the load.
    publishUsage();
    return context
        .getServices()
        .admission()
        .tryAdmitSnapshot(0, usage.stateBytes() + usage.segments().retained().fileBytes());
  }

  /**
   * Replaces the shard's Raft group by one in which this node is the only voter. Requires {@link
   * #canReplaceReplica}. The result completes once the change is durable.
   *
   * @param state the state to continue from, or null for that of the node's replica
   * @param formerNodeIds the nodes of the replaced group
   * @param parents the histories that the new group replaces
   */
  public CompletableFuture<?> startEpoch(
      int epoch,
      long unixSeconds,
      @Nullable ForcedState state,
      List<Integer> formerNodeIds,
      List<Lineage> parents) {
    UnchosenReplica unchosen = state != null && replica != null ? replica.stopAsUnchosen() : null;
    ForcedState source = state != null ? state : Objects.requireNonNull(replica).stopAsForced();
    replica = null;
    isReplacingReplica = true;
    hasStaleSnapshot = false;
    long replicaId = Epochs.createFirstReplicaId(epoch, unixSeconds);
    Member member =
        new Member(replicaId, directory.getOwnNodeId(), directory.getOwnIncarnation(), true);
    long groupId = 1 + context.nextRandom(Long.MAX_VALUE);
    Membership membership =
        Membership.createForced(member, Lineage.createLineageIds(groupId, parents))
            .withLostNodes(formerNodeIds);
    CompletableFuture<Boolean> completion = new CompletableFuture<>();
    epochStart = completion;
    context.runInBackground(
        () -> {
          if (unchosen != null) {
            unchosen.writeBackup(context.getServices());
          }
          source.publishSeed(shard, epoch, membership, context.getServices());
        },
        () -> {
          isReplacingReplica = false;
          resumeSeed(member, SeedSnapshot.createPrefix(epoch, membership));
          Objects.requireNonNull(replica).getRecovery().markForced();
          completion.complete(true);
        });
    return completion;
  }

  /** Keeps the blocks of the present state for a backup. Call it in a step of the leader. */
  public ReplicaSegments.Pin pinBlocks() {
    return Objects.requireNonNull(replica).pinBlocks();
  }

  /** Returns null unless this node leads the shard. */
  public @Nullable Leadership getLeadership() {
    return replica == null ? null : replica.getLeadership();
  }

  private ReplicaMessage.LogReport createLogReport() {
    long incarnation = directory.getOwnIncarnation();
    EntryId quarantinedCommit = context.getServices().quarantinedCommits().get(shard);
    return replica == null
        ? new ReplicaMessage.LogReport(
            shard,
            incarnation,
            identity.getReplicaId() == 0 ? 0 : identity.getReplicaId() + 1,
            null,
            quarantinedCommit)
        : new ReplicaMessage.LogReport(
            shard,
            incarnation,
            replica.getReplicaId(),
            replica.getRecovery().createSummary(),
            quarantinedCommit);
  }

  private Route getRoute() {
    return context.getServices().routes().getRoute(shard);
  }

  private LogPrefix getOrigin() {
    return new LogPrefix(0, 0, Placement.getInitialMembership(directory.getDescriptor(), shard));
  }

  private @Nullable Member findOwnMember(Membership membership) {
    Member member = membership.findMemberOnNode(directory.getOwnNodeId());
    return member != null && member.incarnation() == directory.getOwnIncarnation() ? member : null;
  }

  private void resumeReplica(Vote vote, RecoveredShard recovered) {
    LogPrefix base = recovered.snapshot() != null ? recovered.snapshot() : getOrigin();
    RaftLog log = recovered.log();
    if (log == null) {
      log = new RaftLog(base);
      log.restoreEarlierTerms(recovered.termStarts());
      context.getBatch().addRecord(new WalRecord.Reset(shard, base));
      identity.save(vote);
    }
    // A fetched snapshot can be durable before the term that it came from.
    Vote current =
        base.term() > vote.term() ? new Vote(shard, vote.replicaId(), base.term(), 0) : vote;
    SavedState saved =
        new SavedState(
            current.replicaId(), current.term(), current.votedFor(), recovered.commitIndex(), log);
    replica = new Replica(shard, identity, saved, base.index(), context);
  }

  private void resumeSeed(Member member, LogPrefix seed) {
    resumeReplica(
        new Vote(shard, member.replicaId(), seed.term(), 0),
        new RecoveredShard(null, 0, seed.index(), null, seed, List.of()));
  }

  private void createReplica(Member member) {
    identity.save(new Vote(shard, member.replicaId(), 0, 0));
    replica =
        new Replica(
            shard,
            identity,
            new SavedState(member.replicaId(), 0, 0, 0, new RaftLog(getOrigin())),
            0,
            context);
  }

  /** Ends or stops {@code current} if the shard's {@code route} excludes it. */
  private void checkReplica(Replica current, Route route) {
    long replicaId = current.getReplicaId();
    if (current.getRecovery().stopIfRival(route.membership(), route.term())) {
      // Every node keeps the same one of the two routes, so only this side notices the other.
      for (Member rival : route.membership().members()) {
        context
            .getBatch()
            .addMessage(
                rival.nodeId(),
                new ReplicaMessage.RivalReplica(shard, current.getRecovery().getLineage()));
      }
    } else if (current.getRecovery().isUnchosen(route)) {
      Member own = findOwnMember(route.membership());
      if (own != null && own.replicaId() == replicaId) {
        // Restarted peers take a deleted replica for proof of a later membership, and wait for
        // that.
        requestReplacement(route, own);
      } else if (canReplaceReplica()
          && !reportReusedEpoch(current, route)
          && tryAdmitUnchosenCopy()) {
        UnchosenReplica unchosen = current.stopAsUnchosen();
        replica = null;
        isReplacingReplica = true;
        context.runInBackground(
            () -> unchosen.writeBackup(context.getServices()),
            () -> {
              isReplacingReplica = false;
              deleteReplica(replicaId);
            });
      }
    } else if (route.membership().hasRemoved(replicaId)
        && !current.getCheckpointer().isPublishing()
        && current.getRecovery().checkRemoval(route)) {
      LOGGER.info("shard {}: deleting replica {}, which was removed", shard, replicaId);
      current.stop();
      deleteReplica(replicaId);
    }
  }

  /**
   * Returns whether the history of {@code route} must first leave an epoch that {@code unchosen}
   * has used, and asks its leader to. Separate runs of {@code force} can choose the same one.
   */
  private boolean reportReusedEpoch(Replica unchosen, Route route) {
    int usedEpoch = Objects.requireNonNull(unchosen.acquireMachine()).findHighestEpoch();
    if (usedEpoch < Epochs.getLinkEpoch(route.term())
        || usedEpoch == 0
        || directory.getDescriptor().version() < FormatVersion.VERSION_5) {
      return false;
    }
    if (route.leader() != null) {
      context
          .getBatch()
          .addMessage(route.leader(), new ReplicaMessage.EpochReused(shard, usedEpoch));
    }
    return true;
  }

  private void deleteReplica(long replicaId) {
    replica = null;
    identity.save(new Tombstone(shard, replicaId));
    hasStaleSnapshot = true;
  }

  /** Creates the replica that {@code route} assigns to this node, which has none. */
  private void followMembership(Route route) {
    if (hasStaleSnapshot) {
      deleteStaleSnapshot();
      return;
    }
    Member member = findOwnMember(route.membership());
    if (member == null) {
      return;
    }
    if (member.replicaId() <= identity.getReplicaId()) {
      if (Epochs.getRecoveryId(member.replicaId())
          == Epochs.getRecoveryId(identity.getReplicaId())) {
        requestReplacement(route, member);
      }
    } else if (member.isVoter()) {
      context
          .getServices()
          .lifecycle()
          .restartAsSuspect("it lacks replica " + member.replicaId() + " of shard " + shard);
    } else {
      LOGGER.info("shard {}: creating replica {} as a learner", shard, member.replicaId());
      createReplica(member);
    }
  }

  private void requestReplacement(Route route, Member member) {
    if (route.leader() != null) {
      context
          .getBatch()
          .addMessage(route.leader(), new ReplicaMessage.ReplicaGone(shard, member.replicaId()));
    }
  }

  /** Without a durable tombstone, a restart would find a log that has lost its snapshot. */
  private void deleteStaleSnapshot() {
    if (!isDeletingSnapshot && identity.isSynced(context.getServices().wal().getSyncedPosition())) {
      isDeletingSnapshot = true;
      context.runInBackground(
          () -> {
            context.getServices().snapshots().delete(shard);
            context.getServices().segments().deleteShard(shard);
          },
          () -> {
            isDeletingSnapshot = false;
            hasStaleSnapshot = false;
          });
    }
  }
}
