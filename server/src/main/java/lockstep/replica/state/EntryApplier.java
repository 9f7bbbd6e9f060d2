package lockstep.replica.state;

import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.memory.MemoryAccount;
import lockstep.raft.LogEntry;
import lockstep.shard.ShardStatistics;
import lockstep.shard.StateMachine;
import lockstep.storage.TopicBlock;

/**
 * Applies entries to one state machine in order, off the event loop where that is worth a wake-up.
 * Nothing waits for a follower's state, whereas every request waits for the loop. Only the loop may
 * call these methods.
 */
public final class EntryApplier {
  /** Smaller batches cost less to apply than to hand over. */
  private static final long MIN_BACKGROUND_BYTES = 1024;

  /** Queued size above which the loop applies batches too. */
  private static final long MAX_QUEUED_BYTES = 256 * 1024;

  private record Batch(long firstIndex, List<LogEntry> entries, long bytes, Runnable onApplied) {}

  private final StateMachine machine;
  private final Executor backgroundExecutor;

  /** A batch leaves the queue only after it has been applied. */
  private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();

  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicBoolean isScheduled = new AtomicBoolean();

  /** Guarded by this object's monitor. It stays true if applying a batch throws. */
  private boolean isBatchIncomplete;

  private volatile ShardStatistics statistics;

  /** {@code statistics} are those of {@code machine}. */
  EntryApplier(StateMachine machine, ShardStatistics statistics, Executor backgroundExecutor) {
    this.machine = machine;
    this.statistics = statistics;
    this.backgroundExecutor = backgroundExecutor;
  }

  /** Queues {@code entries}, which start at {@code firstIndex} and have {@code bytes} in all. */
  void addEntries(long firstIndex, List<LogEntry> entries, long bytes) {
    while (queuedBytes.get() > MAX_QUEUED_BYTES) {
      applyNextBatch();
    }
    addBatch(new Batch(firstIndex, entries, bytes, () -> {}));
  }

  /** Updates {@link #getStatistics}: at once if no entry is queued, and otherwise after them. */
  void requestStatistics() {
    runAfterEntries(() -> statistics = machine.getStatistics());
  }

  /** Runs {@link StateMachine#limitCuts}, at the same time as {@link #requestStatistics} would. */
  void limitCuts(MemoryAccount account, long limitBytes) {
    runAfterEntries(() -> machine.limitCuts(account, limitBytes));
  }

  private void runAfterEntries(Runnable task) {
    addBatch(new Batch(0, List.of(), 0, task));
  }

  /** Returns the latest measurement, and does not wait for a requested one. */
  ShardStatistics getStatistics() {
    return statistics;
  }

  private void addBatch(Batch batch) {
    boolean isIdle = batches.isEmpty();
    queuedBytes.addAndGet(batch.bytes());
    batches.add(batch);
    if (isIdle && batch.bytes() < MIN_BACKGROUND_BYTES) {
      applyAllBatches();
    } else if (isScheduled.compareAndSet(false, true)) {
      backgroundExecutor.execute(this::applyInBackground);
    }
  }

  /**
   * Applies every queued entry and returns the state machine, which no other thread uses until the
   * next {@link #addEntries}.
   */
  StateMachine acquireMachine() {
    applyAllBatches();
    return machine;
  }

  /** Waits for no queued entry. */
  List<TopicBlock> takeSealedBlocks() {
    return machine.takeSealedBlocks();
  }

  private void applyInBackground() {
    do {
      applyAllBatches();
      isScheduled.set(false);
    } while (!batches.isEmpty() && isScheduled.compareAndSet(false, true));
  }

  private void applyAllBatches() {
    while (!batches.isEmpty()) {
      applyNextBatch();
    }
  }

  private synchronized void applyNextBatch() {
    Batch batch = batches.peek();
    if (batch == null) {
      return;
    }
    if (isBatchIncomplete) {
      throw new IllegalStateException(
          "applying the entries from index " + batch.firstIndex() + " has failed before");
    }
    isBatchIncomplete = true;
    for (int offset = 0; offset < batch.entries().size(); offset++) {
      applyEntry(machine, batch.firstIndex() + offset, batch.entries().get(offset));
    }
    isBatchIncomplete = false;
    batch.onApplied().run();
    queuedBytes.addAndGet(-batch.bytes());
    batches.remove();
  }

  public static void applyEntry(StateMachine target, long index, LogEntry entry) {
    if (entry.hasCommands()) {
      target.applyEntry(index, entry.payload());
    }
  }
}
