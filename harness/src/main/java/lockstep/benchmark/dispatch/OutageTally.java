package lockstep.benchmark.dispatch;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.workload.Workload;

/**
 * Counts how many of the tasks that were scheduled in an outage, and need no lost shard, were on
 * time.
 */
final class OutageTally {
  private final BitSet independentTasks = new BitSet();
  private final BitSet timelyTasks = new BitSet();
  private int dependentCount;

  /** {@code needsLostShard} and {@code putTimes} take the id of a task. */
  OutageTally(
      Workload.Outage outage,
      int taskCount,
      IntToLongFunction putTimes,
      IntPredicate needsLostShard) {
    for (int id = 0; id < taskCount; id++) {
      long putMicros = putTimes.applyAsLong(id);
      if (putMicros >= outage.startMicros() && putMicros < outage.endMicros()) {
        independentTasks.set(id, !needsLostShard.test(id));
        dependentCount += independentTasks.get(id) ? 0 : 1;
      }
    }
  }

  void addLatency(int taskId, long latencyMicros) {
    if (independentTasks.get(taskId) && latencyMicros <= LatencyRecorder.LATE_MICROS) {
      timelyTasks.set(taskId);
    }
  }

  /** Returns the figures by JSON name. A task that was never acknowledged is late. */
  Map<String, Number> getFigures() {
    Map<String, Number> figures = new LinkedHashMap<>();
    int taskCount = independentTasks.cardinality();
    figures.put("outage_independent_task_count", taskCount);
    figures.put("outage_dependent_task_count", dependentCount);
    if (taskCount > 0) {
      figures.put(
          "outage_timely_percent", Math.floor(1000.0 * timelyTasks.cardinality() / taskCount) / 10);
    }
    return figures;
  }
}
