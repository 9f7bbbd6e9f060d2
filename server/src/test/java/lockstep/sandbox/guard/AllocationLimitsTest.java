package lockstep.sandbox.guard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs that allocate while the watchdog's thread does not run, as on a busy machine. */
class AllocationLimitsTest {
  private static final int MIB = 1 << 20;
  private static final int MAX_ARRAY_COUNT = 100;

  /** The state fills the heap, so that runs share 32 MiB. */
  private static final Budget BUDGET =
      new Budget(
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Long.MAX_VALUE,
          Runtime.getRuntime()::maxMemory,
          16 * MIB);

  private final Meter meter = Meter.getCurrent();
  private final ExecutorService otherThread = Executors.newSingleThreadExecutor();
  private final CompletableFuture<Boolean> testEnd = new CompletableFuture<>();

  /** Keeps the compiler from eliminating allocations. */
  volatile byte[] lastArray = {};

  @AfterEach
  void endRuns() throws Exception {
    testEnd.complete(true);
    meter.endRun();
    otherThread.submit(() -> Meter.getCurrent().endRun()).get();
    otherThread.shutdown();
  }

  /** Starts a run on {@link #otherThread}, whose listener blocks the watchdog. */
  private void blockWatchdog() throws Exception {
    CompletableFuture<Boolean> blocked = new CompletableFuture<>();
    StallListener listener =
        new StallListener() {
          private int sampleCount;

          @Override
          public void onLongRun() {
            // By now the watchdog counts the steps of every earlier run.
            if (++sampleCount == 3) {
              blocked.complete(true);
              testEnd.join();
            }
          }

          @Override
          public void onStall(long cpuMillis) {}

          @Override
          public void onStallEnd() {}
        };
    otherThread.execute(
        () -> {
          Meter.getCurrent().setStallListener(listener);
          Meter.getCurrent().startRun(BUDGET);
        });
    blocked.get();
  }

  private void allocateGuardedArray(int byteCount) {
    Guard.checkArrayLength(byteCount, 1);
    lastArray = new byte[byteCount];
  }

  private void allocateUnguardedArray() {
    Guard.step();
    lastArray = new byte[10 * MIB];
  }

  private static int countAllocationsUntilAbort(Runnable allocation) {
    int count = 0;
    try {
      for (; count < MAX_ARRAY_COUNT; count++) {
        allocation.run();
      }
    } catch (SandboxError abort) {
      assertThat(abort).hasMessageContaining("heap size");
    }
    return count;
  }

  @ParameterizedTest
  @CsvSource({"7, 4", "9, 1", "40, 0"})
  void runStopsBeforeTheArrayThatExceedsItsShare(int arrayMib, int expectedCount) throws Exception {
    blockWatchdog();
    meter.startRun(BUDGET);
    allocateGuardedArray(MIB);
    assertThat(countAllocationsUntilAbort(() -> allocateGuardedArray(arrayMib * MIB)))
        .isEqualTo(expectedCount);
  }

  /** Each guard announces arrays of 9 MiB, which take 16 MiB of heap. */
  @SuppressWarnings({"UnnecessaryStringBuilder", "JdkObsolete"})
  static List<Runnable> listGuards() {
    return List.of(
        () -> CollectionGuards.checkNewArrays(byte.class, new int[] {3, 9 * MIB}),
        () -> StringGuards.checkCapacity(9 * MIB),
        () -> StringGuards.checkPushbackCapacity(new Object(), 9 * MIB / Character.BYTES),
        () -> StringGuards.checkNewLength(new StringBuilder(), 9 * MIB),
        () -> StringGuards.checkNewLength(new StringBuffer(), 9 * MIB));
  }

  @ParameterizedTest
  @MethodSource("listGuards")
  void guardCountsTheHeapOfItsArrays(Runnable guard) throws Exception {
    blockWatchdog();
    meter.startRun(BUDGET);
    allocateGuardedArray(7 * MIB);
    allocateGuardedArray(7 * MIB);
    allocateGuardedArray(7 * MIB);
    assertThat(countAllocationsUntilAbort(guard)).isZero();
  }

  @Test
  @SuppressWarnings("UnnecessaryStringBuilder")
  void lengthWithinTheCapacityIsNoAllocation() throws Exception {
    StringBuilder builder = new StringBuilder(9 * MIB);
    blockWatchdog();
    meter.startRun(BUDGET);
    assertThat(countAllocationsUntilAbort(() -> StringGuards.checkNewLength(builder, 9 * MIB)))
        .isEqualTo(MAX_ARRAY_COUNT);
  }

  @Test
  void concurrentRunsDivideTheShare() throws Exception {
    blockWatchdog();
    otherThread.submit(() -> allocateGuardedArray(12 * MIB)).get();
    meter.startRun(BUDGET);
    assertThat(countAllocationsUntilAbort(() -> allocateGuardedArray(6 * MIB))).isEqualTo(2);
  }

  @Test
  void longRunChecksItsAllocationAtItsSteps() throws Exception {
    meter.startRun(BUDGET);
    blockWatchdog();
    assertThat(countAllocationsUntilAbort(this::allocateUnguardedArray)).isBetween(3, 4);
  }

  @Test
  void newRunChecksItsAllocationAtItsSteps() throws Exception {
    blockWatchdog();
    meter.startRun(BUDGET);
    assertThat(countAllocationsUntilAbort(this::allocateUnguardedArray)).isBetween(3, 4);
  }

  @Test
  void runChecksItsAllocationAfterEachCollectionAlthoughNoRunIsLong() throws Exception {
    blockWatchdog();
    Guard.setLongRuns(new Meter[0]);
    meter.startRun(BUDGET);
    System.gc();
    // These steps allocate nothing, so the next sample is hundreds of steps away.
    for (int step = 0; step < 1100; step++) {
      Guard.step();
    }
    lastArray = new byte[40 * MIB];
    System.gc();
    assertThat(countAllocationsUntilAbort(Guard::step)).isZero();
  }
}
