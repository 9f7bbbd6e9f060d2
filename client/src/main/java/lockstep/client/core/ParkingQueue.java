package lockstep.client.core;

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
 * Bounds a session's unanswered requests that can park, and queues the excess by channel. Part of
 * the capacity is kept for the first request of each channel, so a full one blocks no other.
 */
final class ParkingQueue {
  static final int SHARED_REQUEST_COUNT = Limits.MAX_PARKED_REQUESTS / 8 * 7;
  private static final int SHARED_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 2;

  /** Leaves room for the demand and the acknowledgements that unpark requests. */
  private static final int MAX_BYTES = Limits.MAX_UNANSWERED_REQUEST_BYTES / 16 * 15;

  /** Requests over the limit, and those that must not overtake them. No queue is empty. */
  private final Map<ObjectName, ArrayDeque<Request>> queuesByChannel = new LinkedHashMap<>();

  private final Map<ObjectName, Integer> parkedCountByChannel = new HashMap<>();
  private int parkedCount;
  private long parkedBytes;

  /** False while no queued request can be sent. */
  private boolean needsScan;

  private static ObjectName getChannel(Request request) {
    return ((Operation.ChannelOperation) request.operation).channel();
  }

  private boolean hasCapacity(Request request) {
    return !request.canPark
        || (parkedCount < SHARED_REQUEST_COUNT && parkedBytes < SHARED_BYTES)
        || (parkedCount < Limits.MAX_PARKED_REQUESTS
            && parkedBytes + request.encodedBytes < MAX_BYTES
            && !parkedCountByChannel.containsKey(getChannel(request)));
  }

  /** Queues {@code request} and returns true, unless it may be sent now. */
  boolean tryAdd(Request request) {
    boolean keepsOrder =
        request.canPark
            || (DeferredWrites.isWrite(request.operation) && !request.operation.isPut());
    if (hasCapacity(request) && !(keepsOrder && queuesByChannel.containsKey(getChannel(request)))) {
      return false;
    }
    queuesByChannel
        .computeIfAbsent(getChannel(request), channel -> new ArrayDeque<>(2))
        .add(request);
    return true;
  }

  /** Removes and returns a request that may be sent now, or returns null. Channels take turns. */
  @Nullable Request poll() {
    ArrayDeque<Request> queue = needsScan ? findSendableQueue() : null;
    needsScan = queue != null;
    if (queue == null) {
      return null;
    }
    Request request = queue.remove();
    queuesByChannel.remove(getChannel(request));
    if (!queue.isEmpty()) {
      queuesByChannel.put(getChannel(request), queue);
    }
    return request;
  }

  private @Nullable ArrayDeque<Request> findSendableQueue() {
    return queuesByChannel.values().stream()
        .filter(queue -> hasCapacity(queue.element()))
        .findFirst()
        .orElse(null);
  }

  /** Counts {@code request} as sent if {@code change} is 1, or as answered if it is -1. */
  void countUnanswered(Request request, int change) {
    if (request.canPark) {
      parkedCount += change;
      parkedBytes += (long) change * request.encodedBytes;
      parkedCountByChannel.merge(
          getChannel(request), change, (old, added) -> old + added == 0 ? null : old + added);
      needsScan |= change < 0;
    }
  }

  boolean isEmpty() {
    return queuesByChannel.isEmpty();
  }

  List<Request> listRequests() {
    return queuesByChannel.values().stream().flatMap(ArrayDeque::stream).toList();
  }

  /** Returns whether {@code request} was queued. */
  boolean remove(Request request) {
    ArrayDeque<Request> queue = findQueue(request);
    boolean wasQueued = queue != null && queue.remove(request);
    handleRemoval(request, queue);
    return wasQueued;
  }

  /** Tests each queued request on the channel of {@code sibling} once, and removes the matches. */
  void removeSiblingsIf(Request sibling, Predicate<Request> predicate) {
    ArrayDeque<Request> queue = findQueue(sibling);
    if (queue != null) {
      queue.removeIf(predicate);
      handleRemoval(sibling, queue);
    }
  }

  private @Nullable ArrayDeque<Request> findQueue(Request request) {
    return request.operation instanceof Operation.ChannelOperation
        ? queuesByChannel.get(getChannel(request))
        : null;
  }

  private void handleRemoval(Request request, @Nullable ArrayDeque<Request> queue) {
    needsScan = true;
    if (queue != null && queue.isEmpty()) {
      queuesByChannel.remove(getChannel(request));
    }
  }

  /** Moves the requests whose deadline has passed to {@code expired}. */
  void removeExpired(ClientScheduler scheduler, long now, List<Request> expired) {
    queuesByChannel.values().forEach(queue -> scheduler.removeExpired(queue, now, expired));
    queuesByChannel.values().removeIf(ArrayDeque::isEmpty);
    needsScan = true;
  }
}
