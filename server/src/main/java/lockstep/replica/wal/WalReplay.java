package lockstep.replica.wal;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.raft.EntryId;
import lockstep.raft.LogPrefix;
import lockstep.raft.Membership;
import lockstep.raft.RaftLog;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.NodeStorage;
import lockstep.storage.SnapshotStore;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Rebuilds the log index of every shard from the write-ahead log, at start-up. */
public final class WalReplay implements NodeStorage.ReplayVisitor {
  private static final int EVICTION_INTERVAL_ENTRIES = 64;
  private static final int EVICTION_THRESHOLD_BYTES = 256 << 10;
  private static final EntryId NO_ENTRY = new EntryId(0, 0);
  private static final Membership UNKNOWN_MEMBERSHIP = new Membership(List.of(), 0);

  private final Map<Integer, ShardReplay> shards = new HashMap<>();

  @Override
  public void visitRecord(long position, byte[] buffer, int offset, int length) {
    WalRecord record = WalRecord.CODEC.read(new WireReader(buffer, offset, length));
    shards.computeIfAbsent(record.shard(), shard -> new ShardReplay()).apply(record, position);
  }

  @Override
  public void discardRecords() {
    shards.clear();
  }

  public boolean isEmpty() {
    return shards.isEmpty();
  }

  /** Returns, by shard, the last entry that the visited records show to be committed. */
  public Map<Integer, EntryId> findLastCommits() {
    Map<Integer, EntryId> commits = new HashMap<>();
    shards.forEach((shard, replay) -> commits.put(shard, replay.findLastCommit()));
    return commits;
  }

  /** Joins each shard's log to its snapshot. Returns one element per shard of the cluster. */
  public List<RecoveredShard> finish(ClusterDescriptor descriptor, SnapshotStore snapshots)
      throws IOException {
    List<Integer> shardsWithSnapshot = snapshots.listShards();
    List<RecoveredShard> recovered = new ArrayList<>();
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      RecoveredShard found =
          finishShard(descriptor, shardsWithSnapshot.contains(shard) ? snapshots : null, shard);
      boolean hasData = shards.containsKey(shard) || found.snapshot() != null;
      boolean isSeeded = found.snapshot() != null && SeedSnapshot.isSeed(found.snapshot());
      if (found.identity() == null && hasData && !isSeeded) {
        throw new DamagedStorageException("shard " + shard + " has data but no vote record");
      }
      recovered.add(found);
    }
    shards.clear();
    return recovered;
  }

  /** {@code snapshots} is null if the shard has no snapshot. */
  public RecoveredShard finishShard(
      ClusterDescriptor descriptor, @Nullable SnapshotStore snapshots, int shard)
      throws IOException {
    SnapshotFormat.Header header = null;
    if (snapshots != null) {
      try (InputStream input = snapshots.open(shard)) {
        header = SnapshotFormat.readHeader(input);
      }
    }
    LogPrefix origin = new LogPrefix(0, 0, Placement.getInitialMembership(descriptor, shard));
    return shards.getOrDefault(shard, new ShardReplay()).finish(shard, origin, header);
  }

  private static final class ShardReplay {
    private WalRecord.@Nullable Identity identity;
    private long identityPosition;
    private long commitIndex;
    private EntryId recordedCommit = NO_ENTRY;
    private @Nullable RaftLog log;

    /** The entries of a sequence of copies whose last record has not been visited. */
    private @Nullable RaftLog copiedLog;

    void apply(WalRecord record, long position) {
      if (record instanceof WalRecord.Entry entry) {
        appendEntry(entry, position);
      } else if (record instanceof WalRecord.EntryCopy copy) {
        appendCopy(copy, position);
      } else if (record instanceof WalRecord.Reset reset) {
        log = new RaftLog(reset.prefix());
      } else if (record instanceof WalRecord.Commit commit) {
        recordedCommit = commit.entry();
        commitIndex = Math.max(commitIndex, recordedCommit.index());
      } else if (record instanceof WalRecord.Identity latest) {
        identity = latest;
        identityPosition = position;
        if (latest instanceof WalRecord.Tombstone) {
          log = null;
          commitIndex = 0;
          recordedCommit = NO_ENTRY;
        }
      }
    }

    private void appendEntry(WalRecord.Entry entry, long position) {
      if (log == null
          || entry.index() <= log.getBaseIndex()
          || entry.index() > log.getLastIndex() + 1) {
        // The earlier entries were in deleted segments; the snapshot must supply this base.
        log = createLogFrom(entry.index());
      } else if (entry.index() <= log.getLastIndex()) {
        log.truncate(entry.index());
      }
      log.append(entry.entry(), position);
      commitIndex = Math.max(commitIndex, entry.commitIndex());
      evictIfDue(log);
    }

    private void evictIfDue(RaftLog target) {
      if (target.getLastIndex() % EVICTION_INTERVAL_ENTRIES == 0
          || target.getCacheBytes() > EVICTION_THRESHOLD_BYTES) {
        target.evict(Math.min(commitIndex, target.getLastIndex()));
      }
    }

    private void appendCopy(WalRecord.EntryCopy copy, long position) {
      if (copiedLog == null || copy.isFirst() || copy.index() != copiedLog.getLastIndex() + 1) {
        copiedLog = createLogFrom(copy.index());
      }
      copiedLog.append(copy.entry(), position);
      evictIfDue(copiedLog);
      if (copy.isLast()) {
        log = copiedLog;
        copiedLog = null;
      }
    }

    private static RaftLog createLogFrom(long firstIndex) {
      return new RaftLog(new LogPrefix(firstIndex - 1, 0, UNKNOWN_MEMBERSHIP));
    }

    EntryId findLastCommit() {
      return log != null && commitIndex > log.getBaseIndex() && commitIndex <= log.getLastIndex()
          ? log.getEntryId(commitIndex)
          : recordedCommit;
    }

    RecoveredShard finish(int shard, LogPrefix origin, SnapshotFormat.@Nullable Header header)
        throws DamagedStorageException {
      LogPrefix snapshot = header == null ? null : header.prefix();
      List<EntryId> termStarts = header == null ? List.of() : header.termStarts();

      LogPrefix base = snapshot != null ? snapshot : origin;
      if (log != null && log.getBaseIndex() > base.index()) {
        throw new DamagedStorageException(
            "shard %d has a snapshot at index %d, but its log starts after index %d"
                .formatted(shard, base.index(), log.getBaseIndex()));
      }
      if (log != null
          && log.getBaseIndex() < base.index()
          && !log.contains(base.index(), base.term())) {
        log = null;
      }
      long lastIndex = log == null ? base.index() : log.getLastIndex();
      if (recordedCommit.index() > lastIndex) {
        throw new DamagedStorageException(
            "the snapshot of shard %d is missing or old: index %d was committed, but the files end at index %d"
                .formatted(shard, recordedCommit.index(), lastIndex));
      }
      if (log == null) {
        return new RecoveredShard(
            identity, identityPosition, base.index(), null, snapshot, termStarts);
      }
      log.rebase(base);
      log.restoreEarlierTerms(termStarts);
      log.markSynced(Long.MAX_VALUE);
      return new RecoveredShard(
          identity,
          identityPosition,
          Math.max(commitIndex, base.index()),
          log,
          snapshot,
          termStarts);
    }
  }
}
