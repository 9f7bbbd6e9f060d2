package lockstep.client.channel;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/**
 * The timeouts of one consumer's running handlers. They expire in the order of their starts, so
 * they share one timer. That is the JDK's, because the client's event loop ends with the client.
 * Thread-safe.
 */
final class HandlerTimer {
  private final long timeoutNanos;

  // Guarded by this object's monitor.
  private final Map<Runnable, Long> startNanos = new LinkedHashMap<>();
  private boolean isScheduled;

  HandlerTimer(Duration timeout) {
    timeoutNanos = timeout.toNanos();
  }

  /** Runs {@code action} after the timeout. All calls must pass the same {@code executor}. */
  synchronized void startTimeout(Runnable action, Executor executor) {
    startNanos.put(action, System.nanoTime());
    if (!isScheduled) {
      isScheduled = true;
      scheduleExpiry(timeoutNanos, executor);
    }
  }

  /** Returns false if the timeout has already expired. */
  synchronized boolean cancelTimeout(Runnable action) {
    return startNanos.remove(action) != null;
  }

  private void scheduleExpiry(long delayNanos, Executor executor) {
    CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
        .execute(() -> expireTimeouts(executor));
  }

  private synchronized void expireTimeouts(Executor executor) {
    for (Iterator<Map.Entry<Runnable, Long>> entries = startNanos.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Runnable, Long> entry = entries.next();
      long remainingNanos = timeoutNanos - (System.nanoTime() - entry.getValue());
      if (remainingNanos > 0) {
        scheduleExpiry(remainingNanos, executor);
        return;
      }
      executor.execute(entry.getKey());
      entries.remove();
    }
    isScheduled = false;
  }
}
