package lockstep.simulation.fault;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.util.ArrayList;
import java.util.List;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.Host;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.Socket;
import lockstep.simulation.workload.SimulatedClient;

/** Partitions, delays and connection resets. */
final class NetworkFaults {
  private final FaultContext context;
  private final Scheduler scheduler;
  private final SimulatedNetwork network;

  NetworkFaults(FaultContext context, SimulatedNetwork network) {
    this.context = context;
    this.scheduler = context.scheduler;
    this.network = network;
  }

  private List<Host> getServerHosts() {
    return context.cluster.getServers().stream().map(SimulatedServer::getHost).toList();
  }

  private void blockPaths(List<Host> sources, List<Host> destinations, long duration) {
    for (Host source : sources) {
      for (Host destination : destinations) {
        network.blockPath(source, destination);
        context.scheduleUndo(duration, () -> network.unblockPath(source, destination));
      }
    }
  }

  private void separateHosts(List<Host> first, List<Host> second, boolean isOneWay, long duration) {
    boolean isForward = scheduler.drawBoolean(0.5);
    context.recordServerFault(
        duration, "partition", first, isOneWay ? (isForward ? "-/>" : "</-") : "|", second);
    if (!isOneWay || isForward) {
      blockPaths(first, second, duration);
    }
    if (!isOneWay || !isForward) {
      blockPaths(second, first, duration);
    }
  }

  /** Splits the servers in two. Sometimes each client is on one side too. */
  void partitionServers(boolean isOneWay) {
    long duration = context.drawDuration();
    Host isolated = context.selectServer().getHost();
    double joinProbability = scheduler.drawBoolean(0.6) ? 0 : 0.4;
    List<Host> first = new ArrayList<>();
    List<Host> second = new ArrayList<>();
    for (Host host : getServerHosts()) {
      (host.equals(isolated) || scheduler.drawBoolean(joinProbability) ? first : second).add(host);
    }
    if (scheduler.drawBoolean(0.4)) {
      for (SimulatedClient client : context.workload.getActiveClients()) {
        context.recordClientFault(client, duration);
        (scheduler.drawBoolean(0.5) ? first : second).add(client.getHost());
      }
    }
    separateHosts(first, second, isOneWay, duration);
  }

  void isolateServer(SimulatedServer server, long duration) {
    List<Host> others =
        getServerHosts().stream().filter(host -> !host.equals(server.getHost())).toList();
    separateHosts(List.of(server.getHost()), others, false, duration);
  }

  void separateServers(
      List<SimulatedServer> first, List<SimulatedServer> second, boolean isOneWay, long duration) {
    separateHosts(
        first.stream().map(SimulatedServer::getHost).toList(),
        second.stream().map(SimulatedServer::getHost).toList(),
        isOneWay,
        duration);
  }

  /**
   * Resets the connections of {@code server} to the other servers at both ends, as a firewall does.
   */
  void resetPeerConnections(SimulatedServer server) {
    context.recordServerFault(0, "resets of peer connections", server);
    for (Host host : getServerHosts()) {
      for (Socket socket : host.getSockets()) {
        if (host.equals(server.getHost())
            ? getServerHosts().contains(socket.getPeerHost())
            : socket.getPeerHost().equals(server.getHost())) {
          socket.reset(/* isPeerNotified= */ false);
        }
      }
    }
  }

  /** Cuts a leader off for longer than an election, together with a client that only reads. */
  void isolateLeaderWithReader() {
    long duration = scheduler.drawLogUniform(300 * MILLISECOND, 1200 * MILLISECOND);
    SimulatedClient reader = context.selectClient();
    List<Host> first =
        List.of(context.selectLeader(context.selectShard()).getHost(), reader.getHost());
    List<Host> second = new ArrayList<>(getServerHosts());
    context.workload.getActiveClients().forEach(client -> second.add(client.getHost()));
    second.removeAll(first);
    context.recordFaultOfAllClients(duration);
    separateHosts(first, second, false, duration);
    reader.setReadOnly(true);
    context.scheduleUndo(duration, () -> reader.setReadOnly(false));
    context.scheduleBursts(duration);
  }

  /** Cuts the path between two servers, which both still reach the others. */
  void partitionPair() {
    Host first = context.selectServer().getHost();
    List<Host> others = getServerHosts().stream().filter(host -> !host.equals(first)).toList();
    separateHosts(
        List.of(first),
        List.of(scheduler.drawElement(others)),
        scheduler.drawBoolean(0.3),
        context.drawDuration());
  }

  void partitionClient() {
    long duration = context.drawDuration();
    SimulatedClient client = context.selectClient();
    List<Host> servers =
        scheduler.drawBoolean(0.5) ? getServerHosts() : List.of(context.selectServer().getHost());
    context.recordClientFault(client, duration);
    separateHosts(List.of(client.getHost()), servers, scheduler.drawBoolean(0.5), duration);
  }

  /** Cuts a server off from all clients. With other faults, that may leave them no gateway. */
  void partitionGateway() {
    long duration = context.drawDuration();
    context.recordFaultOfAllClients(duration);
    separateFromClients(context.selectServer(), duration);
  }

  void separateFromClients(SimulatedServer server, long duration) {
    List<Host> clients =
        context.workload.getActiveClients().stream().map(SimulatedClient::getHost).toList();
    separateHosts(List.of(server.getHost()), clients, scheduler.drawBoolean(0.5), duration);
  }

  void delayPackets() {
    long duration = context.drawDuration();
    long delay = scheduler.drawLogUniform(2 * MILLISECOND, 600 * MILLISECOND);
    Host host =
        scheduler.drawBoolean(0.7)
            ? context.selectServer().getHost()
            : context.selectClient().getHost();
    context.recordServerFault(duration, "packet delay in ms", delay / MILLISECOND, host);
    if (delay > 50 * MILLISECOND) {
      context.recordFaultOfAllClients(duration);
    }
    host.setExtraDelay(delay);
    context.scheduleUndo(duration, () -> host.setExtraDelay(0));
  }

  /** Resets some or all connections of one host. Some peers keep a half-open connection. */
  void resetConnections() {
    boolean isClient = scheduler.drawBoolean(0.4);
    Host host = isClient ? context.selectClient().getHost() : context.selectServer().getHost();
    double probability = scheduler.drawBoolean(0.3) ? 1 : 0.3;
    context.recordServerFault(0, "connection resets", host);
    for (Socket socket : host.getSockets()) {
      if (scheduler.drawBoolean(probability)) {
        for (SimulatedClient client : context.workload.getActiveClients()) {
          if (client.getHost().equals(host) || client.getHost().equals(socket.getPeerHost())) {
            context.recordClientFault(client, 0);
          }
        }
        socket.reset(scheduler.drawBoolean(0.7));
      }
    }
  }
}
