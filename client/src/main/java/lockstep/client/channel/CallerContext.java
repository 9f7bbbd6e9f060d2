package lockstep.client.channel;

import clojure.lang.Var;
import org.jspecify.annotations.Nullable;

/**
 * What identifies the caller of an acknowledgement if its value does not: a keyword is one object
 * for all its deliveries, and a copy or an unboxed number is none of theirs.
 */
public final class CallerContext {
  /** The delivery of a Clojure handler. Futures, go blocks and bound functions convey it. */
  public static final Var CONVEYED_DELIVERY = Var.create(null).setDynamic();

  private static final ThreadLocal<ThreadState> THREAD_STATE =
      ThreadLocal.withInitial(ThreadState::new);

  /** One thread, as a handler and as a taker. */
  static final class ThreadState {
    /** The delivery whose consumer handler runs on the thread. Only that thread uses it. */
    @Nullable Delivery<?> handledDelivery;

    /**
     * The latest delivery that the thread both took and then selected by an equal value, unless it
     * has taken from that channel again since.
     */
    volatile @Nullable Delivery<?> selectedDelivery;
  }

  final ThreadState thread;
  final @Nullable Delivery<?> handledDelivery;

  private CallerContext(ThreadState thread, @Nullable Delivery<?> handledDelivery) {
    this.thread = thread;
    this.handledDelivery = handledDelivery;
  }

  /** Returns the context of the calling thread, which other threads may then use. */
  public static CallerContext captureContext() {
    ThreadState thread = getThreadState();
    Delivery<?> handled = thread.handledDelivery;
    return new CallerContext(
        thread, handled != null ? handled : (Delivery<?>) CONVEYED_DELIVERY.deref());
  }

  static ThreadState getThreadState() {
    return THREAD_STATE.get();
  }
}
