package lockstep.client.consumer;

import clojure.lang.Var;
import lockstep.client.runtime.ResultFuture;
import lockstep.function.ClientVars;
import org.jspecify.annotations.Nullable;

/**
 * One call of a consumer's handler, until its result is complete. The work that the handler starts
 * inherits it, so that a {@link RunningConsumer#close} there does not wait long for its own
 * handler.
 */
public final class HandlerRun {
  /** The run of a Clojure handler. Futures, go blocks and bound functions convey it. */
  public static final Var CONVEYED_RUN = ClientVars.createVar(null);

  enum Phase {
    RUNNING,
    AWAITING_RESULT,
    ENDED
  }

  final DeliveryProcessor<?> processor;
  volatile Phase phase = Phase.RUNNING;

  HandlerRun(DeliveryProcessor<?> processor) {
    this.processor = processor;
  }

  /** Returns the run that the calling thread executes or was started by, or null. */
  public static @Nullable HandlerRun findCurrent() {
    return ResultFuture.OWNER.get() instanceof HandlerRun run
        ? run
        : (HandlerRun) CONVEYED_RUN.deref();
  }

  /** Records that the handler has returned, and only its result is pending. */
  public synchronized void markAwaitingResult() {
    phase = phase == Phase.RUNNING ? Phase.AWAITING_RESULT : phase;
  }

  /** Records that the handler has ended or timed out. */
  synchronized void markEnded() {
    phase = Phase.ENDED;
  }
}
