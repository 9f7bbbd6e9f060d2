package lockstep.benchmark.usage;

import java.util.EnumMap;
import java.util.Map;
import java.util.regex.Pattern;

/** The first and the latest counters of one thread, and the samples of its state in between. */
final class ThreadRecord {
  /** A worker syncs the WAL. Up to release 0.3 a thread of its own did. */
  private static final Pattern DISK_THREAD = Pattern.compile("node-\\d+-(worker|wal|backg.*)");

  private final ThreadCounters first;
  private ThreadCounters latest;
  private int blockedSampleCount;
  private int diskWaitSampleCount;

  ThreadRecord(ThreadCounters first) {
    this.first = first;
    latest = first;
  }

  void setLatestCounters(ThreadCounters counters) {
    latest = counters;
  }

  /** A new thread has its parent's name until it sets its own. */
  String getName() {
    return latest.name();
  }

  boolean isDiskThread() {
    return DISK_THREAD.matcher(getName()).matches();
  }

  void addStateSample(char state) {
    blockedSampleCount += state == ThreadCounters.RUNNING_STATE ? 0 : 1;
    diskWaitSampleCount += state == ThreadCounters.DISK_WAIT_STATE ? 1 : 0;
  }

  /** The scheduler's exact times are divided in the ratios of clock ticks and of state samples. */
  Map<ThreadActivity, Long> computeNanosByActivity() {
    long runningNanos = latest.scheduler().runningNanos() - first.scheduler().runningNanos();
    long runnableNanos = latest.scheduler().runnableNanos() - first.scheduler().runnableNanos();
    long blockedNanos =
        Math.max(0, latest.readNanos() - first.readNanos() - runningNanos - runnableNanos);
    long kernelTicks = latest.kernelTicks() - first.kernelTicks();
    long kernelNanos =
        computeShare(
            runningNanos, kernelTicks, kernelTicks + latest.userTicks() - first.userTicks());
    long diskWaitNanos = computeShare(blockedNanos, diskWaitSampleCount, blockedSampleCount);
    Map<ThreadActivity, Long> nanos = new EnumMap<>(ThreadActivity.class);
    nanos.put(ThreadActivity.COMPUTING, runningNanos - kernelNanos);
    nanos.put(ThreadActivity.KERNEL, kernelNanos);
    nanos.put(ThreadActivity.RUNNABLE, runnableNanos);
    nanos.put(ThreadActivity.DISK_WAIT, diskWaitNanos);
    nanos.put(ThreadActivity.BLOCKED, blockedNanos - diskWaitNanos);
    return nanos;
  }

  private static long computeShare(long nanos, long partCount, long totalCount) {
    return totalCount == 0 ? 0 : Math.round((double) nanos * partCount / totalCount);
  }
}
