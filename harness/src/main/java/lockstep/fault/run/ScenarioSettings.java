package lockstep.fault.run;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The size of a run.
 *
 * @param isFull selects the full size, and makes the limits on time and rate count
 * @param durationSeconds replaces the scenario's own duration
 * @param rate replaces the scenario's own operations per second
 * @param seed selects the faults of the scenarios that draw them
 */
public record ScenarioSettings(
    boolean isFull,
    @Nullable Integer durationSeconds,
    @Nullable Integer rate,
    long seed,
    boolean isDirect) {
  public int selectSize(int smallSize, int fullSize) {
    return isFull ? fullSize : smallSize;
  }

  public int selectDurationSeconds(int smallDuration, int fullDuration) {
    return Objects.requireNonNullElse(durationSeconds, selectSize(smallDuration, fullDuration));
  }

  public int selectRate(int smallRate, int fullRate) {
    return Objects.requireNonNullElse(rate, selectSize(smallRate, fullRate));
  }
}
