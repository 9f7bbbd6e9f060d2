package lockstep.admin.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.random.RandomGenerator;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.protocol.Limits;
import lockstep.transport.Address;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * The choices made when a cluster is created. Null means the default for a new cluster, and any
 * value for one that exists.
 *
 * @param replicaCount by default 3, which a smaller cluster reaches as nodes are added
 */
public record ClusterLayout(@Nullable Integer shardCount, @Nullable Integer replicaCount) {
  public static final ClusterLayout DEFAULTS = new ClusterLayout(null, null);
  public static final int DEFAULT_SHARD_COUNT = 16;
  public static final int DEFAULT_REPLICA_COUNT = 3;

  private static final int MAX_REPLICA_COUNT = 7;

  public ClusterLayout {
    requireInRange("shard count", shardCount, Limits.MAX_SHARD_COUNT);
    requireInRange("replica count", replicaCount, MAX_REPLICA_COUNT);
  }

  private static void requireInRange(String name, @Nullable Integer value, int maximum) {
    if (value != null && (value < 1 || value > maximum)) {
      throw new IllegalArgumentException("the " + name + " " + value + " is not in 1.." + maximum);
    }
  }

  /** Throws if {@code nodeCount} servers are too few for the replica count. */
  public void requireEnoughNodes(int nodeCount) {
    if (replicaCount != null && replicaCount > nodeCount) {
      throw new IllegalArgumentException(
          "the replica count " + replicaCount + " exceeds the number of servers, " + nodeCount);
    }
  }

  /** Returns the descriptor that the surveyed servers have, or else a new one. */
  ClusterDescriptor planDescriptor(ClusterAdmin.Survey survey, RandomGenerator random)
      throws IOException {
    if (!survey.failures().isEmpty()) {
      throw new IOException(
          "every server must be running to create the cluster; no answer from "
              + survey.describeFailures());
    }
    requireDistinctNodeIds(survey);
    ClusterDescriptor existing = survey.mergeDescriptors().orElse(null);
    if (existing == null) {
      return createDescriptor(survey, random.nextLong(1, Long.MAX_VALUE));
    }

    requireUnchanged("shard count", shardCount, existing.shardCount());
    requireUnchanged("replica count", replicaCount, existing.replicaCount());
    for (Map.Entry<Address, NodeStatus> entry : survey.statuses().entrySet()) {
      int nodeId = entry.getValue().nodeId();
      if (existing.nodes().stream().noneMatch(node -> node.nodeId() == nodeId)) {
        throw new IOException(
            "the cluster already exists, and node "
                + nodeId
                + " at "
                + entry.getKey()
                + " is not in it");
      }
    }
    return existing;
  }

  private static void requireDistinctNodeIds(ClusterAdmin.Survey survey) throws IOException {
    Map<Integer, Address> addressByNodeId = new HashMap<>();
    for (Map.Entry<Address, NodeStatus> entry : survey.statuses().entrySet()) {
      Address other = addressByNodeId.put(entry.getValue().nodeId(), entry.getKey());
      if (other != null) {
        throw new IOException(
            "%s and %s both have node-id %d: list each server once, and give each its own node-id"
                .formatted(other, entry.getKey(), entry.getValue().nodeId()));
      }
    }
  }

  private static void requireUnchanged(String name, @Nullable Integer requested, int actual)
      throws IOException {
    if (requested != null && requested != actual) {
      throw new IOException(
          "the cluster already exists with %s %d, which cannot change to %d"
              .formatted(name, actual, requested));
    }
  }

  private ClusterDescriptor createDescriptor(ClusterAdmin.Survey survey, long clusterId) {
    List<Founder> founders = new ArrayList<>();
    List<NodeDescriptor> nodes = new ArrayList<>();
    for (Map.Entry<Address, NodeStatus> entry : sortByNodeId(survey)) {
      NodeStatus status = entry.getValue();
      founders.add(new Founder(status.nodeId(), status.incarnation(), status.zone()));
      nodes.add(new NodeDescriptor(status.nodeId(), entry.getKey(), status.zone()));
    }
    requireEnoughNodes(nodes.size());
    int version =
        survey.statuses().values().stream()
            .mapToInt(status -> status.release().versions().newest())
            .min()
            .orElseThrow();
    // A server of version 4 refuses a descriptor with more replicas than founders.
    int defaultReplicaCount =
        version >= FormatVersion.VERSION_5
            ? DEFAULT_REPLICA_COUNT
            : Math.min(DEFAULT_REPLICA_COUNT, nodes.size());
    return new ClusterDescriptor(
        clusterId,
        Objects.requireNonNullElse(shardCount, DEFAULT_SHARD_COUNT),
        Objects.requireNonNullElse(replicaCount, defaultReplicaCount),
        founders,
        nodes,
        version);
  }

  static List<Map.Entry<Address, NodeStatus>> sortByNodeId(ClusterAdmin.Survey survey) {
    return survey.statuses().entrySet().stream()
        .sorted(Comparator.comparingInt(entry -> entry.getValue().nodeId()))
        .toList();
  }
}
