package lockstep.replica;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import lockstep.cluster.LeaderPlanner;
import lockstep.cluster.PlacementChange;
import lockstep.peer.ControlMessage.ShardLoad;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.raft.Leader;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.raft.RaftReplica;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A leader's care for its group: it repairs the membership and hands over when it should. */
final class GroupMaintenance {

  private static final long SAMPLE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();
  private static final Logger LOGGER = LoggerFactory.getLogger(GroupMaintenance.class);

  private final int shard;
  private final RaftReplica raft;
  private final Leadership leadership;
  private final Leader leader;
  private final ReplicaContext context;
  private final PeerDirectory directory;
  private long lastTransferNanos;

  /** Whether the planner or an operator has asked this leader to hand over. */
  private boolean isTransferRequested;

  private long sampleNanos;
  private long sampleInputCount;

  /** Null until the first sample of this term is complete. */
  private @Nullable ShardLoad load;

  GroupMaintenance(int shard, RaftReplica raft, Leadership leadership, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.leadership = leadership;
    this.leader = leadership.getLeader();
    this.context = context;
    this.directory = context.getServices().directory();
    lastTransferNanos = context.nanoTime() - getSettlingNanos();
    sampleNanos = context.nanoTime();
  }

  @Nullable ShardLoad getLoad() {
    return load;
  }

  void countInput() {
    sampleInputCount++;
  }

  void handleTick() {
    sampleLoad();
    if (!leader.canChangeMembership()) {
      return;
    }
    Membership repaired = findRepair(raft.getMembership());
    if (repaired != null) {
      leadership.changeMembership(repaired);
    } else if (canStartTransfer()) {
      transferIfDue();
    }
  }

  private void sampleLoad() {
    long elapsedNanos = context.nanoTime() - sampleNanos;
    if (elapsedNanos < SAMPLE_INTERVAL_NANOS) {
      return;
    }
    List<Integer> laggingNodeIds =
        raft.getMembership().getVoters().stream()
            .filter(voter -> voter.replicaId() != raft.getReplicaId())
            .filter(voter -> !leader.isReadyToLead(voter))
            .map(Member::nodeId)
            .toList();
    load = new ShardLoad(shard, sampleInputCount * 1e9 / elapsedNanos, laggingNodeIds);
    sampleNanos = context.nanoTime();
    sampleInputCount = 0;
  }

  /** Carries out {@code change} if it still applies. The planner asks again otherwise. */
  void handlePlacementChange(PlacementChange change) {
    if (!leader.canChangeMembership() || !raft.getMembership().equals(change.expected())) {
      return;
    }
    switch (change.kind()) {
      case ADD_REPLICA -> addReplica(change.nodeId());
      case REMOVE_REPLICA -> removeReplica(change.nodeId());
      case PREFER_LEADER -> preferLeader(change.nodeId());
    }
  }

  private void addReplica(int nodeId) {
    Peer peer = directory.findPeer(nodeId);
    if (peer != null && peer.isAlive() && peer.getShortage() == null) {
      LOGGER.info("shard {}: adding a replica on node {}", shard, nodeId);
      leadership.changeMembership(raft.getMembership().withLearner(nodeId, peer.getIncarnation()));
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
          .ifPresent(successor -> preferLeader(successor.nodeId()));
    } else if (remaining.getVoters().stream().filter(leader::isCaughtUp).count()
        >= remaining.getQuorumSize()) {
      LOGGER.info("shard {}: removing the replica on node {}", shard, nodeId);
      leadership.changeMembership(remaining);
    }
  }

