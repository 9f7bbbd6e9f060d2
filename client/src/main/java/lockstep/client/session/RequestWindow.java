package lockstep.client.session;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import lockstep.collection.SequenceMap;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.Limits;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one session: those that wait for a sequence number, and those that have one and
 * no answer. Numbers requests only within its {@link WindowLimits}.
 */
public final class RequestWindow {
  private final WindowLimits limits;
  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  /** Requests that {@link Request#yieldsWindow yield}. They are older than {@link #waiting}. */
  private final ArrayDeque<Request> yielded = new ArrayDeque<>(0);

  private final SequenceMap<Request> unanswered = new SequenceMap<>();

  private int unansweredYieldingCount;
  private long nextSequence = 1;
  private long lowestUnanswered = 1;
  private long highestAnswered;
  private long unansweredBytes;
  private int retainedCount;
  private long retainedBytes;

  RequestWindow(WindowLimits limits) {
    this.limits = limits;
  }

  long getNextSequence() {
    return nextSequence;
  }

  void add(Request request) {
    waiting.add(request);
  }

  /** Removes and returns the next request that may be numbered, or returns null. */
  @Nullable Request pollSendable() {
    if (unanswered.getSize() >= limits.getMaxUnansweredCount()
        || unansweredBytes >= limits.maxUnansweredBytes()) {
      return null;
    }
    if (!yielded.isEmpty() && hasCapacityForYielding(yielded.element())) {
      return yielded.remove();
    }
    Request request;
    while ((request = waiting.poll()) != null
        && request.yieldsWindow()
        && !(yielded.isEmpty() && hasCapacityForYielding(request))) {
      yielded.add(request);
    }
    return request;
  }

  private boolean hasCapacityForYielding(Request request) {
    return unansweredYieldingCount == 0
        || (unanswered.getSize() < limits.getMaxYieldingCount()
            && unansweredBytes + request.getEncodedBytes() < limits.getMaxYieldingBytes());
  }

  /** Counts {@code request} as unanswered, and returns its sequence number. */
  long assignSequence(Request request) {
    unansweredYieldingCount += request.yieldsWindow() ? 1 : 0;
    unansweredBytes += request.getEncodedBytes();
    unanswered.addValue(nextSequence, request);
    return nextSequence++;
  }

  /** Removes and returns the request that {@code result} answers; null for a duplicate answer. */
  @Nullable Request removeAnswered(long sequence, Result result) {
    Request request = unanswered.removeValue(sequence);
    if (request == null) {
      return null;
    }
    while (lowestUnanswered < nextSequence && unanswered.findValue(lowestUnanswered) == null) {
      lowestUnanswered++;
    }
    highestAnswered = Math.max(highestAnswered, sequence);
    unansweredBytes -= request.getEncodedBytes();
    unansweredYieldingCount -= request.yieldsWindow() ? 1 : 0;
    retainedCount++;
    retainedBytes += result.countPayloadBytes();
    return request;
  }

  /** Returns the {@code releaseBelow} of a request that is about to be sent. */
  long releasePrefix() {
    if (lowestUnanswered > highestAnswered) {
      retainedCount = 0;
      retainedBytes = 0;
    }
    return lowestUnanswered;
  }

  /** Returns all answered sequence numbers, for a release that is about to be sent. */
  List<SequenceRange> releaseAll() {
    List<SequenceRange> ranges = new ArrayList<>();
    long start = 1;
    for (long sequence : unanswered.copyKeys()) {
      if (sequence > start) {
        ranges.add(new SequenceRange(start, sequence));
      }
      start = sequence + 1;
    }
    if (nextSequence > start) {
      ranges.add(new SequenceRange(start, nextSequence));
    }
    retainedCount = 0;
    retainedBytes = 0;
    return ranges;
  }

  boolean hasRetainedResults() {
    return retainedCount > 0;
  }

  boolean isReleaseDue() {
    return retainedCount >= limits.getReleaseThresholdCount()
        || retainedBytes >= Limits.RELEASE_THRESHOLD_BYTES;
  }

  boolean hasUnsent() {
    return !waiting.isEmpty() || !yielded.isEmpty();
  }

  boolean hasUnanswered() {
    return !unanswered.isEmpty();
  }

  /** Returns a copy, in sequence order. */
  List<Request> listUnanswered() {
    return unanswered.copyValues();
  }

  /** Returns a copy of the requests that have no sequence number, oldest first. */
  List<Request> listUnsent() {
    List<Request> unsent = new ArrayList<>(yielded);
    unsent.addAll(waiting);
    return unsent;
  }

  void removeUnsent(Request request) {
    if (!(request.yieldsWindow() && yielded.remove(request))) {
      waiting.remove(request);
    }
  }

  /** Removes and returns the unsent requests whose deadline has passed. */
  List<Request> removeExpiredUnsent(ClientScheduler scheduler, long now) {
    List<Request> expired = new ArrayList<>();
    scheduler.removeExpired(yielded, now, expired);
    scheduler.removeExpired(waiting, now, expired);
    return expired;
  }
}
