package lockstep.simulation.cluster;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.Survivor;
import lockstep.checker.EvictionChecker.TimedLog;
import lockstep.checker.OwnershipChecker;
import lockstep.checker.SequencingChecker;
import lockstep.checker.ShardLog;
import lockstep.checker.SnapshotReplayChecker;
import lockstep.checker.ViolationException;
import lockstep.cluster.ClusterDescriptor;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachineFactory;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulationFailure;
import lockstep.transport.Address;
import lockstep.wire.FormatVersion;
import lockstep.wire.VersionRange;
import org.jspecify.annotations.Nullable;

/** The servers of a simulation, as an operator sees them. */
public final class SimulatedCluster {
  /** State machines for another workload. Only checked ones allow {@link #compareReplicas}. */
  public record CustomMachines(StateMachineFactory factory, boolean isChecked) {}

  public static final long DEFAULT_HEAP_BYTES = 64L << 30;

  private static final int PORT = 7400;
  private static final Pattern ABANDONED_FILE = Pattern.compile("quarantine-.*|snapshot-.*\\.tmp");
  private static final long MAX_POLL_INTERVAL = 500 * MILLISECOND;

  private final Scheduler scheduler;
  private final ClusterProfile profile;
  private final long progressTimeout;
  private final SimulatedNetwork network;
  private final @Nullable CustomMachines customMachines;
  private final long heapBytes;
  private final List<Address> addresses = new ArrayList<>();
  private final List<SimulatedServer> servers = new ArrayList<>();
  private final AdminClient admin;
  private final ReplicaComparator comparator;
  private int hostCount;
  private int releaseVersion = FormatVersion.SUPPORTED.oldest();
  private int lastEpoch;

  /** Creates stopped servers. Each wait of this class fails after {@code progressTimeout}. */
  public SimulatedCluster(
      Scheduler scheduler, SimulatedNetwork network, ClusterProfile profile, long progressTimeout) {
    this(scheduler, network, profile, progressTimeout, null);
  }

  public SimulatedCluster(
      Scheduler scheduler,
      SimulatedNetwork network,
      ClusterProfile profile,
      long progressTimeout,
      @Nullable CustomMachines customMachines) {
    this(scheduler, network, profile, progressTimeout, customMachines, DEFAULT_HEAP_BYTES);
  }

  public SimulatedCluster(
      Scheduler scheduler,
      SimulatedNetwork network,
      ClusterProfile profile,
      long progressTimeout,
      @Nullable CustomMachines customMachines,
      long heapBytes) {
    this.scheduler = scheduler;
    this.profile = profile;
    comparator = new ReplicaComparator(scheduler, new RandomMoves(scheduler, profile.shardCount()));
    this.progressTimeout = progressTimeout;
    admin = new AdminClient(scheduler, network);
    this.network = network;
    this.customMachines = customMachines;
    this.heapBytes = heapBytes;
    for (int count = 0; count < profile.nodeCount(); count++) {
      addServer();
    }
  }

  /** Returns a stopped server with a new node id. The other nodes do not know it yet. */
  public SimulatedServer addServer() {
    return addServer(hostCount);
  }

  /** As {@link #addServer()}, for a server that has {@code nodeId}, a new address and no data. */
  public SimulatedServer addServer(int nodeId) {
    return addServer(nodeId, "zone" + nodeId);
  }

  public SimulatedServer addServer(int nodeId, String zone) {
    NodeOptions options =
        new NodeOptions(
            "simulation",
            nodeId,
            zone,
            new Address("server-" + hostCount++, PORT),
            profile.shardOptions().timeouts(),
            profile.replacementDelay(),
            profile.walSegmentBytes(),
            profile.minWalBytes(),
            profile.logCacheBytes(),
            profile.maxDirectClients(),
            ResourceLimits.createDefaults(heapBytes),
            new VersionRange(FormatVersion.SUPPORTED.oldest(), releaseVersion));
    SimulatedServer server =
        new SimulatedServer(scheduler, network, profile, comparator, options, customMachines);
    servers.add(server);
    addresses.add(options.listenAddress());
    return server;
  }

