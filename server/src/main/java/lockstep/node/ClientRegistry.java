package lockstep.node;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.ServerMessage.ClusterView;

/** The node's open client connections, to which it pushes routes. Thread-safe. */
final class ClientRegistry {
  private final PeerDirectory directory;
  private final RoutingTable routes;
  private final List<ClientSession> clients = new CopyOnWriteArrayList<>();

  ClientRegistry(PeerDirectory directory, RoutingTable routes) {
    this.directory = directory;
    this.routes = routes;
  }

  /** Sends the current view. The routing table's lock makes every later change reach the client. */
  void register(ClientSession client) {
    synchronized (routes) {
      client.sendNow(createView());
      clients.add(client);
    }
  }

  void unregister(ClientSession client) {
    clients.remove(client);
  }

  List<ClientSession> getClients() {
    return clients;
  }

  ClusterView createView() {
    return new ClusterView(
        directory.getDescriptor().getCurrentNodes().stream()
            .map(node -> new NodeAddress(node.nodeId(), node.address()))
            .toList(),
        routes.getRoutes().stream().map(Route::toShardRoute).toList());
  }
}
