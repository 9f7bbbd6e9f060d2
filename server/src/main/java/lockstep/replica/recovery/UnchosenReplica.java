package lockstep.replica.recovery;

import java.io.IOException;
import lockstep.cluster.ClusterDescriptor;
import lockstep.replica.context.NodeServices;
import lockstep.replica.topic.SegmentStreams;
import lockstep.shard.StateMachine;
import lockstep.storage.BackupArchive;
import lockstep.storage.SegmentFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The state, after its last log entry, of a replica that a forced recovery did not choose. */
public record UnchosenReplica(
    int shard, long replicaId, long lastIndex, StateMachine machine, SegmentFiles files) {
  private static final Logger LOGGER = LoggerFactory.getLogger(UnchosenReplica.class);

  /** Writes a backup in which all other shards are empty, unless the log is empty. Blocks. */
  public void writeBackup(NodeServices services) throws IOException {
    if (lastIndex == 0) {
      return;
    }
    LOGGER.warn(
        "shard {}: `force` did not choose replica {}; saving it as unchosen-shard-{}-*.backup",
        shard,
        replicaId,
        shard);
    SegmentStreams.RangeReader reader =
        SegmentStreams.createFillingReader(
            files,
            SegmentStreams.dropDamagedBlocks(
                shard, machine, files, services.directory().getDescriptor().version()));
    services
        .unchosenFiles()
        .writeReplica(
            shard,
            services.directory().getOwnIncarnation(),
            replicaId,
            archive -> writeShards(archive, reader, services));
  }

  private void writeShards(
      BackupArchive archive, SegmentStreams.RangeReader reader, NodeServices services)
      throws IOException {
    ClusterDescriptor descriptor = services.directory().getDescriptor();
    int shardCount = descriptor.shardCount();
    archive.writeManifest(
        descriptor.clusterId(), shardCount, "log index " + lastIndex + " of shard " + shard);
    for (int next = 0; next < shardCount; next++) {
      archive.startShard(next);
      StateMachine state =
          next == shard ? machine : services.stateMachineFactory().createEmpty(next, shardCount);
      SegmentStreams.openBackupStream(state.captureSnapshot(), reader).transferTo(archive);
    }
  }
}
