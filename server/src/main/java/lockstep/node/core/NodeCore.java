package lockstep.node.core;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.cluster.ClusterDescriptor;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.peer.RestartProver;
import lockstep.raft.EntryId;
import lockstep.replica.ShardLoop;
import lockstep.replica.recovery.QuarantinedReplica;
import lockstep.replica.wal.RecoveredShard;
import lockstep.replica.wal.WalReplay;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;
import lockstep.storage.ProofStore;
import lockstep.storage.VersionPromise;
import lockstep.storage.WriteAheadLog;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A node's data directory, and its {@link ClusterNode} once it has one. With an empty directory it
 * waits until an administrator creates the cluster or a peer introduces it.
 */
public final class NodeCore {

  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCore.class);

  private final NodeOptions options;
  private final NodeEnvironment environment;
  private final NodeStorage storage;
  private final VersionPromise promise;
  private final NodeLifecycle lifecycle;
  private Map<Integer, EntryId> quarantinedCommits = Map.of();
  private final AtomicReference<@Nullable ClusterNode> cluster = new AtomicReference<>();

  /** Blocks while {@code replay} reads the WAL. */
  public NodeCore(NodeOptions options, NodeEnvironment environment, WalReplay replay)
      throws IOException {
    this.options = options;
    this.environment = environment;
    promise = new VersionPromise(environment.disk(), options.versions().newest());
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

  public NodeOptions getOptions() {
    return options;
  }

  public NodeEnvironment getEnvironment() {
    return environment;
  }

  public NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  public NodeStorage getStorage() {
    return storage;
  }

  public VersionPromise getPromise() {
    return promise;
  }

  /**
   * Promises {@code version}; returns why that is impossible, or null. Runs on the control loop.
   */
  public @Nullable String promiseVersion(int version) {
    if (version > options.versions().newest()) {
      return describeUnsupportedVersion(version);
    }
    try {
      promise.raiseVersion(version);
      return null;
    } catch (IOException e) {
      return handleWriteFailure(e);
    }
  }

  private String describeUnsupportedVersion(int version) {
    return "the cluster needs version %d, and release %s of node %d supports version %s"
        .formatted(version, FormatVersion.getRelease(), options.nodeId(), options.versions());
  }

  private String handleWriteFailure(IOException failure) {
    lifecycle.handleIoFailure(failure);
    return "node " + options.nodeId() + " cannot write its data directory: " + failure.getMessage();
  }

  /** Stores whatever is new in {@code other}, and passes it on. Runs on the control loop. */
  private void mergeDescriptor(ClusterDescriptor other) {
    ClusterNode current = Objects.requireNonNull(getCluster());
    ClusterDescriptor known = current.getServices().directory().getDescriptor();
    ClusterDescriptor merged = known.merge(other);
    if (!merged.equals(known)) {
      try {
        saveDescriptor(merged);
        current.getControl().publishDescriptor(merged);
      } catch (IOException e) {
        lifecycle.handleIoFailure(e);
      }
    }
  }

  private void saveDescriptor(ClusterDescriptor descriptor) throws IOException {
    promiseClusterVersion(descriptor);
    storage.saveDescriptor(ClusterDescriptor.CODEC.encode(descriptor));
  }

  /**
   * A node has no promise if it joined, or lost its disk, after `upgrade finalize` asked for it.
   */
  private void promiseClusterVersion(ClusterDescriptor descriptor) throws IOException {
    if (descriptor.version() > options.versions().newest()) {
      throw new IOException(describeUnsupportedVersion(descriptor.version()));
    }
    promise.raiseVersion(descriptor.version());
  }

  public @Nullable ClusterNode getCluster() {
    return cluster.get();
  }

  /** Explains a refusal by a node that has no cluster. */
  public String describeMissingCluster() {
    return storage.hasQuarantine()
        ? "this server has lost its node.meta, and waits for a peer of its cluster. A new cluster would"
            + " delete its quarantine-* files: to create one, move them out of the data directory and restart it"
        : "this server belongs to no cluster yet; create one with `lockstep init`";
  }

  /** Like {@link #joinCluster}, at an administrator's request. */
  public @Nullable String createCluster(ClusterDescriptor descriptor) {
    boolean isFounder =
        descriptor.founders().stream()
            .anyMatch(founder -> founder.incarnation() == storage.getIncarnation());
    return isFounder && storage.hasQuarantine()
        ? describeMissingCluster()
        : joinCluster(descriptor);
  }

  public boolean isStopped() {
    return lifecycle.isStopped();
  }

  /**
   * Adopts {@code descriptor}; returns why that is impossible, or null. Runs on the control loop.
   */
  public @Nullable String joinCluster(ClusterDescriptor descriptor) {
    ClusterNode current = getCluster();
    if (current != null) {
      long clusterId = current.getServices().directory().getDescriptor().clusterId();
      if (clusterId != descriptor.clusterId()) {
        return "node %d already belongs to cluster %x".formatted(options.nodeId(), clusterId);
      }
      mergeDescriptor(descriptor);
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
    if (descriptor.version() > options.versions().newest()) {
      return describeUnsupportedVersion(descriptor.version());
    }
    try {
      saveDescriptor(descriptor);
      startCluster(descriptor, new WalReplay());
      return null;
    } catch (IOException e) {
      return handleWriteFailure(e);
    }
  }

  /** Starts the cluster that the data directory records, if any. */
  public void resumeCluster(WalReplay replay) throws IOException {
    quarantinedCommits = QuarantinedReplica.readLastCommits(environment.disk());
    byte[] descriptor = storage.getDescriptor();
    if (descriptor != null) {
      ClusterDescriptor stored = ClusterDescriptor.decodeStored(descriptor);
      promiseClusterVersion(stored);
      startCluster(stored, replay);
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
            options,
            environment,
            storage,
            prover,
            lifecycle,
            descriptor,
            this::mergeDescriptor,
            quarantinedCommits);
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
        current.getNetworkLoop().getExchange().handleSynced();
        current.getShards().getLoops().forEach(ShardLoop::notifySynced);
        current.getControl().getSyncDelay().handleSynced(syncedPosition);
      }
    }

    @Override
    public void handleFailure(IOException cause) {
      environment.supervisor().halt(cause);
    }
  }
}
