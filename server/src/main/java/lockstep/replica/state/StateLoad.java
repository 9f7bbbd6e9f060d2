package lockstep.replica.state;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.List;
import lockstep.memory.LoadScheduler;
import lockstep.raft.LogEntry;
import lockstep.replica.context.NodeServices;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.shard.StateMachine;
import org.jspecify.annotations.Nullable;

/** Builds a replica's state from its snapshot and log. Its steps block, and run one at a time. */
final class StateLoad {
  /** The result of a step. */
  enum Progress {
    /**
     * The load has a slot of the {@link LoadScheduler}, and {@link #continueInSlot} must follow.
     */
    NEEDS_REPLAY,
    COMPLETE,
    /** The state has outgrown its slot, and {@link #runAlone} can start again. */
    EXCEEDS_SLOT,
    /** The server has no room for {@link #getPeakHeapBytes}. */
    EXCEEDS_HEAP,
    /**
     * A newer snapshot has replaced this one, or has freed the entries after it. Whoever published
     * that snapshot reloads.
     */
    OUTDATED
  }

  private interface Step {
    Progress run() throws IOException;
  }

  private final int shard;
  private final long snapshotIndex;
  private final long[] positions;
  private final List<LogEntry> cachedEntries;
  private final ReplicaSegments segments;
  private final NodeServices services;
  private final LoadLimit limit;

  /** The WAL positions of the entries from {@link #tryAddEntries}. Guarded by this object. */
  private final LongArrayList addedPositions = new LongArrayList();

  /** Whether the replay has applied its last entry. Guarded by this object. */
  private boolean isReplayComplete;

  private @Nullable StateMachine machine;
  private LoadScheduler.@Nullable Slot slot;
  private long peakHeapBytes;

  /** The entries after the snapshot are those at the WAL's {@code positions}, then the cached. */
  StateLoad(
      int shard,
      long snapshotIndex,
      long[] positions,
      List<LogEntry> cachedEntries,
      ReplicaSegments segments,
      NodeServices services) {
    this.shard = shard;
    this.snapshotIndex = snapshotIndex;
    this.positions = positions;
    this.cachedEntries = cachedEntries;
    this.segments = segments;
    this.services = services;
    limit = new LoadLimit(services.memory());
  }

  StateMachine getMachine() {
    return requireNonNull(machine);
  }

  synchronized long getLastIndex() {
    return snapshotIndex + positions.length + cachedEntries.size() + addedPositions.size();
  }

  /**
   * Adds the entries after {@link #getLastIndex}, unless the replay is complete. Any thread may
   * call it during a step.
   */
  synchronized boolean tryAddEntries(long[] entryPositions) {
    if (!isReplayComplete) {
      addedPositions.addElements(addedPositions.size(), entryPositions);
    }
    return !isReplayComplete;
  }

  /** Completes the replay if {@code appliedIndex} is the last index, and returns whether it did. */
  private synchronized boolean tryCompleteReplay(long appliedIndex) {
    isReplayComplete = appliedIndex == getLastIndex();
    return isReplayComplete;
  }

  private synchronized long getAddedPosition(int offset) {
    return addedPositions.getLong(offset);
  }

  /** Returns the entry with the index {@code snapshotIndex + 1 + offset}. */
  private LogEntry readEntry(int offset) throws IOException {
    int cachedOffset = offset - positions.length;
    int addedOffset = cachedOffset - cachedEntries.size();
    if (cachedOffset >= 0 && addedOffset < 0) {
      return cachedEntries.get(cachedOffset);
    }
    long position = cachedOffset < 0 ? positions[offset] : getAddedPosition(addedOffset);
    return ReplicaState.readEntry(services.wal(), position);
  }

  long getPeakHeapBytes() {
    return peakHeapBytes;
  }

  /**
   * Reads the snapshot, whose size in the heap is unknown until then, so call it on the serial
   * executor. It also replays the log there if no slot is free.
   */
  Progress start() throws IOException {
    return runStep(
        () -> {
          if (!readSnapshot()) {
            return Progress.OUTDATED;
          }
          slot = services.loads().tryTakeSlot(peakHeapBytes);
          return slot == null ? replayLog() : Progress.NEEDS_REPLAY;
        });
  }

  Progress continueInSlot() throws IOException {
    try {
      return runStep(this::replayLog);
    } finally {
      releaseSlot();
    }
  }

  /** Call it on the serial executor. */
  Progress runAlone() throws IOException {
    return runStep(() -> readSnapshot() ? replayLog() : Progress.OUTDATED);
  }

  void releaseSlot() {
    if (slot != null) {
      slot.release();
      slot = null;
    }
  }

  private Progress runStep(Step step) throws IOException {
    try {
      return step.run();
    } catch (LoadLimit.ExceededException e) {
      peakHeapBytes = e.requiredBytes;
      return Progress.EXCEEDS_HEAP;
    } catch (NoSuchFileException e) {
      return Progress.OUTDATED;
    }
  }

  private boolean readSnapshot() throws IOException {
    int shardCount = services.directory().getDescriptor().shardCount();
    if (snapshotIndex == 0) {
      machine = services.stateMachineFactory().createEmpty(shard, shardCount);
    } else {
      try (InputStream input = services.snapshots().open(shard)) {
        SnapshotFormat.Header header = SnapshotFormat.readHeader(input);
        if (header.prefix().index() != snapshotIndex) {
          return false;
        }
        segments.handleLoaded(header.manifest());
        machine =
            services.stateMachineFactory().restore(shard, shardCount, limit.limitStream(input));
        // Verifies the end of the file now, and not only when a peer depends on this copy.
        input.transferTo(OutputStream.nullOutputStream());
      }
    }
    peakHeapBytes = machine.getStatistics().estimateHeapBytes();
    return true;
  }

  private Progress replayLog() throws IOException {
    StateMachine loaded = getMachine();
    long unmeasuredBytes = 0;
    for (int offset = 0; !tryCompleteReplay(snapshotIndex + offset); offset++) {
      limit.checkSize(peakHeapBytes);
      LogEntry entry = readEntry(offset);
      EntryApplier.applyEntry(loaded, snapshotIndex + 1 + offset, entry);
      segments.writeReplayedBlocks(loaded.takeSealedBlocks());
      unmeasuredBytes += entry.getSizeBytes();
      if (unmeasuredBytes > StateSizeEstimate.LOG_BYTES_PER_ESTIMATE) {
        unmeasuredBytes = 0;
        peakHeapBytes = Math.max(peakHeapBytes, loaded.getStatistics().estimateHeapBytes());
        if (slot != null && !slot.tryGrow(peakHeapBytes)) {
          machine = null;
          return Progress.EXCEEDS_SLOT;
        }
      }
    }
    return Progress.COMPLETE;
  }
}
