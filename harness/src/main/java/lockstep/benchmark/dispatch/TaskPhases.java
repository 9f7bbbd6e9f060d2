package lockstep.benchmark.dispatch;

import static lockstep.benchmark.measurement.LatencyRecorder.SIGNIFICANT_DIGITS;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.ToLongFunction;
import lockstep.benchmark.dispatch.DispatchLatencies.TimedTask;
import lockstep.benchmark.measurement.PhaseSummary;
import org.HdrHistogram.Histogram;

/** Divides the latency of the measured tasks into phases, and describes the slowest 1%. */
final class TaskPhases {
  private static final double TAIL_PERCENTILE = 99;

  private record Phase(
      String name, ToLongFunction<TimedTask> getMicros, Histogram all, Histogram tail) {
    Phase(String name, ToLongFunction<TimedTask> getMicros) {
      this(name, getMicros, new Histogram(SIGNIFICANT_DIGITS), new Histogram(SIGNIFICANT_DIGITS));
    }
  }

  private final Phase total = new Phase("total", TimedTask::getLatencyMicros);
  private final List<Phase> phases =
      List.of(
          new Phase("queue", task -> task.startMicros() - task.scheduledMicros()),
          new Phase("read", task -> task.attempt().durations().readMicros()),
          new Phase("transaction", task -> task.attempt().durations().getTransactionMicros()),
          total);
  private final Histogram counterSwaps = new Histogram(SIGNIFICANT_DIGITS);
  private final Map<Integer, Integer> tailCountsByDriver = new HashMap<>();
  private int tailTransferCount;

  /** {@code createTask} maps a task id to its task. */
  TaskPhases(DispatchLatencies latencies, IntFunction<Task> createTask) throws IOException {
    latencies.visitMeasuredTasks(this::addTask);
    long minTailMicros =
        total.all().lowestEquivalentValue(total.all().getValueAtPercentile(TAIL_PERCENTILE));
    latencies.visitMeasuredTasks(
        task -> {
          if (task.getLatencyMicros() >= minTailMicros) {
            addTailTask(task, createTask.apply(task.attempt().taskId()));
          }
        });
  }

  private void addTask(TimedTask task) {
    phases.forEach(phase -> phase.all().recordValue(getMicros(phase, task)));
    if (task.attempt().isCounterSwapAcknowledged()) {
      counterSwaps.recordValue(task.attempt().durations().counterSwapMicros());
    }
  }

  private void addTailTask(TimedTask task, Task content) {
    phases.forEach(phase -> phase.tail().recordValue(getMicros(phase, task)));
    tailCountsByDriver.merge(content.driver(), 1, Integer::sum);
    tailTransferCount += content.transfer() == null ? 0 : 1;
  }

  /** An error in the offset of two clocks can make a duration negative. */
  private static long getMicros(Phase phase, TimedTask task) {
    return Math.max(0, phase.getMicros().applyAsLong(task));
  }

  /**
   * Returns the phases that make up the total, the total, and the two that are not its summands.
   */
  List<PhaseSummary> summarizePhases(Histogram puts) {
    List<PhaseSummary> summaries = new ArrayList<>();
    for (Phase phase : phases) {
      summaries.add(PhaseSummary.summarizePhase(phase.name(), phase.all(), phase.tail()));
    }
    summaries.add(PhaseSummary.summarizePhase("put", puts, null));
    summaries.add(PhaseSummary.summarizePhase("counter swap", counterSwaps, null));
    return summaries;
  }

  /** Returns the shares of the slowest 1% that contend for one driver and for depots. */
  Map<String, Number> computeTailFigures() {
    int topDriverCount = tailCountsByDriver.values().stream().max(Integer::compare).orElse(0);
    return new TreeMap<>(
        Map.of(
            "tail_top_driver_percent", computeTailPercent(topDriverCount),
            "tail_transfer_percent", computeTailPercent(tailTransferCount)));
  }

  private double computeTailPercent(int taskCount) {
    return Math.round(1000.0 * taskCount / Math.max(1, total.tail().getTotalCount())) / 10.0;
  }
}
