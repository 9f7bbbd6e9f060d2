package lockstep.replica.state;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import lockstep.invariant.Invariants;
import lockstep.memory.MemoryAccount;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.raft.LogEntry;
import lockstep.raft.Member;
import lockstep.raft.RaftLog;
import lockstep.replica.context.NodeServices;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.topic.ReplicaSegments;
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

  private final int shard;
  private final RaftLog log;
  private final ReplicaContext context;
  private final Runnable onLoaded;
  private final ReplicaSegments segments;

  private @Nullable EntryApplier applier;
  private @Nullable StateLoad runningLoad;

  /** Each state has its own, because a discarded one may still be applying entries. */
  private MemoryAccount cutMemory;

  private long appliedIndex;
  private volatile boolean mayLead = true;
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
    cutMemory = context.getServices().memory().openAccount(Use.FOLLOWER_SNAPSHOTS);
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
    // A leader counts its own cuts.
    cutMemory.setBytes(0);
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
    applier.limitCuts(
        cutMemory,
        context.getServices().memory().computeSnapshotLimitBytes(Use.FOLLOWER_SNAPSHOTS));
    return bytes;
  }

  /**
   * Makes the running load, if any, read the entries up to {@code commitIndex} from the WAL, so
   * that they can leave the cache. Returns the size of the entries that it has added.
   */
  public long extendLoad(long commitIndex) {
    long lastIndex = Math.min(commitIndex, log.getSyncedIndex());
    if (runningLoad == null
        || lastIndex <= appliedIndex
        || !runningLoad.tryAddEntries(log.getPositions(appliedIndex + 1, lastIndex + 1))) {
      return 0;
    }
    long bytes = 0;
    while (appliedIndex < lastIndex) {
      bytes += log.getCachedEntry(++appliedIndex).getSizeBytes();
    }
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
    cutMemory.close();
    cutMemory = context.getServices().memory().openAccount(Use.FOLLOWER_SNAPSHOTS);
    runningLoad = null;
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
    StateLoad load =
        new StateLoad(
            shard, snapshotIndex, positions, cachedEntries, segments, context.getServices());
    runningLoad = load;
    runLoadStep(load, getSerialExecutor(), load::start);
  }

  /**
   * A follower stores entries without its state, so a shard serves once its leader has loaded. When
   * all servers restart, each begins with the shards that need it as their leader, and of those
   * with the ones whose first voter it is.
   */
  private Executor getSerialExecutor() {
    NodeServices services = context.getServices();
    List<Member> voters = log.getMembership(log.getLastIndex()).getVoters();
    boolean isFirstVoter =
        !voters.isEmpty() && voters.get(0).nodeId() == services.directory().getOwnNodeId();
    return services.loads().getSerialExecutor(() -> (mayLead ? 2 : 0) + (isFirstVoter ? 1 : 0));
  }

  /**
   * Reports whether the shard has no leader, and nothing is known to keep this replica from
   * leading.
   */
  public void setMayLead(boolean newValue) {
    mayLead = newValue;
  }

  /** Returns the largest size that the state had during a load since the last call, or 0. */
  long takeLoadPeakHeapBytes() {
    long peakBytes = loadPeakHeapBytes;
    loadPeakHeapBytes = 0;
    return peakBytes;
  }

  private void runLoadStep(
      StateLoad load, Executor executor, ReplicaContext.IoTask<StateLoad.Progress> step) {
    long loadGeneration = generation;
    context.runInBackground(
        executor,
        step,
        progress -> {
          if (loadGeneration == generation) {
            continueLoad(load, progress);
          } else {
            load.releaseSlot();
          }
        });
  }

  private void continueLoad(StateLoad load, StateLoad.Progress progress) {
    Executor backgroundExecutor = context.getServices().environment().backgroundExecutor();
    switch (progress) {
      case NEEDS_REPLAY -> runLoadStep(load, backgroundExecutor, load::continueInSlot);
      case EXCEEDS_SLOT -> runLoadStep(load, getSerialExecutor(), load::runAlone);
      case EXCEEDS_HEAP -> suspend(load.getPeakHeapBytes());
      case OUTDATED -> {}
      case COMPLETE -> {
        StateMachine machine = load.getMachine();
        loadPeakHeapBytes = load.getPeakHeapBytes();
        applier = new EntryApplier(machine, machine.getStatistics(), backgroundExecutor);
        appliedIndex = load.getLastIndex();
        runningLoad = null;
        machine.preloadBundles();
        onLoaded.run();
      }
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
