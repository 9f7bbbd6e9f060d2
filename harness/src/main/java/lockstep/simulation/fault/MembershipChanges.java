package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.time.Duration;
import java.util.List;
import lockstep.admin.client.NodeAdmin;
import lockstep.checker.ViolationException;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;

/** Adds, removes and replaces servers with the production commands, under load and other faults. */
final class MembershipChanges {
  private static final int MAX_SPARE_COUNT = 3;
  private static final Duration DRAIN_TIMEOUT = Duration.ofHours(1);

  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final DiskFaults diskFaults;
  private final CommandRunner commands;
  private final FaultMix mix;

  MembershipChanges(
      FaultContext context, DiskFaults diskFaults, CommandRunner commands, FaultMix mix) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.cluster = context.cluster;
    this.diskFaults = diskFaults;
    this.commands = commands;
    this.mix = mix;
  }

  /** Runs the simulation until a few changes are complete. */
  void changeServers() {
    // An operator gives one command at a time, so no drain may be pending.
    context.endAllFaults();
    cluster.waitForStatus("every drain is cancelled", StatusRound::hasNoDrain);
    for (int count = scheduler.getRandom().nextInt(1, 4); count > 0; count--) {
      int spareCount = cluster.getServers().size() - cluster.getProfile().replicaCount();
      if (scheduler.drawBoolean(0.15)) {
        replaceServer();
      } else if (spareCount == 0 || (spareCount < MAX_SPARE_COUNT && scheduler.drawBoolean(0.3))) {
        addServer(cluster.addServer());
      } else {
        removeServer();
      }
    }
  }

  private void addServer(SimulatedServer server) {
    diskFaults.captureImage(server);
    context.recordServerFault(SECOND, "addition", server);
    server.endOutage();
    runCommand(
        "node add " + server,
        mix.selectFaults(FaultMix.Impact.DAMAGE),
        admin -> new NodeAdmin(admin).addNode(server.getOptions().listenAddress()));
    if (scheduler.drawBoolean(0.3)) {
      runCommand(
          "status --wait-healthy-s",
          List.of(),
          admin ->
              admin.awaitStatus(
                  "a balanced cluster",
                  DRAIN_TIMEOUT,
                  status -> status.isHealthy() && status.isBalanced()));
    }
  }

  /** Gives the node id of a lost machine to a server with another address and an empty disk. */
  private void replaceServer() {
    SimulatedServer lost = loseServer();
    cluster.removeServer(lost);
    SimulatedServer replacement = cluster.addServer(lost.getOptions().nodeId());
    diskFaults.transferDamage(lost, replacement);
    addServer(replacement);
  }

  private SimulatedServer loseServer() {
    diskFaults.waitForRepair();
    cluster.waitForStatus("all replicas are verified", StatusRound::areReplicasVerified);
    SimulatedServer server = context.selectServer();
    context.recordServerFault(SECOND, "loss", server);
    server.startOutage(/* isPowerLoss= */ true);
    diskFaults.recordDamage(server);
    return server;
  }

  private void removeServer() {
    boolean isLost = scheduler.drawBoolean(0.3);
    SimulatedServer server = isLost ? loseServer() : context.selectServer();
    int nodeId = server.getOptions().nodeId();
    runCommand(
        "node remove " + nodeId,
        // A server that loses power while another is down waits for that one.
        mix.selectFaults(isLost ? FaultMix.Impact.DELAY : FaultMix.Impact.DAMAGE),
        admin -> new NodeAdmin(admin).removeNode(nodeId, DRAIN_TIMEOUT));

    cluster.removeServer(server);
    context.recordServerFault(2 * SECOND, "removal", server);
    scheduler.schedule(
        scheduler.drawLogUniform(MILLISECOND / 10, 2 * SECOND),
        () -> server.startOutage(scheduler.drawBoolean(0.5)));
    StatusRound status = cluster.waitForStatus("a status", round -> true);
    for (int shard = 0; shard < cluster.getProfile().shardCount(); shard++) {
      if (status.findLeader(shard).stream()
          .flatMap(leader -> leader.members().stream())
          .anyMatch(member -> member.nodeId() == nodeId)) {
        throw new ViolationException(
            "node remove", "shard " + shard + " still has a replica on " + server + "; " + status);
      }
    }
  }

  private void runCommand(String name, List<Runnable> faults, CommandRunner.Command command) {
    // Leaders move throughout, which only the production taker timeout is certain to outlast.
    Runnable endFault =
        cluster.getProfile().hasDefaultTakerTimeout() ? () -> {} : context.startFaultOfAllClients();
    commands.runCommand(name, faults, command);
    endFault.run();
  }
}
