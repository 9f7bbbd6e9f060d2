package lockstep.control;

import java.util.ArrayDeque;
import java.util.function.LongSupplier;
import lockstep.metrics.MovingMedian;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;

/** Measures how long the records that are pending at a tick wait to be durable. Thread-safe. */
public final class SyncDelayMeter {
  private record LogEnd(long position, long nanos) {}

  private final WriteAheadLog wal;
  private final LongSupplier nanoClock;
  private final ArrayDeque<LogEnd> unsyncedEnds = new ArrayDeque<>();

  /** A single slow sync is not slowness: those of a whole failure timeout must be. */
  private final MovingMedian delays =
      new MovingMedian(2 * Timeouts.CONTROL_TICKS_PER_FAILURE_TIMEOUT - 1);

  private long maxDelayNanos;

  SyncDelayMeter(WriteAheadLog wal, LongSupplier nanoClock) {
    this.wal = wal;
    this.nanoClock = nanoClock;
  }

  public synchronized void handleSynced(long syncedPosition) {
    if (!unsyncedEnds.isEmpty()) {
      maxDelayNanos =
          Math.max(maxDelayNanos, nanoClock.getAsLong() - unsyncedEnds.getFirst().nanos());
      unsyncedEnds.removeIf(end -> end.position() <= syncedPosition);
    }
  }

  /** Called on each tick of the control loop. Returns the typical delay of the last ticks. */
  long sampleDelay() {
    long endPosition = wal.getEndPosition();
    synchronized (this) {
      long syncedPosition = wal.getSyncedPosition();
      handleSynced(syncedPosition);
      if (endPosition
          > (unsyncedEnds.isEmpty() ? syncedPosition : unsyncedEnds.getLast().position())) {
        unsyncedEnds.add(new LogEnd(endPosition, nanoClock.getAsLong()));
      }
      delays.add(maxDelayNanos);
      maxDelayNanos = 0;
      return delays.getMedian();
    }
  }
}
