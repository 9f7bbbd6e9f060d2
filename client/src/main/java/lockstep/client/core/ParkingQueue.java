package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a session's unanswered requests that can wait for a channel, and queues the excess by
 * lane. Part of the capacity is kept for the first request of each lane, so a full channel blocks
 * no other, and not the takes that would drain it.
 */
final class ParkingQueue {
  static final int SHARED_REQUEST_COUNT = Limits.MAX_PARKED_REQUESTS / 8 * 7;
  private static final int SHARED_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 2;

  /** Leaves room for the demand and the acknowledgements that unpark requests. */
  static final int MAX_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 16 * 15;

  /** Leaves room for waits for a value. */
  private static final int MAX_WRITE_COUNT = Limits.MAX_PARKED_REQUESTS / 32 * 31;

  /**
   * One wait on a channel is enough for its takes to proceed, so the others leave room for puts.
   */
  private static final int MAX_COUNT_FOR_FURTHER_AWAIT = SHARED_REQUEST_COUNT / 2;

  private enum Kind {
    WRITE,
    AWAIT,
    TRANSACTION
  }

  /** The requests that keep their order. */
  private record Lane(Kind kind, ObjectName channel) {}

  private static final class LaneQueue {
    final ArrayDeque<Request> requests = new ArrayDeque<>(2);
    final Map<Long, Request> lastRequestsByThread = new HashMap<>();
  }

  /** Requests over the limit, and those that must not overtake them. No queue is empty. */
  private final Map<Lane, LaneQueue> queues = new LinkedHashMap<>();

  private final Map<Lane, Integer> parkedCountByLane = new HashMap<>();

  /** The unanswered deletions. A queued write could otherwise reach a recreated channel. */
  private final Map<Lane, Integer> deletionCountByLane = new HashMap<>();

  private int parkedCount;
  private long parkedBytes;

  /** False while no queued request can be sent. */
  private boolean needsScan;

  /** A transaction that acknowledges a delivery has no lane: the deliveries bound their number. */
  private static @Nullable Lane findLane(Request request) {
    if (request.operation instanceof Operation.Transact transact) {
      return transact.putChannels().isEmpty()
              || !transact.deliveries().isEmpty()
              || transact.isOrdered()
          ? null
          : new Lane(Kind.TRANSACTION, transact.putChannels().get(0));
    } else if (request.operation instanceof Operation.AwaitNotice await) {
      return new Lane(Kind.AWAIT, await.channel());
    }
    return request.operation instanceof Operation.ChannelOperation operation
            && (request.canPark || (DeferredWrites.isWrite(operation) && !operation.isPut()))
        ? new Lane(Kind.WRITE, operation.channel())
        : null;
  }

  private static boolean isCounted(Request request, Lane lane) {
    return request.canPark || lane.kind == Kind.TRANSACTION;
  }

  private boolean hasCapacity(Request request, Lane lane) {
    if (!isCounted(request, lane)) {
      return true;
    } else if (lane.kind == Kind.AWAIT) {
      return parkedCount
          < (parkedCountByLane.containsKey(lane)
              ? MAX_COUNT_FOR_FURTHER_AWAIT
              : Limits.MAX_PARKED_REQUESTS);
    }
    return (parkedCount < SHARED_REQUEST_COUNT && parkedBytes < SHARED_BYTES)
        || (parkedCount < MAX_WRITE_COUNT
            && parkedBytes + request.encodedBytes < MAX_BYTES
            && !parkedCountByLane.containsKey(lane));
  }

  /** Queues {@code request} and returns true, unless it may be sent now. */
  boolean tryAdd(Request request) {
    Lane lane = findLane(request);
    if (lane == null || (hasCapacity(request, lane) && !queues.containsKey(lane))) {
      return false;
    }
    LaneQueue queue = queues.computeIfAbsent(lane, unused -> new LaneQueue());
    queue.requests.add(request);
    queue.lastRequestsByThread.put(request.threadId, request);
    return true;
  }

  /** Returns the last write of thread {@code threadId} to {@code channel}, if that is queued. */
  @Nullable Request findQueuedWrite(ObjectName channel, long threadId) {
    LaneQueue queue = queues.isEmpty() ? null : queues.get(new Lane(Kind.WRITE, channel));
    Request last = queue == null ? null : queue.lastRequestsByThread.get(threadId);
    return last != null && last.isUnsent() ? last : null;
  }

  /** Removes and returns a request that may be sent now, or returns null. Lanes take turns. */
  @Nullable Request poll() {
    Lane lane = needsScan ? findSendableLane() : null;
    needsScan = lane != null;
    if (lane == null) {
      return null;
    }
    LaneQueue queue = requireNonNull(queues.remove(lane));
    Request request = queue.requests.remove();
    queue.lastRequestsByThread.remove(request.threadId, request);
    if (!queue.requests.isEmpty()) {
      queues.put(lane, queue);
    }
    return request;
  }

  private @Nullable Lane findSendableLane() {
    for (Map.Entry<Lane, LaneQueue> entry : queues.entrySet()) {
      if (hasCapacity(entry.getValue().requests.element(), entry.getKey())
          && !deletionCountByLane.containsKey(entry.getKey())) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Counts {@code request} as sent if {@code change} is 1, or as answered if it is -1. */
  void countUnanswered(Request request, int change) {
    Lane lane = findLane(request);
    if (lane != null && isCounted(request, lane)) {
      parkedCount += change;
      parkedBytes += (long) change * request.encodedBytes;
      addCount(parkedCountByLane, lane, change);
    } else if (request.operation instanceof Operation.DeleteChannel deletion) {
      addCount(deletionCountByLane, new Lane(Kind.WRITE, deletion.channel()), change);
    }
  }

  private void addCount(Map<Lane, Integer> counts, Lane lane, int change) {
    counts.merge(lane, change, (old, added) -> old + added == 0 ? null : old + added);
    needsScan |= change < 0;
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  List<Request> listRequests() {
    return queues.values().stream().flatMap(queue -> queue.requests.stream()).toList();
  }

  /** Returns whether {@code request} was queued. */
  boolean remove(Request request) {
    return removeFromLane(findLane(request), requests -> requests.remove(request));
  }

  /** Tests each queued write to {@code channel} once, and removes the matches. */
  void removeWritesIf(ObjectName channel, Predicate<Request> predicate) {
    removeFromLane(new Lane(Kind.WRITE, channel), requests -> requests.removeIf(predicate));
  }

  private boolean removeFromLane(@Nullable Lane lane, Predicate<ArrayDeque<Request>> removal) {
    LaneQueue queue = lane == null ? null : queues.get(lane);
    if (queue == null || !removal.test(queue.requests)) {
      return false;
    }
    needsScan = true;
    if (queue.requests.isEmpty()) {
      queues.remove(lane);
    }
    return true;
  }

  /** Moves the requests whose deadline has passed to {@code expired}. */
  void removeExpired(ClientScheduler scheduler, long now, List<Request> expired) {
    queues.values().forEach(queue -> scheduler.removeExpired(queue.requests, now, expired));
    queues.values().removeIf(queue -> queue.requests.isEmpty());
    needsScan = true;
  }
}
