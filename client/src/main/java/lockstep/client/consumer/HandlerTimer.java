package lockstep.client.consumer;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import lockstep.client.core.ClientCore;

/**
 * The timeouts of one consumer's running handlers. They expire in the order of their starts, so
 * they share one timer of the event loop. Thread-safe.
 */
final class HandlerTimer {
  private final ClientCore core;
  private final long timeoutNanos;

  // Guarded by this object's monitor.
  private final Map<Runnable, Long> startNanos = new LinkedHashMap<>();
  private boolean isScheduled;
  private boolean isClientClosed;

  HandlerTimer(ClientCore core, Duration timeout) {
    this.core = core;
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

  /** Continues on the JDK's timer, because the event loop ends with the client. */
  synchronized void handleClientClose(Executor executor) {
    isClientClosed = true;
    expireTimeouts(executor);
  }

  private void scheduleExpiry(long delayNanos, Executor executor) {
    Runnable expiry = () -> expireTimeouts(executor);
    if (isClientClosed) {
      CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
          .execute(expiry);
    } else {
      core.schedule(delayNanos, expiry);
    }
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
