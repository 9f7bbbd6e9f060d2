package lockstep.benchmark.workload;

import lockstep.benchmark.measurement.Schedule;
import org.jspecify.annotations.Nullable;

/**
 * The load of all machines together.
 *
 * @param rate operations per second in an open loop, or 0 for a closed loop
 * @param inFlightCount operations in flight in a closed loop
 */
public record LoadSettings(
    double rate,
    int inFlightCount,
    int clientCount,
    long warmupMicros,
    long durationMicros,
    Schedule.@Nullable Burst burst) {
  public boolean isOpenLoop() {
    return rate > 0;
  }

  public Schedule createSchedule() {
    return new Schedule(rate, warmupMicros, durationMicros, burst);
  }
}