  /** Makes {@code nodeId} the preferred leader and hands over; returns why not, or null. */
  @Nullable String preferLeader(int nodeId) {
    Member target = raft.getMembership().findMemberOnNode(nodeId);
    if (target == null || !target.isVoter()) {
      return "node " + nodeId + " is not a voter of shard " + shard;
    }
    boolean isSelf = target.replicaId() == raft.getReplicaId();
    if (!leader.canChangeMembership() || !(isSelf || leader.isReadyToLead(target))) {
      return "shard " + shard + " is not ready to move to node " + nodeId + "; try again";
    }
    leadership.changeMembership(raft.getMembership().withPreferredLeader(target));
    isTransferRequested = !isSelf;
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
        LOGGER.info(
            "shard {}: node {} lost its data and rejoins as a learner", shard, member.nodeId());
        return membership.withLearner(member.nodeId(), incarnation);
      }
      if (!member.isVoter() && leader.isReadyToLead(member)) {
        LOGGER.info("shard {}: node {} has caught up and becomes a voter", shard, member.nodeId());
        return membership.withPromotion(member);
      }
    }
    return null;
  }

  private void transferIfDue() {
    long nowNanos = context.nanoTime();
    if (directory.isDegraded()) {
      Member successor = findEmergencySuccessor(nowNanos);
      if (successor != null) {
        startTransfer(successor, "this node is degraded");
      }
      return;
    }
    if (load == null) {
      return;
    }
    // A shard is busy if all shards at its load would make a significant one.
    boolean isBusy =
        load.inputsPerSecond() * directory.getDescriptor().shardCount()
            >= LeaderPlanner.SIGNIFICANT_LOAD;
    if (isBusy && !isTransferRequested) {
      // The preferred node may have just started. The planner gives it load gradually instead, and
      // must not count this shard as that node's meanwhile.
      if (hasLivePredecessor() && context.tryStartRebalance()) {
        LOGGER.info("shard {}: becoming the preferred leader, because the shard is busy", shard);
        preferLeader(directory.getOwnNodeId());
      }
      return;
    }
    Member preferred = findSuccessor(peer -> peer.isHealthyFor(getSettlingNanos(), nowNanos));
    if (preferred != null && context.tryStartRebalance()) {
      startTransfer(preferred, "it is the preferred leader");
    }
  }

  private boolean hasLivePredecessor() {
    return raft.getMembership()
        .findPrecedingVoters(raft.getReplicaId())
        .anyMatch(voter -> directory.isAlive(voter.nodeId()));
  }

  /**
   * A node that has just started has compiled nothing yet, so it is the last choice. A node that
   * has just stalled is excluded, or slow nodes would hand the shard over in a cycle.
   */
  private @Nullable Member findEmergencySuccessor(long nowNanos) {
    long warmUpNanos = context.getServices().timeouts().getWarmUpNanos();
    for (long minNanos : new long[] {warmUpNanos, warmUpNanos / 2, getSettlingNanos()}) {
      Member successor = findSuccessor(peer -> peer.isHealthyFor(minNanos, nowNanos));
      if (successor != null) {
        return successor;
      }
    }
    return findSuccessor(
        peer ->
            peer.isHealthyFor(0, nowNanos)
                && (directory.isStopping()
                    || !peer.wasDegradedWithin(getSettlingNanos(), nowNanos)));
  }

  /** Returns the first fit voter that precedes this replica, or any if this node is degraded. */
  private @Nullable Member findSuccessor(Predicate<Peer> isFit) {
    for (Member member : raft.getMembership().members()) {
      if (member.replicaId() == raft.getReplicaId() && !directory.isDegraded()) {
        return null;
      }
      Peer peer = directory.findPeer(member.nodeId());
      if (peer != null && member.isVoter() && isFit.test(peer) && leader.isReadyToLead(member)) {
        return member;
      }
    }
    return null;
  }

  private void startTransfer(Member target, String reason) {
    LOGGER.info("shard {}: handing over to node {}, because {}", shard, target.nodeId(), reason);
    leadership.closeEntry();
    leader.startTransfer(target);
    lastTransferNanos = context.nanoTime();
  }

  /**
   * A transfer stops the shard, so one that fails is repeated soon only if the node is stopping.
   */
  private boolean canStartTransfer() {
    long delayNanos =
        directory.isStopping()
            ? 2 * context.getServices().timeouts().getTransferNanos()
            : getSettlingNanos();
    return context.nanoTime() - lastTransferNanos >= delayNanos;
  }

  private long getSettlingNanos() {
    return context.getServices().timeouts().getSettlingNanos();
  }
}
