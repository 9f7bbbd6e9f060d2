package lockstep.control;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.cluster.LeaderPlanner;
import lockstep.cluster.MoveBudget;
import lockstep.cluster.NodeCapacity;
import lockstep.cluster.NodeCondition;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.NodeLoad;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.cluster.Placement;
import lockstep.cluster.PlacementChange;
import lockstep.cluster.ReplicaPlanner;
import lockstep.cluster.Route;
import lockstep.peer.ControlMessage;
import lockstep.peer.FailureDetector;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;
import lockstep.transport.EventLoop;
import org.jspecify.annotations.Nullable;

/**
 * The placement controller. The working node with the lowest id moves replicas and leaders for
 * balance, in one round per failure timeout. Two such planners at once are harmless: each change
 * goes through a shard's log, and a leader heeds only the planner that it would choose itself. A
 * node that is slow, stalled or stopping plans the hand-over of its own shards, from the same
 * measurements, so that this waits for no other node. Runs on the control loop.
 */
final class Balancer {
  private static final int PAUSE_ROUND_COUNT = 3;

  /** Sizes change all the time, so they alone cause a new plan only once in this many rounds. */
  private static final int REPLANNING_ROUND_COUNT = 20;

  /** The utilization, in event loops, of shards that would overload a cold node. */
  private static final double BUSY_UTILIZATION = 0.2;

  private static final long MAX_WARM_UP_NANOS = 60_000_000_000L;

  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ShardLoops loops;
  private final NodeServices services;
  private final PeerDirectory directory;
  private final FailureDetector links;
  private final long replacementDelayNanos;
  private final ResourceMonitor resources;
  private final LoadMonitor monitor;
  private final MoveBudget budget = new MoveBudget();

  /** Since when each node has been down or degraded without interruption. */
  private final Map<Integer, Long> unhealthySinceNanosByNode = new HashMap<>();

  /** The same without the nodes that only fail to reach this one. */
  private final Map<Integer, Long> failedSinceNanosByNode = new HashMap<>();

  private long lastRoundNanos;

  /** When this node started, or resumed after a pause that its peers took for a failure. */
  private long startNanos;

  private boolean isPlanning;
  private long roundCount;

  /** The input for which the replica planner last found nothing to do. */
  private List<Object> settledInput = List.of();

  Balancer(
      ShardLoops loops, NodeServices services, ResourceMonitor resources, FailureDetector links) {
    this.loop = services.environment().controlLoop();
    this.backgroundExecutor = services.environment().backgroundExecutor();
    this.loops = loops;
    this.services = services;
    this.resources = resources;
    this.links = links;
    directory = services.directory();
    replacementDelayNanos = services.options().replacementDelay().toNanos();
    startNanos = loop.nanoTime();
    lastRoundNanos = startNanos;
    monitor =
        new LoadMonitor(
            loops,
            services,
            resources,
            load -> links.broadcast(new ControlMessage.Load(load)),
            startNanos);
  }

  void handleTick(long syncDelayNanos, boolean isRoundDue) {
    int ownNodeId = directory.getOwnNodeId();
    boolean isLeading =
        services.routes().getRoutes().stream().anyMatch(route -> route.isLedBy(ownNodeId));
    monitor.handleTick(loop.nanoTime(), syncDelayNanos, isLeading, isRoundDue);
    recordState(unhealthySinceNanosByNode, ownNodeId, directory.isDegraded());
    for (Peer peer : directory.getPeers()) {
      int nodeId = peer.getNodeId();
      recordState(unhealthySinceNanosByNode, nodeId, !peer.isHealthyFor(0, loop.nanoTime()));
      recordState(failedSinceNanosByNode, nodeId, !isWorking(nodeId));
    }
    String evacuationCause = isLeading ? findEvacuationCause() : null;
    if (evacuationCause != null) {
      createLeaderPlanner(assessNodes())
          .planEvacuation(ownNodeId, this::isBetterThanOwnNode)
          .forEach(change -> applyChange(change, evacuationCause));
    }
    if (isRoundDue) {
      directory.setNeededByColdPeer(isBusy() && hasWarmingPeer());
      runRound();
    }
  }

