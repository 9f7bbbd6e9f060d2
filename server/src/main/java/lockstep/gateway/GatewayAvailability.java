package lockstep.gateway;

import java.util.List;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.ServerMessage.GatewayStatus;

/** Decides what a gateway tells its clients about itself and the other nodes. */
final class GatewayAvailability {
  /**
   * Up to this many clients, a connection from each to every leader costs fewer frames than
   * forwarding does. journal/data-path.md has the measurements.
   */
  private static final int MAX_DIRECT_CLIENT_COUNT = Integer.getInteger("x.direct", 32);

  /** A client that does not connect to leaders has a gateway and a standby. */
  private static final int CONNECTIONS_PER_CLIENT = 2;

  private final PeerDirectory directory;
  private boolean acceptsDirectTraffic = true;

  GatewayAvailability(PeerDirectory directory) {
    this.directory = directory;
  }

  GatewayStatus computeStatus(int connectionCount) {
    List<NodeDescriptor> nodes = directory.getDescriptor().getCurrentNodes();
    List<Integer> liveNodeIds =
        nodes.stream().map(NodeDescriptor::nodeId).filter(directory::isAlive).toList();
    acceptsDirectTraffic =
        acceptsDirectTraffic
            ? connectionCount <= MAX_DIRECT_CLIENT_COUNT
            : Math.max(connectionCount, connectionCount * nodes.size() / CONNECTIONS_PER_CLIENT)
                <= MAX_DIRECT_CLIENT_COUNT / 2;
    NodeDescriptor own = directory.getDescriptor().findNode(directory.getOwnNodeId());
    boolean isAvailable =
        own != null
            && own.state() == NodeState.ACTIVE
            && !directory.isStopping()
            && !directory.isSlow()
            && 2 * liveNodeIds.size() > nodes.size();
    return new GatewayStatus(isAvailable, liveNodeIds, acceptsDirectTraffic);
  }
}
