package lockstep.client.channel.queue;

import java.util.LinkedHashSet;
import java.util.Set;
import lockstep.client.session.WindowLimits;
import lockstep.protocol.Limits;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a session's unanswered requests that can wait for a channel. Part of the credit is kept
 * for the first request of each lane, so a full channel blocks no other, and not the takes that
 * would drain it.
 */
public final class ParkingCredit {
  public static final int SHARED_REQUEST_COUNT = Limits.MAX_PARKED_REQUESTS / 8 * 7;
  private static final int SHARED_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 2;

  /** Leaves credit for waits for a value. */
  private static final int MAX_WRITE_COUNT = Limits.MAX_PARKED_REQUESTS / 32 * 31;

  /** One wait on a channel is enough for its takes to proceed, so the others leave some to puts. */
  private static final int MAX_COUNT_FOR_FURTHER_AWAIT = SHARED_REQUEST_COUNT / 2;

  /** What the requests of a lane wait for on the shard. */
  enum Purpose {
    ROOM,
    VALUE
  }

  /** A sequence of requests that get credit in order. */
  static final class Lane {
    private final Purpose purpose;
    private final Runnable onCredit;
    private int requestCount;
    private int neededBytes;

    /** {@code onCredit} runs when a request that found no credit should try again. */
    Lane(Purpose purpose, Runnable onCredit) {
      this.purpose = purpose;
      this.onCredit = onCredit;
    }

    boolean isUsed() {
      return requestCount > 0;
    }
  }

  /** In the order in which they get credit. */
  private final Set<Lane> waitingLanes = new LinkedHashSet<>();

  private int requestCount;
  private long byteCount;

  /** Charges a request of {@code encodedBytes}, or lets {@code lane} wait and returns false. */
  boolean tryAcquire(Lane lane, int encodedBytes) {
    lane.neededBytes = encodedBytes;
    if (!hasCredit(lane)) {
      waitingLanes.add(lane);
      return false;
    }
    lane.requestCount++;
    requestCount++;
    byteCount += encodedBytes;
    return true;
  }

  private boolean hasCredit(Lane lane) {
    if (lane.purpose == Purpose.VALUE) {
      return requestCount
          < (lane.isUsed() ? MAX_COUNT_FOR_FURTHER_AWAIT : Limits.MAX_PARKED_REQUESTS);
    }
    return (requestCount < SHARED_REQUEST_COUNT && byteCount < SHARED_BYTES)
        || (requestCount < MAX_WRITE_COUNT
            && byteCount + lane.neededBytes < WindowLimits.DEFAULTS.getMaxYieldingBytes()
            && !lane.isUsed());
  }

  /** Returns the credit of one request, and gives it to the lane that has waited longest. */
  void release(Lane lane, int encodedBytes) {
    lane.requestCount--;
    requestCount--;
    byteCount -= encodedBytes;
    for (Lane next = findReadyLane(); next != null; next = findReadyLane()) {
      waitingLanes.remove(next);
      next.onCredit.run();
    }
  }

  private @Nullable Lane findReadyLane() {
    if (!waitingLanes.isEmpty()) {
      for (Lane lane : waitingLanes) {
        if (hasCredit(lane)) {
          return lane;
        }
      }
    }
    return null;
  }
}
