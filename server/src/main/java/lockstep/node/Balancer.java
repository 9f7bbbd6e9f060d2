package lockstep.node;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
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
import lockstep.raft.RaftTimeouts;
import lockstep.replica.NodeServices;
import lockstep.replica.ShardHost;
import lockstep.transport.EventLoop;

/**
 * Moves replicas and leaders. The live node with the lowest id plans, and every node reports the
 * load of the shards that it leads to that planner. Two planners at once are harmless: each change
 * goes through a shard's log, and a leader heeds only the planner that it would choose itself. Runs
 * on the control loop, one round per failure timeout.
 */
final class Balancer {
  private static final int ROUNDS_PER_LOAD_REPORT = 4;

  /** Under a significant load, a hand-over delays transactions for about this many rounds. */
  private static final int ROUNDS_PER_BUSY_LEADER_CHANGE = 3;

  private static final int FAILURE_TIMEOUTS_UNTIL_DOWN = 4;
  private static final double LOAD_SMOOTHING = 0.3;
  private static final int WARM_UP_STEP_COUNT = 4;

  private final EventLoop loop;
  private final Executor backgroundExecutor;
  private final ShardLoops loops;
  private final NodeServices services;
  private final PeerDirectory directory;
  private final FailureDetector links;
  private final long replacementDelayNanos;
  private final long startNanos;
  private final long[] reportedInputCounts;
  private final double[] loads;

  private long roundCount;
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
    reportedInputCounts = new long[directory.getDescriptor().shardCount()];
    loads = new double[reportedInputCounts.length];
  }

  void runRound() {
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
    boolean canMoveLeader =
        roundCount % ROUNDS_PER_BUSY_LEADER_CHANGE == 0
            || Arrays.stream(loads).sum() < LeaderPlanner.SIGNIFICANT_LOAD;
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
      loads[load.shard()] += LOAD_SMOOTHING * (load.inputsPerSecond() - loads[load.shard()]);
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
          ReplicaPlanner.planChanges(directory.getDescriptor().replicaCount(), nodes, routes);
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
    double seconds = ROUNDS_PER_LOAD_REPORT * services.timeouts().failureNanos() / 1e9;
    List<ShardLoad> reported = new ArrayList<>();
    for (ShardHost host : loops.getHosts()) {
      int shard = host.getShard();
      long inputCount = host.getUsage().inputCount();
      if (services.routes().getRoute(shard).isLedBy(directory.getOwnNodeId())) {
        reported.add(new ShardLoad(shard, (inputCount - reportedInputCounts[shard]) / seconds));
      }
      reportedInputCounts[shard] = inputCount;
    }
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
    } else if (peer != null
        && peer.isDownFor(
            FAILURE_TIMEOUTS_UNTIL_DOWN * services.timeouts().failureNanos(), nowNanos)) {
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
    return new NodeCondition(node.nodeId(), node.zone(), health, computeWarmth(healthyNanos));
  }

  /** Doubles at fixed intervals, from the end of the settling time until the node is warm. */
  private double computeWarmth(long healthyNanos) {
    RaftTimeouts timeouts = services.timeouts();
    long remainingNanos = Math.max(0, timeouts.getWarmUpNanos() - healthyNanos);
    long rampNanos = timeouts.getWarmUpNanos() - timeouts.getSettlingNanos();
    return Math.scalb(
        1.0, -(int) Math.ceil((double) WARM_UP_STEP_COUNT * remainingNanos / rampNanos));
  }
}
