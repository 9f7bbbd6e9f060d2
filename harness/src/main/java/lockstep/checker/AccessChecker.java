package lockstep.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Checks each decision on one principal's access against the permissions that it may have had. A
 * change takes effect at any time between its start and its end, on each shard at another.
 */
public final class AccessChecker {
  /** The principal may have {@code mask} from {@code startTime} until the next change has ended. */
  private static final class Period {
    final int mask;
    final long startTime;
    long endTime = Long.MAX_VALUE;

    Period(int mask, long startTime) {
      this.mask = mask;
      this.startTime = startTime;
    }
  }

  private final String checkName;
  private final List<Period> periods = new ArrayList<>();

  /** {@code initialMask} has a bit for each permission. */
  public AccessChecker(String checkName, int initialMask) {
    this.checkName = checkName;
    startChange(initialMask, Long.MIN_VALUE);
  }

  public void startChange(int mask, long time) {
    periods.add(new Period(mask, time));
  }

  /** The command of the last change has returned. */
  public void finishChange(long time) {
    for (Period period : periods.subList(0, periods.size() - 1)) {
      period.endTime = Math.min(period.endTime, time);
    }
  }

  /** {@code access}, which needs all of {@code neededMask}, succeeded between the two times. */
  public void checkPermitted(Object access, int neededMask, long startTime, long endTime) {
    if (!hasPeriod(mask -> (mask & neededMask) == neededMask, startTime, endTime)) {
      throw new ViolationException(
          checkName, access + " succeeded, although the policy forbids it");
    }
  }

  /** {@code access}, which needs all of {@code neededMask}, was denied between the two times. */
  public void checkDenied(Object access, int neededMask, long startTime, long endTime) {
    if (!hasPeriod(mask -> (mask & neededMask) != neededMask, startTime, endTime)) {
      throw new ViolationException(
          checkName, access + " was refused, although the policy allows it");
    }
  }

  private boolean hasPeriod(IntPredicate condition, long startTime, long endTime) {
    return periods.stream()
        .anyMatch(
            period ->
                period.startTime <= endTime
                    && startTime <= period.endTime
                    && condition.test(period.mask));
  }
}
