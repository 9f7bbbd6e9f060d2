package lockstep.function;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import lockstep.value.PlainEncoding;
import org.jspecify.annotations.Nullable;

/**
 * The taken objects of this process with the leases of their deliveries, for as long as anything
 * refers to them. A transaction marks them wherever they occur, so that a server can tell them from
 * equal values. All clients share the table, because a transaction is encoded before its client is
 * known. Thread-safe.
 */
public final class DeliveredValues {
  private static final int MAX_LISTED_CLASS_COUNT = 8;

  /** One taken object. */
  public static final class Entry extends WeakReference<Object> {
    private final int hash;
    private final Object lease;

    /** Needs no synchronization, because both it and null are correct at any time. */
    @Nullable PlainEncoding encoding;

    private Entry(Object value, Object lease, @Nullable PlainEncoding encoding) {
      super(value, COLLECTED_VALUES);
      this.hash = System.identityHashCode(value);
      this.lease = lease;
      this.encoding = encoding;
    }

    /** Releases the encoding, whose handles may include the value itself. */
    public void dropEncoding() {
      encoding = null;
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return this == other;
    }

    @Override
    public int hashCode() {
      return hash;
    }
  }

  /** Finds the entry of {@code value}. A map calls {@code equals} of the key that it is given. */
  private record Query(Object value) {
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Entry entry && entry.refersTo(value);
    }

    @Override
    public int hashCode() {
      return System.identityHashCode(value);
    }
  }

  private static final ReferenceQueue<Object> COLLECTED_VALUES = new ReferenceQueue<>();
  private static final Map<Object, Entry> ENTRIES = new ConcurrentHashMap<>();

  /**
   * The classes of the objects taken so far, or null once there are too many. They spare most
   * objects of a call their first identity hash code, which is a call into the JVM.
   */
  private static volatile Class<?> @Nullable [] valueClasses = {};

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

  /**
   * Adds {@code value}, to which {@code lease} must not refer.
   *
   * @param encoding is copied into calls in place of the value, until {@link Entry#dropEncoding}
   */
  public static Entry addValue(Object value, Object lease, @Nullable PlainEncoding encoding) {
    Reference<?> reference;
    while ((reference = COLLECTED_VALUES.poll()) != null) {
      ENTRIES.remove(reference);
    }
    if (!mayBeTaken(value)) {
      addValueClass(value);
    }
    Entry entry = new Entry(value, lease, encoding);
    ENTRIES.put(entry, entry);
    return entry;
  }

  private static synchronized void addValueClass(Object value) {
    Class<?>[] classes = valueClasses;
    if (classes == null || mayBeTaken(value)) {
      return;
    }
    Class<?>[] extended = Arrays.copyOf(classes, classes.length + 1);
    extended[classes.length] = value.getClass();
    valueClasses = extended.length > MAX_LISTED_CLASS_COUNT ? null : extended;
  }

  private static boolean mayBeTaken(Object value) {
    Class<?>[] classes = valueClasses;
    for (int index = 0; classes != null && index < classes.length; index++) {
      if (classes[index] == value.getClass()) {
        return true;
      }
    }
    return classes == null;
  }

  public static void removeValue(Entry entry) {
    ENTRIES.remove(entry);
  }

  /** Returns null unless this very object was taken from a channel. */
  static @Nullable Entry findEntry(Object value) {
    return mayBeTaken(value) ? ENTRIES.get(new Query(value)) : null;
  }

  /** As {@link #findEntry}, for the lease. */
  public static @Nullable Object findLease(Object value) {
    Entry entry = findEntry(value);
    return entry == null ? null : entry.lease;
  }
}
