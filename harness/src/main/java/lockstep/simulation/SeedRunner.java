package lockstep.simulation;

import java.time.Duration;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import lockstep.simulation.cluster.ReachedLimit;
import org.jspecify.annotations.Nullable;

/** Runs a range of seeds on several threads. */
final class SeedRunner {
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(10);

  private final NavigableMap<Long, Throwable> failures = new ConcurrentSkipListMap<>();
  private final LongAdder passedCount = new LongAdder();
  private final LongAdder virtualMicros = new LongAdder();
  private final LongAdder eventCount = new LongAdder();
  private final LongAdder operationCount = new LongAdder();
  private final Map<ReachedLimit, Integer> seedCountsByLimit = new ConcurrentSkipListMap<>();
  private final long startNanos = System.nanoTime();
  private final int threadCount;
  private final int maxFailureCount;
  private final @Nullable Consumer<String> traceOutput;

  /** Creates a runner that starts no further seed once {@code maxFailureCount} have failed. */
  SeedRunner(int threadCount, int maxFailureCount, @Nullable Consumer<String> traceOutput) {
    this.threadCount = threadCount;
    this.maxFailureCount = maxFailureCount;
    this.traceOutput = traceOutput;
  }

  /** Returns the failures by seed. Passes a line to {@code progressOutput} now and then. */
  NavigableMap<Long, Throwable> runSeeds(
      long firstSeed, long seedCount, Consumer<String> progressOutput) throws InterruptedException {
    AtomicLong startedCount = new AtomicLong();
    ExecutorService threads = Executors.newFixedThreadPool(threadCount);
    for (int count = 0; count < threadCount; count++) {
      threads.execute(
          () -> {
            for (long index = startedCount.getAndIncrement();
                index < seedCount && failures.size() < maxFailureCount;
                index = startedCount.getAndIncrement()) {
              runSeed(firstSeed + index);
            }
          });
    }
    threads.shutdown();
    while (!threads.awaitTermination(PROGRESS_INTERVAL.toSeconds(), TimeUnit.SECONDS)) {
      progressOutput.accept(
          formatTotals() + (failures.isEmpty() ? "" : "; failed seeds: " + failures.keySet()));
    }
    return failures;
  }

  private void runSeed(long seed) {
    try {
      Simulation.Summary summary = Simulation.runSeed(seed, traceOutput);
      passedCount.increment();
      virtualMicros.add(TimeUnit.NANOSECONDS.toMicros(summary.virtualNanos()));
      eventCount.add(summary.eventCount());
      operationCount.add(summary.committedOperationCount());
      summary.reachedLimits().forEach(limit -> seedCountsByLimit.merge(limit, 1, Integer::sum));
    } catch (RuntimeException | Error e) {
      failures.put(seed, e);
    }
  }

  /** Returns how many passed seeds have reached each limit. */
  Map<ReachedLimit, Integer> getSeedCountsByLimit() {
    return seedCountsByLimit;
  }

  String formatTotals() {
    return "%d seeds passed and %d failed in %d s: %d committed operations, %d events, %d virtual s"
        .formatted(
            passedCount.sum(),
            failures.size(),
            TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos),
            operationCount.sum(),
            eventCount.sum(),
            TimeUnit.MICROSECONDS.toSeconds(virtualMicros.sum()));
  }
}
