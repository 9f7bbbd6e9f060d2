package lockstep.client.core;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a thread's takes, polls, statistics and deletions behind its puts that the {@link
 * ParkingQueue} holds. They pass those puts if the channel is full, since the puts may be waiting
 * for them. A barrier tells: it is a request without effect, whose reply precedes that of a parked
 * put.
 */
final class PutBarriers {
  private record Waiter(Request write, Runnable action) {}

  private static final class ChannelWaiters {
    final List<Waiter> waiters = new ArrayList<>();
    final Map<Long, Request> writesByThread = new HashMap<>();
    @Nullable Request barrier;
  }

  private final ClientSession session;
  private final ClientScheduler scheduler;
  private final Map<ObjectName, ChannelWaiters> waitersByChannel = new HashMap<>();

  PutBarriers(ClientSession session, ClientScheduler scheduler) {
    this.session = session;
    this.scheduler = scheduler;
  }

  /**
   * Runs {@code start} once {@code command} cannot overtake a write of its thread that has room.
   */
  void startInOrder(ClientCommand command, ObjectName channel, Runnable start) {
    Request write = session.getWindow().findQueuedWrite(channel, command.threadId);
    ChannelWaiters earlier = waitersByChannel.isEmpty() ? null : waitersByChannel.get(channel);
    if (write == null && earlier != null) {
      write = earlier.writesByThread.get(command.threadId);
    }
    if (write == null) {
      start.run();
    } else {
      addWaiter(channel, new Waiter(write, command.createResumption(session, scheduler, start)));
    }
  }

  /**
   * Answers the submitted {@code request}, which must not wait for room, if it is queued behind
   * puts that do.
   */
  void refuseIfFull(Request request) {
    if (session.getWindow().isLastQueuedWrite(request)) {
      runIfBlocked(
          request,
          () -> {
            session.getWindow().removeUnsent(request);
            request.complete(new Result.WouldBlock());
          });
    }
  }

  /** Runs {@code action} if the queued {@code write} turns out to wait for room. */
  void runIfBlocked(Request write, Runnable action) {
    Runnable runIfUnsent =
        () -> {
          if (write.isUnsent()) {
            action.run();
          }
        };
    addWaiter(write.getChannel(), new Waiter(write, runIfUnsent));
  }

  private void addWaiter(ObjectName channel, Waiter waiter) {
    ChannelWaiters group =
        waitersByChannel.computeIfAbsent(channel, unused -> new ChannelWaiters());
    group.waiters.add(waiter);
    group.writesByThread.put(waiter.write.threadId, waiter.write);
    if (group.waiters.size() == 1) {
      group.barrier = submitBarrier(channel, () -> resumeWaiters(channel));
    }
  }

  /** Returns an operation without effect, whose result tells whether {@code channel} is closed. */
  static Operation createBarrier(ObjectName channel) {
    // No reservation has sequence number 0.
    return new Operation.CancelReservation(channel, 0);
  }

  Request submitBarrier(ObjectName channel, Runnable onCompletion) {
    return session.submitInternal(
        createBarrier(channel), ClientScheduler.NEVER, ResultHandler.onCompletion(onCompletion));
  }

  /** Returns whether the reply to {@code barrier} shows that the unsent writes cannot proceed. */
  boolean areWritesBlocked(Request barrier) {
    // If no write is in flight, a shortage or other full channels hold up the queued ones.
    return session.getWindow().findOldestUnansweredWrite(barrier.getChannel()) < barrier.sequence;
  }

  private void resumeWaiters(ObjectName channel) {
    ChannelWaiters group = requireNonNull(waitersByChannel.remove(channel));
    boolean resumesAll = session.isClosing() || areWritesBlocked(requireNonNull(group.barrier));
    for (Waiter waiter : group.waiters) {
      if (resumesAll || !waiter.write.isUnsent()) {
        waiter.action.run();
      } else {
        addWaiter(channel, waiter);
      }
    }
  }
}
