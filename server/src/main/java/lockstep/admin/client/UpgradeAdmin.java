package lockstep.admin.client;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminRequest;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;

/**
 * Raises the version of a cluster whose servers have all been upgraded.
 *
 * <ol>
 *   <li>Every node syncs the file {@code min-version}, its promise. A release without that version
 *       then refuses to start, so no rollback can race with the next step.
 *   <li>The command raises the version in the node list, which the nodes store and gossip. The
 *       highest version prevails, so no shard has to order the changes.
 *   <li>Each leader appends {@code SetFormatVersion}. The later entries, and the snapshots that
 *       cover it, follow the new version on every replica.
 * </ol>
 *
 * <p>A node without a promise, because it joined meanwhile or lost its disk, makes one when it
 * learns the version. If its release lacks that version, its peers refuse it, or it stops with an
 * error.
 */
public final class UpgradeAdmin {
  /** The cluster's version before and after the command. */
  public record Outcome(int previousVersion, int version) {}

  private UpgradeAdmin() {}

  /**
   * Raises the version to the newest of any server. It can be repeated after an interruption.
   *
   * @throws IOException if a node is down or lacks that version
   */
  public static Outcome finalizeUpgrade(ClusterAdmin admin) throws IOException {
    ClusterStatus status = admin.getStatus();
    int previousVersion = status.descriptor().version();
    int version =
        status.nodeStatuses().values().stream()
            .mapToInt(node -> node.release().versions().newest())
            .reduce(previousVersion, Math::max);
    // A node may be added, rolled back or emptied between two rounds.
    for (List<NodeDescriptor> nodes = findNodesWithoutPromise(status, version);
        !nodes.isEmpty();
        nodes = findNodesWithoutPromise(status, version)) {
      for (NodeDescriptor node : nodes) {
        admin.sendRequest(node.address(), new AdminRequest.PromiseVersion(version));
      }
      status = admin.getStatus();
    }
    for (NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      admin.sendRequest(node.address(), new AdminRequest.RaiseVersion(version));
    }
    return new Outcome(previousVersion, version);
  }

  /** Throws unless every node can promise {@code version}. */
  private static List<NodeDescriptor> findNodesWithoutPromise(ClusterStatus status, int version)
      throws IOException {
    List<NodeDescriptor> nodes = new ArrayList<>();
    List<String> obstacles = new ArrayList<>();
    for (NodeDescriptor node : status.descriptor().getCurrentNodes()) {
      NodeStatus answer = status.nodeStatuses().get(node.nodeId());
      if (answer == null) {
        obstacles.add(
            "node %d reports no status: start it, or remove it with `lockstep node remove`"
                .formatted(node.nodeId()));
      } else if (answer.release().versions().newest() < version) {
        obstacles.add(
            "node %d runs release %s, which supports version %s: upgrade it"
                .formatted(node.nodeId(), answer.release().name(), answer.release().versions()));
      } else if (answer.release().promisedVersion() < version) {
        nodes.add(node);
      }
    }
    if (!obstacles.isEmpty()) {
      throw new IOException(
          "cannot finalize version " + version + ", because " + String.join("; ", obstacles));
    }
    return nodes;
  }
}
