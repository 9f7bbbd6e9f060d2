package lockstep.replica.checkpoint;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;
import lockstep.raft.LogEntry;
import lockstep.raft.RaftHost;
import lockstep.raft.RaftLog;
import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.state.ReplicaState;
import lockstep.replica.wal.WalRecord;
import org.jspecify.annotations.Nullable;

/**
 * Appends the entries after a replica's snapshot to the write-ahead log again. No snapshot can
 * cover an uncommitted entry, or any entry of a suspended state, so their records would pin the
 * log.
 */
public final class TailCopier {
  private final int shard;
  private final RaftReplica raft;
  private final RaftLog log;
  private final RaftHost io;
  private final ReplicaState state;
  private final Checkpointer checkpointer;
  private final CommitRecorder commitRecorder;
  private final ReplicaContext context;

  private long firstIndex;
  private long copiedBytes;

  /** The positions of the copies from {@code firstIndex} on, until all of them are durable. */
  private LongArrayList positions = new LongArrayList();

  /** Whether {@code positions} has a complete sequence. */
  private boolean isAwaitingSync;

  /** The running pass over the entries of a suspended state, which may not fit in the heap. */
  private @Nullable TailReader reader;

  /** The first pass writes nothing, so that the disk space is checked before a copy. */
  private @Nullable TailReader measurement;

  public TailCopier(
      int shard,
      RaftReplica raft,
      RaftHost io,
      ReplicaState state,
      Checkpointer checkpointer,
      CommitRecorder commitRecorder,
      ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.io = io;
    this.state = state;
    this.checkpointer = checkpointer;
    this.commitRecorder = commitRecorder;
    this.context = context;
    log = raft.getLog();
  }

  /** Returns the size of the last copy, or 0 if the next checkpoint writes a snapshot instead. */
  public long getCopiedBytes() {
    boolean isRepeated =
        firstIndex
            > (state.isSuspended() ? checkpointer.getSnapshotIndex() : raft.getCommitIndex());
    return isRepeated ? copiedBytes : 0;
  }

  /** Returns the measured size of the entries after the snapshot of a suspended state, or 0. */
  public long getSuspendedBytes() {
    return measurement == null || !state.isSuspended() ? 0 : measurement.getReadBytes();
  }

  public boolean isBusy() {
    return reader != null || isAwaitingSync;
  }

  /** Copies the entries after the snapshot, which must be cached. */
  public void startCopy() {
    if (!isAwaitingSync) {
      startSequence(null);
      for (long index = firstIndex; index <= log.getLastIndex(); index++) {
        appendCopy(log.getCachedEntry(index));
      }
    }
  }

  /** Measures the entries after the snapshot of a suspended state or, after that, copies them. */
  public void startCopyFromDisk() {
    long snapshotIndex = checkpointer.getSnapshotIndex();
    if (!isBusy()
        && log.getLastIndex() > snapshotIndex
        && log.getSyncedIndex() == log.getLastIndex()) {
      startSequence(new TailReader(log, io, snapshotIndex));
      continueReading();
    }
  }

  /** Reads the next batch once the previous one is durable, which bounds the buffered records. */
  public void continueReading() {
    dropOutdatedReaders();
    TailReader current = reader;
    if (current != null
        && !current.isReading()
        && isSynced(context.getServices().wal().getSyncedPosition())) {
      current.readBatch(entries -> handleBatch(current, entries));
    }
  }

  /**
   * Moves the log to the copies if all are below {@code syncedPosition}; returns whether it did.
   */
  public boolean tryFinishCopy(long syncedPosition) {
    if (!isAwaitingSync || !isSynced(syncedPosition)) {
      return false;
    }
    log.advancePositions(firstIndex, positions.toLongArray());
    positions = new LongArrayList();
    isAwaitingSync = false;
    return true;
  }

  private boolean isSynced(long syncedPosition) {
    return positions.isEmpty() || positions.getLong(positions.size() - 1) < syncedPosition;
  }

  private void startSequence(@Nullable TailReader newReader) {
    reader = newReader;
    firstIndex = checkpointer.getSnapshotIndex() + 1;
    copiedBytes = 0;
    positions = new LongArrayList();
  }

  /** A sequence replaces the whole log, so it must stay incomplete if the log has changed. */
  private void dropOutdatedReaders() {
    if (!state.isSuspended()) {
      reader = null;
      measurement = null;
    } else if (reader != null && !reader.isCurrent(checkpointer.getSnapshotIndex())) {
      reader = null;
    }
  }

  private void handleBatch(TailReader source, List<LogEntry> entries) {
    dropOutdatedReaders();
    if (!source.equals(reader)) {
      return;
    }
    if (measurement != null) {
      entries.forEach(this::appendCopy);
      // A replay caches the copies that it does not know to be committed.
      commitRecorder.saveCommit();
    }
    if (isAwaitingSync) {
      // Includes the framing, which could otherwise make the next copy due on an idle node.
      copiedBytes = context.getServices().wal().getEndPosition() - positions.getLong(0);
    }
    if (source.isFinished()) {
      measurement = source;
      reader = null;
    }
    continueReading();
  }

  private void appendCopy(LogEntry entry) {
    long index = firstIndex + positions.size();
    boolean isLast = index == log.getLastIndex();
    copiedBytes += entry.getSizeBytes();
    positions.add(
        context
            .getBatch()
            .addRecord(new WalRecord.EntryCopy(shard, index, index == firstIndex, isLast, entry)));
    isAwaitingSync = isLast;
  }
}
