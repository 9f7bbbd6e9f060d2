package lockstep.client.session;

import java.util.Collection;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import lockstep.transport.EventLoop;

/**
 * The client's view of its event loop: a clock that starts at 0, and one timer for all deadlines.
 */
public final class ClientScheduler {
  public static final long NEVER = Long.MAX_VALUE;

  /** Deadlines that are closer together than this are handled by one scan. */
  private static final long MIN_SCAN_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  public final EventLoop loop;
  private final long originNanos;
  private final LongConsumer deadlineScan;
  private long nextScanTime = NEVER;
  private long earliestScanTime;

  /** {@code deadlineScan} gets the time, and must register again each deadline that remains. */
  public ClientScheduler(EventLoop loop, LongConsumer deadlineScan) {
    this.loop = loop;
    this.originNanos = loop.nanoTime();
    this.deadlineScan = deadlineScan;
  }

  public long getTime() {
    return loop.nanoTime() - originNanos;
  }

  public static long computeDeadline(long now, long timeoutNanos) {
    return timeoutNanos >= NEVER - now ? NEVER : now + timeoutNanos;
  }

  /** Ensures that a scan runs at {@code deadline} or shortly after it. */
  public void registerDeadline(long deadline) {
    long scanTime = Math.max(deadline, earliestScanTime);
    if (scanTime < nextScanTime) {
      nextScanTime = scanTime;
      loop.schedule(Math.max(0, scanTime - getTime()), () -> runScan(scanTime));
    }
  }

  private void runScan(long scanTime) {
    if (scanTime == nextScanTime) {
      long now = getTime();
      nextScanTime = NEVER;
      earliestScanTime = now + MIN_SCAN_INTERVAL_NANOS;
      deadlineScan.accept(now);
    }
  }

  /** Moves the commands whose deadline has passed to {@code expired}, and registers the others. */
  public <C extends ClientCommand> void removeExpired(
      Collection<C> commands, long now, Collection<? super C> expired) {
    for (C command : commands) {
      if (checkExpiry(command, now)) {
        expired.add(command);
      }
    }
    commands.removeIf(command -> command.deadline <= now);
  }

  /** Returns whether the deadline of {@code command} has passed, and otherwise registers it. */
  public boolean checkExpiry(ClientCommand command, long now) {
    if (command.deadline > now) {
      registerDeadline(command.deadline);
    }
    return command.deadline <= now;
  }

  /** Throws a handler's exception from a task of its own, where it cannot corrupt client state. */
  public void reportHandlerException(RuntimeException exception) {
    loop.execute(
        () -> {
          throw exception;
        });
  }

  /** Calls a handler that the application supplied. */
  public void callHandler(Runnable call) {
    try {
      call.run();
    } catch (RuntimeException e) {
      reportHandlerException(e);
    }
  }
}
