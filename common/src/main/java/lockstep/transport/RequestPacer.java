package lockstep.transport;

import java.util.concurrent.TimeUnit;

/**
 * Chooses how long a client's loop sleeps after a cycle, so that one wake-up and one frame serve
 * several requests and results. The sleep is a small part of the round trip, and is left out where
 * it would merge little. journal/client-cost.md has the measurements. Not thread-safe.
 */
final class RequestPacer {
  /** With as many requests in flight, a sleep collects one result and one request on average. */
  private static final int CYCLES_PER_ROUND_TRIP = 8;

  /** A shorter sleep costs about as much as the wake-ups that it saves. */
  private static final long MIN_CYCLE_NANOS = TimeUnit.MICROSECONDS.toNanos(250);

  private static final long MAX_CYCLE_NANOS = TimeUnit.MICROSECONDS.toNanos(1000);

  /** For a cycle with this many requests and results, the wake-up is a small part of the cost. */
  private static final int FULL_CYCLE_EVENT_COUNT = 64;

  private static final int AVERAGED_SAMPLE_COUNT = 8;

  private int inFlightCount;
  private int eventCount;

  /** A moving average of the round trip, divided by {@link #CYCLES_PER_ROUND_TRIP}. */
  private long cycleNanos;

  void countRequest() {
    inFlightCount++;
    eventCount++;
  }

  void countResult(long roundTripNanos) {
    inFlightCount--;
    eventCount++;
    long sampleNanos = Math.min(roundTripNanos / CYCLES_PER_ROUND_TRIP, MAX_CYCLE_NANOS);
    cycleNanos += (sampleNanos - cycleNanos) / AVERAGED_SAMPLE_COUNT;
  }

  /** Returns the time to sleep after a cycle whose work took {@code workNanos}. */
  long finishCycle(long workNanos) {
    boolean isWorthWaiting =
        eventCount > 0
            && eventCount < FULL_CYCLE_EVENT_COUNT
            && inFlightCount >= CYCLES_PER_ROUND_TRIP
            && cycleNanos >= MIN_CYCLE_NANOS;
    eventCount = 0;
    return isWorthWaiting ? Math.max(0, cycleNanos - workNanos) : 0;
  }
}
