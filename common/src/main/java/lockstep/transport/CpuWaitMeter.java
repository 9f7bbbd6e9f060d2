package lockstep.transport;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** Measures the share of their turns in which the threads of a pool have no CPU. Thread-safe. */
final class CpuWaitMeter {
  /** Reading a thread's CPU time is a system call, so one sample covers many turns. */
  private static final long SAMPLE_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  private static final int AVERAGED_SAMPLE_COUNT = 8;

  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  private volatile double waitShare;

  ThreadMeter createThreadMeter() {
    return new ThreadMeter();
  }

  /** Returns the part of {@code nanos} that was probably spent waiting for a CPU. */
  long estimateWaitNanos(long nanos) {
    return (long) (waitShare * nanos);
  }

  private synchronized void addSample(double share) {
    waitShare += (Math.max(0, share) - waitShare) / AVERAGED_SAMPLE_COUNT;
  }

  /** Confined to the thread that it measures. */
  final class ThreadMeter {
    private long turnNanos;
    private long lastCpuNanos;

    void addTurn(long nanos) {
      turnNanos += nanos;
    }

    void sampleIfDue() {
      if (turnNanos >= SAMPLE_NANOS) {
        long cpuNanos = THREADS.getCurrentThreadCpuTime();
        addSample(1 - (double) (cpuNanos - lastCpuNanos) / turnNanos);
        lastCpuNanos = cpuNanos;
        turnNanos = 0;
      }
    }
  }
}
