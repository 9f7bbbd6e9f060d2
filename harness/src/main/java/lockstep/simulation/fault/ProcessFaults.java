package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.workload.SimulatedClient;

/** Crashes, power losses, pauses and clock faults of servers and clients. */
final class ProcessFaults {
  /** With the production taker timeout, a single pause of this length must cost no delivery. */
  private static final long HARMLESS_PAUSE = 1500 * MILLISECOND;

  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;
  private final Map<SimulatedClient, Long> pauseEndTimes = new HashMap<>();

  ProcessFaults(FaultContext context, SimulatedNetwork network) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.network = network;
  }

  private void stopServer(SimulatedServer server, boolean isPowerLoss) {
    long duration = context.drawDuration();
    context.recordServerFault(duration, isPowerLoss ? "power loss" : "crash", server);
    server.startOutage(isPowerLoss);
    context.scheduleUndo(duration, server::endOutage);
  }

  /** Runs {@code action} now, or half of the time inside a storage call of {@code server}. */
  private void runAtStorageCall(SimulatedServer server, Runnable action) {
    if (scheduler.drawBoolean(0.5)) {
      action.run();
    } else {
      server.getDisk().interruptCall((int) scheduler.drawLogUniform(1, 32), action);
      context.scheduleUndo(SECOND, () -> server.getDisk().interruptCall(1, null));
    }
  }

  void crashServer() {
    SimulatedServer server = context.selectServer();
    runAtStorageCall(server, () -> stopServer(server, false));
  }

  void cutPowerOfServer() {
    SimulatedServer server = context.selectServer();
    runAtStorageCall(server, () -> stopServer(server, true));
  }

  /** Stops a server in any way, and starts it on any of its machines. */
  void moveServer() {
    SimulatedServer server = context.selectServer();
    long duration = context.drawDuration();
    context.recordServerFault(
        duration, context.stopServerAtRandom(server), server, context.moveServerAtRandom(server));
    context.scheduleUndo(duration, server::endOutage);
  }

  void cutPowerOfAllServers() {
    List<SimulatedServer> servers = context.cluster.getServers();
    runAtStorageCall(
        context.selectServer(), () -> servers.forEach(server -> stopServer(server, true)));
  }

  /** Lets unsynced entries pile up on most servers, and then cuts the power of all. */
  void cutPowerAfterStall() {
    long duration = scheduler.drawLogUniform(20 * MILLISECOND, 400 * MILLISECOND);
    List<SimulatedServer> servers = context.cluster.getServers();
    for (SimulatedServer server : servers) {
      if (scheduler.drawBoolean(0.6)) {
        context.recordServerFault(2 * duration, "disk stall", server);
        server.getDisk().setExtraDelay(2 * duration);
        context.scheduleUndo(duration, () -> server.getDisk().setExtraDelay(0));
      }
    }
    context.scheduleBursts(duration);
    context.scheduleUndo(duration, () -> servers.forEach(server -> stopServer(server, true)));
  }

  /** Crashes a server, and stops it again during its recovery. */
  void interruptRecovery() {
    SimulatedServer server = context.selectServer();
    stopServer(server, scheduler.drawBoolean(0.5));
    server.getDisk().interruptCall(8, () -> stopServer(server, scheduler.drawBoolean(0.7)));
    context.scheduleUndo(8 * SECOND, () -> server.getDisk().interruptCall(1, null));
  }

  void pauseServer() {
    SimulatedServer server = context.selectServer();
    SimulatedProcess process = server.getProcess();
    if (process != null) {
      long duration = context.drawDuration();
      context.recordServerFault(duration, "pause", server);
      pauseProcess(process, duration);
    }
  }

  private void pauseProcess(SimulatedProcess process, long duration) {
    process.pause();
    context.scheduleUndo(duration, process::resume);
  }

  void transferLeadership() {
    int shard = context.selectShard();
    SimulatedServer leader = context.selectLeader(shard);
    SimulatedServer target = scheduler.drawElement(context.cluster.getServers());
    context.recordServerFault(0, "transfer of shard", shard, leader, target);
    context.cluster.transferLeadership(leader, shard, target);
  }

  /**
   * Moves a server's replicas to the others, as far as there is room, and then allows them back.
   */
  void drainServer() {
    SimulatedServer server = context.selectServer();
    long duration = SECOND + context.drawDuration();
    context.recordServerFault(duration, "drain", server);
    context.cluster.setNodeState(server, NodeState.DRAINING);
    context.scheduleUndo(duration, () -> context.cluster.setNodeState(server, NodeState.ACTIVE));
  }

  void jumpClock() {
    long jump = scheduler.drawLogUniform(10 * MILLISECOND, 3600 * SECOND);
    SimulatedProcess process = selectProcess();
    context.traceFault(0, "clock jump in ms", jump / MILLISECOND, process);
    context.recordFaultOfAllClients(0);
    context.workload.recordClockFault(0);
    process.changeClock(jump, 1);
  }

  void driftClock() {
    long duration = context.drawDuration();
    double rate = scheduler.getRandom().nextDouble(0.5, 2);
    SimulatedProcess process = selectProcess();
    context.recordServerFault(duration, "clock rate", rate, process);
    if (rate > 1) {
      context.workload.recordClockFault(duration);
    }
    process.changeClock(0, rate);
    context.scheduleUndo(duration, () -> process.changeClock(0, 1));
  }

  private SimulatedProcess selectProcess() {
    SimulatedProcess process = context.selectServer().getProcess();
    return process == null || scheduler.drawBoolean(0.2)
        ? context.selectClient().getProcess()
        : process;
  }

  /** Ends a client by a crash, a power loss or a regular close, and starts another. */
  void replaceClient() {
    SimulatedClient client = context.selectClient();
    int choice = scheduler.getRandom().nextInt(3);
    context.traceFault(0, List.of("crash", "power loss", "close").get(choice), client);
    context.recordClientFault(client, 3600 * SECOND);
    if (choice == 2) {
      client.closeClient();
    } else {
      if (choice == 1) {
        network.powerOff(client.getHost());
      }
      client.getProcess().kill();
    }
    context.workload.addClient();
  }

  void pauseClient() {
    SimulatedClient client = context.selectClient();
    long duration = context.drawDuration();
    long now = scheduler.getTime();
    Long previousEndTime = pauseEndTimes.get(client);
    pauseEndTimes.merge(client, now + duration, Math::max);
    context.recordServerFault(duration, "pause", client);
    if (duration > HARMLESS_PAUSE || (previousEndTime != null && now < previousEndTime + SECOND)) {
      context.recordClientFault(client, duration);
    }
    pauseProcess(client.getProcess(), duration);
  }
}
