package lockstep.client.channel;

import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.DeliveryState;
import org.jspecify.annotations.Nullable;

/**
 * The delivery whose consumer handler runs on a thread. There, a value that equals the handler's
 * identifies that delivery. No other thread inherits this.
 *
 * @param storedValue the value as the channel stores it
 */
public record HandlerContext(Delivery<?> delivery, byte[] storedValue) {
  private static final ThreadLocal<@Nullable HandlerContext> CURRENT = new ThreadLocal<>();

  public static @Nullable HandlerContext findCurrent() {
    return CURRENT.get();
  }

  public static void setCurrent(@Nullable HandlerContext context) {
    CURRENT.set(context);
  }

  /** Returns whether this thread runs a consumer's handler, whose value could be given back. */
  public static boolean isHandlingHeldValue() {
    HandlerContext context = CURRENT.get();
    return context != null && context.getLease().getState() == DeliveryState.HELD;
  }

  public DeliveryLease getLease() {
    return delivery.getLease();
  }

  /** Once the handler has settled its delivery, an equal value can only mean another one. */
  public boolean isIdentifiedByEqualValue() {
    return getLease().getState() != DeliveryState.SETTLED;
  }
}
