package lockstep.node;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import lockstep.admin.AdminReply;
import lockstep.cluster.ClusterDescriptor;
import lockstep.peer.Peer;
import lockstep.peer.RestartProver;
import lockstep.raft.EntryId;
import lockstep.replica.NodeServices;
import lockstep.replica.QuarantinedReplica;
import lockstep.replica.RecoveredShard;
import lockstep.replica.WalReplay;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;
import lockstep.storage.ProofStore;
import lockstep.storage.WriteAheadLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server. With an empty data directory it waits until an administrator creates the cluster or a
 * peer introduces it.
 */
public final class Node {

  private static final Logger LOGGER = LoggerFactory.getLogger(Node.class);

  private final NodeOptions options;
  private final NodeEnvironment environment;
  private final NodeStorage storage;
  private final NodeLifecycle lifecycle;
  private Map<Integer, EntryId> quarantinedCommits = Map.of();
  private final AtomicReference<@Nullable ClusterNode> cluster = new AtomicReference<>();
  private @Nullable Closeable listener;

  /** The peers that were alive when a clean stop began to end the threads. */
  private List<Integer> tokenHolderIds = List.of();

  private Node(NodeOptions options, NodeEnvironment environment, WalReplay replay)
      throws IOException {
    this.options = options;
    this.environment = environment;
    storage =
        NodeStorage.open(
            environment.disk(),
            environment.fileSystemFreeBytes(),
            new NodeStorage.Options(
                options.clusterName(), options.nodeId(), options.walSegmentBytes()),
            environment.walExecutor(),
            environment.backgroundExecutor(),
            environment.random(),
            new WalListener(),
            replay);
    lifecycle = new NodeLifecycle(storage, environment.supervisor());
  }

  /** Opens the data directory, blocking while it reads the WAL, and starts listening. */
  public static Node start(NodeOptions options, NodeEnvironment environment) throws IOException {
    WalReplay replay = new WalReplay();
    Node node = new Node(options, environment, replay);
    try {
      node.resumeCluster(replay);
      node.listener =
          environment.network().listen(options.listenAddress(), new InboundAcceptor(node));
    } catch (DamagedStorageException e) {
      node.lifecycle.handleIoFailure(e);
    } catch (IOException e) {
      node.close();
      throw e;
    }
    return node;
  }

  /** Starts handing this node's shards over, so that stopping it causes no election. */
  public void startShutdown() {
    ClusterNode current = getCluster();
    if (current != null) {
      current.getServices().directory().markStopping();
    }
  }

  /**
   * Calls {@code onStatus} once every shard loop has answered, unless the node stops first.
   * Thread-safe.
   */
  public void collectStatus(Consumer<AdminReply.NodeStatus> onStatus) {
    StatusCollector.collectStatus(this, onStatus);
  }

  /** Returns whether this node leads a shard that has a voter on another live node. Thread-safe. */
  public boolean hasShardToHandOver() {
    ClusterNode current = getCluster();
    return current != null
        && current.getServices().routes().getRoutes().stream()
            .filter(route -> route.isLedBy(options.nodeId()))
            .flatMap(route -> route.membership().getVoters().stream())
            .anyMatch(
                voter ->
                    voter.nodeId() != options.nodeId()
                        && current.getServices().directory().isAlive(voter.nodeId()));
  }

