package lockstep.replica.wal;

import java.io.IOException;
import java.util.List;
import lockstep.cluster.Route;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.shard.link.Epochs;
import lockstep.storage.SegmentManifest;
import lockstep.storage.SnapshotStore;
import org.jspecify.annotations.Nullable;

/**
 * The snapshot from which a restore or a forced recovery starts a new Raft group. Publishing it is
 * the commit point: a node that finds one becomes the replica that it names, whatever the WAL says.
 */
public final class SeedSnapshot {
  private SeedSnapshot() {}

  /**
   * Starts the seed of {@code epoch}. The caller writes the shard's state and publishes it, once
   * the files of {@code manifest} are durable.
   */
  public static SnapshotStore.Writer createWriter(
      SnapshotStore snapshots,
      int shard,
      int epoch,
      Membership membership,
      SegmentManifest manifest)
      throws IOException {
    SnapshotStore.Writer writer = snapshots.create(shard);
    SnapshotFormat.writeHeader(
        writer.getOutput(),
        new SnapshotFormat.Header(createPrefix(epoch, membership), List.of(), manifest));
    return writer;
  }

  public static LogPrefix createPrefix(int epoch, Membership membership) {
    return new LogPrefix(Epochs.getBase(epoch) + 1, Epochs.getBase(epoch), membership);
  }

  /** No leader has the first term of an epoch, so no other snapshot ends in it. */
  public static boolean isSeed(LogPrefix prefix) {
    return Epochs.isBase(prefix.term());
  }

  /**
   * Returns a route that outranks those of earlier epochs, or null if {@code recovered} is in epoch
   * 0. It makes a replica of an earlier epoch stop, even before this one has a leader.
   */
  public static @Nullable Route findEpochRoute(int shard, RecoveredShard recovered) {
    LogPrefix snapshot = recovered.snapshot();
    int epoch = snapshot == null ? 0 : Epochs.getEpoch(snapshot.term());
    return snapshot == null || epoch == 0
        ? null
        : new Route(shard, Epochs.getBase(epoch), 0, null, snapshot.membership());
  }
}
