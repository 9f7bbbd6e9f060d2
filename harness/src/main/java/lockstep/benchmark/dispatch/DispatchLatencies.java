package lockstep.benchmark.dispatch;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntToLongFunction;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.Measurements;

/** Computes each task's latency, from its scheduled put to its acknowledgement. */
final class DispatchLatencies {
  /** An acknowledged task. Both times are on the run clock of its producer's machine. */
  record TimedTask(long scheduledMicros, long startMicros, DeliveryAttempt attempt) {
    long getCompletedMicros() {
      return startMicros + attempt.durations().totalMicros();
    }

    long getLatencyMicros() {
      return getCompletedMicros() - scheduledMicros - attempt.durations().sleepMicros();
    }
  }

  /** An acknowledged task. Each time is on the run clock of the machine that observed it. */
  private interface RecordVisitor {
    void visit(
        int producer, long scheduledMicros, int worker, long startMicros, DeliveryAttempt attempt);
  }

  private final IntToLongFunction putTimes;
  private final long durationMicros;
  private final List<Path> recordFiles;
  private final List<Long> clockOrigins;
  private final ClockOffsets offsets;

  /**
   * {@code putTimes} maps a task id to its scheduled time. Both lists have one element per machine.
   */
  DispatchLatencies(
      IntToLongFunction putTimes,
      long durationMicros,
      List<Path> recordFiles,
      List<Long> clockOrigins)
      throws IOException {
    this.putTimes = putTimes;
    this.durationMicros = durationMicros;
    this.recordFiles = recordFiles;
    this.clockOrigins = clockOrigins;
    offsets = new ClockOffsets(recordFiles.size(), durationMicros);
    visitRecords(
        (producer, scheduledMicros, worker, startMicros, attempt) ->
            offsets.addSample(producer, scheduledMicros, worker, startMicros));
  }

  Measurements summarizeLatencies() throws IOException {
    LatencyRecorder recorder = new LatencyRecorder(durationMicros);
    visitTasks(
        task ->
            recorder.record(
                task.scheduledMicros(),
                task.getCompletedMicros(),
                task.attempt().durations().sleepMicros()));
    return recorder.summarize();
  }

  /** Visits the acknowledged tasks that were scheduled in the measured interval. */
  void visitMeasuredTasks(Consumer<TimedTask> visitor) throws IOException {
    visitTasks(
        task -> {
          if (task.scheduledMicros() >= 0 && task.scheduledMicros() < durationMicros) {
            visitor.accept(task);
          }
        });
  }

  /** Visits all acknowledged tasks, also those of the warm-up. */
  void visitTasks(Consumer<TimedTask> visitor) throws IOException {
    visitRecords(
        (producer, scheduledMicros, worker, startMicros, attempt) -> {
          long offsetMicros = offsets.getOffsetMicros(producer, scheduledMicros, worker);
          visitor.accept(new TimedTask(scheduledMicros, startMicros - offsetMicros, attempt));
        });
  }

  private void visitRecords(RecordVisitor visitor) throws IOException {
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
