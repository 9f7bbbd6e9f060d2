package lockstep.value;

import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The comparator of a map or a set of format versions 1 to 3 whose record keys the reader's classes
 * cannot represent. A tree with this comparator iterates and re-encodes as the stored collection,
 * and throws at each lookup.
 *
 * @param storedTag the tag of the stored collection
 * @param javaKind the ordinal of its kind if that tag is {@link Tags#JAVA_COLLECTION}
 * @param storedComparator null unless it has a custom order
 */
record UnusableKeys(
    int storedTag, int javaKind, boolean isMap, @Nullable Comparator<Object> storedComparator)
    implements Comparator<Object> {
  /**
   * Returns {@code comparator} if it is an instance of this class, or else null.
   *
   * @throws IncompatibleRecordException if it was decoded for another type of collection
   */
  static @Nullable UnusableKeys findInstance(
      @Nullable Comparator<?> comparator, boolean isJavaCollection, boolean isMap) {
    if (!(comparator instanceof UnusableKeys keys)) {
      return null;
    } else if (keys.isMap != isMap
        || (keys.storedTag == Tags.JAVA_COLLECTION) != isJavaCollection) {
      throw IncompatibleRecordException.forUnusableKey();
    }
    return keys;
  }

  @Override
  @SuppressWarnings("UnusedVariable") // No two keys can be compared.
  public int compare(Object first, Object second) {
    throw IncompatibleRecordException.forUnusableKey();
  }
}