  /** Returns the newest version of the release that an operator installs on new servers. */
  public int getReleaseVersion() {
    return releaseVersion;
  }

  /** Installs the release of {@code version} on all servers, for their next start. */
  public void installRelease(int version) {
    releaseVersion = version;
    servers.forEach(server -> server.setNewestVersion(version));
  }

  /** Restarts all servers with the release of {@code version}, and does not finalize it. */
  public void restartWithRelease(int version) {
    installRelease(version);
    for (SimulatedServer server : servers) {
      server.startOutage(/* isPowerLoss= */ false);
      server.endOutage();
    }
    waitForStatus("the restarted cluster is healthy", StatusRound::isHealthy);
  }

  /** Leaves {@code server} out of all later requests and checks. */
  public void removeServer(SimulatedServer server) {
    servers.remove(server);
    addresses.remove(server.getOptions().listenAddress());
  }

  public SimulatedServer getServer(int nodeId) {
    return servers.stream()
        .filter(server -> server.getOptions().nodeId() == nodeId)
        .findFirst()
        .orElseThrow();
  }

  public long getProgressTimeout() {
    return progressTimeout;
  }

  /** Must precede the start of the servers. */
  public void scaleLimits(ScaledLimits limits) {
    scheduler.trace(limits);
    comparator.limits = limits;
    network.setMaxFrameBytes(limits.getMaxFrameBytes());
  }

  /** Returns null if the servers have the limits of the product. */
  public @Nullable ScaledLimits findScaledLimits() {
    return comparator.limits;
  }

  public Set<ReachedLimit> getReachedLimits() {
    return comparator.reachedLimits;
  }

  public RandomMoves getRandomMoves() {
    return comparator.randomMoves;
  }

  public LeaderActivity getLeaderActivity() {
    return comparator.leaderActivity;
  }

  public ClusterProfile getProfile() {
    return profile;
  }

  public List<Address> getAddresses() {
    return addresses;
  }

  public List<SimulatedServer> getServers() {
    return servers;
  }

  /** Starts the servers, creates the cluster through one of them, and waits until it is healthy. */
  public void createCluster() {
    ClusterDescriptor descriptor = createDescriptor(startServers());
    sendUntilDone(scheduler.drawElement(addresses), new AdminRequest.CreateCluster(descriptor));
    if (scheduler.drawBoolean(0.1)) {
      servers.forEach(this::interruptCreation);
      scheduler.runFor(250 * MILLISECOND);
    }
    waitForStatus("the new cluster is healthy", StatusRound::isHealthy);
  }

  /** Returns the statuses of the started servers, which belong to no cluster yet. */
  public List<NodeStatus> startServers() {
    servers.forEach(SimulatedServer::endOutage);
    return waitForStatus("all servers answer", StatusRound::hasAllNodes).nodes();
  }

  private ClusterDescriptor createDescriptor(List<NodeStatus> nodes) {
    return new ClusterDescriptor(
        scheduler.getRandom().nextLong() | 1,
        profile.shardCount(),
        profile.replicaCount(),
        nodes.stream()
            .map(
                node ->
                    new ClusterDescriptor.Founder(node.nodeId(), node.incarnation(), node.zone()))
            .toList(),
        nodes.stream()
            .map(
                node ->
                    new ClusterDescriptor.NodeDescriptor(
                        node.nodeId(), addresses.get(node.nodeId()), node.zone()))
            .toList(),
        releaseVersion);
  }

  private void interruptCreation(SimulatedServer server) {
    scheduler.schedule(
        scheduler.drawLogUniform(MILLISECOND / 4, 200 * MILLISECOND),
        () -> {
          scheduler.trace("fault: power loss of", server, "during the creation of the cluster");
          server.startOutage(true);
          scheduler.schedule(
              scheduler.drawLogUniform(MILLISECOND, MAX_POLL_INTERVAL), server::endOutage);
        });
  }

