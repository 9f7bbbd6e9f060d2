package lockstep.client.core;

import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Makes a session's puts wait, in order, while their shard is short of disk or heap.
 *
 * <p>Each write to a channel names the unanswered put before it, and the shard admits it only if it
 * admitted that put. The refused writes and all later ones wait here. The oldest is retried with
 * exponential backoff, and the others follow once the shard no longer refuses it.
 */
final class DeferredWrites {
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** The requests of the window that wait for a sequence number. Retries go to its front. */
  private final Deque<Request> sendQueue;

  private final Map<ObjectName, ChannelWrites> writesByChannel = new LinkedHashMap<>();
  private int suspendedChannelCount;

  private static final class ChannelWrites {
    /** The sequence numbers of the sent writes whose refusal may still arrive. */
    final TreeSet<Long> undecidedWrites = new TreeSet<>();

    /** The last put that was sent, until it is accepted. */
    @Nullable Request lastPut;

    /** By {@link Request#submissionNumber}. Null unless the channel's writes are suspended. */
    @Nullable TreeMap<Long, Request> deferred;

    /** The oldest deferred write, while it is being retried. */
    @Nullable Request probe;

    long retryDelayNanos = MIN_RETRY_DELAY_NANOS;
    long retryTime;
  }

  DeferredWrites(Deque<Request> sendQueue) {
    this.sendQueue = sendQueue;
  }

  /** Returns whether {@code operation} must not overtake an earlier put on its channel. */
  static boolean isWrite(Operation operation) {
    return operation.isPut()
        || operation instanceof Operation.PutAll
        || operation instanceof Operation.Offer
        || operation instanceof Operation.Reserve
        || operation instanceof Operation.CloseChannel
        || operation instanceof Operation.FinishClose;
  }

  private static ObjectName getChannel(Request request) {
    return ((Operation.ChannelOperation) request.operation).channel();
  }

  private @Nullable ChannelWrites findWrites(Request request) {
    return isWrite(request.operation) ? writesByChannel.get(getChannel(request)) : null;
  }

  /** Keeps the unsent {@code request} and returns true, if its channel's writes are suspended. */
  @SuppressWarnings("ReferenceEquality")
  boolean tryDefer(Request request) {
    ChannelWrites writes = suspendedChannelCount == 0 ? null : findWrites(request);
    if (writes == null || writes.deferred == null || writes.probe == request) {
      return false;
    }
    writes.deferred.put(request.submissionNumber, request);
    return true;
  }

  /** Links {@code request}, which has just got its sequence number, to the put before it. */
  void recordSent(Request request) {
    if (isWrite(request.operation)) {
      ChannelWrites writes =
          writesByChannel.computeIfAbsent(getChannel(request), channel -> new ChannelWrites());
      request.setPrecedingPut(writes.lastPut);
      writes.undecidedWrites.add(request.sequence);
      if (request.operation.isPut()) {
        writes.lastPut = request;
      }
    }
  }

  /** Returns whether {@code result} is a refusal after which {@code request} waits here. */
  @SuppressWarnings("ReferenceEquality")
  boolean handleResult(Request request, Result result, ClientScheduler scheduler) {
    ChannelWrites writes = findWrites(request);
    if (writes == null) {
      return false;
    }
    request.setPrecedingPut(null);
    request.isAccepted = !result.isRefusal();
    // Refusals arrive in order, but the answer to an abandon can overtake them.
    if (request.isAbandoned) {
      writes.undecidedWrites.remove(request.sequence);
    } else {
      writes.undecidedWrites.headSet(request.sequence, true).clear();
    }
    if (writes.lastPut == request && request.isAccepted) {
      writes.lastPut = null;
    }
    boolean canWait =
        result instanceof Result.NotApplied
            || ((request.canPark || request.operation.isPut()) && !request.acceptsRefusal());
    if (result.isRefusal() && canWait && !request.isAbandoned) {
      deferRefused(writes, request, scheduler);
      return true;
    }
    if (writes.probe == request && request.isAccepted) {
      resume(writes);
    }
    if (isIdle(writes)) {
      writesByChannel.remove(getChannel(request));
    }
    return false;
  }

  private static boolean isIdle(ChannelWrites writes) {
    return writes.deferred == null
        && writes.undecidedWrites.isEmpty()
        && (writes.lastPut == null || !writes.lastPut.isHandlerPending());
  }

  private void deferRefused(ChannelWrites writes, Request request, ClientScheduler scheduler) {
    if (writes.deferred == null) {
      writes.deferred = new TreeMap<>();
      suspendedChannelCount++;
    }
    request.sequence = 0;
    writes.deferred.put(request.submissionNumber, request);
    writes.probe = null;
    scheduleRetry(writes, scheduler);
  }

  private static void scheduleRetry(ChannelWrites writes, ClientScheduler scheduler) {
    writes.retryTime = scheduler.getTime() + writes.retryDelayNanos;
    scheduler.registerDeadline(writes.retryTime);
  }

  private void resume(ChannelWrites writes) {
    if (writes.deferred != null) {
      writes.deferred.descendingMap().values().forEach(sendQueue::addFirst);
      writes.deferred = null;
      writes.probe = null;
      suspendedChannelCount--;
    }
  }

  /** Moves the writes whose deadline has passed to {@code expired}, and starts the due retries. */
  void scanDeadlines(ClientScheduler scheduler, long now, List<Request> expired) {
    if (suspendedChannelCount == 0) {
      return;
    }
    for (ChannelWrites writes : writesByChannel.values()) {
      if (writes.deferred != null) {
        scheduler.removeExpired(writes.deferred.values(), now, expired);
        if (writes.retryTime <= now) {
          retry(writes, writes.deferred);
          scheduleRetry(writes, scheduler);
        }
        scheduler.registerDeadline(writes.retryTime);
      }
    }
    writesByChannel.values().removeIf(DeferredWrites::isIdle);
  }

  private void retry(ChannelWrites writes, NavigableMap<Long, Request> deferred) {
    if (writes.probe != null) {
      // A probe that was sent and has no answer has probably parked on a full channel.
      if (writes.probe.sequence != 0 || !writes.probe.isHandlerPending()) {
        resume(writes);
      }
    } else if (writes.undecidedWrites.isEmpty()) {
      writes.lastPut = null;
      writes.retryDelayNanos = Math.min(2 * writes.retryDelayNanos, MAX_RETRY_DELAY_NANOS);
      if (deferred.isEmpty()) {
        resume(writes);
      } else {
        writes.probe = deferred.pollFirstEntry().getValue();
        sendQueue.addFirst(writes.probe);
      }
    }
  }

  boolean hasSuspendedChannels() {
    return suspendedChannelCount > 0;
  }

  /** Returns a copy of the deferred writes. */
  List<Request> listRequests() {
    List<Request> requests = new ArrayList<>();
    for (ChannelWrites writes : writesByChannel.values()) {
      if (writes.deferred != null) {
        requests.addAll(writes.deferred.values());
      }
    }
    return requests;
  }

  /** Returns whether {@code request} was deferred. */
  boolean remove(Request request) {
    ChannelWrites writes = findWrites(request);
    return writes != null
        && writes.deferred != null
        && writes.deferred.remove(request.submissionNumber) != null;
  }
}
