package lockstep.peer;

import lockstep.cluster.ClusterDescriptor;
import lockstep.wire.Codec;

/**
 * The frame that follows the handshake on every connection from another node.
 *
 * @param targetNodeId the node that the sender expects at this address
 */
public record PeerHello(
    String clusterName, ClusterDescriptor descriptor, int targetNodeId, Boot boot) {
  public static final Codec<PeerHello> CODEC = Codec.of(PeerHello.class);

  /** One run of a node on one data directory. */
  public record Boot(int nodeId, long incarnation, long bootCounter, long bootId) {}
}
