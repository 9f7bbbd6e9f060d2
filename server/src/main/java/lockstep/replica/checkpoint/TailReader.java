package lockstep.replica.checkpoint;

import java.util.List;
import java.util.function.Consumer;
import lockstep.raft.LogEntry;
import lockstep.raft.RaftHost;
import lockstep.raft.RaftLog;

/** Reads the synced entries after a snapshot from the write-ahead log, one batch at a time. */
final class TailReader {
  private static final int MAX_BATCH_ENTRY_COUNT = 16_384;

  private final RaftLog log;
  private final RaftHost io;
  private final long snapshotIndex;
  private final long lastIndex;
  private final long lastPosition;
  private long nextIndex;
  private long readBytes;
  private boolean isReading;

  /** {@code log} must have an entry after {@code snapshotIndex}. */
  TailReader(RaftLog log, RaftHost io, long snapshotIndex) {
    this.log = log;
    this.io = io;
    this.snapshotIndex = snapshotIndex;
    nextIndex = snapshotIndex + 1;
    lastIndex = log.getLastIndex();
    lastPosition = log.getPosition(lastIndex);
  }

  /** Returns whether the log and the snapshot are unchanged since this reader was created. */
  boolean isCurrent(long currentSnapshotIndex) {
    return currentSnapshotIndex == snapshotIndex
        && log.getLastIndex() == lastIndex
        && log.getPosition(lastIndex) == lastPosition;
  }

  boolean isReading() {
    return isReading;
  }

  boolean isFinished() {
    return nextIndex > lastIndex;
  }

  long getReadBytes() {
    return readBytes;
  }

  /** Reads off the loop, then calls {@code onBatch} on it. */
  void readBatch(Consumer<List<LogEntry>> onBatch) {
    isReading = true;
    io.loadEntries(
        log.getPositions(nextIndex, Math.min(nextIndex + MAX_BATCH_ENTRY_COUNT, lastIndex + 1)),
        entries -> {
          isReading = false;
          nextIndex += entries.size();
          readBytes += entries.stream().mapToLong(LogEntry::getSizeBytes).sum();
          onBatch.accept(entries);
        });
  }
}