  /** Returns why this node must hand over all its shards, or null. */
  private @Nullable String findEvacuationCause() {
    if (directory.isDegraded()) {
      return "this node is degraded";
    } else if (directory.isSlow()) {
      return "this node is slow";
    }
    return monitor.isColdAndBehind()
        ? "this node has a backlog, and its JVM has not warmed up"
        : null;
  }

  private boolean isBetterThanOwnNode(NodeLoad load) {
    return directory.isDegraded() || (!load.isSlow() && (directory.isSlow() || !load.isCold()));
  }

  private boolean isBusy() {
    return monitor.getLoad(directory.getOwnNodeId()).shards().stream()
            .mapToDouble(ShardLoad::utilization)
            .sum()
        > BUSY_UTILIZATION;
  }

  /** A node that is still cold long after its start has no shard to lead. */
  private boolean hasWarmingPeer() {
    return directory.getPeers().stream()
        .anyMatch(
            peer ->
                peer.isHealthyFor(0, loop.nanoTime())
                    && !peer.isHealthyFor(MAX_WARM_UP_NANOS, loop.nanoTime())
                    && monitor.getLoad(peer.getNodeId()).isCold());
  }

  private boolean isWorking(int nodeId) {
    return directory.isAlive(nodeId) && !directory.isDegraded(nodeId);
  }

  private void recordState(Map<Integer, Long> sinceNanosByNode, int nodeId, boolean isInState) {
    if (isInState) {
      sinceNanosByNode.putIfAbsent(nodeId, loop.nanoTime());
    } else {
      sinceNanosByNode.remove(nodeId);
    }
  }

  private boolean hasLasted(Map<Integer, Long> sinceNanosByNode, int nodeId, long durationNanos) {
    Long sinceNanos = sinceNanosByNode.get(nodeId);
    return sinceNanos != null && loop.nanoTime() - sinceNanos >= durationNanos;
  }

  void handleLoad(int nodeId, NodeLoad load) {
    monitor.handleLoad(nodeId, load);
  }

  void handleChange(int plannerNodeId, PlacementChange change) {
    if (plannerNodeId == getPlannerNodeId()) {
      applyChange(change, "that evens out the load");
    }
  }

  private void applyChange(PlacementChange change, String transferCause) {
    loops.executeOnHost(
        change.shard(),
        host ->
            host.stepLeader(
                leader -> leader.getMaintenance().handlePlacementChange(change, transferCause)));
  }

