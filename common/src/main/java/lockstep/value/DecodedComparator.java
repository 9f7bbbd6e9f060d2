package lockstep.value;

import clojure.lang.Util;
import java.util.Comparator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The custom comparator of a decoded sorted collection. Decoding and re-encoding the collection
 * neither load nor run the comparator's code, because the elements arrive in order.
 *
 * <p>A search is right as long as no comparison depends on the defaults of this process. After the
 * first that does, the order of all keys is checked, once.
 */
final class DecodedComparator implements Comparator<Object> {
  private final byte @Nullable [] storedForm;
  private final Supplier<Comparator<?>> loader;
  private volatile @Nullable Comparator<Object> delegate;

  /** The decoded entries while their order may need a check. */
  private volatile @Nullable Entries uncheckedEntries;

  @SuppressWarnings("ArrayRecordComponent")
  private record Entries(@Nullable Object[] values, boolean isMap) {}

  DecodedComparator(byte @Nullable [] storedForm, Supplier<Comparator<?>> loader) {
    this.storedForm = storedForm;
    this.loader = loader;
  }

  /** For a map, {@code values} alternates keys and values. */
  void setEntries(@Nullable Object[] values, boolean isMap) {
    uncheckedEntries = storedForm == null ? null : new Entries(values, isMap);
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
    Comparator<Object> loaded = getDelegate();
    int order = loaded.compare(first, second);
    Entries entries = uncheckedEntries;
    if (entries != null) {
      checkOrder(loaded, entries);
    }
    return order;
  }

  private void checkOrder(Comparator<Object> loaded, Entries entries) {
    if (loaded instanceof LocaleDependentComparator dependent) {
      if (!dependent.hasReadDefaults()) {
        return;
      } else if (!SortedCollectionBuilder.isAscending(loaded, entries.values(), entries.isMap())) {
        throw Util.sneakyThrow(
            dependent.createRefusal(
                "Searching a sorted collection is refused because its comparator was stored without"
                    + " a time zone and a locale, and its keys are not in order with the current"
                    + " ones. Copy its entries into a new collection whose comparator is a fn or a"
                    + " lambda, and store that."));
      }
    }
    uncheckedEntries = null;
  }
}
