package lockstep.sandbox.guard;

import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The JVM's one thread that finds long runs, turns on step counting for them, and measures their
 * CPU time and allocation. CPU time leaves out collector pauses and time without a core.
 */
final class Watchdog {
  private static final long SAMPLE_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Samples without a run after which the thread sleeps until a run wakes it. */
  private static final int IDLE_SAMPLE_COUNT = 20;

  /** Bounds the delay if a run misses {@link #isIdle}, which it reads with no fence. */
  private static final long MAX_IDLE_SLEEP_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Consecutive samples of a waiting thread after which its waiting counts as CPU time. */
  private static final int MAX_WAITING_SAMPLE_COUNT = 1000;

  static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private static final List<Observation> OBSERVATIONS = new CopyOnWriteArrayList<>();

  /**
   * CPU time within which a run that is over a limit must end before each attempt to abort it in
   * the JDK.
   */
  private static final long STEP_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  /**
   * Time after which a run that ignores its overrun counts as stalled. The peers must hear of it
   * before they replace the leader, so this is not CPU time.
   */
  private static final long STALL_TIMEOUT_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

  /** Real time after which a run is reported as long. */
  private static final long LONG_RUN_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

  private static final JdkMethodAborter JDK_ABORTER = new JdkMethodAborter();

  /** The first JDK abort takes long, and other runs must be sampled meanwhile. */
  private static @Nullable Thread jdkAbortThread;

  private static final Thread THREAD =
      new Thread(Watchdog::sampleForever, "lockstep-sandbox-watchdog");

  private static volatile boolean isIdle;

  static {
    THREAD.setDaemon(true);
    THREAD.start();
  }

  private Watchdog() {}

  static void register(Meter meter) {
    OBSERVATIONS.add(new Observation(meter));
  }

  static List<Meter> listRunningMeters() {
    List<Meter> meters = new ArrayList<>();
    for (Observation observation : OBSERVATIONS) {
      if (Meter.isRunNumber(observation.meter.getRunNumber())) {
        meters.add(observation.meter);
      }
    }
    return meters;
  }

  /** Follows the start of every run. */
  static void wakeIfIdle() {
    if (isIdle) {
      isIdle = false;
      LockSupport.unpark(THREAD);
    }
  }

  static boolean isIdle() {
    return isIdle;
  }

  static String describeOverrun(long limit, String unit, String settingName) {
    return String.format(
        Locale.ROOT,
        "The function was stopped at the limit of %,d %s. Look for an endless loop or an infinite"
            + " sequence, do less work per call, or raise the servers' %s.",
        limit,
        unit,
        settingName);
  }

  private static void sampleForever() {
    int idleSampleCount = 0;
    while (true) {
      // One more sample follows setting the flag, for a run that started just before it.
      boolean wasIdle = isIdle;
      isIdle = idleSampleCount == IDLE_SAMPLE_COUNT;
      LockSupport.parkNanos(wasIdle && isIdle ? MAX_IDLE_SLEEP_NANOS : SAMPLE_PERIOD_NANOS);
      try {
        idleSampleCount = sampleMeters() ? 0 : Math.min(idleSampleCount + 1, IDLE_SAMPLE_COUNT);
      } catch (OutOfMemoryError e) {
        // The run that filled the heap fails too, and later runs still need a watchdog.
      }
    }
  }

  /** Returns whether any run is in progress, or has started since the previous sample. */
  private static boolean sampleMeters() {
    OBSERVATIONS.removeIf(observation -> !observation.meter.getThread().isAlive());
    List<Observation> longRuns = new ArrayList<>();
    boolean hasRun = false;
    for (Observation observation : OBSERVATIONS) {
      long previousRunNumber = observation.runNumber;
      if (observation.sampleRun()) {
        longRuns.add(observation);
      }
      hasRun |= observation.runNumber != previousRunNumber;
    }
    longRuns.forEach(Observation::checkLimits);
    Guard.setLongRuns(longRuns.stream().map(run -> run.meter).toArray(Meter[]::new));
    return hasRun || !longRuns.isEmpty();
  }

