package lockstep.client.session;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * Carries commands from any thread to the event loop, in order. A producer pays one
 * compare-and-set, and wakes the loop only if the queue was empty. The queue also charges the
 * budget for all commands that have not completed.
 */
public final class CommandQueue {

  private static final long MAX_SERIAL_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
  private static final int MIN_SERIAL_COUNT = 8;

  public final ClientMemoryBudget budget;

  /** The name that the client gives its sessions, or empty. */
  public volatile String clientName = "";

  public volatile WindowLimits windowLimits = WindowLimits.DEFAULTS;

  public final ClientScheduler scheduler;
  private final Consumer<ClientCommand> consumer;
  private final AtomicReference<@Nullable ClientCommand> newest = new AtomicReference<>();
  private final Runnable drainTask = this::drain;
  private volatile @Nullable RequestFailure shutdownFailure;

  /** The bounded commands that have started and not completed. */
  private int runningCount;

  private int waitingTakeCount;
  private long lastStartTime;
  private long serialCount;

  /** Keeps the compiler from removing the reads of {@link ClientCommand#prefetchState}. */
  @SuppressWarnings("UnusedVariable")
  private int prefetchSum;

  public CommandQueue(
      ClientScheduler scheduler, ClientMemoryBudget budget, Consumer<ClientCommand> consumer) {
    this.budget = budget;
    this.scheduler = scheduler;
    this.consumer = consumer;
  }

  /** Adds {@code command}, or fails it if the share of requests is full for {@code holder}. */
  public void addBounded(ClientCommand command, ObjectName holder, int payloadBytes) {
    ClientMemoryBudget.Share share = budget.requests.forItem(holder, payloadBytes);
    RequestFailure refusal = share.findRefusal();
    if (refusal == null) {
      addCharged(command, share, payloadBytes);
    } else {
      refuse(command, refusal.message());
    }
  }

  /** Adds a take or a poll, or fails it if the application holds too many values. */
  public void addTake(ClientCommand command, ObjectName channel) {
    RequestFailure refusal = budget.deliveries.forHolder(channel).findRefusal();
    if (refusal == null) {
      addBounded(command, channel, 0);
    } else {
      refuse(command, refusal.message());
    }
  }

  /** Adds a put. Its caller has checked the budget, because a refusal must not be overtaken. */
  public void addPut(ClientCommand command, ObjectName channel, int payloadBytes) {

    addCharged(command, budget.puts.forItem(channel, payloadBytes), payloadBytes);
  }

  /** Adds {@code command} and charges {@code share}, even if that is full. */
  public void addCharged(ClientCommand command, ClientMemoryBudget.Share share, int payloadBytes) {
    command.reservedBytes = ClientMemoryBudget.OVERHEAD_BYTES + payloadBytes;
    command.share = share;
    share.addUsage(command.reservedBytes);
    add(command);
  }

  /** Fails {@code command}, on the loop, for exceeding the limit that {@code message} describes. */
  public void refuse(ClientCommand command, String message) {
    RequestFailure failure = RequestFailure.createLimitExceeded(message);
    add(new LoopAction(() -> command.fail(failure), unused -> command.fail(failure)));
  }

  public void add(ClientCommand command) {
    ClientCommand previous;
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
  public void shutDown(RequestFailure failure) {
    shutdownFailure = failure;
    failAll(failure);
  }

  private void failAll(RequestFailure failure) {
    for (ClientCommand command = newest.getAndSet(null); command != null; command = command.next) {
      command.fail(failure);
    }
  }

  /** Runs {@code action} after the commands already added, unless the client is closed by then. */
  public void addAction(Runnable action) {
    add(new LoopAction(action, failure -> {}));
  }

  /** Returns the capacity that {@code command} used. Idempotent. */
  public void release(ClientCommand command) {
    int byteCount = command.reservedBytes;
    command.reservedBytes = 0;
    if (command.share != null) {
      command.share.addUsage(-byteCount);
    }
    if (shutdownFailure != null) {
      // Any thread can get here now.

      return;
    }
    if (command.startTime != ClientScheduler.NEVER) {
      scheduler.loop.countResult(scheduler.getTime() - command.startTime);
      command.startTime = ClientScheduler.NEVER;
    }
    runningCount -= byteCount > 0 ? 1 : 0;
    waitingTakeCount -= byteCount > 0 && command.waitsForValue() ? 1 : 0;
  }

  /** Releases {@code command} and makes the last call to its handler. */
  public void complete(ClientCommand command, Runnable handlerCall) {
    release(command);
    scheduler.callHandler(handlerCall);
  }

  /** Hands all added commands to the consumer. Runs on the loop. */
  public void drain() {
    ClientCommand oldest = null;
    ClientCommand command = newest.getAndSet(null);
    while (command != null) {
      ClientCommand older = command.next;
      prefetchSum += command.prefetchState();
      command.next = oldest;
      oldest = command;
      command = older;
    }
    long now = scheduler.getTime();
    while (oldest != null) {
      command = oldest;
      oldest = command.next;
      command.next = null;
      command.deadline = ClientScheduler.computeDeadline(now, command.timeoutNanos);
      scheduler.registerDeadline(command.deadline);
      if (command.reservedBytes > 0) {
        detectSerialCaller(now);
      }
      countForPacing(command, now);
      consumer.accept(command);
    }
  }

  /**
   * Lets the loop batch requests only while takes wait. The supply of values then limits the
   * client's throughput, and not its round trip.
   */
  private void countForPacing(ClientCommand command, long now) {
    if (command.waitsForValue()) {
      waitingTakeCount++;
    } else if (waitingTakeCount > 0 && command.expectsPromptResult()) {
      command.startTime = now;
      scheduler.loop.countRequest();
    }
  }

  /** Avoids a wake-up for each result while one caller starts one command after another. */
  private void detectSerialCaller(long now) {
    boolean isSerial = ++runningCount == 1 && now - lastStartTime < MAX_SERIAL_INTERVAL_NANOS;
    lastStartTime = now;
    serialCount = isSerial ? serialCount + 1 : 0;
    if (serialCount >= MIN_SERIAL_COUNT) {
      scheduler.loop.requestSpinning();
    }
  }
}
