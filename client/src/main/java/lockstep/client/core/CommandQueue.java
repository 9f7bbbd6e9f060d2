package lockstep.client.core;

import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Carries commands from any thread to the event loop, in order. A producer pays one
 * compare-and-set, and wakes the loop only if the queue was empty. The queue also bounds the memory
 * of all commands that have not completed.
 */
final class CommandQueue {
  static final long MAX_PENDING_BYTES = 512L << 20;

  static final RequestFailure OVERLOADED =
      RequestFailure.createLimitExceeded(
          "the pending operations of this client exceed "
              + (MAX_PENDING_BYTES >> 20)
              + " MiB; wait for some to complete before starting more");

  /** Estimated heap use of a command, its handler and its future, apart from the payload. */
  private static final int COMMAND_OVERHEAD_BYTES = 256;

  /**
   * Capacity returns in batches, so that the loop rarely writes the counter that producers write.
   */
  private static final int RELEASE_BATCH_BYTES = 64 << 10;

  final Scheduler scheduler;
  private final Consumer<Command> consumer;
  private final AtomicReference<@Nullable Command> newest = new AtomicReference<>();
  private final AtomicLong pendingBytes = new AtomicLong();
  private final Runnable drainTask = this::drain;
  private volatile @Nullable RequestFailure shutdownFailure;
  private long releasedBytes;

  /** The bounded commands that have started and not completed. */
  private int runningCount;

  CommandQueue(Scheduler scheduler, Consumer<Command> consumer) {
    this.scheduler = scheduler;
    this.consumer = consumer;
  }

  /** Adds {@code command}, or fails it if the pending commands have reached their bound. */
  void addBounded(Command command, int payloadBytes) {
    int byteCount = COMMAND_OVERHEAD_BYTES + payloadBytes;
    if (pendingBytes.addAndGet(byteCount) <= MAX_PENDING_BYTES) {
      command.reservedBytes = byteCount;
      add(command);
    } else {
      pendingBytes.addAndGet(-byteCount);
      refuse(command, OVERLOADED.message());
    }
  }

  boolean hasCapacity(int payloadBytes) {
    return pendingBytes.get() + COMMAND_OVERHEAD_BYTES + payloadBytes <= MAX_PENDING_BYTES;
  }

  /** Fails {@code command}, on the loop, for exceeding the limit that {@code message} describes. */
  void refuse(Command command, String message) {
    RequestFailure failure = RequestFailure.createLimitExceeded(message);
    add(
        new Command(Scheduler.NEVER) {
          @Override
          void start(Router router) {
            command.fail(failure);
          }

          @Override
          void fail(RequestFailure unused) {
            command.fail(failure);
          }
        });
  }

  void add(Command command) {
    Command previous;
    do {
      previous = newest.get();
      command.next = previous;
    } while (!newest.compareAndSet(previous, command));
    RequestFailure failure = shutdownFailure;
    if (failure != null) {
      failAll(failure);
    } else if (previous == null) {
      scheduler.loop.execute(drainTask);
    }
  }

  /** Makes later commands fail on the thread that adds them, since the loop may stop. */
  void shutDown(RequestFailure failure) {
    shutdownFailure = failure;
    failAll(failure);
  }

  private void failAll(RequestFailure failure) {
    for (Command command = newest.getAndSet(null); command != null; command = command.next) {
      command.fail(failure);
    }
  }

  /** Runs {@code action} after the commands already added, unless the client is closed by then. */
  void addAction(Runnable action) {
    add(
        new Command(Scheduler.NEVER) {
          @Override
          void start(Router router) {
            action.run();
          }

          @Override
          void fail(RequestFailure failure) {}
        });
  }

  /** Returns the capacity that {@code command} used. Idempotent. */
  void release(Command command) {
    runningCount -= command.reservedBytes > 0 ? 1 : 0;
    releasedBytes += command.reservedBytes;
    command.reservedBytes = 0;
    if (releasedBytes >= RELEASE_BATCH_BYTES) {
      pendingBytes.addAndGet(-releasedBytes);
      releasedBytes = 0;
    }
  }

  /** Releases {@code command} and makes the last call to its handler. */
  void complete(Command command, Runnable handlerCall) {
    release(command);
    scheduler.callHandler(handlerCall);
  }

  /** Hands all added commands to the consumer. Runs on the loop. */
  void drain() {
    Command oldest = null;
    Command command = newest.getAndSet(null);
    while (command != null) {
      Command older = command.next;
      command.next = oldest;
      oldest = command;
      command = older;
    }
    long now = scheduler.getTime();
    while (oldest != null) {
      command = oldest;
      oldest = command.next;
      command.next = null;
      command.deadline = Scheduler.computeDeadline(now, command.timeoutNanos);
      scheduler.registerDeadline(command.deadline);
      if (command.reservedBytes > 0 && ++runningCount > 1) {
        scheduler.loop.reportConcurrency();
      }
      consumer.accept(command);
    }
  }
}
