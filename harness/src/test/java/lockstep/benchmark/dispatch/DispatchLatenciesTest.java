package lockstep.benchmark.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToLongFunction;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.PhaseSummary;
import lockstep.benchmark.measurement.Schedule;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DispatchLatenciesTest {
  private static final long DURATION_MICROS = 100_000_000;

  @TempDir Path directory;

  /** Every task takes 10 ms besides its sleep; the clocks are 0, 40 and -75 ms off, and drift. */
  @Test
  void latencyDoesNotDependOnClockAgreement() throws IOException {
    Schedule schedule = new Schedule(1000, 0, DURATION_MICROS, null);
    List<Long> origins = List.of(1_000_000_000L, 5_000_000_000L, 9_000_000_000L);
    long[] offsetMicros = {0, 40_000, -75_000};
    double[] driftRates = {0, 20e-6, -20e-6};
    List<AttemptLog> logs = new ArrayList<>();
    for (int machine = 0; machine < origins.size(); machine++) {
      logs.add(new AttemptLog(directory.resolve("log-" + machine), schedule.getOperationCount()));
    }
    SplittableRandom random = new SplittableRandom(1);
    for (int id = 0; id < schedule.getOperationCount(); id++) {
      int producer = id % origins.size();
      int worker = random.nextInt(origins.size());
      long time = schedule.getTimeMicros(id);
      long drift = (long) (time * (driftRates[worker] - driftRates[producer]));
      long putMicros =
          origins.get(worker) + time + offsetMicros[worker] - offsetMicros[producer] + drift;
      long startMicros = putMicros + random.nextInt(1000, 5000);
      int attempt = logs.get(worker).recordStart(id, startMicros);
      logs.get(worker).recordSleepEnd(attempt, startMicros + 50_000);
      logs.get(worker).recordAcknowledgement(attempt, putMicros + 60_000, 0, false);
    }

    IntervalSummary total =
        new DispatchLatencies(schedule::getTimeMicros, DURATION_MICROS, writeFiles(logs), origins)
            .summarizeLatencies()
            .total();

    assertThat(total.p50Ms()).isCloseTo(10, withinPercentage(2));
    assertThat(total.maxMs()).isCloseTo(10, withinPercentage(4));
  }

  /** One task in 50 moves stock, in 100 ms instead of 4. Half of those have driver 7. */
  @Test
  void phasesExcludeWarmUpAndSleepAndExplainTheTail() throws IOException {
    int warmUpCount = 500;
    int taskCount = warmUpCount + 1000;
    IntToLongFunction putTimes = id -> (id - warmUpCount) * 1000L;
    AttemptLog log = new AttemptLog(directory.resolve("log"), taskCount);
    for (int id = 0; id < taskCount; id++) {
      long timeMicros = putTimes.applyAsLong(id) + (id < warmUpCount ? 900_000 : 1000);
      int attempt = log.recordStart(id, timeMicros);
      log.recordSleepEnd(attempt, timeMicros + 50_000);
      log.recordReadEnd(attempt, timeMicros + 52_000);
      long acknowledgedMicros = timeMicros + 52_000 + (id % 50 == 0 ? 100_000 : 4000);
      log.recordAcknowledgement(attempt, acknowledgedMicros, 0, false);
      if (id % 3 == 0) {
        log.recordCounterSwapAcknowledged(attempt, acknowledgedMicros + 8000);
      }
    }
    Histogram puts = new Histogram(2);
    puts.recordValue(500);

    TaskPhases phases =
        new TaskPhases(
            new DispatchLatencies(putTimes, DURATION_MICROS, writeFiles(List.of(log)), List.of(0L)),
            id ->
                id % 50 == 0
                    ? new Task(
                        id,
                        0,
                        id % 100 == 0 ? 7 : id,
                        0,
                        0,
                        new Task.Transfer(0, 1, 0, 1),
                        null,
                        false)
                    : new Task(id, 0, id, 0, 0, null, null, false));

    assertThat(phases.summarizePhases(puts))
        .usingRecursiveComparison()
        .withEqualsForType(
            (actual, expected) -> Math.abs(actual - expected) <= expected / 100, Double.class)
        .isEqualTo(
            List.of(
                new PhaseSummary("queue", 1, 1, 1, 1, 1, 1.0),
                new PhaseSummary("read", 2, 2, 2, 2, 2, 2.0),
                new PhaseSummary("transaction", 5.92, 4, 4, 100, 100, 100.0),
                new PhaseSummary("total", 8.92, 7, 7, 103, 103, 103.0),
                new PhaseSummary("put", 0.5, 0.5, 0.5, 0.5, 0.5, null),
                new PhaseSummary("counter swap", 8, 8, 8, 8, 8, null)));
    assertThat(phases.computeTailFigures())
        .isEqualTo(Map.of("tail_top_driver_percent", 50.0, "tail_transfer_percent", 100.0));
  }

  private List<Path> writeFiles(List<AttemptLog> logs) throws IOException {
    List<Path> files = new ArrayList<>();
    for (AttemptLog log : logs) {
      files.add(directory.resolve("records-" + files.size()));
      try (OutputStream output = Files.newOutputStream(files.get(files.size() - 1))) {
        log.writeTo(output);
      }
    }
    return files;
  }
}
