package lockstep.benchmark;

import static lockstep.benchmark.measurement.RunClock.MICROS_PER_SECOND;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lockstep.benchmark.measurement.CpuMeter;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Workload;

/** Prints the progress of a run, and measures CPU time during its measured interval. */
final class RunMonitor {
  private static final long PROGRESS_INTERVAL_MICROS = 5 * MICROS_PER_SECOND;
  private static final long CPU_SAMPLE_INTERVAL_MICROS = MICROS_PER_SECOND / 4;

  private final RunClock clock;
  private final LoadSettings load;
  private final Workload workload;
  private final Supplier<List<ProcessHandle>> servers;
  private final CpuMeter serverCpu = new CpuMeter();
  private final CpuMeter clientCpu = new CpuMeter();

  /** {@code servers} returns the running servers that the benchmark started. */
  RunMonitor(
      RunClock clock, LoadSettings load, Workload workload, Supplier<List<ProcessHandle>> servers) {
    this.clock = clock;
    this.load = load;
    this.workload = workload;
    this.servers = servers;
  }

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

  /** Returns at the end of the measured interval. */
  void measureCpu() throws InterruptedException {
    List<ProcessHandle> clients = new ArrayList<>(workload.getWorkerProcesses());
    clients.add(ProcessHandle.current());
    for (long timeMicros = 0;
        timeMicros < load.durationMicros() + CPU_SAMPLE_INTERVAL_MICROS;
        timeMicros += CPU_SAMPLE_INTERVAL_MICROS) {
      clock.sleepUntil(Math.min(timeMicros, load.durationMicros()));
      serverCpu.sample(servers.get());
      clientCpu.sample(clients);
    }
  }

  /** Returns the CPU figures by JSON name; those of the clients cover this machine only. */
  Map<String, Number> getFigures(long operationCount, int machineCount) {
    Map<String, Number> figures = new LinkedHashMap<>();
    if (serverCpu.getUsedMicros() > 0) {
      addFigures(figures, "server", serverCpu, operationCount);
    }
    addFigures(figures, "client", clientCpu, operationCount / machineCount);
    return figures;
  }

  private void addFigures(
      Map<String, Number> figures, String role, CpuMeter meter, long operationCount) {
    figures.put(role + "_busy_cores", roundToTenth(meter.getUsedMicros() / load.durationMicros()));
    if (operationCount > 0) {
      figures.put(
          role + "_cpu_us_per_operation", roundToTenth(meter.getUsedMicros() / operationCount));
    }
  }

  private static double roundToTenth(double value) {
    return Math.round(value * 10) / 10.0;
  }
}
