package lockstep.function;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The taken objects of this process with the leases of their deliveries, for as long as anything
 * refers to them. A transaction marks them wherever they occur, so that a server can tell them from
 * equal values. All clients share the table, because a transaction is encoded before its client is
 * known. Thread-safe.
 */
public final class DeliveredValues {

  /** A key of {@link #LEASES}, which compares by the identity of its value. */
  private static final class ValueReference extends WeakReference<Object> {
    private final int hash;

    ValueReference(Object value, @Nullable ReferenceQueue<Object> queue) {
      super(value, queue);
      hash = System.identityHashCode(value);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof ValueReference reference
          && hash == reference.hash
          && reference.refersTo(get());
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  private static final ReferenceQueue<Object> COLLECTED_VALUES = new ReferenceQueue<>();
  private static final Map<Reference<?>, Object> LEASES = new ConcurrentHashMap<>();

  private DeliveredValues() {}

  /** Returns a new instance of a small integer, which the JDK shares, and any other value as is. */
  @SuppressWarnings({"removal", "BoxedPrimitiveConstructor"})
  public static Object copyCachedNumber(Object value) {
    if (value instanceof Long number && number == number.byteValue()) {
      return new Long(number);
    } else if (value instanceof Integer number && number == number.byteValue()) {
      return new Integer(number);
    }
    return value;
  }

  /** Returns the key for {@link #removeValue}. {@code lease} must not refer to {@code value}. */
  public static Reference<?> addValue(Object value, Object lease) {
    Reference<?> reference;
    while ((reference = COLLECTED_VALUES.poll()) != null) {
      LEASES.remove(reference);
    }
    Reference<?> key = new ValueReference(value, COLLECTED_VALUES);
    LEASES.put(key, lease);
    return key;
  }

  public static void removeValue(Reference<?> key) {
    LEASES.remove(key);
  }

  /** Returns null unless this very object was taken from a channel. */
  public static @Nullable Object findLease(Object value) {
    return LEASES.isEmpty() ? null : LEASES.get(new ValueReference(value, null));
  }
}
