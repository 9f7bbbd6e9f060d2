package lockstep.benchmark.measurement;

import static lockstep.benchmark.measurement.RunClock.MICROS_PER_SECOND;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The start time of every operation of an open-loop run, on the {@link RunClock}.
 *
 * <p>Operations are evenly spaced. The rate rises in steps during the first half of the warm-up, so
 * that cold JVMs do not build a backlog that outlasts the warm-up.
 */
public final class Schedule {
  private static final int RAMP_STEP_COUNT = 10;

  /** An interval inside the measured one during which the rate is multiplied by {@code factor}. */
  public record Burst(long startMicros, long endMicros, double factor) {}

  private record Segment(long firstIndex, long startMicros, double intervalMicros) {}

  private final List<Segment> segments = new ArrayList<>();
  private long operationCount;
  private long endMicros;

  public Schedule(double rate, long warmupMicros, long durationMicros, @Nullable Burst burst) {
    endMicros = -warmupMicros;
    for (int step = 1; step <= RAMP_STEP_COUNT; step++) {
      long stepEndMicros = -warmupMicros + warmupMicros / 2 * step / RAMP_STEP_COUNT;
      extendTo(stepEndMicros, rate * step * step / (RAMP_STEP_COUNT * RAMP_STEP_COUNT));
    }
    extendTo(0, rate);
    if (burst != null) {
      extendTo(burst.startMicros(), rate);
      extendTo(burst.endMicros(), rate * burst.factor());
    }
    extendTo(durationMicros, rate);
  }

  private void extendTo(long segmentEndMicros, double rate) {
    long count = Math.round((segmentEndMicros - endMicros) * rate / MICROS_PER_SECOND);
    if (count > 0) {
      segments.add(new Segment(operationCount, endMicros, MICROS_PER_SECOND / rate));
      operationCount += count;
    }
    endMicros = segmentEndMicros;
  }

  /** Returns the number of operations, including those of the warm-up. */
  public long getOperationCount() {
    return operationCount;
  }

  public long getTimeMicros(long operationIndex) {
    int segmentIndex = segments.size() - 1;
    while (segments.get(segmentIndex).firstIndex() > operationIndex) {
      segmentIndex--;
    }
    Segment segment = segments.get(segmentIndex);
    return segment.startMicros()
        + (long) ((operationIndex - segment.firstIndex()) * segment.intervalMicros());
  }
}
