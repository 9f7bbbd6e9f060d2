package lockstep.benchmark.measurement;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Microseconds since the measured interval began; negative during the warm-up.
 *
 * @param originEpochMicros the value of {@link #readEpochMicros} at time 0
 */
public record RunClock(long originEpochMicros) {
  public static final long MICROS_PER_SECOND = 1_000_000;

  private static final long EPOCH_OFFSET_MICROS = measureEpochOffsetMicros();

  /** Reads a monotonic clock that the processes of one machine share. */
  public static long readEpochMicros() {
    return System.nanoTime() / 1000 + EPOCH_OFFSET_MICROS;
  }

  /** A delay between the two readings lowers a sample, so the largest is the most accurate. */
  private static long measureEpochOffsetMicros() {
    long offset = Long.MIN_VALUE;
    for (int sample = 0; sample < 100; sample++) {
      long wallClockMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
      offset = Math.max(offset, wallClockMicros - System.nanoTime() / 1000);
    }
    return offset;
  }

  public static long toMicros(double seconds) {
    return Math.round(seconds * MICROS_PER_SECOND);
  }

  public static double toSeconds(long micros) {
    return (double) micros / MICROS_PER_SECOND;
  }

  public long readMicros() {
    return readEpochMicros() - originEpochMicros;
  }

  public void sleepUntil(long timeMicros) throws InterruptedException {
    for (long now = readMicros(); now < timeMicros; now = readMicros()) {
      LockSupport.parkNanos((timeMicros - now) * 1000);
      if (Thread.interrupted()) {
        throw new InterruptedException();
      }
    }
  }
}
