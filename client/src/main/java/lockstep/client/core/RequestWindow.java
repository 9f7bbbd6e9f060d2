package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * The requests of one session: those that wait for a sequence number, and those that have one and
 * no answer. Numbers requests only within the bounds of {@link Limits}.
 */
final class RequestWindow {
  /** Results that the shard may retain before the client sends a release on its own. */
  static final int RELEASE_THRESHOLD_COUNT = 2048;

  static final int MAX_UNANSWERED_COUNT = Limits.MAX_UNRELEASED_REQUESTS - RELEASE_THRESHOLD_COUNT;

  /** Leaves room for the demand and the acknowledgements that unpark requests. */
  private static final int MAX_PARKED_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 2;

  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  /** Requests over the parked limit, and those that must not overtake them. Older than waiting. */
  private final ArrayDeque<Request> held = new ArrayDeque<>();

  private final Map<ObjectName, Integer> heldCountByChannel = new HashMap<>();

  private final DeferredWrites deferredWrites = new DeferredWrites(waiting);

  /** In sequence order. */
  private final Map<Long, Request> unanswered = new LinkedHashMap<>();

  private long submissionCount;
  private long nextSequence = 1;
  private long lowestUnanswered = 1;
  private long highestAnswered;
  private long unansweredBytes;
  private int parkedCount;
  private long parkedBytes;
  private int retainedCount;
  private long retainedBytes;

  void add(Request request) {
    request.submissionNumber = submissionCount++;
    waiting.add(request);
  }

  /** Numbers and returns the next request that may be sent, or returns null. */
  @Nullable Request admitNext() {
    if (unanswered.size() >= MAX_UNANSWERED_COUNT
        || unansweredBytes >= Limits.MAX_UNANSWERED_REQUEST_BYTES) {
      return null;
    }
    boolean hasParkingCapacity =
        parkedCount < Limits.MAX_PARKED_REQUESTS && parkedBytes < MAX_PARKED_BYTES;
    Request request = held.peek();
    if (request != null && (hasParkingCapacity || !request.canPark)) {
      held.remove();
      countHeld(request, -1);
      return assignSequence(request);
    }
    while ((request = waiting.poll()) != null) {
      if (deferredWrites.tryDefer(request)) {
        continue;
      }
      if (request.canPark ? hasParkingCapacity : !mustFollowHeldRequests(request.operation)) {
        return assignSequence(request);
      }
      held.add(request);
      countHeld(request, 1);
    }
    return null;
  }

  private boolean mustFollowHeldRequests(Operation operation) {
    return !held.isEmpty()
        && DeferredWrites.isWrite(operation)
        && !operation.isPut()
        && heldCountByChannel.containsKey(((Operation.ChannelOperation) operation).channel());
  }

  private void countHeld(Request request, int change) {
    ObjectName channel = ((Operation.ChannelOperation) request.operation).channel();
    heldCountByChannel.merge(
        channel, change, (old, added) -> old + added == 0 ? null : old + added);
  }

  private Request assignSequence(Request request) {
    request.sequence = nextSequence++;
    unanswered.put(request.sequence, request);
    deferredWrites.recordSent(request);
    unansweredBytes += request.encodedBytes;
    if (request.canPark) {
      parkedCount++;
      parkedBytes += request.encodedBytes;
    }
    return request;
  }

  /** Removes and returns the request that {@code result} answers; null for a duplicate answer. */
  @Nullable Request removeAnswered(long sequence, Result result) {
    Request request = unanswered.remove(sequence);
    if (request == null) {
      return null;
    }
    if (sequence == lowestUnanswered) {
      lowestUnanswered =
          unanswered.isEmpty() ? nextSequence : unanswered.keySet().iterator().next();
    }
    highestAnswered = Math.max(highestAnswered, sequence);
    unansweredBytes -= request.encodedBytes;
    if (request.canPark) {
      parkedCount--;
      parkedBytes -= request.encodedBytes;
    }
    retainedCount++;
    retainedBytes += result.countPayloadBytes();
    return request;
  }

  /** Returns whether the answered {@code request} is a refused write that will be sent again. */
  boolean tryDeferRefused(Request request, Result result, Scheduler scheduler) {
    if (!deferredWrites.handleResult(request, result, scheduler)) {
      return false;
    }
    for (int count = held.size(); count > 0; count--) {
      Request later = held.remove();
      if (deferredWrites.tryDefer(later)) {
        countHeld(later, -1);
      } else {
        held.add(later);
      }
    }
    return true;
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
    for (long sequence : unanswered.keySet()) {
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
    return retainedCount >= RELEASE_THRESHOLD_COUNT
        || retainedBytes >= Limits.RELEASE_THRESHOLD_BYTES;
  }

  boolean hasUnsent() {
    return !waiting.isEmpty() || !held.isEmpty() || deferredWrites.hasSuspendedChannels();
  }

  /** Returns a view, in sequence order. */
  Collection<Request> getUnanswered() {
    return unanswered.values();
  }

  /** Returns a copy of the requests that have no sequence number, oldest first. */
  List<Request> listUnsent() {
    List<Request> unsent = new ArrayList<>(held);
    unsent.addAll(waiting);
    unsent.addAll(deferredWrites.listRequests());
    unsent.sort(Comparator.comparingLong(request -> request.submissionNumber));
    return unsent;
  }

  void removeUnsent(Request request) {
    if (held.remove(request)) {
      countHeld(request, -1);
    } else if (!deferredWrites.remove(request)) {
      waiting.remove(request);
    }
  }

  /** Tests each waiting request once, oldest first, and removes those that match. */
  void removeWaitingIf(Predicate<Request> predicate) {
    for (int count = waiting.size(); count > 0; count--) {
      Request request = waiting.remove();
      if (!predicate.test(request)) {
        waiting.add(request);
      }
    }
  }

  /** Removes and returns the unsent requests whose deadline has passed. */
  List<Request> removeExpiredUnsent(Scheduler scheduler, long now) {
    List<Request> expired = new ArrayList<>();
    scheduler.removeExpired(held, now, expired);
    expired.forEach(request -> countHeld(request, -1));
    scheduler.removeExpired(waiting, now, expired);
    deferredWrites.scanDeadlines(scheduler, now, expired);
    return expired;
  }
}
