package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.workload.SimulatedClient;
import lockstep.simulation.workload.SimulatedWorkload;

/** What all faults share: choosing targets and durations, and ending the faults. */
final class FaultContext {
  /** How long after a fault's end a client may still be reconnecting. */
  static final long RECOVERY_DURATION = 3 * SECOND;

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  final SimulatedWorkload workload;
  private final long maxDuration;
  private final List<Runnable> pendingUndoActions = new ArrayList<>();

  FaultContext(Scheduler scheduler, SimulatedCluster cluster, SimulatedWorkload workload) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    this.workload = workload;
    maxDuration = scheduler.drawElement(List.of(400 * MILLISECOND, 2 * SECOND, 8 * SECOND));
  }

  long drawDuration() {
    return scheduler.drawLogUniform(maxDuration / 256, maxDuration);
  }

  /** Returns a random server, half of the time one that leads a shard. */
  SimulatedServer selectServer() {
    if (scheduler.drawBoolean(0.5)) {
      return selectLeader(selectShard());
    }
    return scheduler.drawElement(cluster.getServers());
  }

  int selectShard() {
    return scheduler.getRandom().nextInt(cluster.getProfile().shardCount());
  }

  /** Returns a server that believes that it leads {@code shard}, or any server if none does. */
  SimulatedServer selectLeader(int shard) {
    List<SimulatedServer> leaders =
        cluster.getServers().stream().filter(server -> server.isLeading(shard)).toList();
    return scheduler.drawElement(leaders.isEmpty() ? cluster.getServers() : leaders);
  }

  SimulatedClient selectClient() {
    return scheduler.drawElement(workload.getActiveClients());
  }

  /** Makes the clients start a few extra bursts of operations within {@code duration}. */
  void scheduleBursts(long duration) {
    for (int count = 0; count < 4; count++) {
      scheduler.schedule(scheduler.getRandom().nextLong(duration), workload::startBursts);
    }
  }

  /** Ends the process of {@code server} by a crash, a power loss or a clean stop; returns which. */
  String stopServerAtRandom(SimulatedServer server) {
    int choice = scheduler.getRandom().nextInt(5);
    if (choice < 2) {
      server.startOutage(/* isPowerLoss= */ choice == 1);
      return choice == 1 ? "power loss" : "crash";
    }
    server.startCleanOutage();
    return "clean stop";
  }

  /** Moves a stopped server to any of its machines, which may reboot; returns a description. */
  String moveServerAtRandom(SimulatedServer server) {
    server.moveToMachine(scheduler.getRandom().nextInt(SimulatedServer.MACHINE_COUNT));
    boolean isRebooted = scheduler.drawBoolean(0.6);
    if (isRebooted) {
      server.rebootMachine();
    }
    return (isRebooted ? "to rebooted machine " : "to machine ") + server.getMachineIndex();
  }

  /** Runs {@code undo} once: after {@code duration}, or in {@link #endAllFaults}. */
  void scheduleUndo(long duration, Runnable undo) {
    pendingUndoActions.add(undo);
    scheduler.schedule(
        duration,
        () -> {
          if (pendingUndoActions.remove(undo)) {
            undo.run();
          }
        });
  }

  void endAllFaults() {
    scheduler.trace("fault: all faults end");
    while (!pendingUndoActions.isEmpty()) {
      pendingUndoActions.remove(0).run();
    }
  }

  /** Records a fault that allows the servers to revoke the deliveries of {@code client}. */
  void recordClientFault(SimulatedClient client, long duration) {
    client.recordFault(duration + RECOVERY_DURATION);
  }

  void recordFaultOfAllClients(long duration) {
    workload.recordFaultOfAllClients(duration + RECOVERY_DURATION);
  }

  /** Records a fault of all clients that lasts until the returned action runs. */
  Runnable startFaultOfAllClients() {
    AtomicBoolean hasEnded = new AtomicBoolean();
    extendFaultOfAllClients(hasEnded);
    return () -> hasEnded.set(true);
  }

  private void extendFaultOfAllClients(AtomicBoolean hasEnded) {
    if (!hasEnded.get()) {
      recordFaultOfAllClients(SECOND);
      scheduler.schedule(SECOND, () -> extendFaultOfAllClients(hasEnded));
    }
  }

  /**
   * Records a fault that leaves the clients and their paths intact. With the production taker
   * timeout, such a fault must not revoke any delivery.
   */
  void recordServerFault(long duration, Object... description) {
    traceFault(duration, description);
    if (!cluster.getProfile().hasDefaultTakerTimeout()) {
      recordFaultOfAllClients(duration);
    }
  }

  void traceFault(long duration, Object... description) {
    scheduler.trace("fault:", List.of(description), "for", duration / MILLISECOND, "ms");
  }
}
