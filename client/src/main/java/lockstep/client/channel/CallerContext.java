package lockstep.client.channel;

import clojure.lang.Var;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.function.ClientVars;
import org.jspecify.annotations.Nullable;

/**
 * What identifies the caller of an acknowledgement if its value does not: a keyword is one object
 * for all its deliveries, and a copy or an unboxed number is none of theirs.
 */
public final class CallerContext {
  /** The delivery of a Clojure handler. Futures, go blocks and bound functions convey it. */
  public static final Var CONVEYED_DELIVERY = ClientVars.createVar(null);

  /** The {@link TakenDeliveries} of a go block or a callback. */
  public static final Var TAKEN_DELIVERIES = ClientVars.createVar(TakenDeliveries.EMPTY);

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
  private final TakenDeliveries taken = getTakenDeliveries();
  final List<Delivery<?>> takenDeliveries = taken.latest;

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

  private static TakenDeliveries getTakenDeliveries() {
    return (TakenDeliveries) TAKEN_DELIVERIES.deref();
  }

  /** Returns whether {@code delivery} is of a shared object, and this caller took or handles it. */
  boolean ownsSharedValue(Delivery<?> delivery) {
    return !delivery.hasUniqueValue && ownsDelivery(delivery);
  }

  /** Returns whether this caller took or handles {@code delivery}. */
  boolean ownsDelivery(Delivery<?> delivery) {
    return delivery.equals(handledDelivery)
        || thread.equals(delivery.taker)
        || takenDeliveries.contains(delivery)
        || hasEvicted(delivery);
  }

  /** Returns whether this caller took {@code delivery} before its {@link #takenDeliveries}. */
  boolean hasEvicted(Delivery<?> delivery) {
    return taken.evicted.contains(delivery);
  }

  boolean hasEvictedAny() {
    return taken.evicted.count() > 0;
  }

  /** Returns whether {@code result} is a delivery that only its taker's context identifies. */
  public static boolean needsConveyance(@Nullable Object result) {
    return result instanceof Delivery<?> delivery
        && !delivery.hasUniqueValue
        && !delivery.getChannel().isAutoAck()
        && !delivery.getId().isPromised();
  }

  /** Returns the value of {@link #TAKEN_DELIVERIES} after the caller has taken {@code delivery}. */
  public static TakenDeliveries prependTakenDelivery(Delivery<?> delivery) {
    return getTakenDeliveries().prependDelivery(delivery);
  }

  /** Records that the handler of {@code delivery} has returned, and only its result is pending. */
  public static void markAwaitingResult(Delivery<?> delivery) {
    delivery.isAwaitingResult = true;
  }

  /** Returns {@code outcome}, which the handler's own ack or nack of {@code delivery} completes. */
  public static CompletableFuture<@Nullable Object> completeOnSettlement(
      Delivery<?> delivery, CompletableFuture<@Nullable Object> outcome) {
    delivery.getChannel().channels.getHeldDeliveries().completeOnSettlement(delivery, outcome);
    return outcome;
  }

  static ThreadState getThreadState() {
    return THREAD_STATE.get();
  }
}
