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

  DecodedComparator(byte @Nullable [] storedForm, Supplier<Comparator<?>> loader) {
    this.storedForm = storedForm;
    this.loader = loader;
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
    return getDelegate().compare(first, second);
  }
}
