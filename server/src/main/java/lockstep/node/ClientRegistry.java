package lockstep.node;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.ServerMessage.ClusterView;
import org.jspecify.annotations.Nullable;

/** The node's open client connections, to which it pushes routes. Thread-safe. */
final class ClientRegistry {
  final ClientTraffic traffic = new ClientTraffic();
  private final PeerDirectory directory;
  private final RoutingTable routes;
  private final List<ClientSession> clients = new CopyOnWriteArrayList<>();

  private final ResourceLimits limits;
  private final Map<String, Integer> countsByHost = new HashMap<>();
  private int connectionCount;

  ClientRegistry(PeerDirectory directory, RoutingTable routes, ResourceLimits limits) {
    this.limits = limits;
    this.directory = directory;
    this.routes = routes;
  }

  /**
   * Counts a connection from {@code host} until {@link #unregister}, or returns why it is refused.
   */
  synchronized @Nullable String admitConnection(String host) {
    if (connectionCount >= limits.maxClientConnections()) {
      return "the server has its limit of "
          + connectionCount
          + " client connections; raise max-client-connections";
    } else if (countsByHost.getOrDefault(host, 0) >= limits.maxConnectionsPerHost()) {
      return "the server has its limit of "
          + limits.maxConnectionsPerHost()
          + " connections from "
          + host
          + "; share one client per process, or raise max-connections-per-host";
    }
    connectionCount++;
    countsByHost.merge(host, 1, Integer::sum);
    return null;
  }

  /** Sends the current view. The routing table's lock makes every later change reach the client. */
  void register(ClientSession client) {
    synchronized (routes) {
      client.sendNow(createView());
      clients.add(client);
    }
  }

  synchronized void unregister(ClientSession client) {
    connectionCount--;
    countsByHost.computeIfPresent(client.getHost(), (host, count) -> count == 1 ? null : count - 1);
    clients.remove(client);
  }

  List<ClientSession> getClients() {
    return clients;
  }

  ClusterView createView() {
    return new ClusterView(
        directory.getDescriptor().getCurrentNodes().stream()
            .map(
                node ->
                    new NodeAddress(
                        node.nodeId(),
                        node.address(),
                        directory.findResolvedAddress(node.nodeId())))
            .toList(),
        routes.getRoutes().stream().map(Route::toShardRoute).toList());
  }
}
