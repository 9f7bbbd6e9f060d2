package lockstep.client.channel;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.HashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The value objects of revoked deliveries, for as long as the application refers to them. Such an
 * object must not stand for the redelivery, whose value is equal. Not thread-safe.
 */
final class RevokedValues {
  private static final class ValueReference extends WeakReference<Object> {
    private final ObjectName channel;
    private final int hash;

    ValueReference(ObjectName channel, Object value, @Nullable ReferenceQueue<Object> queue) {
      super(value, queue);
      this.channel = channel;
      hash = System.identityHashCode(value) + channel.hashCode();
    }

    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof ValueReference reference
          && hash == reference.hash
          && get() == reference.get()
          && channel.equals(reference.channel);
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private final ReferenceQueue<Object> collectedValues = new ReferenceQueue<>();
  private final Map<Reference<?>, RemoteChannel<?>> channels = new HashMap<>();

  void addValue(Delivery<?> delivery) {
    removeCollectedValues();
    channels.put(
        new ValueReference(delivery.getId().channel(), delivery.getValue(), collectedValues),
        delivery.getChannel());
  }

  /** Returns a handle to {@code channel} if its delivery of this very object was revoked. */
  @Nullable RemoteChannel<?> findChannel(ObjectName channel, Object value) {
    if (channels.isEmpty()) {
      return null;
    }
    removeCollectedValues();
    return channels.get(new ValueReference(channel, value, null));
  }

  private void removeCollectedValues() {
    Reference<?> reference;
    while ((reference = collectedValues.poll()) != null) {
      channels.remove(reference);
    }
  }
}