  /** Returns whether every WAL is near its budget, and no abandoned file is left. */
  public boolean areDisksTrimmed(StatusRound status) {
    for (NodeStatus node : status.nodes()) {
      long stateBytes =
          new StatusRound(profile, 1, List.of(node)).sumStatistic(ShardStatistics::stateBytes);
      long maxWalBytes =
          2 * Math.max(profile.minWalBytes(), 2 * stateBytes) + 2L * profile.walSegmentBytes();
      if (node.walBytes() > maxWalBytes
          || getServer(node.nodeId()).getDisk().listFileNames().stream()
              .anyMatch(ABANDONED_FILE.asMatchPredicate())) {
        scheduler.trace(
            "node",
            node.nodeId(),
            "has",
            node.walBytes(),
            "WAL bytes in",
            getServer(node.nodeId()).getDisk().listFileNames());
        return false;
      }
    }
    return true;
  }

  /** Asks {@code server} to hand {@code shard} over to {@code target}, and ignores the answer. */
  public void transferLeadership(SimulatedServer server, int shard, SimulatedServer target) {
    admin.sendRequest(
        server.getOptions().listenAddress(),
        new AdminRequest.TransferLeadership(shard, target.getOptions().nodeId()),
        reply -> {});
  }

  /** Allows the shards to commit other entries than they have so far, after a loss of data. */
  public void forgetCommittedLogs() {
    comparator.forgetCommittedLogs();
  }

  /**
   * Must precede a forced recovery of {@code shard}. The chosen copy and those that are saved to
   * files apply all their entries, also uncommitted ones.
   */
  public void allowUncommittedEntries(int shard) {
    comparator.allowUncommittedEntries(shard);
  }

  /** Makes {@code survivor} the only voter of the shards that it has, as {@code force} does. */
  public void forceShards(SimulatedServer survivor, int epoch) {
    Address address = survivor.getOptions().listenAddress();
    admin.sendRequest(
        address,
        new AdminRequest.Recover(new RecoveryRequest.FindSurvivors()),
        reply -> {
          for (Survivor source : ((AdminReply.Survivors) reply).survivors()) {
            sendUntilDone(
                address,
                new AdminRequest.Recover(
                    new RecoveryRequest.Force(
                        source.shard(),
                        epoch,
                        source,
                        /* unixSeconds= */ 1,
                        List.of(source.lineage()))));
          }
        });
  }

  /** Makes the running servers stop waiting for absent voters, as {@code force} does. */
  public void skipAbsentVoters() {
    skipAbsentVoters(++lastEpoch, /* unixSeconds= */ 1);
  }

  /**
   * As {@link #skipAbsentVoters()}, for a command that chose {@code epoch} at {@code unixSeconds}.
   */
  public void skipAbsentVoters(int epoch, long unixSeconds) {
    AdminRequest request =
        new AdminRequest.Recover(
            new RecoveryRequest.SkipAbsentVoters(
                IntStream.range(0, profile.shardCount()).boxed().toList(), epoch, unixSeconds));
    addresses.forEach(address -> admin.sendRequest(address, request, reply -> {}));
  }

  /**
   * Sets the state of {@code server} on every server, so that a lost disk cannot lose the change.
   */
  public void setNodeState(SimulatedServer server, ClusterDescriptor.NodeState state) {
    NodeOptions options = server.getOptions();
    AdminRequest request =
        new AdminRequest.UpdateNode(
            new ClusterDescriptor.NodeDescriptor(
                options.nodeId(),
                options.listenAddress(),
                options.zone(),
                state,
                // Above the versions that `node add` and `node remove` have counted up.
                scheduler.takeTimestamp()));
    addresses.forEach(address -> sendUntilDone(address, request));
  }

  private void sendUntilDone(Address address, AdminRequest request) {
    admin.sendRequest(
        address,
        request,
        reply -> {
          if (!(reply instanceof AdminReply.Done) && addresses.contains(address)) {
            scheduler.schedule(MAX_POLL_INTERVAL, () -> sendUntilDone(address, request));
          }
        });
  }