  /** Does nothing while another abort is in progress; a later sample tries again. */
  private static void startJdkAbort(Meter meter, long runNumber) {
    if (jdkAbortThread == null || !jdkAbortThread.isAlive()) {
      jdkAbortThread =
          new Thread(() -> JDK_ABORTER.abortRun(meter, runNumber), "lockstep-sandbox-jdk-abort");
      jdkAbortThread.setDaemon(true);
      jdkAbortThread.start();
    }
  }

  /** What the watchdog knows about the latest run of one meter. */
  private static final class Observation {
    private final Meter meter;
    private long runNumber;
    private long startNanos;
    private long startCpuNanos;
    private long cpuNanos;
    private int waitingSampleCount;
    private long overrunNumber;
    private long overrunCpuNanos;
    private long overrunNanos;
    private long lastAbortCpuNanos;

    Observation(Meter meter) {
      this.meter = meter;
    }

    /** Returns whether the run that the previous sample saw is still in progress. */
    boolean sampleRun() {
      long previousRunNumber = runNumber;
      runNumber = meter.getRunNumber();
      if (!Meter.isRunNumber(runNumber)) {
        return false;
      }
      long threadId = meter.getThread().getId();
      long threadCpuNanos = THREADS.getThreadCpuTime(threadId);
      if (runNumber != previousRunNumber) {
        startNanos = System.nanoTime();
        startCpuNanos = threadCpuNanos;
      }
      boolean isWaiting =
          runNumber == previousRunNumber
              && threadCpuNanos - startCpuNanos == cpuNanos
              && meter.getThread().getState() != Thread.State.RUNNABLE;
      waitingSampleCount = isWaiting ? waitingSampleCount + 1 : 0;
      if (waitingSampleCount > MAX_WAITING_SAMPLE_COUNT) {
        startCpuNanos -= SAMPLE_PERIOD_NANOS;
      }
      cpuNanos = threadCpuNanos - startCpuNanos;
      return runNumber == previousRunNumber;
    }

    void checkLimits() {
      if (System.nanoTime() - startNanos > LONG_RUN_NANOS) {
        meter.reportLongRun();
      }
      String allocationOverrun = AllocationLimits.findOverrun(meter, 0);
      long maxCpuMillis = meter.scaleLimit(meter.getBudget().maxCpuMillis());
      if (allocationOverrun != null) {
        abortRun(new Meter.Overrun(runNumber, allocationOverrun, false));
      } else if (TimeUnit.NANOSECONDS.toMillis(cpuNanos) > maxCpuMillis) {
        String message = describeOverrun(maxCpuMillis, "ms of CPU time", "function-max-cpu-ms");
        abortRun(new Meter.Overrun(runNumber, message, false));
      } else if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)
          > meter.getTimeoutMillis()) {
        abortRun(new Meter.Overrun(runNumber, "The function was stopped at its deadline.", true));
      }
    }

    private void abortRun(Meter.Overrun overrun) {
      meter.reportOverrun(overrun);
      if (overrunNumber != runNumber) {
        overrunNumber = runNumber;
        overrunNanos = System.nanoTime();
        overrunCpuNanos = cpuNanos;
        lastAbortCpuNanos = cpuNanos;
      } else if (cpuNanos - lastAbortCpuNanos > STEP_TIMEOUT_NANOS) {
        lastAbortCpuNanos = cpuNanos;
        if (System.nanoTime() - overrunNanos > STALL_TIMEOUT_NANOS) {
          meter.reportStall(runNumber, TimeUnit.NANOSECONDS.toMillis(cpuNanos - overrunCpuNanos));
        }
        if (waitingSampleCount == 0) {
          startJdkAbort(meter, runNumber);
        }
      }
    }
  }
}
