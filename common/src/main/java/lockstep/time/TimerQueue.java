package lockstep.time;

import java.util.Arrays;
import java.util.function.LongSupplier;

/**
 * Timers that their owner polls with {@link #runDueTimers}. They run in the order of their
 * deadlines, and those with equal deadlines in the order of scheduling. A timer is reusable, so
 * scheduling allocates nothing. Not thread-safe.
 */
public final class TimerQueue {
  private static final int UNSCHEDULED = -1;

  private final LongSupplier clock;

  /** A binary min-heap in the first {@link #size} elements. */
  private Timer[] heap = new Timer[8];

  private int size;
  private long nextSequenceNumber;

  /** {@code clock} returns monotonic nanoseconds. */
  public TimerQueue(LongSupplier clock) {
    this.clock = clock;
  }

  /** Returns an unscheduled timer that runs {@code action} once each time that it expires. */
  public Timer createTimer(Runnable action) {
    return new Timer(action);
  }

  /** Runs {@code action} whenever {@code intervalNanos} have passed since its last run. */
  public void schedulePeriodically(long intervalNanos, Runnable action) {
    new Timer(action, intervalNanos).schedule(intervalNanos);
  }

  /** Runs the expired timers. One that an action schedules waits for the next call. */
  public void runDueTimers() {
    long nowNanos = clock.getAsLong();
    long sequenceLimit = nextSequenceNumber;
    while (size > 0
        && heap[0].deadlineNanos - nowNanos <= 0
        && heap[0].sequenceNumber < sequenceLimit) {
      Timer timer = heap[0];
      if (timer.intervalNanos > 0) {
        timer.schedule(timer.intervalNanos);
      } else {
        timer.cancel();
      }
      timer.action.run();
    }
  }

  /** Stores {@code timer} in the heap, starting at the vacant {@code index}. */
  private void restoreHeap(Timer timer, int index) {
    while (index > 0 && timer.precedes(heap[(index - 1) / 2])) {
      index = moveTimer((index - 1) / 2, index);
    }
    for (int child = 2 * index + 1; child < size; child = 2 * index + 1) {
      if (child + 1 < size && heap[child + 1].precedes(heap[child])) {
        child++;
      }
      if (!heap[child].precedes(timer)) {
        break;
      }
      index = moveTimer(child, index);
    }
    heap[index] = timer;
    timer.heapIndex = index;
  }

  /** Returns {@code sourceIndex}, which becomes vacant. */
  private int moveTimer(int sourceIndex, int targetIndex) {
    heap[targetIndex] = heap[sourceIndex];
    heap[targetIndex].heapIndex = targetIndex;
    return sourceIndex;
  }

  /** An action with at most one deadline. */
  public final class Timer {
    private final Runnable action;
    private final long intervalNanos;
    private long deadlineNanos;
    private long sequenceNumber;
    private int heapIndex = UNSCHEDULED;

    private Timer(Runnable action) {
      this(action, 0);
    }

    private Timer(Runnable action, long intervalNanos) {
      this.action = action;
      this.intervalNanos = intervalNanos;
    }

    public boolean isScheduled() {
      return heapIndex != UNSCHEDULED;
    }

    /** Replaces the deadline by one that is {@code delayNanos} from now, or now if negative. */
    public void schedule(long delayNanos) {
      deadlineNanos = clock.getAsLong() + Math.max(0, delayNanos);
      sequenceNumber = nextSequenceNumber++;
      if (!isScheduled()) {
        if (size == heap.length) {
          heap = Arrays.copyOf(heap, 2 * size);
        }
        heapIndex = size++;
      }
      restoreHeap(this, heapIndex);
    }

    public void cancel() {
      if (!isScheduled()) {
        return;
      }
      Timer last = heap[--size];
      Arrays.fill(heap, size, size + 1, null);
      if (last != this) {
        restoreHeap(last, heapIndex);
      }
      heapIndex = UNSCHEDULED;
    }

    private boolean precedes(Timer other) {
      long difference = deadlineNanos - other.deadlineNanos;
      return difference < 0 || (difference == 0 && sequenceNumber < other.sequenceNumber);
    }
  }
}
