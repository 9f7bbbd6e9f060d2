package lockstep.replica.state;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import lockstep.invariant.Invariants;
import lockstep.memory.MemoryBudget;
import lockstep.raft.LogEntry;
import lockstep.raft.RaftLog;
import lockstep.replica.context.NodeServices;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.topic.ReplicaSegments;
import lockstep.replica.wal.SnapshotFormat;
import lockstep.replica.wal.WalRecord;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.storage.DamagedStorageException;
import lockstep.storage.WriteAheadLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A replica's state machine and how much of the log it reflects. There is no undo: when applied
 * entries are truncated, the state is loaded again, off the loop, from the snapshot and the log.
 */
public final class ReplicaState {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaState.class);

  /** A suspended state is loaded again once it fits with this fraction of the ceiling to spare. */
  private static final int RESUME_MARGIN_DIVISOR = 16;

  /** A load that needs more than this fraction of the state's memory must run alone. */
  private static final int LARGE_LOAD_DIVISOR = 16;

  /** The heap that one byte of a snapshot can take, as in a channel of small values. */
  private static final int MAX_HEAP_BYTES_PER_BYTE = 16;

  /** {@code machine} is null if the load was given up at its limit of memory. */
  private record Loaded(@Nullable StateMachine machine, long peakHeapBytes) {}

  private final int shard;
  private final RaftLog log;
  private final ReplicaContext context;
  private final Runnable onLoaded;
  private final ReplicaSegments segments;

  private @Nullable EntryApplier applier;
  private long appliedIndex;
  private long generation;
  private long loadPeakHeapBytes;

  /** The heap that the state needs at least, if it is suspended, and otherwise 0. */
  private long requiredHeapBytes;

  public ReplicaState(int shard, RaftLog log, ReplicaContext context, Runnable onLoaded) {
    this.shard = shard;
    this.log = log;
    this.context = context;
    this.onLoaded = onLoaded;
    segments = new ReplicaSegments(shard, context);
  }

  public boolean isLoaded() {
    return applier != null;
  }

  /** Returns the state machine at the applied index, or null while it is being loaded. */
  public @Nullable StateMachine acquireMachine() {
    return applier == null ? null : applier.acquireMachine();
  }

  /** See {@link EntryApplier#requestStatistics}. */
  void requestStatistics() {
    if (applier != null) {
      applier.requestStatistics();
    }
  }

  /** Returns the latest measurement of the state, or null while it is being loaded. */
  @Nullable ShardStatistics getStatistics() {
    return applier == null ? null : applier.getStatistics();
  }

  /**
   * Returns the last index that is applied or queued for it; while loading, the index that the load
   * will reach.
   */
  public long getAppliedIndex() {
    return appliedIndex;
  }

  /** Records that the leader has applied the commands of entry {@code index} as it made them. */
  public void markApplied(long index) {
    Invariants.check(
        index == appliedIndex + 1,
        "entry %d does not follow applied entry %d",
        index,
        appliedIndex);
    appliedIndex = index;
  }

  /**
   * Queues cached entries up to {@code index} for application, stopping after about {@code
   * maxBytes}, and returns their size.
   */
  public long applyThrough(long index, long maxBytes) {
    if (applier == null || appliedIndex >= index) {
      return 0;
    }
    long firstIndex = appliedIndex + 1;
    List<LogEntry> entries = new ArrayList<>();
    long bytes = 0;
    while (appliedIndex < index && bytes < maxBytes) {
      LogEntry entry = log.getCachedEntry(++appliedIndex);
      entries.add(entry);
      bytes += entry.getSizeBytes();
    }
    applier.addEntries(firstIndex, entries, bytes);
    return bytes;
  }

  public ReplicaSegments getSegments() {
    return segments;
  }

  /**
   * Passes the new blocks of topics to {@link #getSegments}. No entry after {@code index} is
   * applied.
   */
  public void collectBlocks(long index) {
    if (applier != null) {
      segments.addBlocks(applier.takeSealedBlocks(), index);
    }
  }

  /** Drops the state, and the result of any load in progress. */
  public void discard() {
    segments.dropUncommittedBlocks();
    applier = null;
    generation++;
    requiredHeapBytes = 0;
  }

  /** Drops the state until the server has room for {@code heapBytes}. */
  public void suspend(long heapBytes) {
    LOGGER.warn(
        "shard {}: this replica is unloaded, because the heap has no room for its {} MiB or more; enlarge the heap, or add a node",
        shard,
        heapBytes >> 20);
    discard();
    requiredHeapBytes = heapBytes;
  }

  public boolean isSuspended() {
    return requiredHeapBytes > 0;
  }

  public boolean canResume() {
    MemoryBudget memory = context.getServices().memory();
    return isSuspended()
        && requiredHeapBytes + memory.getStateCeilingBytes() / RESUME_MARGIN_DIVISOR
            < memory.getLoadableBytes();
  }

  /** Loads the state up to the first cached entry; all entries before that are committed. */
  public void reload(long snapshotIndex) {
    reloadThrough(snapshotIndex, 0);
  }

  /**
   * Also applies the cached entries up to {@code commitIndex}, which may free much of the state.
   */
  public void reloadThrough(long snapshotIndex, long commitIndex) {
    discard();
    appliedIndex = Math.max(snapshotIndex, log.getFirstCachedIndex() - 1);
    long[] positions = log.getPositions(snapshotIndex + 1, appliedIndex + 1);
    List<LogEntry> cachedEntries = new ArrayList<>();
    while (appliedIndex < Math.min(commitIndex, log.getLastIndex())) {
      cachedEntries.add(log.getCachedEntry(++appliedIndex));
    }
    long maxStateBytes =
        context.getServices().memory().getPool(MemoryBudget.Use.STATE).getLimitBytes();
    startLoad(
        context.getServices().environment().backgroundExecutor(),
        snapshotIndex,
        positions,
        cachedEntries,
        maxStateBytes / LARGE_LOAD_DIVISOR);
  }

  /** Returns the largest size that the state had during a load since the last call, or 0. */
  long takeLoadPeakHeapBytes() {
    long peakBytes = loadPeakHeapBytes;
    loadPeakHeapBytes = 0;
    return peakBytes;
  }

  /** The past peaks of several shards may not fit in the heap together, so large loads queue. */
  private void startLoad(
      Executor executor,
      long snapshotIndex,
      long[] positions,
      List<LogEntry> cachedEntries,
      long maxHeapBytes) {
    long loadGeneration = generation;
    context.runInBackground(
        executor,
        () -> loadState(snapshotIndex, positions, cachedEntries, maxHeapBytes),
        result -> {
          if (loadGeneration != generation || result.isEmpty()) {
            return;
          }
          StateMachine machine = result.get().machine();
          if (machine == null && maxHeapBytes == Long.MAX_VALUE) {
            suspend(result.get().peakHeapBytes());
            return;
          } else if (machine == null) {
            startLoad(
                context.getServices().largeLoadExecutor(),
                snapshotIndex,
                positions,
                cachedEntries,
                Long.MAX_VALUE);
            return;
          }
          loadPeakHeapBytes = result.get().peakHeapBytes();
          applier =
              new EntryApplier(
                  machine,
                  machine.getStatistics(),
                  context.getServices().environment().backgroundExecutor());
          appliedIndex = snapshotIndex + positions.length + cachedEntries.size();
          machine.preloadBundles();
          onLoaded.run();
        });
  }

  /**
   * Returns nothing if a newer snapshot has replaced the one at {@code snapshotIndex}, or has freed
   * the entries after it. Whoever published that snapshot reloads.
   */
  private Optional<Loaded> loadState(
      long snapshotIndex, long[] positions, List<LogEntry> cachedEntries, long maxHeapBytes)
      throws IOException {
    NodeServices services = context.getServices();
    int shardCount = services.directory().getDescriptor().shardCount();
    LoadLimit limit = new LoadLimit(services.memory());
    try {
      StateMachine loaded;
      if (snapshotIndex == 0) {
        loaded = services.stateMachineFactory().createEmpty(shard, shardCount);
      } else if (maxHeapBytes != Long.MAX_VALUE
          && isSnapshotLongerThan(maxHeapBytes / MAX_HEAP_BYTES_PER_BYTE)) {
        return Optional.of(new Loaded(null, 0));
      } else {
        try (InputStream input = services.snapshots().open(shard)) {
          SnapshotFormat.Header header = SnapshotFormat.readHeader(input);
          if (header.prefix().index() != snapshotIndex) {
            return Optional.empty();
          }
          segments.handleLoaded(header.manifest());
          loaded =
              services.stateMachineFactory().restore(shard, shardCount, limit.limitStream(input));
          // Verifies the end of the file now, and not only when a peer depends on this copy.
          input.transferTo(OutputStream.nullOutputStream());
        }
      }
      long peakBytes = loaded.getStatistics().estimateHeapBytes();
      long unmeasuredBytes = 0;
      for (int offset = 0; offset < positions.length + cachedEntries.size(); offset++) {
        limit.checkSize(peakBytes);
        if (peakBytes > maxHeapBytes) {
          return Optional.of(new Loaded(null, peakBytes));
        }
        LogEntry entry =
            offset < positions.length
                ? readEntry(services.wal(), positions[offset])
                : cachedEntries.get(offset - positions.length);
        EntryApplier.applyEntry(loaded, snapshotIndex + 1 + offset, entry);
        segments.writeReplayedBlocks(loaded.takeSealedBlocks());
        unmeasuredBytes += entry.getSizeBytes();
        if (unmeasuredBytes > StateSizeEstimate.LOG_BYTES_PER_ESTIMATE) {
          unmeasuredBytes = 0;
          peakBytes = Math.max(peakBytes, loaded.getStatistics().estimateHeapBytes());
        }
      }
      return Optional.of(new Loaded(loaded, peakBytes));
    } catch (LoadLimit.ExceededException e) {
      return Optional.of(new Loaded(null, e.requiredBytes));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    }
  }

  private boolean isSnapshotLongerThan(long byteCount) throws IOException {
    try (InputStream input = context.getServices().snapshots().open(shard)) {
      input.skipNBytes(byteCount + 1);
      return true;
    } catch (EOFException e) {
      return false;
    }
  }

  public static LogEntry readEntry(WriteAheadLog wal, long position) throws IOException {
    return decodeEntry(wal.read(position), position);
  }

  public static LogEntry decodeEntry(byte[] bytes, long position) throws IOException {
    WalRecord record = WalRecord.CODEC.decode(bytes);
    if (record instanceof WalRecord.Entry original) {
      return original.entry();
    } else if (record instanceof WalRecord.EntryCopy copy) {
      return copy.entry();
    }
    throw new DamagedStorageException("the record at position " + position + " is not an entry");
  }
}
