package lockstep.gateway;

import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Shares a loop's time between its clients, by start-time fair queueing. Their work runs at once
 * while the loop keeps up. Otherwise it waits behind the loop's other input, which finishes work
 * that has started: replication and the steps of transactions. Confined to that loop.
 *
 * <p>The slow calls of transactions on several shards have one share together. A server keeps its
 * shards during a slow call, unless that takes 64 failure timeouts.
 */
public final class ClientScheduler {
  /** Work for clients, or for one input, after which the loop handles its other input. */
  public static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /**
   * The same while the other input is short. Otherwise the acknowledgements of a burst of requests
   * would wait for its end, and the client would be idle until then.
   */
  private static final long SHORT_SLICE_NANOS = 200_000;

  /** How often in a row the clients give way to other input. */
  private static final int MAX_YIELD_COUNT = 8;

  /** Work of this length, which cannot be interrupted, delays others noticeably. */
  public static final long SLOW_WORK_NANOS = Duration.ofMillis(10).toNanos();

  /** How long slow work is remembered, and how long a client counts as active. */
  private static final long HISTORY_NANOS = Duration.ofSeconds(1).toNanos();

  /** Repeated slow work is followed by a pause of this fraction of it, for others' commits. */
  private static final int PAUSE_DIVISOR = 4;

  /** Half of the time beyond this is added to the pause, also after the first slow work. */
  private static final long VERY_SLOW_WORK_NANOS = Duration.ofMillis(250).toNanos();

  /** Bounds what a client is charged if the process is stopped during its work. */
  private static final long MAX_CHARGE_NANOS = Duration.ofSeconds(1).toNanos();

  /**
   * Virtual time advances by at least this fraction of real time, so that a client that was charged
   * for a pause of the process does not wait until all others have used as much.
   */
  private static final int FORGIVENESS_DIVISOR = 8;

  /** The shard loop. */
  public interface Loop {
    /** Returns the time at which the current message or task started. */
    long nanoTime();

    /** Updates and returns {@link #nanoTime}. */
    long readClock();

    /** Returns whether messages from gateways or peers wait to be read. */
    boolean hasInput();

    void schedule(long delayNanos, Runnable task);
  }

  /** One client's share of the loop. */
  final class Share {
    private final Runnable nextWork;

    /** The virtual time at which the client's next work starts. */
    private long virtualNanos;

    private long queueOrder;
    private long lastSlowWorkNanos = loop.nanoTime() - HISTORY_NANOS;
    private boolean isSlowWorkRepeated;
    private long pauseEndNanos = loop.nanoTime();

    /** Whether {@link #nextWork} is due to run, now or after a pause. */
    private boolean isRequested;

    private Share(Runnable nextWork) {
      this.nextWork = nextWork;
    }

    /** Returns whether the client's work may run without {@link #requestTurn}. */
    boolean canRunNow() {
      return !isRequested
          && queue.isEmpty()
          && sliceUsedNanos < SHORT_SLICE_NANOS
          && !isSlow()
          && pauseEndNanos - loop.nanoTime() <= 0;
    }

    /**
     * Runs the client's next work once, when its turn comes after {@code delayNanos}. Its running
     * work must have been charged.
     */
    void requestTurn(long delayNanos) {
      if (!isRequested) {
        isRequested = true;
        long pauseNanos = Math.max(delayNanos, pauseEndNanos - loop.nanoTime());
        if (pauseNanos > 0) {
          loop.schedule(pauseNanos, this::enqueue);
        } else {
          enqueue();
        }
      }
    }

    /** Charges the time since {@code startNanos}, multiplied by {@code weight}. */
    void chargeWork(long startNanos, int weight) {
      long nowNanos = loop.readClock();
      long elapsedNanos = Math.min(nowNanos - startNanos, MAX_CHARGE_NANOS);
      sliceUsedNanos += elapsedNanos;
      currentVirtualNanos = Math.max(currentVirtualNanos, virtualNanos);
      virtualNanos = currentVirtualNanos + weight * elapsedNanos;
      if (!equals(lastShare)) {
        lastShare = this;
        lastSwitchNanos = nowNanos;
      }
      if (elapsedNanos >= SLOW_WORK_NANOS) {
        // One slow call can be a pause of the process.
        isSlowWorkRepeated = startNanos - lastSlowWorkNanos < HISTORY_NANOS;
        if (startNanos - lastSwitchNanos < HISTORY_NANOS) {
          pauseEndNanos =
              nowNanos
                  + (isSlowWorkRepeated ? elapsedNanos / PAUSE_DIVISOR : 0)
                  + Math.max(0, elapsedNanos - VERY_SLOW_WORK_NANOS) / 2;
        }
        lastSlowWorkNanos = nowNanos;
      }
    }

    private boolean isSlow() {
      return isSlowWorkRepeated && loop.nanoTime() - lastSlowWorkNanos < HISTORY_NANOS;
    }

    private void enqueue() {
      virtualNanos = Math.max(virtualNanos, currentVirtualNanos);
      queueOrder = ++enqueueCount;
      queue.add(this);
      scheduleSlice();
    }
  }

  private final Loop loop;
  private final Runnable sliceTask = this::runSlice;
  private final PriorityQueue<Share> queue =
      new PriorityQueue<>(
          Comparator.<Share>comparingLong(share -> share.virtualNanos)
              .thenComparingLong(share -> share.queueOrder));

  private long currentVirtualNanos;
  private long enqueueCount;
  private long sliceUsedNanos;
  private long lastTickNanos;
  private @Nullable Share lastShare;
  private long lastSwitchNanos;
  private int yieldCount;
  private boolean isSliceScheduled;

  ClientScheduler(Loop loop) {
    this.loop = loop;
    lastTickNanos = loop.readClock();
  }

  /** {@code nextWork} runs one piece of a client's work, and requests a turn if there is more. */
  Share createShare(Runnable nextWork) {
    return new Share(nextWork);
  }

  boolean hasWaitingWork() {
    return !queue.isEmpty();
  }

  void handleEndOfCycle() {
    if (!loop.hasInput()) {
      sliceUsedNanos = 0;
    }
  }

  void handleTick() {
    currentVirtualNanos += (loop.nanoTime() - lastTickNanos) / FORGIVENESS_DIVISOR;
    lastTickNanos = loop.nanoTime();
  }

  private void scheduleSlice() {
    if (!isSliceScheduled) {
      isSliceScheduled = true;
      loop.schedule(1, sliceTask);
    }
  }

  private void runSlice() {
    if (!loop.hasInput() || ++yieldCount > MAX_YIELD_COUNT) {
      long sliceNanos = yieldCount > MAX_YIELD_COUNT ? TIME_SLICE_NANOS : SHORT_SLICE_NANOS;
      yieldCount = 0;
      sliceUsedNanos = 0;
      // Slow work starts a slice of its own, so that the others' output leaves before it.
      while (!queue.isEmpty() && sliceUsedNanos < (queue.element().isSlow() ? 1 : sliceNanos)) {
        Share share = queue.remove();
        share.isRequested = false;
        share.nextWork.run();
      }
    }
    isSliceScheduled = false;
    if (!queue.isEmpty()) {
      scheduleSlice();
    }
  }
}
