package lockstep.benchmark.dispatch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntToLongFunction;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.Measurements;

/** Computes each task's latency, from its scheduled put to its acknowledgement. */
final class DispatchLatencies {
  /** An acknowledged task. Each time is on the run clock of the machine that observed it. */
  private interface TaskVisitor {
    void visit(
        int producer, long scheduledMicros, int worker, long startMicros, DeliveryAttempt attempt);
  }

  /** Receives the latency of each acknowledged task. */
  interface LatencyListener {
    void onLatency(int taskId, long latencyMicros);
  }

  private DispatchLatencies() {}

  /**
   * {@code putTimes} maps a task id to its scheduled time. Both lists have one element per machine.
   */
  static Measurements measure(
      IntToLongFunction putTimes,
      long durationMicros,
      List<Path> recordFiles,
      List<Long> clockOrigins,
      LatencyListener listener)
      throws IOException {
    ClockOffsets offsets = new ClockOffsets(recordFiles.size(), durationMicros);
    visitTasks(
        putTimes,
        recordFiles,
        clockOrigins,
        (producer, scheduledMicros, worker, startMicros, attempt) ->
            offsets.addSample(producer, scheduledMicros, worker, startMicros));
    LatencyRecorder recorder = new LatencyRecorder(durationMicros);
    visitTasks(
        putTimes,
        recordFiles,
        clockOrigins,
        (producer, scheduledMicros, worker, startMicros, attempt) -> {
          long offsetMicros = offsets.getOffsetMicros(producer, scheduledMicros, worker);
          long completedMicros = startMicros - offsetMicros + attempt.durationMicros();
          recorder.record(scheduledMicros, completedMicros, attempt.sleepMicros());
          listener.onLatency(
              attempt.taskId(), completedMicros - scheduledMicros - attempt.sleepMicros());
        });
    return recorder.summarize();
  }

  private static void visitTasks(
      IntToLongFunction putTimes,
      List<Path> recordFiles,
      List<Long> clockOrigins,
      TaskVisitor visitor)
      throws IOException {
    for (int machine = 0; machine < recordFiles.size(); machine++) {
      int worker = machine;
      long originMicros = clockOrigins.get(machine);
      AttemptLog.readAttempts(
          recordFiles.get(machine),
          attempt -> {
            if (attempt.isAcknowledged()) {
              visitor.visit(
                  attempt.taskId() % recordFiles.size(),
                  putTimes.applyAsLong(attempt.taskId()),
                  worker,
                  attempt.startEpochMicros() - originMicros,
                  attempt);
            }
          });
    }
  }
}
