package lockstep.recovery;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import lockstep.admin.AdminRequest;
import lockstep.admin.RecoveryRequest;
import lockstep.admin.client.AdminConnection;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterLayout;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.shard.state.ShardState;
import lockstep.wire.FormatVersion;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Creates a cluster with a new id from a backup. It exists only once every replica has its state.
 *
 * <p>It completes the transactions that had committed at the instant of the backup, drops the
 * others, and ends all sessions. It needs memory for one shard, the transactions in flight and the
 * moved keys. Replicas are placed by shard number, and nothing changes if those of a server would
 * exceed 125% of its {@code max-state-size}, would not fit on its disk, or would lose values of
 * topics to its budget.
 *
 * <p>A repeated restore leaves a cluster from the same file as it is, with a warning. {@code init}
 * and {@code dev} without {@code --restore} refuse servers that hold part of a restore.
 */
public final class ClusterRestore {
  private static final int CHUNK_BYTES = 1 << 20;
  private static final Duration STEP_TIMEOUT = Duration.ofSeconds(60);

  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterRestore.class);

  private ClusterRestore() {}

  /**
   * Restores to all the seed servers of {@code admin}, which must not belong to another cluster.
   */
  public static ClusterDescriptor restoreCluster(
      ClusterAdmin admin, BackupFile backup, ClusterLayout layout) throws IOException {
    if (admin.hasCluster()) {
      long clusterId = admin.getStatus().descriptor().clusterId();
      if (clusterId == deriveClusterId(clusterId, backup)) {
        LOGGER.warn(
            "The servers were already restored from {}, and keep their writes since then",
            backup.getPath());
        return admin.createCluster(layout);
      }
    }
    int shardCount = requireNonNullElse(layout.shardCount(), backup.shardCount());
    ClusterDescriptor planned =
        admin.planNewCluster(new ClusterLayout(shardCount, layout.replicaCount()));
    ClusterDescriptor descriptor =
        new ClusterDescriptor(
            deriveClusterId(planned.clusterId(), backup),
            planned.shardCount(),
            planned.replicaCount(),
            planned.founders(),
            planned.nodes(),
            planned.version());
    if (backup.version() > descriptor.version()) {
      throw new IOException(
          "the backup has format version %d, and a server supports at most version %d: upgrade the servers first"
              .formatted(backup.version(), descriptor.version()));
    }
    RestoredShards shards = new RestoredShards(backup, shardCount);
    List<RestoredSize> sizesByShard = shards.measureSizes();
    Map<Integer, AdminConnection> connections = new TreeMap<>();
    try {
      for (ClusterDescriptor.NodeDescriptor node : descriptor.nodes()) {
        AdminConnection connection = admin.connect(node.address());
        connections.put(node.nodeId(), connection);
        RestoredSize size = sumSizes(sizesByShard, descriptor, node.nodeId());
        connection
            .startStep(new RecoveryRequest.CheckCapacity(size.heapBytes()), STEP_TIMEOUT)
            .await();
        if (descriptor.version() >= FormatVersion.VERSION_5) {
          connection
              .startStep(size.createDiskCheck(backup.isAtTopicBudget()), STEP_TIMEOUT)
              .await();
        }
      }
      // In the order of node ids, like a creation, which the first server therefore refuses.
      for (AdminConnection connection : connections.values()) {
        connection.startStep(new RecoveryRequest.BeginRestore(descriptor), STEP_TIMEOUT).await();
      }
      shards.readShards(
          new Uploader(descriptor, connections, new Progress("Restored", shardCount)));
    } finally {
      connections.values().forEach(AdminConnection::close);
    }
    for (ClusterDescriptor.NodeDescriptor node : descriptor.nodes()) {
      admin.sendRequest(node.address(), new AdminRequest.CreateCluster(descriptor));
    }
    return descriptor;
  }

  /**
   * Replaces the low half of {@code randomId}, so that a repeated command recognizes its cluster.
   */
  private static long deriveClusterId(long randomId, BackupFile backup) {
    return (randomId & 0xFFFF_FFFF_0000_0000L) | Integer.toUnsignedLong(backup.fingerprint()) | 1;
  }

  private static RestoredSize sumSizes(
      List<RestoredSize> sizesByShard, ClusterDescriptor descriptor, int nodeId) {
    return IntStream.range(0, descriptor.shardCount())
        .filter(
            shard ->
                Placement.getInitialMembership(descriptor, shard).findMemberOnNode(nodeId) != null)
        .mapToObj(sizesByShard::get)
        .reduce(RestoredSize.ZERO, RestoredSize::addSize);
  }

  private record Uploader(
      ClusterDescriptor descriptor, Map<Integer, AdminConnection> connections, Progress progress)
      implements RestoredShards.Receiver {
    @Override
    public void acceptBlocks(int shard, List<byte[]> blocks) throws IOException {
      sendToReplicas(shard, new RecoveryRequest.UploadBlocks(shard, blocks));
      blocks.forEach(block -> progress.countBytes(block.length));
    }

    @Override
    public void acceptState(ShardState state) throws IOException {
      InputStream input = state.captureSnapshot().openStream();
      byte[] data;
      do {
        data = input.readNBytes(CHUNK_BYTES);
        sendToReplicas(state.shard, new RecoveryRequest.Upload(state.shard, data));
        progress.countBytes(data.length);
      } while (data.length > 0);
      progress.countShard();
    }

    private void sendToReplicas(int shard, RecoveryRequest upload) throws IOException {
      List<AdminConnection> replicas =
          Placement.getInitialMembership(descriptor, shard).members().stream()
              .map(member -> requireNonNull(connections.get(member.nodeId())))
              .toList();
      AdminConnection.runStep(replicas, connection -> upload, STEP_TIMEOUT);
    }
  }
}
