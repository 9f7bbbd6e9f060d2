package lockstep.value;

import java.util.Comparator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The custom comparator of a decoded sorted collection. Decoding and re-encoding the collection
 * neither load nor run the comparator's code, because the elements arrive in order.
 */
final class DecodedComparator implements Comparator<Object> {
  private final byte @Nullable [] storedForm;
  private final Supplier<Comparator<?>> loader;
  private volatile @Nullable Comparator<Object> delegate;

  /** While true, each new element compares as the largest. */
  private volatile boolean isAppending = true;

  DecodedComparator(byte @Nullable [] storedForm, Supplier<Comparator<?>> loader) {
    this.storedForm = storedForm;
    this.loader = loader;
  }

  /** Ends the construction of a collection whose {@code comparator} may be of this class. */
  static void finishAppending(@Nullable Comparator<?> comparator) {
    if (comparator instanceof DecodedComparator decoded) {
      decoded.isAppending = false;
    }
  }

  byte @Nullable [] getStoredForm() {
    return storedForm;
  }

  @SuppressWarnings("unchecked")
  Comparator<Object> getDelegate() {
    Comparator<Object> loaded = delegate;
    if (loaded == null) {
      loaded = (Comparator<Object>) loader.get();
      delegate = loaded;
    }
    return loaded;
  }

  @Override
  public int compare(Object first, Object second) {
    return isAppending ? 1 : getDelegate().compare(first, second);
  }
}
