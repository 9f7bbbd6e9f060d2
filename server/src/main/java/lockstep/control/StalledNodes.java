package lockstep.control;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import lockstep.cluster.ClusterDescriptor;
import lockstep.peer.PeerDirectory;

/**
 * Tells a stalled disk from a slow one for reports. Both make their node degraded during a sync,
 * but each sync that a slow disk completes interrupts that state.
 */
public final class StalledNodes {
  private static final long MIN_STALL_NANOS = Duration.ofSeconds(4).toNanos();

  private final PeerDirectory directory;
  private final Map<Integer, Long> degradedSinceNanosByNode = new TreeMap<>();
  private volatile List<Integer> nodeIds = List.of();

  StalledNodes(PeerDirectory directory) {
    this.directory = directory;
  }

  /** Returns the live nodes, this one included, that were stalled at the last tick. Thread-safe. */
  public List<Integer> getNodeIds() {
    return nodeIds;
  }

  public void handleTick(long nowNanos) {
    for (ClusterDescriptor.NodeDescriptor node : directory.getDescriptor().nodes()) {
      if (directory.isAlive(node.nodeId()) && directory.isDegraded(node.nodeId())) {
        degradedSinceNanosByNode.putIfAbsent(node.nodeId(), nowNanos);
      } else {
        degradedSinceNanosByNode.remove(node.nodeId());
      }
    }
    nodeIds =
        degradedSinceNanosByNode.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue() >= MIN_STALL_NANOS)
            .map(Map.Entry::getKey)
            .toList();
  }
}
