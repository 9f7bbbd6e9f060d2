package lockstep.node;

import java.io.Closeable;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeOptions;
import lockstep.node.admin.StatusCollector;
import lockstep.node.core.ClusterNode;
import lockstep.node.core.NodeCore;
import lockstep.peer.Peer;
import lockstep.replica.context.NodeServices;
import lockstep.replica.wal.WalReplay;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;
import org.jspecify.annotations.Nullable;

/** One server, as its process sees it: it starts, reports its status and stops. */
public final class Node {
  private final NodeCore core;
  private @Nullable Closeable listener;

  /** The peers that were alive when a clean stop began to end the threads. */
  private List<Integer> tokenHolderIds = List.of();

  private Node(NodeCore core) {
    this.core = core;
  }

  /** Opens the data directory, blocking while it reads the WAL, and starts listening. */
  public static Node start(NodeOptions options, NodeEnvironment environment) throws IOException {
    return start(options, environment, () -> {});
  }

  /**
   * {@code awaitReadiness} blocks after the WAL is read, so that other preparations overlap that.
   */
  public static Node start(
      NodeOptions options, NodeEnvironment environment, Runnable awaitReadiness)
      throws IOException {
    WalReplay replay = new WalReplay();
    Node node = new Node(new NodeCore(options, environment, replay));
    awaitReadiness.run();
    try {
      node.core.resumeCluster(replay);
      node.listener =
          environment.network().listen(options.listenAddress(), new InboundAcceptor(node.core));
    } catch (DamagedStorageException e) {
      node.core.getLifecycle().handleIoFailure(e);
    } catch (IOException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /**
   * Makes status and readiness report this node as stopping, while it still serves. Returns null if
   * it belongs to no cluster. Thread-safe.
   */
  public @Nullable PendingStop requestStop() {
    ClusterNode current = core.getCluster();
    if (current == null) {
      return null;
    }
    current.getServices().directory().markStopRequested();
    return new PendingStop(current.getServices().directory());
  }

  /** Starts handing this node's shards over, so that stopping it causes no election. */
  public void startShutdown() {
    ClusterNode current = core.getCluster();
    if (current != null) {
      current.getServices().directory().markStopping();
    }
  }

  /**
   * Calls {@code onStatus} once every shard loop has answered, unless the node stops first.
   * Thread-safe.
   */
  public void collectStatus(Consumer<AdminReply.NodeStatus> onStatus) {
    StatusCollector.collectStatus(core, onStatus);
  }

  /** Returns how long the disk has completed no sync although one is due. Thread-safe. */
  public Duration getSyncStall() {
    ClusterNode current = core.getCluster();
    return current == null ? Duration.ZERO : current.getControl().getSyncStall();
  }

  /** Returns whether this node leads a shard that has a voter on another live node. Thread-safe. */
  public boolean hasShardToHandOver() {
    ClusterNode current = core.getCluster();
    return current != null
        && current.getServices().routes().getRoutes().stream()
            .filter(route -> route.isLedBy(core.getOptions().nodeId()))
            .flatMap(route -> route.membership().getVoters().stream())
            .anyMatch(
                voter ->
                    voter.nodeId() != core.getOptions().nodeId()
                        && current.getServices().directory().isAlive(voter.nodeId()));
  }

  /** Call it before the environment's threads stop, while the node still knows its live peers. */
  public void prepareClose() {
    ClusterNode current = core.getCluster();
    if (current != null && !core.isStopped() && current.getServices().directory().isStopping()) {
      tokenHolderIds =
          current.getServices().directory().getPeers().stream()
              .filter(peer -> peer.isAlive() && !peer.isDegraded())
              .map(Peer::getNodeId)
              .toList();
    }
  }

  /**
   * Stops listening and closes the files, with a stop token after {@link #startShutdown}. Call it
   * after the environment's threads have stopped.
   */
  public void close() throws IOException {
    core.getLifecycle().markStopped();
    NodeStorage storage = core.getStorage();
    try (storage) {
      if (listener != null) {
        listener.close();
      }
      ClusterNode current = core.getCluster();
      if (current != null) {
        NodeServices services = current.getServices();
        services
            .prover()
            .saveStopToken(tokenHolderIds, services.directory().getDescriptor().replicaCount());
      }
    }
  }
}
