package lockstep.replica.recovery;

import java.io.IOException;
import java.util.List;
import lockstep.raft.Membership;
import lockstep.replica.context.NodeServices;
import lockstep.replica.topic.SegmentStreams;
import lockstep.replica.wal.SeedSnapshot;
import lockstep.shard.StateMachine;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SnapshotStore;
import lockstep.storage.TopicBlock;
import org.jspecify.annotations.Nullable;

/**
 * The state from which a forced recovery continues a shard.
 *
 * @param files the segments of its topics, or null if no copy of the shard survives
 * @param isOwnCopy whether those are the files of the node's replica, and not of a quarantine
 */
public record ForcedState(StateMachine machine, @Nullable SegmentFiles files, boolean isOwnCopy) {
  /** Publishes the first snapshot of {@code epoch}, after the segments that it lists. Blocks. */
  public void publishSeed(int shard, int epoch, Membership membership, NodeServices services)
      throws IOException {
    SegmentFiles ownFiles =
        files != null && isOwnCopy
            ? files
            : services.segments().openShard(shard, () -> SegmentManifest.EMPTY);
    if (files == null) {
      machine.markStateLost();
    } else if (!isOwnCopy) {
      ownFiles.linkSegments(files);
    }
    ownFiles.queueBlocks(machine.takeSealedBlocks());
    List<TopicBlock> fillers =
        SegmentStreams.dropDamagedBlocks(
            shard, machine, ownFiles, services.directory().getDescriptor().version());
    machine.startEpoch(epoch);
    StateMachine.Snapshot snapshot = machine.captureSnapshot();
    ownFiles.syncManifest(snapshot.getManifest());
    SnapshotStore.Writer writer =
        SeedSnapshot.createWriter(
            services.snapshots(), shard, epoch, membership, snapshot.getManifest());
    snapshot.writeTo(writer.getOutput());
    writer.publish();
    // After a crash before this write, the server reports the blocks as lost again.
    ownFiles.queueBlocks(fillers);
    ownFiles.syncManifest(snapshot.getManifest());
  }
}
