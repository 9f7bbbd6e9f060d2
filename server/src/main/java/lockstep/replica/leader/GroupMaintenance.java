package lockstep.replica.leader;

import java.util.List;
import java.util.function.Consumer;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.cluster.PlacementChange;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.LeaderRole;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.time.Timeouts;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repairs a leader's membership, measures its load, and executes placement changes. Call it only in
 * a step of the replica, which has closed the open entry.
 */
public final class GroupMaintenance {
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupMaintenance.class);

  private final int shard;
  private final RaftReplica raft;
  private final Consumer<Membership> changeMembership;
  private final LeaderRole leader;
  private final ReplicaContext context;
  private final PeerDirectory directory;
  private final Timeouts timeouts;
  private long nextTransferNanos;
  private long transferBackoffNanos;

  /** The node that an operator has chosen. A failed hand-over to it is repeated a few times. */
  private @Nullable Integer requestedNodeId;

  private long sampleNanos;
  private long sampleBusyNanos;

  /** Null until the first sample of this term is complete. */
  private @Nullable ShardLoad load;

  GroupMaintenance(
      int shard,
      RaftReplica raft,
      LeaderRole leader,
      ReplicaContext context,
      Consumer<Membership> changeMembership) {
    this.shard = shard;
    this.raft = raft;
    this.leader = leader;
    this.changeMembership = changeMembership;
    this.context = context;
    this.directory = context.getServices().directory();
    timeouts = context.getServices().timeouts();
    nextTransferNanos = context.nanoTime();
    sampleNanos = context.nanoTime();
    sampleBusyNanos = context.getMeter().getBusyNanos(shard);
  }

  public @Nullable ShardLoad getLoad() {
    return load;
  }

  public void handleTick() {
    sampleLoad();
    if (!leader.canChangeMembership()) {
      return;
    }
    Membership repaired = findRepair(raft.getMembership());
    if (repaired != null) {
      changeMembership.accept(repaired);
    } else if (requestedNodeId != null && transferBackoffNanos < timeouts.getSettlingNanos()) {
      tryTransfer(requestedNodeId, "it was made the preferred leader");
    }
  }

  private void sampleLoad() {
    long elapsedNanos = context.nanoTime() - sampleNanos;
    if (elapsedNanos < timeouts.getFailureNanos()) {
      return;
    }
    List<Integer> laggingNodeIds =
        raft.getMembership().members().stream()
            .filter(member -> member.replicaId() != raft.getReplicaId())
            .filter(member -> !leader.isReadyToLead(member))
            .map(Member::nodeId)
            .toList();
    long busyNanos = context.getMeter().getBusyNanos(shard);
    double utilization = (double) (busyNanos - sampleBusyNanos) / elapsedNanos;
    load = new ShardLoad(shard, utilization, laggingNodeIds);
    sampleNanos = context.nanoTime();
    sampleBusyNanos = busyNanos;
  }

  /**
   * Carries out {@code change} if it still applies. The planner asks again otherwise.
   *
   * @param transferCause what the log gives as the reason, if {@code change} is a hand-over
   */
  public void handlePlacementChange(PlacementChange change, String transferCause) {
    if (!leader.canChangeMembership() || !raft.getMembership().equals(change.expected())) {
      return;
    }
    switch (change.kind()) {
      case ADD_REPLICA -> addReplica(change.nodeId());
      case REMOVE_REPLICA -> removeReplica(change.nodeId());
      case TRANSFER_LEADERSHIP -> tryTransfer(change.nodeId(), transferCause);
    }
  }

  private void addReplica(int nodeId) {
    Peer peer = directory.findPeer(nodeId);
    if (peer != null && peer.isAlive() && peer.getResourcePressure() == null) {
      LOGGER.info("shard {}: adding a replica on node {}", shard, nodeId);
      changeMembership.accept(raft.getMembership().withLearner(nodeId, peer.getIncarnation()));
    }
  }

  /** A leader does not remove itself, but hands over to a voter that then can. */
  private void removeReplica(int nodeId) {
    Member removed = raft.getMembership().findMemberOnNode(nodeId);
    if (removed == null) {
      return;
    }
    Membership remaining = raft.getMembership().withoutMember(removed);
    if (removed.replicaId() == raft.getReplicaId()) {
      remaining.getVoters().stream()
          .filter(leader::isReadyToLead)
          .findFirst()
          .ifPresent(successor -> tryTransfer(successor.nodeId(), "this replica is moving"));
    } else if (canCommit(remaining)) {
      LOGGER.info("shard {}: removing the replica on node {}", shard, nodeId);
      changeMembership.accept(remaining);
    }
  }

  /**
   * Lets the node of member {@code replicaId}, which has given that replica up, rejoin as a
   * learner.
   */
  public void replaceMember(long replicaId) {
    Member member = raft.getMembership().findMember(replicaId);
    if (member != null && leader.canChangeMembership()) {
      Membership repaired = raft.getMembership().withLearner(member.nodeId(), member.incarnation());
      if (canCommit(repaired)) {
        LOGGER.info(
            "shard {}: node {} gave up its replica and rejoins as a learner",
            shard,
            member.nodeId());
        changeMembership.accept(repaired);
      }
    }
  }

  private boolean canCommit(Membership membership) {
    return membership.getVoters().stream().filter(leader::isCaughtUp).count()
        >= membership.getQuorumSize();
  }

  /** Makes {@code nodeId} the preferred leader and hands over; returns why not, or null. */
  public @Nullable String preferLeader(int nodeId) {
    Member target = raft.getMembership().findMemberOnNode(nodeId);
    if (target == null || !target.isVoter()) {
      return "node " + nodeId + " is not a voter of shard " + shard;
    }
    boolean isSelf = target.replicaId() == raft.getReplicaId();
    if (!leader.canChangeMembership() || !(isSelf || leader.isReadyToLead(target))) {
      return "shard " + shard + " is not ready to move to node " + nodeId + "; try again";
    }
    changeMembership.accept(raft.getMembership().withPreferredLeader(target));
    requestedNodeId = isSelf ? null : nodeId;
    if (!isSelf) {
      startTransfer(target, "it was made the preferred leader");
    }
    return null;
  }

  /**
   * A replica whose node has a new data directory has forgotten its votes. It returns as a learner
   * under a new id, and a learner that has caught up becomes a voter.
   */
  private @Nullable Membership findRepair(Membership membership) {
    for (Member member : membership.members()) {
      Peer peer = directory.findPeer(member.nodeId());
      if (peer == null || !peer.isAlive()) {
        continue;
      }
      long incarnation = peer.getIncarnation();
      if (incarnation != member.incarnation()) {
        Membership repaired = membership.withLearner(member.nodeId(), incarnation);
        if (!canCommit(repaired)) {
          // The previous directory may return, and then completes the majority.
          continue;
        }
        LOGGER.info(
            "shard {}: node {} lost its data and rejoins as a learner", shard, member.nodeId());
        return repaired;
      }
      if (!member.isVoter() && leader.isReadyToLead(member)) {
        LOGGER.info("shard {}: node {} has caught up and becomes a voter", shard, member.nodeId());
        Membership promoted = membership.withPromotion(member);
        return promoted.getVoters().size() < directory.getDescriptor().countRequiredReplicas()
            ? promoted
            : promoted.withLostNodes(List.of());
      }
    }
    return null;
  }

  private boolean isSlow() {
    return directory.isSlow() || context.getMeter().hasBacklog(context.nanoTime());
  }

  /**
   * A transfer stops the shard, so one that fails is repeated ever later, unless the node is
   * stopping.
   */
  private void tryTransfer(int nodeId, String reason) {
    Member target = raft.getMembership().findMemberOnNode(nodeId);
    if (target == null
        || !target.isVoter()
        || !leader.isReadyToLead(target)
        || context.nanoTime() - nextTransferNanos
            < (directory.isStopping() ? 0 : transferBackoffNanos)) {
      return;
    }
    long attemptNanos = 2 * timeouts.getTransferNanos();
    nextTransferNanos = context.nanoTime() + attemptNanos;
    transferBackoffNanos =
        Math.min(timeouts.getSettlingNanos(), 2 * transferBackoffNanos + attemptNanos);
    startTransfer(target, reason);
  }

  private void startTransfer(Member target, String reason) {
    LOGGER.info("shard {}: handing over to node {}, because {}", shard, target.nodeId(), reason);

    leader.startTransfer(target);
    if (isSlow()) {
      leader.expediteTransfer();
    }
  }
}
