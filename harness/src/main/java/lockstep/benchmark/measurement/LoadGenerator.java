package lockstep.benchmark.measurement;

import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Starts one machine's share of a run's operations, in an open or a closed loop. Operation {@code
 * i} belongs to machine {@code i % machineCount}.
 */
public final class LoadGenerator {
  /** Bounds memory under overload. An operation that waits for this limit counts as delayed. */
  public static final int MAX_IN_FLIGHT = 1_000_000;

  private static final int MAX_RATE_PER_THREAD = 15_000;

  /**
   * A thread of an open loop wakes at most this often, because a wake-up for each operation costs
   * more CPU time than starting it. The delay counts as latency.
   */
  private static final long MIN_WAKE_INTERVAL_MICROS = 500;

  private static final int STALL_TIMEOUT_SECONDS = 60;

  /** Starts operations without blocking. */
  public interface Operation {
    /** Starts operation {@code index} for {@code caller}, which numbers this machine's callers. */
    CompletableFuture<?> start(long caller, long index);
  }

  /** Receives each operation that succeeds, on any thread. */
  public interface Listener {
    void onSuccess(long scheduledMicros, long completedMicros);

    /** Returns whether the run continues after an operation has ended in {@code failure}. */
    default boolean acceptFailure(Throwable failure) {
      return false;
    }
  }

  /** Limits a closed loop whose operations end outside this generator. Thread-safe. */
  public interface Admission {
    /**
     * Blocks until an operation may start, and returns its ordinal; empty at the end of the run.
     */
    OptionalLong awaitNext() throws InterruptedException;
  }

  private final RunClock clock;
  private final int machineIndex;
  private final int machineCount;
  private final Operation operation;
  private final Listener listener;
  private final Semaphore permits = new Semaphore(MAX_IN_FLIGHT);
  private final LongAdder successCount = new LongAdder();
  private final LongAdder failureCount = new LongAdder();
  private final AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();

  public LoadGenerator(
      RunClock clock, int machineIndex, int machineCount, Operation operation, Listener listener) {
    this.clock = clock;
    this.machineIndex = machineIndex;
    this.machineCount = machineCount;
    this.operation = operation;
    this.listener = listener;
  }

  public long getSuccessCount() {
    return successCount.sum();
  }

  /** Starts each operation at its scheduled time, and returns when all have succeeded. */
  public void runOpenLoop(Schedule schedule, double totalRate)
      throws InterruptedException, ExecutionException {
    int threadCount = (int) Math.ceil(totalRate / machineCount / MAX_RATE_PER_THREAD);
    Threads.runAll(
        threadCount,
        threadIndex -> {
          long earliestWakeMicros = Long.MIN_VALUE;
          for (long ordinal = threadIndex;
              getIndex(ordinal) < schedule.getOperationCount() && firstFailure.get() == null;
              ordinal += threadCount) {
            long scheduledMicros = schedule.getTimeMicros(getIndex(ordinal));
            if (scheduledMicros > clock.readMicros()) {
              long wakeMicros = Math.max(scheduledMicros, earliestWakeMicros);
              clock.sleepUntil(wakeMicros);
              earliestWakeMicros = wakeMicros + MIN_WAKE_INTERVAL_MICROS;
            }
            startScheduled(ordinal, scheduledMicros);
          }
        });
    awaitCompletion();
  }

  /** Starts each operation that {@code admission} returns, and returns when all have succeeded. */
  public void runAdmitted(int threadCount, Admission admission)
      throws InterruptedException, ExecutionException {
    Threads.runAll(
        threadCount,
        threadIndex -> {
          while (firstFailure.get() == null) {
            OptionalLong ordinal = admission.awaitNext();
            if (ordinal.isEmpty()) {
              return;
            }
            startScheduled(ordinal.getAsLong(), clock.readMicros());
          }
        });
    awaitCompletion();
  }

  private void startScheduled(long ordinal, long scheduledMicros)
      throws InterruptedException, ExecutionException {
    acquirePermits(1);
    var unused =
        operation
            .start(ordinal, getIndex(ordinal))
            .whenComplete(
                (result, failure) -> {
                  recordOutcome(scheduledMicros, clock.readMicros(), failure);
                  permits.release();
                });
  }

  /** Keeps {@code callerCount} operations in flight until {@code endMicros}. */
  public void runClosedLoop(int callerCount, long endMicros)
      throws InterruptedException, ExecutionException {
    acquirePermits(callerCount);
    for (int caller = 0; caller < callerCount; caller++) {
      continueCaller(caller, callerCount, endMicros);
    }
    awaitCompletion();
  }

  private void continueCaller(long ordinal, int callerCount, long endMicros) {
    long startMicros = clock.readMicros();
    if (startMicros >= endMicros || firstFailure.get() != null) {
      permits.release();
      return;
    }
    CompletableFuture<?> future;
    try {
      future = operation.start(ordinal % callerCount, getIndex(ordinal));
    } catch (RuntimeException e) {
      future = CompletableFuture.failedFuture(e);
    }
    var unused =
        future.whenComplete(
            (result, failure) -> {
              recordOutcome(startMicros, clock.readMicros(), failure);
              continueCaller(ordinal + callerCount, callerCount, endMicros);
            });
  }

  private long getIndex(long ordinal) {
    return ordinal * machineCount + machineIndex;
  }

  private void recordOutcome(long scheduledMicros, long nowMicros, @Nullable Throwable failure) {
    if (failure == null) {
      listener.onSuccess(scheduledMicros, nowMicros);
      successCount.increment();
    } else if (!listener.acceptFailure(failure)) {
      firstFailure.compareAndSet(null, failure);
      failureCount.increment();
    }
  }

  private void awaitCompletion() throws InterruptedException, ExecutionException {
    acquirePermits(MAX_IN_FLIGHT);
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new ExecutionException(
          failureCount.sum() + " operations failed, the first with: " + failure, failure);
    }
  }

  private void acquirePermits(int count) throws InterruptedException, ExecutionException {
    long previousSuccessCount = -1;
    while (!permits.tryAcquire(count, STALL_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      if (successCount.sum() == previousSuccessCount) {
        throw new ExecutionException(
            "no operation succeeded for %d s; %d are in flight"
                .formatted(STALL_TIMEOUT_SECONDS, MAX_IN_FLIGHT - permits.availablePermits()),
            firstFailure.get());
      }
      previousSuccessCount = successCount.sum();
    }
  }
}
