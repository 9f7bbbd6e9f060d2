package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.FailureKind;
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

  /** Like {@link ParkingQueue#MAX_BYTES}, for the count of requests. */
  private static final int MAX_COUNT_FOR_TRANSACTION = MAX_UNANSWERED_COUNT / 16 * 15;

  private final ArrayDeque<Request> waiting = new ArrayDeque<>();

  /**
   * Any transaction may turn out to wait for room in a channel. These would take the last of the
   * window, which takes and acknowledgements need to make that room.
   */
  private final ArrayDeque<Request> heldTransactions = new ArrayDeque<>(0);

  private int unansweredTransactionCount;

  /** Its requests are older than those of {@link #waiting}. */
  private final ParkingQueue parkingQueue = new ParkingQueue();

  private final DeferredWrites deferredWrites = new DeferredWrites(waiting);

  /** In sequence order. */
  private final Map<Long, Request> unanswered = new LinkedHashMap<>();

  private long submissionCount;
  private long nextSequence = 1;
  private long lowestUnanswered = 1;
  private long highestAnswered;
  private long unansweredBytes;
  private int retainedCount;
  private long retainedBytes;

  long getNextSequence() {
    return nextSequence;
  }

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
    if (!heldTransactions.isEmpty() && hasRoomForTransaction(heldTransactions.element())) {
      return assignSequence(heldTransactions.remove());
    }
    Request request = parkingQueue.poll();
    if (request != null) {
      return assignSequence(request);
    }
    while ((request = waiting.poll()) != null) {
      if (!deferredWrites.tryDefer(request)
          && !parkingQueue.tryAdd(request)
          && !tryHoldTransaction(request)) {
        return assignSequence(request);
      }
    }
    return null;
  }

  private static boolean canBeHeld(Request request) {
    return request.operation instanceof Operation.Transact transact
        && transact.deliveries().isEmpty()
        && (transact.putChannels().isEmpty() || transact.isOrdered());
  }

  private boolean hasRoomForTransaction(Request request) {
    return unansweredTransactionCount == 0
        || (unanswered.size() < MAX_COUNT_FOR_TRANSACTION
            && unansweredBytes + request.encodedBytes < ParkingQueue.MAX_BYTES);
  }

  private boolean tryHoldTransaction(Request request) {
    return canBeHeld(request)
        && (!heldTransactions.isEmpty() || !hasRoomForTransaction(request))
        && heldTransactions.add(request);
  }

  @Nullable Request findQueuedWrite(ObjectName channel, long threadId) {
    return parkingQueue.findQueuedWrite(channel, threadId);
  }

  /** Returns whether {@code write} is the last one of its thread in the {@link ParkingQueue}. */
  boolean isLastQueuedWrite(Request write) {
    return write.equals(findQueuedWrite(write.getChannel(), write.threadId));
  }

  /** Returns the sequence number of the oldest unanswered write to {@code channel}, or 0. */
  long findOldestUnansweredWrite(ObjectName channel) {
    return unanswered.values().stream()
        .filter(request -> isWriteTo(channel, request))
        .mapToLong(request -> request.sequence)
        .findFirst()
        .orElse(0);
  }

  private static boolean isWriteTo(ObjectName channel, Request request) {
    return request.operation instanceof Operation.ChannelOperation operation
        && DeferredWrites.isWrite(operation)
        && operation.channel().equals(channel);
  }

  /**
   * If the {@code answered} request is a deletion, ends the unsent writes that it has overtaken.
   */
  void endDeletedWrites(Request answered, Result answer) {
    if (answered.operation instanceof Operation.DeleteChannel deletion
        && answer instanceof Result.Done
        && hasUnsent()) {
      Result result =
          new Result.Failed(
              FailureKind.NOT_FOUND, "channel " + deletion.channel() + " was deleted");
      for (Request request : listUnsent()) {
        if (request.submissionNumber < answered.submissionNumber
            && isWriteTo(deletion.channel(), request)) {
          removeUnsent(request);
          request.complete(result);
        }
      }
    }
  }

  private Request assignSequence(Request request) {
    unansweredTransactionCount += canBeHeld(request) ? 1 : 0;
    request.sequence = nextSequence++;
    unanswered.put(request.sequence, request);
    deferredWrites.recordSent(request);
    unansweredBytes += request.encodedBytes;
    parkingQueue.countUnanswered(request, 1);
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
    parkingQueue.countUnanswered(request, -1);
    unansweredTransactionCount -= canBeHeld(request) ? 1 : 0;
    retainedCount++;
    retainedBytes += result.countPayloadBytes();
    return request;
  }

  /** Returns whether the answered {@code request} is a refused write that will be sent again. */
  boolean tryDeferRefused(Request request, Result result, ClientScheduler scheduler) {
    if (!deferredWrites.handleResult(request, result, scheduler)) {
      return false;
    }
    parkingQueue.removeWritesIf(
        ((Operation.ChannelOperation) request.operation).channel(), deferredWrites::tryDefer);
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
    return !waiting.isEmpty()
        || !heldTransactions.isEmpty()
        || !parkingQueue.isEmpty()
        || deferredWrites.hasSuspendedChannels();
  }

  /** Returns a view, in sequence order. */
  Collection<Request> getUnanswered() {
    return unanswered.values();
  }

  /** Returns a copy of the requests that have no sequence number, oldest first. */
  List<Request> listUnsent() {
    List<Request> unsent = new ArrayList<>(parkingQueue.listRequests());
    unsent.addAll(waiting);
    unsent.addAll(heldTransactions);
    unsent.addAll(deferredWrites.listRequests());
    unsent.sort(Comparator.comparingLong(request -> request.submissionNumber));
    return unsent;
  }

  void removeUnsent(Request request) {
    if (!parkingQueue.remove(request)
        && !deferredWrites.remove(request)
        && !heldTransactions.remove(request)) {
      waiting.remove(request);
    }
  }

  /** Removes and returns the unsent requests whose deadline has passed. */
  List<Request> removeExpiredUnsent(ClientScheduler scheduler, long now) {
    List<Request> expired = new ArrayList<>();
    parkingQueue.removeExpired(scheduler, now, expired);
    scheduler.removeExpired(heldTransactions, now, expired);
    scheduler.removeExpired(waiting, now, expired);
    deferredWrites.scanDeadlines(scheduler, now, expired);
    return expired;
  }
}
