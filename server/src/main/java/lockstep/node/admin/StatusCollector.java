package lockstep.node.admin;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.admin.NodeRelease;
import lockstep.admin.TopicHealth;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Route;
import lockstep.control.ResourceMonitor;
import lockstep.control.TopicBudget;
import lockstep.metrics.ActivityCounters;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.ObjectName;
import lockstep.raft.Member;
import lockstep.replica.ShardHost;
import lockstep.replica.ShardLoop;
import lockstep.replica.leader.Leadership;
import lockstep.shard.inspection.MonitoredChannel;
import lockstep.shard.inspection.QuotaUsage;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.inspection.TopicSummary;
import lockstep.storage.WriteAheadLog;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** Gathers one {@link NodeStatus} from all the shard loops of a node. */
public final class StatusCollector {
  private final NodeCore node;
  private final Consumer<NodeStatus> onStatus;
  private final List<ReplicaStatus> replicas = new ArrayList<>();
  private final List<ObjectName> stuckKeys = new ArrayList<>();
  private final List<TopicSummary> topics = new ArrayList<>();
  private final List<MonitoredChannel> monitoredChannels = new ArrayList<>();
  private final List<QuotaUsage> quotas = new ArrayList<>();
  private final Set<Integer> formerShards = new HashSet<>();
  private ActivityCounters.Totals activity = ActivityCounters.Totals.ZERO;
  private int visitedLoopCount;

  private StatusCollector(NodeCore node, Consumer<NodeStatus> onStatus) {
    this.node = node;
    this.onStatus = onStatus;
  }

  /** Calls {@code onStatus} on any thread, unless the node stops first. Thread-safe. */
  public static void collectStatus(NodeCore node, Consumer<NodeStatus> onStatus) {
    StatusCollector collector = new StatusCollector(node, onStatus);
    ClusterNode cluster = node.getCluster();
    if (cluster == null) {
      collector.reportStatus(null);
    } else {
      cluster.getShards().executeOnAll(loop -> collector.visitLoop(cluster, loop));
    }
  }

  private synchronized void visitLoop(ClusterNode cluster, ShardLoop loop) {
    for (ShardHost host : loop.getHosts()) {
      ReplicaStatus replica = host.getStatus();
      if (replica != null) {
        replicas.add(replica);
      }
      if (host.mayHaveLostReplica()) {
        formerShards.add(host.getShard());
      }
      Leadership leadership = host.getLeadership();
      if (leadership != null) {
        stuckKeys.addAll(leadership.findStuckKeys(NodeHealth.MAX_STUCK_KEYS_PER_SHARD));
        ShardReport.Monitored monitored =
            (ShardReport.Monitored)
                leadership.captureReport(new ShardQuery.MeasureMonitored()).get();
        monitoredChannels.addAll(monitored.channels());
        quotas.addAll(monitored.quotas());
        topics.addAll(
            ((ShardReport.Topics) leadership.captureReport(new ShardQuery.ListTopics()).get())
                .topics());
      }
    }
    activity = activity.add(loop.getActivity().getTotals());
    if (++visitedLoopCount == cluster.getShards().getLoops().size()) {
      replicas.sort(Comparator.comparingInt(ReplicaStatus::shard));
      reportStatus(cluster);
    }
  }

  private void reportStatus(@Nullable ClusterNode cluster) {
    WriteAheadLog wal = node.getStorage().getWal();
    onStatus.accept(
        new NodeStatus(
            node.getOptions().nodeId(),
            node.getStorage().getIncarnation(),
            node.getOptions().zone(),
            new NodeRelease(
                FormatVersion.getRelease(),
                node.getOptions().versions(),
                node.getPromise().getVersion(),
                cluster == null ? List.of() : cluster.listClientCounts()),
            cluster == null ? null : cluster.getServices().directory().getDescriptor(),
            wal.getEndPosition() - wal.getStartPosition(),
            cluster == null
                ? List.of()
                : cluster.getServices().routes().getRoutes().stream()
                    .map(Route::toShardRoute)
                    .toList(),
            replicas,
            cluster == null ? null : createHealth(cluster)));
  }

