package lockstep.admin.client;

import java.io.IOException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Waits for a state of a cluster, and logs the progress of a long wait. */
public final class Polling {
  private static final Logger LOGGER = LoggerFactory.getLogger(Polling.class);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);
  private static final long MIN_DELAY_MILLIS = 10;
  private static final long MAX_DELAY_MILLIS = 200;

  /** A state to wait for. An exception ends the wait. */
  public interface Condition {
    /** Returns a description of the current state, or null if it is the expected one. */
    @Nullable String describeMismatch() throws IOException;
  }

  private Polling() {}

  /** Returns once {@code condition} holds. {@code subject} completes "waiting for". */
  public static void waitUntil(String subject, Duration timeout, Condition condition)
      throws IOException {
    waitUntil(BlockingClock.SYSTEM, subject, timeout, condition);
  }

  static void waitUntil(BlockingClock clock, String subject, Duration timeout, Condition condition)
      throws IOException {
    long startNanos = clock.nanoTime();
    Duration nextReport = PROGRESS_INTERVAL;
    for (String state; (state = condition.describeMismatch()) != null; ) {
      Duration elapsed = Duration.ofNanos(clock.nanoTime() - startNanos);
      if (elapsed.compareTo(timeout) > 0) {
        throw new IOException(
            "timed out after " + timeout.toSeconds() + " s waiting for " + subject + ": " + state);
      }
      if (elapsed.compareTo(nextReport) > 0) {
        LOGGER.info("Waiting for {}: {}", subject, state);
        nextReport = elapsed.plus(PROGRESS_INTERVAL);
      }
      clock.sleep(
          Duration.ofMillis(
              Math.min(MIN_DELAY_MILLIS + elapsed.toMillis() / 50, MAX_DELAY_MILLIS)));
    }
  }
}
