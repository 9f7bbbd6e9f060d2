package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.client.UpgradeAdmin;
import lockstep.checker.ViolationException;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;
import lockstep.wire.FormatVersion;

/**
 * Upgrades the servers from the previous release, which is this one with only its older version. It
 * rolls some back, also during `upgrade finalize`.
 */
final class RollingUpgrade {
  private static final int OLD_VERSION = FormatVersion.SUPPORTED.oldest();
  private static final int NEW_VERSION = FormatVersion.SUPPORTED.newest();

  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final CommandRunner commands;
  private final FaultMix mix;
  private final LongConsumer faultInjector;

  /** {@code faultInjector} runs the simulation under random faults for a duration. */
  RollingUpgrade(
      FaultContext context, CommandRunner commands, FaultMix mix, LongConsumer faultInjector) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.cluster = context.cluster;
    this.commands = commands;
    this.mix = mix;
    this.faultInjector = faultInjector;
  }

  /** Some upgrades end with mixed releases, under which the seed's later commands then run. */
  void runUpgrade() {
    for (int count = scheduler.getRandom().nextInt(2, 10); count > 0; count--) {
      restartServer(context.selectServer(), scheduler.drawBoolean(0.7) ? NEW_VERSION : OLD_VERSION);
      faultInjector.accept(scheduler.drawLogUniform(10 * MILLISECOND, SECOND));
      if (cluster.getServers().stream()
          .anyMatch(server -> server.readStateVersions().containsValue(NEW_VERSION))) {
        throw new ViolationException(
            "upgrade", "a shard has the new version before `upgrade finalize`");
      }
    }
    if (scheduler.drawBoolean(0.7)) {
      finalizeUpgrade();
    }
  }

  private void finalizeUpgrade() {
    cluster.getServers().forEach(this::upgradeServer);
    cluster.installRelease(NEW_VERSION);
    SimulatedServer rolledBack = context.selectServer();
    Runnable rollback =
        () -> {
          restartServer(rolledBack, OLD_VERSION);
          context.scheduleUndo(context.drawDuration(), () -> upgradeServer(rolledBack));
        };
    List<Runnable> faults =
        scheduler.drawBoolean(0.5) ? List.of(rollback) : mix.selectFaults(FaultMix.Impact.DAMAGE);
    commands.runCommand("upgrade finalize", faults, UpgradeAdmin::finalizeUpgrade);
    context.endAllFaults();
    cluster.waitForStatus(
        "every replica has the new version",
        status -> status.isHealthy() && status.nodes().stream().allMatch(this::hasNewVersion));
    SimulatedServer server = context.selectServer();
    restartServer(server, OLD_VERSION);
    context.endAllFaults();
    cluster.waitForStatus(
        "the old release is refused",
        status -> server.getOptions().versions().newest() == NEW_VERSION);
  }

  private void upgradeServer(SimulatedServer server) {
    if (server.getOptions().versions().newest() < NEW_VERSION) {
      restartServer(server, NEW_VERSION);
    }
  }

  private void restartServer(SimulatedServer server, int version) {
    long duration = scheduler.drawLogUniform(MILLISECOND / 10, 100 * MILLISECOND);
    context.recordServerFault(duration, "restart with version", version, server);
    // Other servers may be down, and a restart can then outlast the timeout of takers.
    context.recordFaultOfAllClients(duration);
    server.startCleanOutage();
    server.setNewestVersion(version);
    context.scheduleUndo(duration, server::endOutage);
  }

  private boolean hasNewVersion(NodeStatus node) {
    Map<Integer, Integer> versions = cluster.getServer(node.nodeId()).readStateVersions();
    return node.replicas().stream()
        .allMatch(replica -> versions.getOrDefault(replica.shard(), 0) == NEW_VERSION);
  }
}
