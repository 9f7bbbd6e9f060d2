package lockstep.client.channel;

import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executor;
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

  HandlerTimer(ClientCore core, Duration timeout) {
    this.core = core;
    timeoutNanos = timeout.toNanos();
  }

  /** Runs {@code action} after the timeout. All calls must pass the same {@code executor}. */
  synchronized void startTimeout(Runnable action, Executor executor) {
    startNanos.put(action, System.nanoTime());
    if (!isScheduled) {
      isScheduled = true;
      core.schedule(timeoutNanos, () -> expireTimeouts(executor));
    }
  }

  /** Returns false if the timeout has already expired. */
  synchronized boolean cancelTimeout(Runnable action) {
    return startNanos.remove(action) != null;
  }

  private synchronized void expireTimeouts(Executor executor) {
    for (Iterator<Map.Entry<Runnable, Long>> entries = startNanos.entrySet().iterator();
        entries.hasNext(); ) {
      Map.Entry<Runnable, Long> entry = entries.next();
      long remainingNanos = timeoutNanos - (System.nanoTime() - entry.getValue());
      if (remainingNanos > 0) {
        core.schedule(remainingNanos, () -> expireTimeouts(executor));
        return;
      }
      executor.execute(entry.getKey());
      entries.remove();
    }
    isScheduled = false;
  }
}