  private void runRound() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastRoundNanos > PAUSE_ROUND_COUNT * services.timeouts().getFailureNanos()) {
      startNanos = nowNanos;
    }
    lastRoundNanos = nowNanos;
    if (isPlanning || getPlannerNodeId() != directory.getOwnNodeId()) {
      return;
    }
    isPlanning = true;
    List<NodeCondition> nodes = assessNodes();
    List<Route> routes = services.routes().getRoutes();
    List<ShardLoad> loads = monitor.getShardLoads();
    Map<Integer, NodeCapacity> capacities = monitor.getCapacitiesByNode();
    Map<Integer, Long> topicBudgets = getTopicBudgetsByNode();
    LeaderPlanner leaderPlanner = createLeaderPlanner(nodes);
    backgroundExecutor.execute(
        () -> {
          List<PlacementChange> changes =
              planChanges(nodes, routes, loads, capacities, topicBudgets, leaderPlanner);
          loop.execute(
              () -> {
                isPlanning = false;
                changes.forEach(this::sendChange);
              });
        });
  }

  private Map<Integer, Long> getTopicBudgetsByNode() {
    Map<Integer, Long> budgets = new HashMap<>();
    budgets.put(directory.getOwnNodeId(), resources.getTopicReading().budgetBytes());
    for (Peer peer : directory.getPeers()) {
      Peer.TopicSample sample = peer.getTopicSample();
      if (sample != null) {
        budgets.put(peer.getNodeId(), sample.report().budgetBytes());
      }
    }
    return budgets;
  }

  private List<PlacementChange> planChanges(
      List<NodeCondition> nodes,
      List<Route> routes,
      List<ShardLoad> loads,
      Map<Integer, NodeCapacity> capacities,
      Map<Integer, Long> topicBudgets,
      LeaderPlanner leaderPlanner) {
    List<Double> utilizations = loads.stream().map(ShardLoad::utilization).toList();
    // A returning node must be checked as soon as it reports its replicas, before it catches up.
    List<Integer> replicaCounts =
        capacities.values().stream().map(capacity -> capacity.replicas().size()).toList();
    List<Object> input = List.of(nodes, routes, replicaCounts);
    if (++roundCount % REPLANNING_ROUND_COUNT == 0 || !input.equals(settledInput)) {
      List<PlacementChange> changes =
          ReplicaPlanner.planChanges(
              directory.getDescriptor().countRequiredReplicas(),
              nodes,
              routes,
              utilizations,
              capacities,
              topicBudgets);
      if (!changes.isEmpty()) {
        return changes;
      }
      settledInput = input;
    }
    boolean isStable = nodes.stream().noneMatch(node -> node.health() == Health.UNSTABLE);
    LeaderPlanner.Move move = isStable ? leaderPlanner.findBestMove() : null;
    return budget.tryMove(move) && move != null ? List.of(move.change()) : List.of();
  }

  private LeaderPlanner createLeaderPlanner(List<NodeCondition> nodes) {
    return new LeaderPlanner(
        nodes.stream()
            .filter(node -> canLead(node.nodeId()))
            .map(
                node ->
                    new LeaderPlanner.Candidate(
                        node.nodeId(), node.health(), monitor.getLoad(node.nodeId())))
            .toList(),
        services.routes().getRoutes(),
        monitor.getShardLoads(),
        (shard, loopCount) -> Placement.getLoopIndex(directory.getDescriptor(), shard, loopCount));
  }

  /** A node that has just stalled cannot, or slow disks would hand a shard over in a cycle. */
  private boolean canLead(int nodeId) {
    Peer peer = directory.findPeer(nodeId);
    long nowNanos = loop.nanoTime();
    return peer == null
        || (peer.isHealthyFor(0, nowNanos)
            && (directory.isStopping()
                || !peer.wasDegradedWithin(services.timeouts().getSettlingNanos(), nowNanos)));
  }

  private void sendChange(PlacementChange change) {
    Integer leader = services.routes().getRoute(change.shard()).leader();
    if (leader != null && leader == directory.getOwnNodeId()) {
      handleChange(leader, change);
    } else if (leader != null) {
      links.send(leader, new ControlMessage.ChangePlacement(change));
    }
  }

  /** A stalled disk can block the background threads, on which the planner runs. */
  private int getPlannerNodeId() {
    return directory.getDescriptor().getCurrentNodes().stream()
        .mapToInt(NodeDescriptor::nodeId)
        .filter(this::isWorking)
        .min()
        .orElse(directory.getOwnNodeId());
  }

  private List<NodeCondition> assessNodes() {
    return directory.getDescriptor().getCurrentNodes().stream().map(this::assessNode).toList();
  }

  private NodeCondition assessNode(NodeDescriptor node) {
    long nowNanos = loop.nanoTime();
    long settlingNanos = services.timeouts().getSettlingNanos();
    Peer peer = directory.findPeer(node.nodeId());
    Health health;
    if (node.state() == NodeState.DRAINING
        || hasLasted(failedSinceNanosByNode, node.nodeId(), replacementDelayNanos)) {
      health = Health.LEAVING;
    } else if (hasLasted(unhealthySinceNanosByNode, node.nodeId(), settlingNanos)) {
      health = Health.DOWN;
    } else if (peer != null) {
      health = peer.isHealthyFor(settlingNanos, nowNanos) ? Health.HEALTHY : Health.UNSTABLE;
    } else {
      health =
          !directory.isDegraded() && nowNanos - startNanos >= settlingNanos
              ? Health.HEALTHY
              : Health.UNSTABLE;
    }
    return new NodeCondition(
        node.nodeId(),
        node.zone(),
        health,
        (peer == null ? directory.getResourcePressure() : peer.getResourcePressure()) != null);
  }
}
