package lockstep.gateway;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.ServerMessage.GatewayStatus;

/** Decides what a gateway tells its clients about itself and the other nodes. */
final class GatewayAvailability {
  /** A client that does not connect to leaders has a gateway and a standby. */
  private static final int CONNECTIONS_PER_CLIENT = 2;

  private final PeerDirectory directory;
  private final int maxDirectClients;
  private final IntPredicate isShardReachable;
  private boolean acceptsDirectTraffic = true;

  GatewayAvailability(
      PeerDirectory directory, int maxDirectClients, IntPredicate isShardReachable) {
    this.maxDirectClients = maxDirectClients;
    this.isShardReachable = isShardReachable;
    this.directory = directory;
  }

  GatewayStatus computeStatus(int connectionCount) {
    List<NodeDescriptor> nodes = directory.getDescriptor().getCurrentNodes();
    List<Integer> liveNodeIds =
        nodes.stream().map(NodeDescriptor::nodeId).filter(directory::isAlive).toList();
    acceptsDirectTraffic =
        acceptsDirectTraffic
            ? connectionCount <= maxDirectClients
            : Math.max(connectionCount, connectionCount * nodes.size() / CONNECTIONS_PER_CLIENT)
                <= maxDirectClients / 2;
    NodeDescriptor own = directory.getDescriptor().findNode(directory.getOwnNodeId());
    boolean isAvailable =
        own != null
            && own.state() == NodeState.ACTIVE
            && !directory.isStopping()
            && !directory.isSlow()
            && 2 * liveNodeIds.size() > nodes.size();
    List<Integer> unreachableShards =
        IntStream.range(0, directory.getDescriptor().shardCount())
            .filter(isShardReachable.negate())
            .boxed()
            .toList();
    return new GatewayStatus(isAvailable, liveNodeIds, acceptsDirectTraffic, unreachableShards);
  }
}
