package lockstep.client.session;

import java.util.concurrent.TimeUnit;
import lockstep.protocol.ClientMessage;
import org.jspecify.annotations.Nullable;

/** A call to the client, on its way from the calling thread to the event loop. */
public abstract class ClientCommand {
  /** The neighbour in the {@link CommandQueue}. */
  @Nullable ClientCommand next;

  /** What this command uses of the {@link ClientMemoryBudget} until it completes. */
  int reservedBytes;

  /** The view to which that was charged. */
  ClientMemoryBudget.@Nullable Share share;

  protected final long timeoutNanos;

  /** In the time of {@link ClientScheduler}; set when the command reaches the loop. */
  long deadline = ClientScheduler.NEVER;

  /** When the command reached the loop, while it is counted there as a request in flight. */
  long startTime = ClientScheduler.NEVER;

  protected ClientCommand(long timeoutNanos) {
    this.timeoutNanos = timeoutNanos;
  }

  public final long getDeadline() {
    return deadline;
  }

  /** Starts the timeout of a command that does not pass through the {@link CommandQueue}. */
  public final void setDeadline(ClientScheduler scheduler, long time) {
    deadline = time;
    scheduler.registerDeadline(time);
  }

  /** Returns whether this is a take, which can wait indefinitely. */
  protected boolean waitsForValue() {
    return false;
  }

  /** Returns whether this is a read or a call, whose result usually takes one round trip. */
  protected boolean expectsPromptResult() {
    return false;
  }

  /**
   * Reads the objects that the start of this command needs, and returns any number that depends on
   * them. Another core wrote them, and the cache misses of several commands overlap in a short
   * loop.
   */
  protected int prefetchState() {
    return 0;
  }

  /** Tells the handler that the command ended without a result. */
  public abstract void fail(RequestFailure failure);

  /** Returns the time left at {@code now}, for {@link ClientMessage.Timed#remainingMillis}. */
  protected final long computeRemainingMillis(long now) {
    return deadline == ClientScheduler.NEVER
        ? ClientMessage.Timed.NO_DEADLINE
        : Math.max(0, TimeUnit.NANOSECONDS.toMillis(deadline - now)) + 1;
  }

  /** Returns {@code now} for {@link ClientMessage.Timed#sentMillis}, or 0 without a deadline. */
  protected final long computeSentMillis(long now) {
    return deadline == ClientScheduler.NEVER ? 0 : TimeUnit.NANOSECONDS.toMillis(now);
  }

  public final String describeTimeout() {
    return "no result within " + TimeUnit.NANOSECONDS.toMillis(timeoutNanos) + " ms";
  }
}
