package lockstep.client.runtime;

import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/** Daemon threads that run no application code, and end when they are idle. */
public final class ClientThreads {
  private static final ScheduledThreadPoolExecutor MONITOR = createMonitor();

  private ClientThreads() {}

  static ThreadFactory createFactory(String threadName) {
    return task -> {
      Thread thread = new Thread(null, task, threadName, 0, /* inheritThreadLocals= */ false);
      thread.setDaemon(true);
      return thread;
    };
  }

  private static ScheduledThreadPoolExecutor createMonitor() {
    ScheduledThreadPoolExecutor monitor =
        new ScheduledThreadPoolExecutor(1, createFactory("lockstep-callback-monitor"));
    monitor.setKeepAliveTime(WorkerPool.IDLE_TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
    monitor.allowCoreThreadTimeOut(true);
    return monitor;
  }

  /** Runs {@code check} after {@code delayMillis}, also if no client is open by then. */
  public static void scheduleCheck(Runnable check, long delayMillis) {
    var unused = MONITOR.schedule(check, delayMillis, TimeUnit.MILLISECONDS);
  }
}
