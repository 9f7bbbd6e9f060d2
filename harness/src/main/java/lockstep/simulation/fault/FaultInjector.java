package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.workload.SimulatedWorkload;

/**
 * Injects overlapping faults at random. Each seed uses its own subset of the kinds of fault, so
 * that a bug which needs many faults of one kind, or none of another, is found too.
 */
public final class FaultInjector {
  private final Scheduler scheduler;
  private final FaultContext context;
  private final NetworkFaults networkFaults;
  private final DiskFaults diskFaults;
  private final List<Runnable> weightedFaults = new ArrayList<>();

  /** Creates an injector for {@code cluster}, which must be healthy. */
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
    List<Runnable> faults =
        List.of(
            processFaults::crashServer,
            processFaults::cutPowerOfServer,
            processFaults::moveServer,
            processFaults::cutPowerOfAllServers,
            processFaults::cutPowerAfterStall,
            processFaults::interruptRecovery,
            processFaults::pauseServer,
            processFaults::transferLeadership,
            processFaults::drainServer,
            processFaults::jumpClock,
            processFaults::driftClock,
            processFaults::replaceClient,
            processFaults::pauseClient,
            () -> networkFaults.partitionServers(false),
            () -> networkFaults.partitionServers(true),
            networkFaults::isolateLeaderWithReader,
            networkFaults::partitionPair,
            networkFaults::partitionClient,
            networkFaults::partitionGateway,
            networkFaults::delayPackets,
            networkFaults::resetConnections,
            diskFaults::slowDownDisk,
            diskFaults::fillDisk,
            diskFaults::failSync,
            diskFaults::damageDisk);
    double probability = scheduler.drawElement(List.of(0.15, 0.4, 0.9));
    weightedFaults.add(scheduler.drawElement(faults));
    for (Runnable fault : faults) {
      if (scheduler.drawBoolean(probability)) {
        weightedFaults.addAll(Collections.nCopies(scheduler.getRandom().nextInt(1, 5), fault));
      }
    }
  }

  /** Runs the simulation under faults for some seconds, and then ends them all. */
  public void runWithFaults() {
    long endTime = scheduler.getTime() + scheduler.drawLogUniform(2 * SECOND, 10 * SECOND);
    long maxInterval = scheduler.drawLogUniform(150 * MILLISECOND, 2 * SECOND);
    double observedDamageProbability = scheduler.drawBoolean(0.2) ? 0.1 : 0;
    while (scheduler.getTime() < endTime) {
      scheduler.runFor(scheduler.drawLogUniform(maxInterval / 32, maxInterval));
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
    if (profile.nodeCount() > profile.replicaCount() && scheduler.drawBoolean(0.25)) {
      MajorityLossFault.runOutage(context);
    }
    if (profile.nodeCount() == profile.replicaCount()
        && profile.replicaCount() >= 3
        && scheduler.drawBoolean(0.1)) {
      SecondRestartFault.runOutage(context);
    }
    context.endAllFaults();
  }
}
