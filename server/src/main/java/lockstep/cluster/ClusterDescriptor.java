package lockstep.cluster;

import java.util.List;
import lockstep.protocol.Limits;
import lockstep.transport.Address;
import lockstep.wire.Codec;

/**
 * The identity and the nodes of a cluster. Every node stores a copy.
 *
 * @param clusterId random and not 0
 * @param replicaCount voters per shard
 * @param founders the nodes that the cluster was created with, which fix the first placement
 * @param version increases whenever {@code nodes} changes
 */
public record ClusterDescriptor(
    long clusterId,
    int shardCount,
    int replicaCount,
    List<Founder> founders,
    long version,
    List<NodeDescriptor> nodes) {
  public static final Codec<ClusterDescriptor> CODEC = Codec.of(ClusterDescriptor.class);

  public ClusterDescriptor {
    if (shardCount < 1 || shardCount > Limits.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shard count " + shardCount + " is not in 1.." + Limits.MAX_SHARD_COUNT);
    }
    if (replicaCount < 1 || replicaCount > founders.size()) {
      throw new IllegalArgumentException(
          "replica count " + replicaCount + " is not in 1.." + founders.size() + " (node count)");
    }
  }

  /**
   * A node at the creation of the cluster. Only a data directory with this {@code incarnation} may
   * start the node's first replicas, so an emptied directory never does.
   */
  public record Founder(int nodeId, long incarnation, String zone) {}

  /** A server. Replicas of one shard are placed in different zones where possible. */
  public record NodeDescriptor(int nodeId, Address address, String zone) {}
}
