package lockstep.function;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * The objects that stand for a delivery in this process, for as long as anything refers to them. A
 * transaction marks them wherever they occur, so that a server can tell them from equal values. All
 * clients share the table, because a transaction is encoded before its client is known.
 * Thread-safe.
 */
public final class DeliveredValues {
  /** Where one object came from. */
  public static final class Origin {
    /** Identifies the client that took the value, and does not refer to it. */
    public final Object clientToken;

    public final ObjectName channel;

    /** Whether its holder has acknowledged it or given it back. */
    public volatile boolean isFinished;

    private final ValueReference reference;

    private Origin(Object clientToken, ObjectName channel, ValueReference reference) {
      this.clientToken = clientToken;
      this.channel = channel;
      this.reference = reference;
    }
  }

  /** A key of {@link #ORIGINS}, which compares by the identity of its value. */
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
  private static final Map<Reference<?>, Origin> ORIGINS = new ConcurrentHashMap<>();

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

  public static Origin addValue(Object value, Object clientToken, ObjectName channel) {
    Reference<?> reference;
    while ((reference = COLLECTED_VALUES.poll()) != null) {
      ORIGINS.remove(reference);
    }
    Origin origin = new Origin(clientToken, channel, new ValueReference(value, COLLECTED_VALUES));
    ORIGINS.put(origin.reference, origin);
    return origin;
  }

  public static void removeValue(Origin origin) {
    ORIGINS.remove(origin.reference);
  }

  /** Returns null unless this very object stands for a delivery. */
  public static @Nullable Origin findOrigin(Object value) {
    return ORIGINS.isEmpty() ? null : ORIGINS.get(new ValueReference(value, null));
  }
}
