package lockstep.benchmark.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.Schedule;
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
      int attempt = logs.get(worker).recordStart(id, putMicros + random.nextInt(1000, 5000));
      logs.get(worker).recordAcknowledgement(attempt, putMicros + 60_000, 50_000, 0, false);
    }
    List<Path> files = new ArrayList<>();
    for (AttemptLog log : logs) {
      files.add(directory.resolve("records-" + files.size()));
      try (OutputStream output = Files.newOutputStream(files.get(files.size() - 1))) {
        log.writeTo(output);
      }
    }

    IntervalSummary total =
        DispatchLatencies.measure(
                schedule::getTimeMicros, DURATION_MICROS, files, origins, (id, micros) -> {})
            .total();

    assertThat(total.p50Ms()).isCloseTo(10, withinPercentage(2));
    assertThat(total.maxMs()).isCloseTo(10, withinPercentage(4));
  }
}
