package lockstep.benchmark;

import static lockstep.benchmark.measurement.RunClock.MICROS_PER_SECOND;

import java.io.PrintWriter;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Workload;

/** Prints the progress of a run. */
record ProgressPrinter(RunClock clock, LoadSettings load, Workload workload) {
  private static final long PROGRESS_INTERVAL_MICROS = 5 * MICROS_PER_SECOND;

  /** Prints the throughput periodically, until the thread is interrupted. */
  void printProgress(PrintWriter log) {
    long previousCount = 0;
    long timeMicros = -load.warmupMicros();
    while (true) {
      timeMicros += PROGRESS_INTERVAL_MICROS;
      try {
        clock.sleepUntil(timeMicros);
      } catch (InterruptedException e) {
        return;
      }
      long count = workload.getCompletedCount();
      String phase =
          timeMicros <= 0
              ? "warming up"
              : timeMicros <= load.durationMicros() ? "measuring" : "draining";
      log.printf(
          "%.0f s: %s, %,d/s%n",
          RunClock.toSeconds(timeMicros),
          phase,
          (count - previousCount) * MICROS_PER_SECOND / PROGRESS_INTERVAL_MICROS);
      previousCount = count;
    }
  }
}
