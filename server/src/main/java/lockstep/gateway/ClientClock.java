package lockstep.gateway;

import java.time.Duration;

/**
 * Measures how long a client's message has been queued anywhere, also in sockets: the time since it
 * was sent, less that of the client's fastest recent message. The clocks need not agree.
 */
final class ClientClock {
  /** Ticks without a backlog after which the older minimum is dropped, since clocks drift. */
  private static final int TICKS_PER_WINDOW = 20;

  private static final long NANOS_PER_MILLI = Duration.ofMillis(1).toNanos();
  private static final long NONE = Long.MAX_VALUE;

  private long windowMinimumMillis = NONE;
  private long previousMinimumMillis = NONE;

  /** The least difference of arrival and sending, in the two windows before the last message. */
  private long offsetMillis;

  private int tickCount;

  void recordArrival(long sentMillis, long nowNanos) {
    windowMinimumMillis = Math.min(windowMinimumMillis, nowNanos / NANOS_PER_MILLI - sentMillis);
    offsetMillis = Math.min(windowMinimumMillis, previousMinimumMillis);
  }

  long measureAgeMillis(long sentMillis, long nowNanos) {
    return nowNanos / NANOS_PER_MILLI - sentMillis - offsetMillis;
  }

  /** During a backlog every message may be late, so the windows do not advance. */
  void handleTick(boolean isBacklogged) {
    if (!isBacklogged && ++tickCount % TICKS_PER_WINDOW == 0) {
      previousMinimumMillis = windowMinimumMillis;
      windowMinimumMillis = NONE;
    }
  }
}
