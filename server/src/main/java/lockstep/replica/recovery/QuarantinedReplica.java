package lockstep.replica.recovery;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Lineage;
import lockstep.cluster.Placement;
import lockstep.cluster.Route;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.RaftLog;
import lockstep.replica.state.EntryApplier;
import lockstep.replica.state.ReplicaState;
import lockstep.replica.wal.RecoveredShard;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.WalRecord;
import lockstep.replica.wal.WalReplay;
import lockstep.shard.StateMachine;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.Disk;
import lockstep.storage.InactiveStorage;
import lockstep.storage.NodeStorage;
import lockstep.storage.SegmentFiles;
import lockstep.storage.SegmentManifest;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a discarded incarnation of the data directory holds of one shard. Its methods block. */
public record QuarantinedReplica(InactiveStorage storage, int shard, LogPrefix base, RaftLog log) {
  private static final Logger LOGGER = LoggerFactory.getLogger(QuarantinedReplica.class);

  /** Returns the replicas of {@code storage} whose log, as far as it is intact, fits a snapshot. */
  public static List<QuarantinedReplica> readAll(
      InactiveStorage storage, ClusterDescriptor descriptor) throws IOException {
    WalReplay replay = new WalReplay();
    storage.replayIntactRecords(replay);
    List<Integer> shardsWithSnapshot = storage.getSnapshots().listShards();
    List<QuarantinedReplica> replicas = new ArrayList<>();
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      try {
        RecoveredShard recovered =
            replay.finishShard(
                descriptor,
                shardsWithSnapshot.contains(shard) ? storage.getSnapshots() : null,
                shard);
        LogPrefix base =
            Objects.requireNonNullElse(
                recovered.snapshot(),
                new LogPrefix(0, 0, Placement.getInitialMembership(descriptor, shard)));
        RaftLog log = Objects.requireNonNullElse(recovered.log(), new RaftLog(base));
        if (recovered.snapshot() != null) {
          try (InputStream input = storage.getSnapshots().open(shard)) {
            input.transferTo(OutputStream.nullOutputStream());
          }
        }
        if (!(recovered.identity() instanceof WalRecord.Tombstone) && log.getLastIndex() > 0) {
          replicas.add(new QuarantinedReplica(storage, shard, base, log));
        }
      } catch (DamagedStorageException damage) {
        LOGGER.warn("shard {}: a quarantined copy is unusable: {}", shard, damage.getMessage());
      }
    }
    return replicas;
  }

  /** Returns, by shard, the last entry that a quarantine on {@code disk} records as committed. */
  public static Map<Integer, EntryId> readLastCommits(Disk disk) throws IOException {
    Map<Integer, EntryId> commits = new TreeMap<>();
    BiConsumer<Integer, EntryId> mergeCommit =
        (shard, commit) -> commits.merge(shard, commit, BinaryOperator.maxBy(EntryId::compareTo));
    for (InactiveStorage storage : InactiveStorage.openQuarantines(disk)) {
      try (storage) {
        for (WalReplay replay : replayAllValidRecords(storage)) {
          replay.findLastCommits().forEach(mergeCommit);
        }
        readSnapshotPrefixes(storage)
            .forEach((shard, prefix) -> mergeCommit.accept(shard, prefix.getLastEntryId()));
      }
    }
    return Map.copyOf(commits);
  }

  /**
   * Returns whether a snapshot in a quarantine on {@code disk} has another group than its route.
   */
  public static boolean hasOtherGroup(Disk disk, List<Route> routes) throws IOException {
    boolean hasOtherGroup = false;
    for (InactiveStorage storage : InactiveStorage.openQuarantines(disk)) {
      try (storage) {
        Map<Integer, LogPrefix> prefixes = readSnapshotPrefixes(storage);
        for (Route route : routes) {
          LogPrefix prefix = prefixes.get(route.shard());
          hasOtherGroup |=
              prefix != null
                  && Lineage.getGroupId(prefix.membership()) != route.getLineage().groupId();
        }
      }
    }
    return hasOtherGroup;
  }

  /** Returns one replay of an intact WAL, and one more for each fragment of a damaged WAL. */
  private static List<WalReplay> replayAllValidRecords(InactiveStorage storage) throws IOException {
    List<WalReplay> replays = new ArrayList<>();
    Supplier<NodeStorage.ReplayVisitor> addReplay =
        () -> {
          WalReplay replay = new WalReplay();
          replays.add(replay);
          return replay;
        };
    try {
      storage.replayRecords(addReplay.get());
    } catch (DamagedStorageException damage) {
      LOGGER.warn("Reading the valid pages of a quarantined WAL: {}", damage.getMessage());
      storage.replayFragments(addReplay);
    }
    return replays;
  }

  private static Map<Integer, LogPrefix> readSnapshotPrefixes(InactiveStorage storage)
      throws IOException {
    Map<Integer, LogPrefix> prefixes = new TreeMap<>();
    for (int shard : storage.getSnapshots().listShards()) {
      try (InputStream input = storage.getSnapshots().open(shard)) {
        prefixes.put(shard, SnapshotFormat.readHeader(input).prefix());
      } catch (DamagedStorageException damage) {
        LOGGER.warn("shard {}: a quarantined snapshot is unusable: {}", shard, damage.getMessage());
      }
    }
    return prefixes;
  }

  /** Returns the {@link ForkDetector#getHistoryId} of the whole log. */
  public long computeHistoryId() {
    return ForkDetector.computeHistoryId(log, log.getLastIndex());
  }

  /** Returns the state after the last entry, committed or not. */
  public ForcedState loadState(StateMachineFactory factory, int shardCount) throws IOException {
    StateMachine machine = factory.createEmpty(shard, shardCount);
    if (base.index() > 0) {
      try (InputStream input = storage.getSnapshots().open(shard)) {
        SnapshotFormat.readHeader(input);
        machine = factory.restore(shard, shardCount, input);
      }
    }
    long[] positions = log.getPositions(base.index() + 1, log.getLastIndex() + 1);
    for (int offset = 0; offset < positions.length; offset++) {
      EntryApplier.applyEntry(
          machine,
          base.index() + 1 + offset,
          ReplicaState.decodeEntry(storage.readRecord(positions[offset]), positions[offset]));
    }
    return new ForcedState(machine, openSegments(), /* isOwnCopy= */ false);
  }

  /** Returns the segments that the snapshot lists. The log has the later blocks. */
  public SegmentFiles openSegments() {
    return storage.openQuarantinedSegments(
        shard,
        () ->
            base.index() == 0
                ? SegmentManifest.EMPTY
                : SnapshotFormat.readManifest(storage.getSnapshots(), shard));
  }
}
