package lockstep.admin.client;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.transport.Address;
import lockstep.wire.VersionRange;

/** Changes the set of a cluster's nodes. Every method can be repeated after an interruption. */
public final class NodeAdmin {
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(30);

  private final ClusterAdmin admin;

  public NodeAdmin(ClusterAdmin admin) {
    this.admin = admin;
  }

  /**
   * Adds the running server at {@code address}, and returns its node id. If the cluster knows that
   * id, the server takes its place: this changes a node's address or zone, or cancels a drain.
   */
  public int addNode(Address address) throws IOException {
    admin.awaitListening(List.of(address));
    NodeStatus server = (NodeStatus) admin.sendRequest(address, new AdminRequest.GetStatus());
    ClusterStatus status = admin.getStatus();
    int nodeId = server.nodeId();
    if (server.descriptor() != null
        && server.descriptor().clusterId() != status.descriptor().clusterId()) {
      throw new IOException(
          address + " belongs to another cluster: start it with an empty data directory");
    }
    int clusterVersion = status.descriptor().version();
    if (!server.release().versions().overlaps(new VersionRange(clusterVersion, clusterVersion))) {
      throw new IOException(
          "the cluster has version %d, and %s runs release %s, which supports version %s: start it with the release of the other servers"
              .formatted(
                  clusterVersion, address, server.release().name(), server.release().versions()));
    }
    NodeDescriptor known = status.descriptor().findNode(nodeId);
    NodeStatus running = status.nodeStatuses().get(nodeId);
    // A node that did not answer this command may still work for its peers.
    if (known != null
        && (running != null
            ? running.incarnation() != server.incarnation()
            : !status.findPeersThatReach(nodeId).isEmpty())) {
      throw new IOException(
          "node %d is running at %s: give the server at %s another node-id"
              .formatted(nodeId, known.address(), address));
    }
    long version = known == null ? 0 : known.version() + 1;
    NodeDescriptor added =
        new NodeDescriptor(nodeId, address, server.zone(), NodeState.ACTIVE, version);
    publishNode(status, added);
    if (server.descriptor() != null) {
      admin.sendRequest(address, new AdminRequest.UpdateNode(added));
    }
    try {
      admin.awaitStatus(
          "node " + nodeId + " to join (its cluster-name must match)",
          JOIN_TIMEOUT,
          current ->
              current.nodeStatuses().values().stream()
                  .anyMatch(node -> node.nodeId() == nodeId && node.descriptor() != null));
    } catch (IOException failure) {
      try {
        // A listed node that is down would suspend the balancing of replicas.
        publishNode(
            status,
            known == null
                ? added.withState(NodeState.REMOVED)
                : new NodeDescriptor(
                    nodeId, known.address(), known.zone(), known.state(), version + 1));
      } catch (IOException rollbackFailure) {
        failure.addSuppressed(rollbackFailure);
      }
      throw failure;
    }
    return nodeId;
  }

  /** Moves all replicas off {@code nodeId}, which may be down, and waits for that. */
  public void drainNode(int nodeId, Duration timeout) throws IOException {
    ClusterStatus status = admin.getStatus();
    NodeDescriptor node = requireNode(status.descriptor(), nodeId);
    if (node.state() == NodeState.ACTIVE) {
      requireSpareNode(status.descriptor(), nodeId);
      publishNode(status, node.withState(NodeState.DRAINING));
    }
    Polling.waitUntil(
        admin.getClock(),
        "node " + nodeId + " to drain",
        timeout,
        () -> {
          long count =
              admin.getStatus().shards().stream()
                  .filter(shard -> shard.replicas().contains(nodeId) || shard.leader() == null)
                  .count();
          return count == 0
              ? null
              : count
                  + " shards have a replica on it, or no leader; a replica moves only to a node with enough heap and disk";
        });
  }

  /** A cluster that has not reached its replica count may return to its first size. */
  private static void requireSpareNode(ClusterDescriptor descriptor, int nodeId)
      throws IOException {
    int remainingCount = descriptor.countActiveNodes() - 1;
    int minCount =
        descriptor.countRequiredReplicas() == descriptor.replicaCount()
            ? descriptor.replicaCount()
            : descriptor.countInitialReplicas();
    if (remainingCount < minCount) {
      throw new IOException(
          "without node %d, %d nodes would remain for %d replicas per shard: add a node first"
              .formatted(nodeId, remainingCount, minCount));
    }
  }

  /** Drains {@code nodeId}, then makes the other nodes and the clients forget it. */
  public void removeNode(int nodeId, Duration timeout) throws IOException {
    drainNode(nodeId, timeout);
    ClusterStatus status = admin.getStatus();
    publishNode(status, requireNode(status.descriptor(), nodeId).withState(NodeState.REMOVED));
  }

  /** Tells every node that is up, so that the change outlives any one of them. */
  private void publishNode(ClusterStatus status, NodeDescriptor changed) throws IOException {
    for (NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      NodeStatus answer = status.nodeStatuses().get(node.nodeId());
      if (answer != null && answer.descriptor() != null && node.nodeId() != changed.nodeId()) {
        admin.sendRequest(node.address(), new AdminRequest.UpdateNode(changed));
      }
    }
  }

  private static NodeDescriptor requireNode(ClusterDescriptor descriptor, int nodeId) {
    NodeDescriptor node = descriptor.findNode(nodeId);
    if (node == null) {
      throw new IllegalArgumentException(
          "the cluster has no node " + nodeId + "; `lockstep status` lists the ids");
    }
    return node;
  }
}
