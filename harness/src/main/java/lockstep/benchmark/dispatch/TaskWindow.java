package lockstep.benchmark.dispatch;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import java.util.function.LongSupplier;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.LoadSettings;

/** Admits a task whenever fewer than the closed loop's limit are put but not acknowledged. */
final class TaskWindow implements LoadGenerator.Admission {
  private static final long MIN_POLL_INTERVAL_MICROS = 200;

  /** For a large window, of which each thread's next poll delays only a small part. */
  private static final long MAX_POLL_INTERVAL_MICROS = 1000;

  private final RunClock clock;
  private final LoadSettings load;
  private final int maxTaskCount;
  private final LongSupplier acknowledgedCount;
  private final LongArrayList putMicrosByTask = new LongArrayList();
  private long admissibleTaskCount;

  TaskWindow(RunClock clock, LoadSettings load, int maxTaskCount, LongSupplier acknowledgedCount) {
    this.clock = clock;
    this.load = load;
    this.maxTaskCount = maxTaskCount;
    this.acknowledgedCount = acknowledgedCount;
  }

  @Override
  public OptionalLong awaitNext() throws InterruptedException {
    for (long now = clock.readMicros(); now < load.durationMicros(); now = clock.readMicros()) {
      OptionalLong id = tryAdmit(now);
      if (id.isPresent()) {
        return id;
      }
      clock.sleepUntil(
          now
              + Math.max(
                  MIN_POLL_INTERVAL_MICROS,
                  Math.min(load.inFlightCount() / 4, MAX_POLL_INTERVAL_MICROS)));
    }
    return OptionalLong.empty();
  }

  private synchronized OptionalLong tryAdmit(long nowMicros) {
    int id = putMicrosByTask.size();
    if (id == admissibleTaskCount) {
      admissibleTaskCount =
          Math.min(maxTaskCount, acknowledgedCount.getAsLong() + load.inFlightCount());
    }
    if (id == admissibleTaskCount) {
      return OptionalLong.empty();
    }
    putMicrosByTask.add(nowMicros);
    return OptionalLong.of(id);
  }

  synchronized int getTaskCount() {
    return putMicrosByTask.size();
  }

  synchronized long getPutMicros(int taskId) {
    return putMicrosByTask.getLong(taskId);
  }
}