  private NodeHealth createHealth(ClusterNode cluster) {
    PeerDirectory directory = cluster.getServices().directory();
    ResourceMonitor resources = cluster.getControl().getResources();
    List<Integer> liveNodeIds =
        directory.getDescriptor().getCurrentNodes().stream()
            .map(ClusterDescriptor.NodeDescriptor::nodeId)
            .filter(directory::isAlive)
            .toList();
    TopicBudget.Reading budget = resources.getTopicReading();
    return new NodeHealth(
        directory.isDegraded() || directory.isStopRequested(),
        cluster.getServices().prover().isVerified(),
        cluster.getServices().prover().describeMissingProof(),
        liveNodeIds,
        liveNodeIds.stream().filter(directory::isDegraded).toList(),
        cluster.getControl().getStalledNodes().getNodeIds(),
        directory.getPeers().stream().filter(Peer::isOneWay).map(Peer::getNodeId).toList(),
        countRebuildingShards(cluster, directory),
        cluster.getServices().unchosenFiles().getFileCount(),
        directory.findResourcePressures(),
        Math.max(0, cluster.getServices().admission().getStatus().spareDiskBytes()),
        resources.getReplicaDiskBytes(),
        resources.getStateHeapBytes(),
        node.getOptions().limits().maxStateBytes(),
        cluster.getNetworkLoop().getConnectionLimits().getCount(),
        stuckKeys,
        activity,
        new TopicHealth(
            budget.retainedBytes(),
            budget.unacknowledgedBytes(),
            budget.budgetBytes(),
            budget.damagedBlocks(),
            TopicSummary.merge(topics)),
        MonitoredChannel.mergeParts(monitoredChannels),
        QuotaUsage.mergeParts(quotas));
  }

  /**
   * Includes the replicas that were removed because they do not fit. No membership records which
   * node lost them, so a shard with too few members counts on its former members, on each node that
   * is in no such shard, and on each node that it needs.
   */
  private int countRebuildingShards(ClusterNode cluster, PeerDirectory directory) {
    // A shard is still reachable during an election, and while this node connects to its peers.
    List<Route> available =
        cluster.getServices().routes().getRoutes().stream()
            .filter(
                route ->
                    cluster.getServices().reachability().isReachable(route.shard())
                        || (route.leader() != null && directory.isAlive(route.leader())))
            .toList();
    int replicaCount = directory.getDescriptor().countRequiredReplicas();
    List<Route> underReplicated =
        available.stream()
            .filter(route -> route.membership().members().size() < replicaCount)
            .toList();
    List<Integer> missingShards =
        underReplicated.stream()
            .filter(route -> route.membership().findMemberOnNode(directory.getOwnNodeId()) == null)
            .map(Route::shard)
            .toList();
    boolean isAbsentFromAll = missingShards.size() == underReplicated.size();
    List<Integer> activeNodeIds =
        directory.getDescriptor().nodes().stream()
            .filter(descriptor -> descriptor.state() == ClusterDescriptor.NodeState.ACTIVE)
            .map(ClusterDescriptor.NodeDescriptor::nodeId)
            .toList();
    boolean isNeededByAll =
        activeNodeIds.size() <= replicaCount && activeNodeIds.contains(directory.getOwnNodeId());
    return (int) available.stream().filter(route -> isRebuilding(route, directory)).count()
        + (int)
            missingShards.stream()
                .filter(shard -> isAbsentFromAll || isNeededByAll || formerShards.contains(shard))
                .count();
  }

  /** A replica that only moves to this node does not count, because its shard has all voters. */
  private static boolean isRebuilding(Route route, PeerDirectory directory) {
    Member own = route.membership().findMemberOnNode(directory.getOwnNodeId());
    if (own == null) {
      return false;
    }
    return own.isVoter()
        ? own.incarnation() != directory.getOwnIncarnation()
        : route.membership().getVoters().size() < directory.getDescriptor().countRequiredReplicas();
  }
}
