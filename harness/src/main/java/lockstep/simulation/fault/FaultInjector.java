package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.List;
import java.util.function.UnaryOperator;
import lockstep.admin.client.AccessAdmin;
import lockstep.admin.client.ClusterLayout;
import lockstep.recovery.BackupFile;
import lockstep.recovery.ClusterRestore;
import lockstep.shard.access.AccessPolicy;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.workload.AccessWorkload;
import lockstep.simulation.workload.SimulatedWorkload;
import lockstep.wire.FormatVersion;

/** Injects overlapping faults at random, and runs the commands of an operator among them. */
public final class FaultInjector {
  /** The probability of each further change of membership or forced recovery. */
  private static final double COMMAND_PROBABILITY = 0.25;

  /** Lost writes disable most checkers, so few runs end with them. */
  private static final double LOST_HOME_PROBABILITY = 0.2;

  /** Applies only to a release that supports two versions. */
  private static final double UPGRADE_PROBABILITY = 0.7;

  private static final int POLICY_CHANGE_COUNT = 3;

  private final Scheduler scheduler;
  private final FaultContext context;
  private final NetworkFaults networkFaults;
  private final DiskFaults diskFaults;
  private final FaultMix mix;
  private final CommandRunner commands;
  private final boolean hasSmallLimits;
  private long nextOverloadTime;

  /** Creates an injector for {@code cluster}, whose servers must be running. */
  public FaultInjector(
      Scheduler scheduler,
      SimulatedNetwork network,
      SimulatedCluster cluster,
      SimulatedWorkload workload) {
    this.scheduler = scheduler;
    context = new FaultContext(scheduler, cluster, workload);

    ProcessFaults processFaults = new ProcessFaults(context, network);
    networkFaults = new NetworkFaults(context, network);
    diskFaults = new DiskFaults(context, networkFaults);
    mix = new FaultMix(scheduler, processFaults, networkFaults, diskFaults);
    commands = new CommandRunner(context, network);
    hasSmallLimits = cluster.findScaledLimits() != null;
  }

  /** Creates the cluster from {@code backup} under faults, and then ends them all. */
  public void restoreWithFaults(BackupFile backup) {
    ClusterProfile profile = context.cluster.getProfile();
    ClusterLayout layout = new ClusterLayout(profile.shardCount(), profile.replicaCount());
    commands.runCommand(
        "init --restore",
        mix.selectServerFaults(FaultMix.Impact.RESTART),
        admin -> ClusterRestore.restoreCluster(admin, backup, layout));
    context.endAllFaults();
  }

  /**
   * Runs the simulation of a healthy cluster under faults for some seconds, and then ends them all.
   */
  public void runWithFaults() {
    injectRandomFaults(scheduler.drawLogUniform(2 * SECOND, 10 * SECOND));
    if (context.cluster.getReleaseVersion() < FormatVersion.SUPPORTED.newest()
        && scheduler.drawBoolean(UPGRADE_PROBABILITY)) {
      new RollingUpgrade(context, commands, mix, this::injectRandomFaults).runUpgrade();
    }
    AccessWorkload access = context.workload.findAccessWorkload();
    for (int count = 0; access != null && count < POLICY_CHANGE_COUNT; count++) {
      changePolicy(access);
    }
    while (scheduler.drawBoolean(COMMAND_PROBABILITY)) {
      if (scheduler.drawBoolean(0.5)) {
        new MembershipChanges(context, diskFaults, commands, mix).changeServers();
      } else {
        new ForcedRecoveryFault(context, networkFaults, diskFaults, commands, mix).runOutage();
      }
      if (context.workload.allowsLostWrites()) {
        return;
      }
      injectRandomFaults(scheduler.drawLogUniform(100 * MILLISECOND, 3 * SECOND));
    }
    runOutages();
    context.endAllFaults();
    int replicaCount = context.cluster.getProfile().replicaCount();
    if (replicaCount >= 3
        && context.cluster.getServers().size() > replicaCount
        && context.cluster.getProfile().shardCount() > 1
        && scheduler.drawBoolean(LOST_HOME_PROBABILITY)) {
      new ForcedRecoveryFault(context, networkFaults, diskFaults, commands, mix).runOutageOfHome();
    }
  }

  private void changePolicy(AccessWorkload access) {
    // A revocation ends all of a client's deliveries on a shard.
    Runnable endClientFault = context.startFaultOfAllClients();
    UnaryOperator<AccessPolicy> change = access.startChange();
    commands.runCommand(
        "grant",
        mix.selectFaults(FaultMix.Impact.RESTART),
        admin -> new AccessAdmin(admin).changePolicy(change));
    access.finishChange();
    endClientFault.run();
    injectRandomFaults(scheduler.drawLogUniform(200 * MILLISECOND, SECOND));
  }

  private void injectRandomFaults(long duration) {
    List<Runnable> weightedFaults = mix.selectFaults(FaultMix.Impact.RECONFIGURATION);
    long endTime = scheduler.getTime() + duration;
    long maxInterval = scheduler.drawLogUniform(150 * MILLISECOND, 2 * SECOND);
    double observedDamageProbability = scheduler.drawBoolean(0.2) ? 0.1 : 0;
    while (scheduler.getTime() < endTime) {
      scheduler.runFor(scheduler.drawLogUniform(maxInterval / 32, maxInterval));
      if (hasSmallLimits && scheduler.getTime() >= nextOverloadTime) {
        OverloadFault.startOverload(context);
        nextOverloadTime = scheduler.getTime() + scheduler.drawLogUniform(SECOND, 4 * SECOND);
      }
      if (scheduler.drawBoolean(0.3)) {
        diskFaults.captureImage(context.selectServer());
      }
      if (scheduler.drawBoolean(observedDamageProbability)) {
        diskFaults.damageDiskWhilePeersRun();
      } else {
        context.workload.startBursts();
        long delay = scheduler.drawLogUniform(200 * MICROSECOND, 20 * MILLISECOND);
        scheduler.schedule(delay, scheduler.drawElement(weightedFaults));
        scheduler.runFor(delay);
      }
    }
    scheduler.runFor(scheduler.getRandom().nextLong(maxInterval));
  }

  /** Runs some of the outages that have checks of their own. */
  private void runOutages() {
    if (scheduler.drawBoolean(0.15)) {
      diskFaults.rollBackDiskUnobserved();
    } else if (scheduler.drawBoolean(0.2)) {
      diskFaults.rollBackRestart();
    } else if (scheduler.drawBoolean(0.1)) {
      diskFaults.rollBackDiskOnRunningHost();
    }
    ClusterProfile profile = context.cluster.getProfile();
    boolean isDetectionSlow = profile.shardOptions().timeouts().getFailureNanos() > 3 * SECOND;
    if (profile.hasDefaultTakerTimeout() && (isDetectionSlow || scheduler.drawBoolean(0.25))) {
      GatewayFailure.runOutage(context, networkFaults);
    }
    if (scheduler.drawBoolean(0.15)) {
      LinkFailure.runOutage(context, networkFaults);
    }
    if (context.cluster.getServers().size() > profile.replicaCount()
        && scheduler.drawBoolean(0.25)) {
      MajorityLossFault.runOutage(context);
    }
    if (context.cluster.getServers().size() == profile.replicaCount()
        && profile.replicaCount() >= 3) {
      if (scheduler.drawBoolean(0.1)) {
        SecondRestartFault.runOutage(context);
      } else if (hasSmallLimits && scheduler.drawBoolean(0.5)) {
        SecondRestartFault.runStall(context, networkFaults);
      }
    }
  }
}
