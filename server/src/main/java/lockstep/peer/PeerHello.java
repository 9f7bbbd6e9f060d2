package lockstep.peer;

import lockstep.cluster.ClusterDescriptor;
import lockstep.wire.Codec;

/**
 * The frame that follows the handshake on every connection from another node.
 *
 * @param targetNodeId the node that the sender expects at this address
 */
public record PeerHello(
    String clusterName, ClusterDescriptor descriptor, int targetNodeId, Boot boot, Path path) {
  public static final Codec<PeerHello> CODEC = Codec.of(PeerHello.class);

  /** One run of a node on one data directory. */
  public record Boot(int nodeId, long incarnation, long bootCounter, long bootId) {}

  PeerHello withPath(Path newPath) {
    return new PeerHello(clusterName, descriptor, targetNodeId, boot, newPath);
  }

  /** Which part of the way to the target a connection is. */
  public enum Path {
    DIRECT,
    /** Asks the accepting node for a {@link Tunnel}. */
    TO_RELAY,
    FROM_RELAY,
    /** A direct connection that ends after the handshake, and replaces no other. */
    TRIAL
  }
}
