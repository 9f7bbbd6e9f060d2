package lockstep.admin;

import java.util.List;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.memory.ResourcePressure;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ObjectName;
import lockstep.shard.inspection.MonitoredChannel;
import lockstep.shard.inspection.QuotaUsage;
import org.jspecify.annotations.Nullable;

/**
 * A node's resources and load, and what it knows of its peers.
 *
 * @param isDegraded whether its disk has stalled, or it was asked to stop
 * @param isVerified whether its disk is known to be current, and its restart proof says so
 * @param missingProofReason why its replicas wait for absent members, if any do
 * @param liveNodeIds this node and the peers that answer it
 * @param degradedNodeIds those of {@code liveNodeIds} that hand their shards over for one of these
 *     reasons
 * @param stalledNodeIds those that have been degraded for seconds without a break, unlike a node
 *     whose syncs are only slow
 * @param oneWayNodeIds the live peers that do not reach it, or have removed it
 * @param rebuildingShardCount the shards that are reachable, and lack a voter until its replica is
 *     rebuilt, here or on another node
 * @param unchosenFileCount its files with copies that a forced recovery did not choose
 * @param pressures those of this node and of its live peers
 * @param spareDiskBytes space that data may still use before writes are refused
 * @param replicaDiskBytes space that the placement of replicas may still use
 * @param stateHeapBytes estimated heap of its replicas
 * @param stuckKeys on the shards that it leads, at most {@link #MAX_STUCK_KEYS_PER_SHARD} of each
 * @param monitoredChannels on the shards that it leads, like {@code quotas}
 */
public record NodeHealth(
    boolean isDegraded,
    boolean isVerified,
    String missingProofReason,
    List<Integer> liveNodeIds,
    List<Integer> degradedNodeIds,
    List<Integer> stalledNodeIds,
    List<Integer> oneWayNodeIds,
    int rebuildingShardCount,
    int unchosenFileCount,
    List<ResourcePressure> pressures,
    long spareDiskBytes,
    long replicaDiskBytes,
    long stateHeapBytes,
    long maxStateBytes,
    int clientCount,
    List<ObjectName> stuckKeys,
    ActivityCounters.Totals activity,
    TopicHealth topics,
    List<MonitoredChannel> monitoredChannels,
    List<QuotaUsage> quotas) {
  public static final int MAX_STUCK_KEYS_PER_SHARD = 100;

  /** Counts the voters that can acknowledge a write of {@code leader}, a replica of this node. */
  public long countWorkingVoters(ReplicaStatus leader) {
    return countCaughtUpVoters(leader, degradedNodeIds);
  }

  private static long countCaughtUpVoters(ReplicaStatus leader, List<Integer> excludedNodeIds) {
    return leader.members().stream()
        .filter(member -> member.isVoter() && member.isCaughtUp())
        .filter(member -> !excludedNodeIds.contains(member.nodeId()))
        .count();
  }

  /**
   * Returns whether {@code replica} leads a shard that has no majority without its stalled voters.
   * Those answer heartbeats, so the leader stays although it cannot commit.
   */
  public boolean isShardStalled(ReplicaStatus replica) {
    return replica.role() == ReplicaRole.LEADER
        && replica.members().stream().anyMatch(this::isStalledVoter)
        && 2 * countCaughtUpVoters(replica, stalledNodeIds)
            <= replica.members().stream().filter(MemberStatus::isVoter).count();
  }

  /** Returns whether {@code member} is a voter that is stalled, or behind and short of disk. */
  public boolean isStalledVoter(MemberStatus member) {
    ResourcePressure pressure = findResourcePressure(member.nodeId());
    boolean isDiskShort = pressure != null && pressure.resource() == ResourcePressure.Resource.DISK;
    return member.isVoter()
        && (stalledNodeIds.contains(member.nodeId()) || (isDiskShort && !member.isCaughtUp()));
  }

  public @Nullable ResourcePressure findResourcePressure(int nodeId) {
    return pressures.stream()
        .filter(pressure -> pressure.nodeId() == nodeId)
        .findFirst()
        .orElse(null);
  }
}
