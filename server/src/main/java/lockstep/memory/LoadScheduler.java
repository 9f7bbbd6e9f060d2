package lockstep.memory;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the memory of the replicas that are loading. The past peaks of several shards may not fit
 * in the heap together, so only one load at a time has no limit of its own. The others share one.
 * Thread-safe.
 *
 * <p>The shared limit is half of {@code max-state-size}. Shards that have together shrunk by an
 * eighth of that setting get new snapshots, so that a restart fits in the same heap.
 */
public final class LoadScheduler {
  /** Leaves a background thread for other work. */
  private static final int MAX_SLOT_COUNT = 6;

  private record WaitingTask(Runnable task, IntSupplier priority) {}

  private final Executor serialExecutor;
  private final List<WaitingTask> waitingTasks = new ArrayList<>();
  private int freeSlotCount;
  private long freeBytes;

  public LoadScheduler(Executor backgroundExecutor, int coreCount, long maxStateBytes) {
    serialExecutor = new SerialExecutor(backgroundExecutor);
    freeSlotCount = Math.min(coreCount - 1, MAX_SLOT_COUNT);
    freeBytes = maxStateBytes / 2;
  }

  /**
   * Returns an executor for the load that has no slot. Among the waiting tasks, the earliest whose
   * {@code priority} is then the highest runs next.
   */
  public Executor getSerialExecutor(IntSupplier priority) {
    return task -> {
      synchronized (this) {
        waitingTasks.add(new WaitingTask(task, priority));
      }
      serialExecutor.execute(() -> takeNextTask().run());
    };
  }

  private synchronized Runnable takeNextTask() {
    WaitingTask next =
        Collections.max(
            waitingTasks, Comparator.comparingInt(waiting -> waiting.priority().getAsInt()));
    waitingTasks.remove(next);
    return next.task();
  }

  /** Returns null unless a further load with a state of {@code heapBytes} may run concurrently. */
  public synchronized @Nullable Slot tryTakeSlot(long heapBytes) {
    Slot slot = new Slot();
    if (freeSlotCount == 0 || !slot.tryGrow(heapBytes)) {
      return null;
    }
    freeSlotCount--;
    return slot;
  }

  /** The share of one concurrent load. */
  public final class Slot {
    private long reservedBytes;

    private Slot() {}

    /** Returns whether the load may use {@code heapBytes} in total. */
    public boolean tryGrow(long heapBytes) {
      synchronized (LoadScheduler.this) {
        if (heapBytes - reservedBytes > freeBytes) {
          return false;
        }
        freeBytes -= heapBytes - reservedBytes;
        reservedBytes = heapBytes;
        return true;
      }
    }

    /** Call it once. */
    public void release() {
      synchronized (LoadScheduler.this) {
        freeBytes += reservedBytes;
        freeSlotCount++;
      }
    }
  }
}