  /** Call it before the environment's threads stop, while the node still knows its live peers. */
  public void prepareClose() {
    ClusterNode current = getCluster();
    if (current != null && !isStopped() && current.getServices().directory().isStopping()) {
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
    lifecycle.markStopped();
    try (storage) {
      if (listener != null) {
        listener.close();
      }
      ClusterNode current = getCluster();
      if (current != null) {
        NodeServices services = current.getServices();
        services
            .prover()
            .saveStopToken(tokenHolderIds, services.directory().getDescriptor().replicaCount());
      }
    }
  }

  NodeOptions getOptions() {
    return options;
  }

  NodeEnvironment getEnvironment() {
    return environment;
  }

  NodeStorage getStorage() {
    return storage;
  }

  @Nullable ClusterNode getCluster() {
    return cluster.get();
  }

  /** Explains a refusal by a node that has no cluster. */
  String describeMissingCluster() {
    return storage.hasQuarantine()
        ? "this server has lost its node.meta, and waits for a peer of its cluster. A new cluster would"
            + " delete its quarantine-* files: to create one, move them out of the data directory and restart it"
        : "this server belongs to no cluster yet; create one with `lockstep init`";
  }

  /** Like {@link #joinCluster}, at an administrator's request. */
  @Nullable String createCluster(ClusterDescriptor descriptor) {
    boolean isFounder =
        descriptor.founders().stream()
            .anyMatch(founder -> founder.incarnation() == storage.getIncarnation());
    return isFounder && storage.hasQuarantine()
        ? describeMissingCluster()
        : joinCluster(descriptor);
  }

  boolean isStopped() {
    return lifecycle.isStopped();
  }

  /**
   * Adopts {@code descriptor}; returns why that is impossible, or null. Runs on the control loop.
   */
  @Nullable String joinCluster(ClusterDescriptor descriptor) {
    ClusterNode current = getCluster();
    if (current != null) {
      long clusterId = current.getServices().directory().getDescriptor().clusterId();
      if (clusterId != descriptor.clusterId()) {
        return "node %d already belongs to cluster %x".formatted(options.nodeId(), clusterId);
      }
      current.getControl().mergeNodes(descriptor.nodes());
      return null;
    }
    if (storage.hasOtherRestore(descriptor.clusterId())) {
      return "node "
          + options.nodeId()
          + " holds an incomplete restore: repeat the command with --restore, or empty every server's data directory";
    }
    if (descriptor.findNode(options.nodeId()) == null) {
      return "the cluster has no node " + options.nodeId();
    }
    try {
      storage.saveDescriptor(ClusterDescriptor.CODEC.encode(descriptor));
      startCluster(descriptor, new WalReplay());
      return null;
    } catch (IOException e) {
      lifecycle.handleIoFailure(e);
      return "node " + options.nodeId() + " cannot write its data directory: " + e.getMessage();
    }
  }

  private void resumeCluster(WalReplay replay) throws IOException {
    quarantinedCommits = QuarantinedReplica.readLastCommits(environment.disk());
    byte[] descriptor = storage.getDescriptor();
    if (descriptor != null) {
      startCluster(ClusterDescriptor.CODEC.decode(descriptor), replay);
    } else if (!replay.isEmpty()) {
      throw new DamagedStorageException(
          "the log has records, but the cluster descriptor is missing");
    } else if (storage.hasQuarantine()) {
      LOGGER.warn(describeMissingCluster());
    } else {
      LOGGER.info(
          "node {} has no data; waiting for `lockstep init` or for a peer", options.nodeId());
    }
  }

  private void startCluster(ClusterDescriptor descriptor, WalReplay replay) throws IOException {
    List<RecoveredShard> recovered = replay.finish(descriptor, storage.getSnapshots());
    RestartProver prover =
        new RestartProver(
            ProofStore.open(
                storage, environment.disk(), environment.markers(), environment.random()));
    ClusterNode started =
        new ClusterNode(
            options, environment, storage, prover, lifecycle, descriptor, quarantinedCommits);
    cluster.set(started);
    started.start(recovered);
    LOGGER.info(
        "node {} is in cluster {} with {} shards",
        options.nodeId(),
        Long.toHexString(descriptor.clusterId()),
        descriptor.shardCount());
  }

  private final class WalListener implements WriteAheadLog.Listener {
    @Override
    public void handleDurable(long position) throws IOException {
      environment.markers().setPosition(position);
    }

    @Override
    public void handleSynced(long syncedPosition) {
      ClusterNode current = getCluster();
      if (current != null) {
        current.getLoops().forEach(ShardLoop::notifySynced);
        current.getControl().getSyncDelay().handleSynced(syncedPosition);
      }
    }

    @Override
    public void handleFailure(IOException cause) {
      environment.supervisor().halt(cause);
    }
  }
}