  /** Asks every server for its status, and calls {@code onStatus} once all have had their time. */
  public void requestStatus(Consumer<StatusRound> onStatus) {
    List<AdminReply> replies = new ArrayList<>();
    int serverCount = servers.size();
    for (SimulatedServer server : servers) {
      admin.sendRequest(
          server.getOptions().listenAddress(),
          new AdminRequest.GetStatus(),
          reply -> {
            if (reply instanceof NodeStatus status) {
              server.checkIncarnation(status.incarnation());
            }
            replies.add(reply);
            if (replies.size() == serverCount) {
              onStatus.accept(
                  new StatusRound(
                      profile,
                      serverCount,
                      replies.stream()
                          .filter(NodeStatus.class::isInstance)
                          .map(NodeStatus.class::cast)
                          .sorted(Comparator.comparingInt(NodeStatus::nodeId))
                          .toList()));
            }
          });
    }
  }

  /** Runs the simulation until a status satisfies {@code condition}, and returns that status. */
  public StatusRound waitForStatus(String description, Predicate<StatusRound> condition) {
    long deadline = scheduler.getTime() + progressTimeout;
    for (long interval = 20 * MILLISECOND; ; interval = Math.min(2 * interval, MAX_POLL_INTERVAL)) {
      List<StatusRound> statuses = new ArrayList<>();
      requestStatus(statuses::add);
      scheduler.runUntil(() -> !statuses.isEmpty(), progressTimeout);
      StatusRound status = statuses.get(0);
      if (condition.test(status)) {
        return status;
      }
      if (scheduler.getTime() > deadline) {
        throw new SimulationFailure("progress: timed out until " + description + "; " + status);
      }
      scheduler.runFor(interval);
    }
  }

  private List<CheckedStateMachine> getStateMachines(StatusRound status, int shard) {
    return status.getNodeIds(shard).stream()
        .map(nodeId -> Objects.requireNonNull(getServer(nodeId).getStateMachine(shard)))
        .toList();
  }

  /**
   * Returns whether the replicas in {@code status} are current at this instant too. A leader may
   * have started an entry since its node answered.
   */
  public boolean areReplicasStillCurrent(StatusRound status) {
    return IntStream.range(0, profile.shardCount())
        .mapToObj(shard -> getStateMachines(status, shard))
        .allMatch(
            machines ->
                machines.stream().noneMatch(CheckedStateMachine::hasOpenEntry)
                    && machines.stream()
                            .map(machine -> machine.getPosition().index())
                            .distinct()
                            .count()
                        == 1);
  }

  /** Returns the logs of the replicas in {@code status}, which are idle and current. */
  public List<TimedLog> findTimedLogs(StatusRound status) {
    return IntStream.range(0, profile.shardCount())
        .mapToObj(
            shard ->
                comparator.findLog(
                    shard,
                    profile.shardCount(),
                    getStateMachines(status, shard).get(0).getPosition().hash()))
        .toList();
  }

  /** As {@link #checkShards}, and checks the order of transactions across the shards. */
  public SequencingChecker compareReplicas(StatusRound status) {
    return SequencingChecker.checkLogs(checkShards(status));
  }

  /**
   * Checks that the replicas in {@code status}, which are idle and current, have equal states.
   * Returns their logs.
   */
  public List<ShardLog> checkShards(StatusRound status) {
    List<ShardLog> logs = new ArrayList<>();
    for (int shard = 0; shard < profile.shardCount(); shard++) {
      List<CheckedStateMachine> machines = getStateMachines(status, shard);
      machines.forEach(machine -> machine.checkState("at the end"));
      List<LogPosition> positions =
          machines.stream().map(CheckedStateMachine::getPosition).toList();
      if (positions.stream().distinct().count() != 1) {
        throw new ViolationException(
            "log agreement", "the replicas of shard " + shard + " ended at " + positions);
      }
      long logHash = positions.get(0).hash();
      logs.add(comparator.findLog(shard, profile.shardCount(), logHash).log());
      SnapshotReplayChecker.checkLog(logs.get(shard), logHash);
    }
    OwnershipChecker.checkLogs(logs);
    return logs;
  }
}
