package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.protocol.ObjectName;

/**
 * Keeps a thread's transaction behind its earlier puts on a channel of one session. The transaction
 * can take another path to that channel, so it starts only when the shard has admitted them.
 */
final class PendingPuts {
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /** A put that is still pending for this many transactions is probably parked on the shard. */
  static final int FOLLOWER_COUNT_FOR_BARRIER = 16;

  private final ClientSession session;
  private final ClientScheduler scheduler;

  /** The last put by thread id and channel, until it is known to be admitted or has ended. */
  private final Map<Long, Map<ObjectName, Request>> lastPuts = new HashMap<>();

  PendingPuts(ClientSession session, ClientScheduler scheduler) {
    this.session = session;
    this.scheduler = scheduler;
  }

  void addPut(Request put) {
    lastPuts.computeIfAbsent(put.threadId, unused -> new HashMap<>(2)).put(put.getChannel(), put);
  }

  void removePut(Request put) {
    Map<ObjectName, Request> puts = lastPuts.get(put.threadId);
    if (puts != null && puts.remove(put.getChannel(), put) && puts.isEmpty()) {
      lastPuts.remove(put.threadId);
    }
  }

  private Map<ObjectName, Request> getLastPuts(long threadId) {
    return lastPuts.isEmpty() ? Map.of() : lastPuts.getOrDefault(threadId, Map.of());
  }

  /** Adds the last put of thread {@code threadId} on each channel to {@code puts}. */
  void collectLastPuts(long threadId, Map<ObjectName, Request> puts) {
    Map<ObjectName, Request> ownPuts = getLastPuts(threadId);
    if (ownPuts.isEmpty()) {
      return;
    }
    puts.putAll(ownPuts);
    for (Request put : List.copyOf(ownPuts.values())) {
      if (put.sequence != 0 && ++put.followerCount == FOLLOWER_COUNT_FOR_BARRIER) {
        // Otherwise each transaction of the thread would list the channel until the put has room.
        awaitAdmission(put, /* deadline= */ Long.MIN_VALUE, () -> {});
      }
    }
  }

  /**
   * Returns false if {@code transaction} cannot overtake a put, and otherwise runs {@code start}
   * later.
   */
  boolean tryDefer(Request transaction, ObjectName channel, Runnable start) {
    Request put = getLastPuts(transaction.threadId).get(channel);
    if (put == null) {
      return false;
    }
    Runnable action = transaction.createResumption(session, scheduler, start);
    if (transaction.mayAcknowledge(channel)) {
      awaitAdmissionUnlessBlocked(transaction, put, action);
    } else {
      awaitAdmission(put, transaction.deadline, action);
    }
    return true;
  }

  /** Runs {@code start} once {@code transaction} cannot overtake {@code put}. */
  void deferTransaction(Request transaction, Request put, Runnable start) {
    awaitAdmission(
        put, transaction.deadline, transaction.createResumption(session, scheduler, start));
  }

  /** A transaction that acknowledges a value of the channel must not wait for room in it. */
  private void awaitAdmissionUnlessBlocked(Request transaction, Request put, Runnable action) {
    AtomicReference<Request> barrier = new AtomicReference<>();
    Runnable onReply =
        () -> {
          Request answered = requireNonNull(barrier.get());
          if (!put.isHandlerPending()
              || session.isClosing()
              || (put.sequence != 0 && put.sequence < answered.sequence)) {
            action.run();
          } else if (put.sequence == 0 && session.putBarriers.areWritesBlocked(answered)) {
            transaction.addBlockedPut(put);
            action.run();
          } else {
            awaitAdmissionUnlessBlocked(transaction, put, action);
          }
        };
    barrier.set(session.putBarriers.submitBarrier(put.getChannel(), onReply));
  }

  private void awaitAdmission(Request put, long deadline, Runnable action) {
    long sequence = put.sequence;
    if (!put.isHandlerPending() || session.isClosing()) {
      action.run();
    } else if (sequence != 0) {
      session.putBarriers.submitBarrier(
          put.getChannel(),
          () -> {
            // A put that was refused gets another sequence number.
            if (put.sequence == sequence) {
              removePut(put);
              action.run();
            } else {
              awaitAdmission(put, deadline, action);
            }
          });
    } else if (scheduler.getTime() < deadline) {
      scheduler.loop.schedule(RETRY_DELAY_NANOS, () -> awaitAdmission(put, deadline, action));
    }
  }
}
