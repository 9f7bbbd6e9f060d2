package lockstep.simulation.fault;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import lockstep.simulation.environment.Scheduler;

/**
 * The kinds of fault that one seed uses, with their weights. It is a subset, so that a bug which
 * needs many faults of one kind, or none of another, is found too.
 */
final class FaultMix {

  /** What a fault can do to a server, in the order of severity. */
  enum Impact {
    DELAY,
    RESTART,
    DAMAGE,
    /** Changes the cluster's list of nodes. */
    RECONFIGURATION
  }

  private record Fault(Impact impact, boolean needsClient, Runnable action) {}

  private final List<Fault> faults = new ArrayList<>();
  private final List<Fault> weightedFaults = new ArrayList<>();

  FaultMix(Scheduler scheduler, ProcessFaults processes, NetworkFaults network, DiskFaults disks) {
    addServerFaults(
        Impact.DELAY,
        processes::pauseServer,
        processes::transferLeadership,
        () -> network.partitionServers(false),
        () -> network.partitionServers(true),
        network::partitionPair,
        network::partitionGateway,
        disks::slowDownDisk);
    addServerFaults(
        Impact.RESTART,
        processes::crashServer,
        processes::cutPowerOfServer,
        processes::moveServer,
        processes::cutPowerOfAllServers,
        processes::cutPowerAfterStall,
        processes::interruptRecovery,
        disks::fillDisk,
        disks::failSync);
    addServerFaults(Impact.DAMAGE, disks::damageDisk);
    addServerFaults(Impact.RECONFIGURATION, processes::drainServer);
    for (Runnable action :
        List.<Runnable>of(
            processes::jumpClock,
            processes::driftClock,
            processes::replaceClient,
            processes::pauseClient,
            network::isolateLeaderWithReader,
            network::partitionClient,
            network::delayPackets,
            network::resetConnections)) {
      faults.add(new Fault(Impact.DELAY, /* needsClient= */ true, action));
    }

    double probability = scheduler.drawElement(List.of(0.15, 0.4, 0.9));
    weightedFaults.add(scheduler.drawElement(faults));
    for (Fault fault : faults) {
      if (scheduler.drawBoolean(probability)) {
        weightedFaults.addAll(Collections.nCopies(scheduler.getRandom().nextInt(1, 5), fault));
      }
    }
  }

  private void addServerFaults(Impact impact, Runnable... actions) {
    for (Runnable action : actions) {
      faults.add(new Fault(impact, /* needsClient= */ false, action));
    }
  }

  /** Returns the faults up to {@code maxImpact}, each as often as its weight. */
  List<Runnable> selectFaults(Impact maxImpact) {
    return weightedFaults.stream()
        .filter(fault -> fault.impact().compareTo(maxImpact) <= 0)
        .map(Fault::action)
        .toList();
  }

  /** As {@link #selectFaults}, for servers that have no clients yet. */
  List<Runnable> selectServerFaults(Impact maxImpact) {
    return weightedFaults.stream()
        .filter(fault -> !fault.needsClient() && fault.impact().compareTo(maxImpact) <= 0)
        .map(Fault::action)
        .toList();
  }
}
