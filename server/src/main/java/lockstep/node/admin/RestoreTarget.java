package lockstep.node.admin;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply;
import lockstep.admin.RecoveryRequest;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.cluster.TopicSpace;
import lockstep.control.ResourceMonitor;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.node.core.NodeCore;
import lockstep.replica.wal.SeedSnapshot;
import lockstep.resource.DiskThresholds;
import lockstep.storage.DirectoryUsage;
import lockstep.storage.NodeStorage;
import lockstep.storage.SnapshotStore;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/** Stores the first state of a node's replicas, before the cluster of a restore is created. */
final class RestoreTarget {
  private interface Upload {
    AdminReply writeData(ClusterDescriptor planned) throws IOException;
  }

  private final NodeCore node;
  private @Nullable ClusterDescriptor descriptor;
  private SnapshotStore.@Nullable Writer writer;
  private int currentShard;
  private boolean isClosed;

  RestoreTarget(NodeCore node) {
    this.node = node;
  }

  /** Allows heap pressure, since the backup may come from equal servers that had it. */
  CompletableFuture<AdminReply> checkCapacity(long heapBytes) {
    ResourceLimits limits = node.getOptions().limits();
    if (limits.isStateCritical(heapBytes)) {
      return RecoverySession.refuse(
          "the replicas of node %d would take %d MiB, and its max-state-size is %d MiB: give it a larger heap, or restore to another number of servers"
              .formatted(
                  node.getOptions().nodeId(), heapBytes >> 20, limits.maxStateBytes() >> 20));
    }
    return CompletableFuture.completedFuture(new AdminReply.Done());
  }

  /**
   * Like {@link #checkCapacity}, it allows a shortage and a full budget, which lose nothing.
   * Blocks.
   */
  AdminReply checkDisk(RecoveryRequest.CheckDisk sizes) throws IOException {
    NodeOptions options = node.getOptions();
    // The restore replaces the files of an earlier attempt.
    DirectoryUsage files = DirectoryUsage.measureFiles(node.getEnvironment().disk());
    long diskBytes =
        node.getEnvironment().freeDiskBytes().getAsLong()
            + files.activeBytes()
            + files.snapshotBytes();
    long stateBytes =
        sizes.snapshotBytes()
            + ResourceMonitor.computeWorkingBytes(sizes.maxSnapshotBytes(), options);
    DiskThresholds thresholds = DiskThresholds.fromReserve(options.limits().diskReserveBytes());
    long requiredBytes = stateBytes + sizes.topicBytes() + thresholds.criticalBytes();
    if (requiredBytes > diskBytes) {
      return new AdminReply.Refused(
          "the replicas of node %d would need %d MiB of disk, and it has %d MiB: give it a larger disk, or restore to more servers"
              .formatted(options.nodeId(), requiredBytes >> 20, diskBytes >> 20));
    }
    long budgetBytes =
        Math.min(
            options.limits().maxTopicBytes(),
            TopicSpace.computeBudgetBytes(
                diskBytes - stateBytes - thresholds.reserveBytes(), options.minWalBytes()));
    long maxTopicBytes = computeMaxTopicBytes(sizes, budgetBytes);
    if (sizes.topicBytes() > maxTopicBytes) {
      return new AdminReply.Refused(
          "the topics of node %d would take %d MiB, and its disk budget of %d MiB allows %d MiB: give it a larger disk or max-topic-size, or restore to more servers"
              .formatted(
                  options.nodeId(),
                  sizes.topicBytes() >> 20,
                  budgetBytes >> 20,
                  maxTopicBytes >> 20));
    }
    return new AdminReply.Done();
  }

  /** An original at its budget exceeds the eviction size between checks, up to a full budget. */
  private static long computeMaxTopicBytes(RecoveryRequest.CheckDisk sizes, long budgetBytes) {
    if (!sizes.hasEvictableValues()) {
      return budgetBytes + budgetBytes / 4;
    }
    return sizes.isOriginalAtBudget()
        ? budgetBytes + budgetBytes / 16
        : TopicSpace.computeEvictionBytes(budgetBytes);
  }

  /** Runs on the control loop, like {@link NodeCore#joinCluster}, which it must not overlap. */
  CompletableFuture<AdminReply> beginRestore(ClusterDescriptor planned) {
    if (node.getCluster() != null) {
      return RecoverySession.refuse(
          "the server already belongs to a cluster: restore to servers with empty data directories");
    } else if (node.getStorage().hasQuarantine()) {
      return RecoverySession.refuse(node.describeMissingCluster());
    }
    try {
      node.getStorage().beginRestore(planned.clusterId());
    } catch (IOException failure) {
      return CompletableFuture.failedFuture(failure);
    }
    descriptor = planned;
    return CompletableFuture.completedFuture(new AdminReply.Done());
  }

  CompletableFuture<AdminReply> writeChunk(RecoveryRequest.Upload upload) {
    return runUpload(upload.shard(), planned -> writeChunk(planned, upload));
  }

  CompletableFuture<AdminReply> writeBlocks(RecoveryRequest.UploadBlocks upload) {
    return runUpload(upload.shard(), planned -> writeBlocks(planned, upload));
  }

  private CompletableFuture<AdminReply> runUpload(int shard, Upload upload) {
    ClusterDescriptor planned = descriptor;
    if (planned == null || node.getCluster() != null) {
      return RecoverySession.refuse("no restore is in progress on this connection");
    } else if (shard < 0 || shard >= planned.shardCount()) {
      return RecoverySession.refuse("the cluster has no shard " + shard);
    }
    return RecoverySession.runInBackground(node, () -> upload.writeData(planned));
  }

  private synchronized AdminReply writeBlocks(
      ClusterDescriptor planned, RecoveryRequest.UploadBlocks upload) throws IOException {
    List<TopicBlock.Encoded> blocks = new ArrayList<>();
    for (byte[] bytes : upload.blocks()) {
      blocks.add(TopicBlock.Encoded.verify(bytes));
    }
    node.getStorage().appendRestoredBlocks(planned.clusterId(), upload.shard(), blocks);
    return new AdminReply.Done();
  }

  private synchronized AdminReply writeChunk(
      ClusterDescriptor planned, RecoveryRequest.Upload upload) throws IOException {
    if (isClosed) {
      return new AdminReply.Refused("the connection of the restore has closed");
    }
    NodeStorage storage = node.getStorage();
    if (writer == null) {
      currentShard = upload.shard();
      writer =
          SeedSnapshot.createWriter(
              storage.getSnapshots(),
              currentShard,
              0,
              Placement.getInitialMembership(planned, currentShard),
              storage.syncRestoredSegments(currentShard));
    } else if (currentShard != upload.shard()) {
      throw new IOException("the upload of shard " + currentShard + " is incomplete");
    }
    writer.getOutput().write(upload.data());
    if (upload.data().length == 0) {
      storage.publishRestoredSnapshot(planned.clusterId(), writer);
      writer = null;
    }
    return new AdminReply.Done();
  }

  void close() {
    node.getEnvironment().backgroundExecutor().execute(this::discardUpload);
  }

  /** The write of the last chunk may still be queued. */
  private synchronized void discardUpload() {
    isClosed = true;
    try {
      if (writer != null) {
        writer.discard();
      }
    } catch (IOException failure) {
      node.getEnvironment().supervisor().halt(failure);
    }
  }
}
