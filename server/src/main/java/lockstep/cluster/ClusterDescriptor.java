package lockstep.cluster;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;
import lockstep.protocol.Limits;
import lockstep.transport.Address;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/**
 * The identity and the nodes of a cluster. Every node stores a copy, and copies {@link #merge} in
 * any order to the same result. No safety property depends on {@code nodes}: which replicas count
 * is decided in each shard's own log.
 *
 * @param clusterId random and not 0
 * @param replicaCount the target of voters per shard. From version 5 on it can exceed the founders:
 *     see {@link #countRequiredReplicas}
 * @param founders the nodes that the cluster was created with, which fix the first placement
 * @param nodes removed ones included
 * @param version the newest that the nodes may speak and write. It only rises, and only after every
 *     node has {@linkplain lockstep.storage.VersionPromise promised} it
 */
public record ClusterDescriptor(
    long clusterId,
    int shardCount,
    int replicaCount,
    List<Founder> founders,
    List<NodeDescriptor> nodes,
    int version) {
  public static final Codec<ClusterDescriptor> CODEC = Codec.of(ClusterDescriptor.class);

  private static final Comparator<NodeDescriptor> BY_RECENCY =
      Comparator.comparingLong(NodeDescriptor::version).thenComparing(NodeDescriptor::toString);

  public ClusterDescriptor {
    if (shardCount < 1 || shardCount > Limits.MAX_SHARD_COUNT) {
      throw new IllegalArgumentException(
          "shard count " + shardCount + " is not in 1.." + Limits.MAX_SHARD_COUNT);
    }
    if (replicaCount < 1
        || founders.isEmpty()
        || (replicaCount > founders.size() && version < FormatVersion.VERSION_5)) {
      throw new IllegalArgumentException(
          "replica count " + replicaCount + " is not in 1.." + founders.size() + " (node count)");
    }
    nodes = nodes.stream().sorted(Comparator.comparingInt(NodeDescriptor::nodeId)).toList();
  }

  /** Decodes the bytes that a data directory of any format holds. */
  public static ClusterDescriptor decodeStored(byte[] bytes) {
    // Formats 1 to 3 end before the version, which the added byte supplies.
    WireReader reader = new WireReader(Arrays.copyOf(bytes, bytes.length + 1));
    return CODEC.read(reader).raiseVersion(FormatVersion.SUPPORTED.oldest());
  }

  /** Returns the voters that each shard had at the creation of the cluster. */
  public int countInitialReplicas() {
    return Math.min(replicaCount, founders.size());
  }

  /** Returns the voters that each shard needs now. They approach the target as nodes are added. */
  public int countRequiredReplicas() {
    return Math.max(countInitialReplicas(), Math.min(replicaCount, countActiveNodes()));
  }

  public int countActiveNodes() {
    return (int) nodes.stream().filter(node -> node.state() == NodeState.ACTIVE).count();
  }

  /** Returns the nodes that have not been removed, ordered by id. */
  public List<NodeDescriptor> getCurrentNodes() {
    return nodes.stream().filter(node -> node.state() != NodeState.REMOVED).toList();
  }

  public @Nullable NodeDescriptor findNode(int nodeId) {
    return nodes.stream().filter(node -> node.nodeId() == nodeId).findFirst().orElse(null);
  }

  /** Returns this descriptor with the more recent description of each node. */
  public ClusterDescriptor merge(List<NodeDescriptor> otherNodes) {
    Map<Integer, NodeDescriptor> merged = new TreeMap<>();
    nodes.forEach(node -> merged.put(node.nodeId(), node));
    otherNodes.forEach(node -> merged.merge(node.nodeId(), node, BinaryOperator.maxBy(BY_RECENCY)));
    return new ClusterDescriptor(
        clusterId, shardCount, replicaCount, founders, List.copyOf(merged.values()), version);
  }

  /** Also takes the higher version. {@code other} must describe the same cluster. */
  public ClusterDescriptor merge(ClusterDescriptor other) {
    return merge(other.nodes).raiseVersion(other.version);
  }

  public ClusterDescriptor raiseVersion(int minVersion) {
    return new ClusterDescriptor(
        clusterId, shardCount, replicaCount, founders, nodes, Math.max(version, minVersion));
  }

  /**
   * A node at the creation of the cluster. Only a data directory with this {@code incarnation} may
   * start the node's first replicas, so an emptied directory never does.
   */
  public record Founder(int nodeId, long incarnation, String zone) {}

  /**
   * A server. Replicas of one shard are placed in different zones where possible.
   *
   * @param version increases with each change to this node
   */
  public record NodeDescriptor(
      int nodeId, Address address, String zone, NodeState state, long version) {
    public NodeDescriptor(int nodeId, Address address, String zone) {
      this(nodeId, address, zone, NodeState.ACTIVE, 0);
    }

    public NodeDescriptor withState(NodeState newState) {
      return new NodeDescriptor(nodeId, address, zone, newState, version + 1);
    }
  }

  /** What the operator intends for a node. */
  public enum NodeState {
    ACTIVE,

    /** Its replicas move to other nodes. */
    DRAINING,

    /** The other nodes no longer talk to it. */
    REMOVED
  }
}
