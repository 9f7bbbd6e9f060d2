package lockstep.node;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.cluster.LeaderPlanner;
import lockstep.cluster.NodeCondition;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.PlacementChange;
import lockstep.cluster.ReplicaPlanner;
import lockstep.cluster.Route;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlMessage.ShardLoad;
import lockstep.peer.FailureDetector;
import lockstep.peer.Peer;
import lockstep.peer.PeerDirectory;
import lockstep.replica.NodeServices;
import lockstep.transport.EventLoop;

/**
 * Moves replicas and leaders. The live node with the lowest id plans, and every node reports the
 * load of the shards that it leads to that planner. Two planners at once are harmless: each change
 * goes through a shard's log, and a leader heeds only the planner that it would choose itself. Runs
 * on the control loop, one round per failure timeout.
 */
final class Balancer {
  private static final int ROUNDS_PER_LOAD_REPORT = 4;

  private static final int PAUSE_ROUND_COUNT = 3;
  private static final double LOAD_SMOOTHING = 0.3;

  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ShardLoops loops;
  private final NodeServices services;
  private final PeerDirectory directory;
  private final FailureDetector links;
  private final long replacementDelayNanos;
  private final LeaderMovePacer pacer;
  private final double[] loads;

  private long roundCount;
  private long lastRoundNanos;

  /** When this node started, or resumed after a pause that its peers took for a failure. */
  private long startNanos;

  private boolean isPlanning;

  /** The nodes and routes for which the replica planner last found nothing to do. */
  private List<Object> settledInput = List.of();

  Balancer(
      NodeOptions options,
      NodeEnvironment environment,
      ShardLoops loops,
      NodeServices services,
      FailureDetector links) {
    this.loop = environment.controlLoop();
    this.backgroundExecutor = environment.backgroundExecutor();
    this.loops = loops;
    this.services = services;
    this.links = links;
    directory = services.directory();
    replacementDelayNanos = options.replacementDelay().toNanos();
    startNanos = loop.nanoTime();
    lastRoundNanos = startNanos;
    pacer = new LeaderMovePacer(services.timeouts());
    loads = new double[directory.getDescriptor().shardCount()];
  }

  void runRound() {
    long nowNanos = loop.nanoTime();
    if (nowNanos - lastRoundNanos > PAUSE_ROUND_COUNT * services.timeouts().failureNanos()) {
      startNanos = nowNanos;
    }
    lastRoundNanos = nowNanos;
    boolean isLoadRound = ++roundCount % ROUNDS_PER_LOAD_REPORT == 0;
    if (isLoadRound) {
      reportLoads();
    }
    if (isPlanning || getPlannerNodeId() != directory.getOwnNodeId()) {
      return;
    }
    isPlanning = true;
    List<NodeCondition> nodes =
        directory.getDescriptor().getCurrentNodes().stream().map(this::assessNode).toList();
    List<Route> routes = services.routes().getRoutes();
    List<Double> currentLoads = Arrays.stream(loads).boxed().toList();
    boolean canMoveLeader = pacer.canMoveLeader(roundCount, Arrays.stream(loads).sum());
    backgroundExecutor.execute(
        () -> {
          List<PlacementChange> changes = planChanges(nodes, routes, currentLoads, canMoveLeader);
          loop.execute(
              () -> {
                isPlanning = false;
                changes.forEach(this::sendChange);
              });
        });
  }

  void handleLoads(List<ShardLoad> reported) {
    for (ShardLoad load : reported) {
      // A node that has just become the planner has no history.
      double weight = loads[load.shard()] == 0 ? 1 : LOAD_SMOOTHING;
      loads[load.shard()] += weight * (load.inputsPerSecond() - loads[load.shard()]);
      load.laggingNodeIds().forEach(nodeId -> pacer.recordLag(nodeId, loop.nanoTime()));
    }
  }

  void handleChange(int plannerNodeId, PlacementChange change) {
    if (plannerNodeId == getPlannerNodeId()) {
      loops
          .getOwner(change.shard())
          .execute(() -> loops.getHost(change.shard()).handlePlacementChange(change));
    }
  }

  private List<PlacementChange> planChanges(
      List<NodeCondition> nodes,
      List<Route> routes,
      List<Double> currentLoads,
      boolean canMoveLeader) {
    List<Object> input = List.of(nodes, routes);
    if (!input.equals(settledInput)) {
      List<PlacementChange> changes =
          ReplicaPlanner.planChanges(
              directory.getDescriptor().replicaCount(), nodes, routes, currentLoads);
      if (!changes.isEmpty()) {
        return changes;
      }
      settledInput = input;
    }
    if (!canMoveLeader) {
      return List.of();
    }
    PlacementChange change =
        LeaderPlanner.planChange(
            nodes, routes, currentLoads, shard -> loops.getOwner(shard).getIndex());
    return change == null ? List.of() : List.of(change);
  }

  private void sendChange(PlacementChange change) {
    Integer leader = services.routes().getRoute(change.shard()).leader();
    if (leader != null && leader == directory.getOwnNodeId()) {
      handleChange(leader, change);
    } else if (leader != null) {
      links.send(leader, new ControlMessage.ChangePlacement(change));
    }
  }

  private void reportLoads() {
    List<ShardLoad> reported =
        loops.getHosts().stream()
            .map(host -> host.getUsage().load())
            .filter(Objects::nonNull)
            .toList();
    if (getPlannerNodeId() == directory.getOwnNodeId()) {
      handleLoads(reported);
    } else {
      links.send(getPlannerNodeId(), new ControlMessage.ShardLoads(reported));
    }
  }

  private int getPlannerNodeId() {
    return directory.getPeers().stream()
        .filter(Peer::isAlive)
        .mapToInt(Peer::getNodeId)
        .reduce(directory.getOwnNodeId(), Math::min);
  }

  private NodeCondition assessNode(NodeDescriptor node) {
    long nowNanos = loop.nanoTime();
    long settlingNanos = services.timeouts().getSettlingNanos();
    Peer peer = directory.findPeer(node.nodeId());
    Health health;
    if (node.state() == NodeState.DRAINING
        || (peer != null && peer.isDownFor(replacementDelayNanos, nowNanos))) {
      health = Health.LEAVING;
    } else if (peer != null && peer.isDownFor(settlingNanos, nowNanos)) {
      health = Health.DOWN;
    } else if (peer != null) {
      health = peer.isHealthyFor(settlingNanos, nowNanos) ? Health.HEALTHY : Health.UNSTABLE;
    } else {
      health =
          !directory.isDegraded() && nowNanos - startNanos >= settlingNanos
              ? Health.HEALTHY
              : Health.UNSTABLE;
    }
    long healthyNanos = peer == null ? nowNanos - startNanos : peer.getHealthyNanos(nowNanos);
    double warmth = pacer.computeWarmth(node.nodeId(), healthyNanos, nowNanos);
    return new NodeCondition(node.nodeId(), node.zone(), health, warmth);
  }
}
