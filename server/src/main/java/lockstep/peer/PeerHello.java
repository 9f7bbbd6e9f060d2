package lockstep.peer;

import lockstep.cluster.ClusterDescriptor;
import lockstep.wire.Codec;
import lockstep.wire.VersionRange;

/**
 * The frame that follows the handshake on every connection from another node.
 *
 * @param versions those of the sender's handshake, which a relay repeats
 * @param targetNodeId the node that the sender expects at this address
 */
public record PeerHello(
    String clusterName,
    VersionRange versions,
    ClusterDescriptor descriptor,
    int targetNodeId,
    Boot boot,
    Path path) {
  public static final Codec<PeerHello> CODEC = Codec.of(PeerHello.class);

  /** One run of a node on one data directory. */
  public record Boot(int nodeId, long incarnation, long bootCounter, long bootId) {}

  PeerHello withPath(Path newPath) {
    return new PeerHello(clusterName, versions, descriptor, targetNodeId, boot, newPath);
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
