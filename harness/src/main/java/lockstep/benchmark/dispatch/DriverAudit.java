package lockstep.benchmark.dispatch;

import java.util.BitSet;
import lockstep.benchmark.dispatch.DispatchSettings.Mode;
import lockstep.benchmark.dispatch.DispatchState.Driver;
import lockstep.benchmark.workload.Violations;

/**
 * Checks that no driver held two parcels.
 *
 * <p>A driver starts free at version 0, and each task books or frees it and increments the version.
 * So no two tasks may report the same version, and exactly the odd versions are bookings.
 */
final class DriverAudit {
  private final Mode mode;
  private final int[] taskCounts;
  private final Violations violations;

  /** For each driver, where its versions start in {@link #reportedVersions}. */
  private final int[] versionOffsets;

  private final BitSet reportedVersions = new BitSet();
  private final int[] reportCounts;
  private final int[] unansweredCounts;
  private final Driver[] latestReports;

  DriverAudit(Mode mode, int[] taskCounts, Violations violations) {
    this.mode = mode;
    this.taskCounts = taskCounts;
    this.violations = violations;
    versionOffsets = new int[taskCounts.length];
    reportCounts = new int[taskCounts.length];
    unansweredCounts = new int[taskCounts.length];
    latestReports = new Driver[taskCounts.length];
    for (int driver = 0; driver < taskCounts.length; driver++) {
      versionOffsets[driver] =
          driver == 0 ? 0 : versionOffsets[driver - 1] + taskCounts[driver - 1];
      latestReports[driver] = new Driver(0, DispatchState.NO_PARCEL);
    }
  }

  void addAttempt(Task task, DeliveryAttempt attempt) {
    int driver = task.driver();
    int version = attempt.driverVersion();
    if (!attempt.isAcknowledged()) {
      // In steps mode, the step before a refused one may have changed the driver.
      unansweredCounts[driver] += attempt.isRefused() && mode != Mode.STEPS ? 0 : 1;
    } else if (version > taskCounts[driver]) {
      violations.add(
          "driver %d reached version %d with %d tasks", driver, version, taskCounts[driver]);
    } else if (version > 0) {
      addReport(task, version, attempt.hasBookedDriver());
    }
  }

  private void addReport(Task task, int version, boolean isBooking) {
    int driver = task.driver();
    int bitIndex = versionOffsets[driver] + version - 1;
    if (reportedVersions.get(bitIndex)) {
      violations.add("two tasks both produced version %d of driver %d", version, driver);
    }
    if (isBooking != isBookedAt(version)) {
      violations.add(
          "task %d %s",
          task.id(),
          isBooking
              ? "booked driver " + driver + ", who held a parcel"
              : "freed driver " + driver + ", who was free");
    }
    reportedVersions.set(bitIndex);
    reportCounts[driver]++;
    if (version > latestReports[driver].version()) {
      latestReports[driver] =
          new Driver(version, isBooking ? task.parcel() : DispatchState.NO_PARCEL);
    }
  }

  private static boolean isBookedAt(long version) {
    return version % 2 == 1;
  }

  /** Checks a driver's final state. Thread-safe once all attempts have been added. */
  void check(int driver, Driver actual) {
    // In steps mode a driver ignores a task that a newer one has overtaken.
    int minVersion = mode != Mode.STEPS ? taskCounts[driver] : reportCounts[driver];
    int maxVersion = Math.min(taskCounts[driver], reportCounts[driver] + unansweredCounts[driver]);
    Driver latest = latestReports[driver];
    if (actual.version() < minVersion || actual.version() > maxVersion) {
      violations.add(
          "driver %d is at version %d after %d tasks, of which %d reported a change",
          driver, actual.version(), taskCounts[driver], reportCounts[driver]);
    } else if (isBookedAt(actual.version()) != (actual.parcel() != DispatchState.NO_PARCEL)
        || (actual.version() <= latest.version() && !actual.equals(latest))) {
      violations.add("driver %d is %s, but a worker last saw %s", driver, actual, latest);
    }
  }
}
