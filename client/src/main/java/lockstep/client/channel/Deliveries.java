package lockstep.client.channel;

import clojure.lang.APersistentMap;
import clojure.lang.Keyword;
import clojure.lang.Util;
import java.util.Collection;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import lockstep.client.delivery.DeliveryLease;
import lockstep.client.delivery.HeldDeliveries;
import lockstep.client.runtime.ClientRuntime;
import lockstep.function.DeliveredValues;
import lockstep.handle.Handles;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Envelope;
import lockstep.value.ValueCodec;
import org.jspecify.annotations.Nullable;

/** Converts a taken value to a {@link Delivery}, and an object back to its lease. */
public final class Deliveries {
  /** No shared container, string or number has a longer encoding. */
  private static final int MAX_SHARED_CONSTANT_BYTES = 8;

  private Deliveries() {}

  /** Returns the lease of {@code value} if that is a delivery or a taken object, and else null. */
  public static @Nullable DeliveryLease findLease(Object value) {
    return value instanceof Delivery<?> delivery
        ? delivery.getLease()
        : HeldDeliveries.findLease(value);
  }

  /**
   * Decodes {@code taken}.
   *
   * @param failure replaces the encoded failure that is stored with the value, unless it is null
   * @param isHandled whether it is for a consumer's handler
   */
  static <T> Delivery<T> createDelivery(
      RemoteChannel<T> channel,
      TakeOutcome.Taken taken,
      byte @Nullable [] failure,
      boolean isHandled) {
    ClientRuntime runtime = channel.channels.runtime;
    DeliveredValue delivered = taken.delivered();
    byte[] encoded = Envelope.unwrapValue(delivered.value());
    ValueCodec.MeasuredValue decoded = runtime.decodeAndMeasure(encoded);
    Object value =
        DeliveredValues.copyCachedNumber(
            Objects.requireNonNull(decoded.value(), "a channel value is nil"));
    DeliveryLease.Details details =
        new DeliveryLease.Details(
            delivered.id(),
            runtime.getCore().getClusterId(),
            taken.epoch(),
            delivered.deliveryCount(),
            failure != null ? failure : DeliveryFailure.parseFailure(delivered, channel),
            isHandled);
    if (channel.isPromise != delivered.id().isPromised()) {
      // An unconditional write would take the handle out of the caches of all other handlers.
      channel.isPromise = delivered.id().isPromised();
    }
    DeliveryLease lease =
        delivered.id().isPromised() || channel.isAutoAck()
            ? new DeliveryLease(details, null)
            : channel
                .channels
                .getHeldDeliveries()
                .createLease(
                    details,
                    isSharedInstance(value, encoded, runtime) ? null : value,
                    decoded.heapBytes(),
                    // A consumer retains the bytes anyway.
                    isHandled ? decoded.encoding() : null);
    return new Delivery<>(channel, lease, Handles.castValue(value), decoded.heapBytes());
  }

  /** Returns whether each decoding of {@code encoded} gives this very {@code value}. */
  private static boolean isSharedInstance(Object value, byte[] encoded, ClientRuntime runtime) {
    return value instanceof Keyword
        || value instanceof Enum
        || ((encoded.length <= MAX_SHARED_CONSTANT_BYTES || mayBeCached(value))
            && Util.identical(value, runtime.decodeValue(encoded)));
  }

  /** The JDK caches scalars of any size, such as a {@code Locale} or a whole hour. */
  private static boolean mayBeCached(Object value) {
    return !(value instanceof APersistentMap
        || value instanceof Map
        || value instanceof Collection
        || value instanceof String
        || value instanceof Number
        || value instanceof Record
        || value instanceof Throwable
        || value instanceof Optional
        || value.getClass().isArray());
  }
}
