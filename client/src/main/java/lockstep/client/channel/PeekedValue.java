package lockstep.client.channel;

import java.time.Duration;
import lockstep.client.runtime.ClientRuntime;
import lockstep.handle.Handles;
import lockstep.protocol.Envelope;
import lockstep.protocol.ValueListing;
import org.jspecify.annotations.Nullable;

/** A copy of a value that was in a channel. It is no {@link Delivery}. Thread-safe. */
public final class PeekedValue<T> {
  private final ValueListing.Entry entry;
  private final ClientRuntime runtime;

  PeekedValue(ValueListing.Entry entry, ClientRuntime runtime) {
    this.entry = entry;
    this.runtime = runtime;
  }

  /** Decodes the value. Throws if this process cannot, which leaves the other methods usable. */
  public T getValue() {
    return Handles.castValue(runtime.decodeValue(Envelope.unwrapValue(entry.value())));
  }

  /** Returns the ordering key, with Clojure's collections and integers as longs, or null. */
  public @Nullable Object getKey() {
    return runtime.decodeOrderingKey(Envelope.parse(entry.value()).orderingKey());
  }

  /** Returns the time since the value joined its queue, or was put with a delay. */
  public Duration getAge() {
    return Duration.ofMillis(entry.ageMillis());
  }

  /** Returns the deliveries of the value so far, including a present one. */
  public int getAttemptCount() {
    return entry.deliveryCount();
  }

  /** Returns the name of the client that holds the value, or its address if it has no name. */
  public @Nullable String getHolder() {
    return entry.holder();
  }

  @Override
  public String toString() {
    return "value of %d ms with %d attempts%s"
        .formatted(
            entry.ageMillis(),
            entry.deliveryCount(),
            entry.holder() == null ? "" : ", held by " + entry.holder());
  }
}
