package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterAdmin;
import lockstep.recovery.ForcedRecovery;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.LeaderActivity;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;

/**
 * Destroys disks beyond the fault model, under load and other faults, and recovers with the
 * production {@code force}. In three of its five scenarios, some copy that remains has every
 * committed entry. The whole history must then pass the checkers.
 */
final class ForcedRecoveryFault {
  /** Exceeds the time in which a disk without a fault syncs what it has been given. */
  private static final long SYNC_DURATION = 200 * MILLISECOND;

  private static final int HOME_SCENARIO = 4;

  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final ClusterProfile profile;
  private final NetworkFaults networkFaults;
  private final DiskFaults diskFaults;
  private final CommandRunner commands;
  private final List<Runnable> faults;
  private final int minorityCount;
  private final List<SimulatedServer> survivors;
  private final List<SimulatedServer> lostServers = new ArrayList<>();

  ForcedRecoveryFault(
      FaultContext context,
      NetworkFaults networkFaults,
      DiskFaults diskFaults,
      CommandRunner commands,
      FaultMix mix) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.cluster = context.cluster;
    this.profile = cluster.getProfile();
    this.networkFaults = networkFaults;
    this.diskFaults = diskFaults;
    this.commands = commands;
    faults = mix.selectFaults(FaultMix.Impact.RESTART);
    minorityCount = profile.replicaCount() / 2;
    survivors = new ArrayList<>(cluster.getServers());
  }

  /** Runs the simulation until every shard has all its replicas again. */
  void runOutage() {
    runScenario(scheduler.getRandom().nextInt(HOME_SCENARIO));
  }

  /** As {@link #runOutage}, for a shard that forgets moves. It needs more servers than replicas. */
  void runOutageOfHome() {
    runScenario(HOME_SCENARIO);
  }

  private void runScenario(int scenario) {
    diskFaults.waitForRepair();
    cluster.waitForStatus(
        "all replicas are verified", status -> status.isHealthy() && status.areReplicasVerified());
    // A shard that only stops waiting keeps its sessions.
    boolean keepsDeliveries = scenario == 0 && profile.hasDefaultTakerTimeout();
    Runnable endFault = keepsDeliveries ? () -> {} : context.startFaultOfAllClients();
    switch (scenario) {
      case 0 -> loseMinorityAndPower();
      case 1 -> loseMajorityInTwoSteps();
      case 2 -> moveDisksWithoutAdoption();
      case HOME_SCENARIO -> loseHomeWithMoves();
      default -> loseMajorityWithWrites();
    }
    if (scenario != 0 && survivors.stream().anyMatch(diskFaults::hasHadTopicDamage)) {
      context.workload.allowTopicGaps();
    }
    commands.runCommand("force", faults, this::forceShards);

    // Those that return with their disks must not form a majority.
    for (int index = 0; index < lostServers.size(); index++) {
      SimulatedServer server = lostServers.get(index);
      boolean isErased = index > 0 || scheduler.drawBoolean(0.5);
      context.traceFault(0, isErased ? "replacement" : "return", server);
      if (isErased) {
        server.getDisk().erase();
      }
      diskFaults.recordDamage(server);
      context.scheduleUndo(scheduler.drawLogUniform(MILLISECOND, SECOND), server::endOutage);
    }
    injectFaults();
    context.endAllFaults();
    diskFaults.waitForRepair();
    endFault.run();
  }

  /** After the first step, each commit needs a server that survives the second. */
  private void loseMajorityInTwoSteps() {
    List<SimulatedServer> firstLost = drawServers(minorityCount);
    List<SimulatedServer> secondLost = drawServers(drawCount(minorityCount));
    loseServers(firstLost);
    StatusRound earlier =
        cluster.waitForStatus(
            "every shard has a leader",
            status -> listShards().allMatch(shard -> status.findLeader(shard).isPresent()));
    cluster.waitForStatus(
        "the survivors have the earlier entries",
        status ->
            listShards()
                .allMatch(
                    shard ->
                        hasSurvivingCopy(
                            status, shard, earlier.findLeader(shard).orElseThrow().commitIndex())));
    scheduler.runFor(SYNC_DURATION);
    injectFaults();
    loseServers(secondLost);
  }

  private boolean hasSurvivingCopy(StatusRound status, int shard, long index) {
    return status.nodes().stream()
        .filter(
            node ->
                survivors.stream()
                    .anyMatch(server -> server.getOptions().nodeId() == node.nodeId()))
        .flatMap(node -> node.replicas().stream())
        .anyMatch(replica -> replica.shard() == shard && replica.commitIndex() >= index);
  }

  /** The survivors restart without a proof, and wait for the lost servers. */
  private void loseMinorityAndPower() {
    injectFaults();
    context.workload.allowUnknownOutcomes();
    loseServers(drawServers(drawCount(minorityCount)));
    for (SimulatedServer server : survivors) {
      context.traceFault(0, "power loss", server);
      server.startOutage(/* isPowerLoss= */ true);
      context.scheduleUndo(context.drawDuration(), server::endOutage);
    }
  }

  /** A majority restarts on copies of its disks, and so quarantines all that it has. */
  private void moveDisksWithoutAdoption() {
    injectFaults();
    List<SimulatedServer> moved =
        drawServers(minorityCount + drawCount(survivors.size() - minorityCount));
    survivors.addAll(moved);
    for (SimulatedServer server : moved) {
      context.traceFault(0, context.stopServerAtRandom(server), "copy of the disk", server);
      server.getDisk().restoreImage(server.getDisk().captureImage(), /* isInPlace= */ false);
      diskFaults.recordDamage(server);
      context.scheduleUndo(context.drawDuration(), server::endOutage);
    }
  }

  /** The survivors may lack acknowledged writes. */
  private void loseMajorityWithWrites() {
    List<SimulatedServer> lost = drawServers(minorityCount + drawCount(minorityCount));
    injectFaults();
    if (scheduler.drawBoolean(0.7)) {
      long duration = scheduler.drawLogUniform(10 * MILLISECOND, 2 * SECOND);
      networkFaults.separateServers(lost, survivors, /* isOneWay= */ false, duration + MILLISECOND);
      context.scheduleBursts(duration);
      scheduler.runFor(duration);
    }
    context.workload.allowLostWrites();
    loseServers(lost);
  }

  /** A shard's only survivor misses moves that the survivors of other shards have. */
  private void loseHomeWithMoves() {
    List<Integer> nodeIds =
        cluster
            .waitForStatus("every shard has all its replicas", StatusRound::isHealthy)
            .getNodeIds(scheduler.getRandom().nextInt(profile.shardCount()));
    List<SimulatedServer> lost = new ArrayList<>(survivors);
    lost.removeIf(server -> !nodeIds.contains(server.getOptions().nodeId()));
    SimulatedServer stale = lost.remove(scheduler.getRandom().nextInt(lost.size()));
    lost = lost.subList(0, profile.replicaCount() - 1);
    List<SimulatedServer> others = new ArrayList<>(survivors);
    others.remove(stale);
    long duration = profile.scaleDuration(scheduler.drawLogUniform(SECOND, 3 * SECOND));
    networkFaults.separateServers(
        List.of(stale), others, /* isOneWay= */ false, duration + MILLISECOND);
    cluster.getRandomMoves().moveOften();
    context.scheduleBursts(duration);
    scheduler.runFor(duration);
    context.workload.allowLostWrites();
    survivors.removeAll(lost);
    loseServers(lost);
  }

  private IntStream listShards() {
    return IntStream.range(0, profile.shardCount());
  }

  private int drawCount(int maxCount) {
    return 1 + scheduler.getRandom().nextInt(maxCount);
  }

  /** Removes {@code count} random servers from the survivors. */
  private List<SimulatedServer> drawServers(int count) {
    List<SimulatedServer> servers = new ArrayList<>();
    while (servers.size() < count) {
      servers.add(survivors.remove(scheduler.getRandom().nextInt(survivors.size())));
    }
    return servers;
  }

  private void loseServers(List<SimulatedServer> servers) {
    for (SimulatedServer server : servers) {
      context.traceFault(0, "loss", server);
      server.startOutage(/* isPowerLoss= */ true);
      lostServers.add(server);
    }
  }

  /** Starts a few faults that damage no disk, and returns while operations are in flight. */
  private void injectFaults() {
    for (int count = faults.isEmpty() ? 0 : scheduler.getRandom().nextInt(3); count > 0; count--) {
      scheduler.drawElement(faults).run();
      scheduler.runFor(scheduler.drawLogUniform(MILLISECOND, 500 * MILLISECOND));
    }
    context.workload.startBursts();
    if (scheduler.drawBoolean(0.5)) {
      scheduler.runFor(scheduler.drawLogUniform(500 * MICROSECOND, 50 * MILLISECOND));
    } else {
      // The transaction has then committed, and a participant has not logged it.
      LeaderActivity activity = cluster.getLeaderActivity();
      long decisionCount = activity.getDecisionCount();
      scheduler.runUntil(() -> activity.getDecisionCount() > decisionCount, SECOND);
    }
  }

  /** Follows the manual: starts from a plan that every surviving server has contributed to. */
  private void forceShards(ClusterAdmin admin) throws IOException {
    try (ForcedRecovery recovery = ForcedRecovery.plan(admin, List.of())) {
      List<ForcedRecovery.Step> steps = recovery.getSteps();
      if (!survivors.stream()
              .allMatch(server -> recovery.getStatus().isNodeUp(server.getOptions().nodeId()))
          || steps.stream().anyMatch(step -> step.source() == null)) {
        throw new IOException("the plan lacks a surviving server or a copy: " + steps);
      }
      scheduler.trace("command: force plans", steps, recovery.getWaitingShards());
      steps.forEach(step -> cluster.allowUncommittedEntries(step.shard()));
      recovery.getWaitingShards().forEach(shard -> cluster.allowUncommittedEntries(shard.id()));
      recovery.execute();
    }

    StatusRound status = cluster.waitForStatus("a status", round -> true);
    if (!listShards().allMatch(status::hasLeaderWithMajority)) {
      throw new IOException("a shard has no leader with a majority");
    }
  }
}
