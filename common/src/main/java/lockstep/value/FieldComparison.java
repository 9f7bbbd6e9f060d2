package lockstep.value;

import java.util.Collection;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Compares the decoded arguments of a record's constructor with the fields that it assigns. A copy
 * of an argument counts as unchanged, although {@code equals} may compare its identity.
 */
final class FieldComparison {
  static final FieldComparison WITHOUT_LISTENER = new FieldComparison(unused -> {});

  private final Consumer<Object> copyListener;

  /** {@code copyListener} receives each mutable object that a modifiable copy has replaced. */
  FieldComparison(Consumer<Object> copyListener) {
    this.copyListener = copyListener;
  }

  /** Returns the first index at which {@code fields} has no copy of {@code arguments}, or -1. */
  int findChangedIndex(@Nullable Object[] arguments, @Nullable Object[] fields) {
    for (int index = 0; index < arguments.length; index++) {
      if (!isCopy(arguments[index], fields[index])) {
        return index;
      }
    }
    return -1;
  }

  /** As {@link #findChangedIndex}, for the alternating keys and values of a stored record. */
  int findChangedField(@Nullable Object[] entries, Record record) {
    @Nullable Object[] arguments = new Object[entries.length / 2];
    for (int index = 0; index < arguments.length; index++) {
      arguments[index] = entries[2 * index + 1];
    }
    return findChangedIndex(arguments, RecordType.getFieldValues(record));
  }

  private boolean areCopies(@Nullable Object[] originals, @Nullable Object[] copies) {
    return originals.length == copies.length && findChangedIndex(originals, copies) < 0;
  }

  boolean isCopy(@Nullable Object original, @Nullable Object copy) {
    if (original == copy || original == null || copy == null) {
      return original == copy;
    } else if (ValueKind.of(original.getClass()) == ValueKind.JAVA_COLLECTION) {
      return isCollectionCopy(original, copy);
    } else if (original.getClass() != copy.getClass()) {
      return original.equals(copy);
    } else if (original instanceof Record record) {
      return areCopies(RecordType.getFieldValues(record), RecordType.getFieldValues((Record) copy));
    } else if (original instanceof Optional<?> optional) {
      return isCopy(optional.orElse(null), ((Optional<?>) copy).orElse(null));
    } else if (original instanceof Pattern pattern) {
      return pattern.pattern().equals(((Pattern) copy).pattern())
          && pattern.flags() == ((Pattern) copy).flags();
    }
    if (original instanceof Date || original.getClass().isArray()) {
      copyListener.accept(original);
    }
    return original instanceof Object[] elements
        ? areCopies(elements, (Object[]) copy)
        : Objects.deepEquals(original, copy);
  }

  @SuppressWarnings("ReferenceEquality")
  private boolean isCollectionCopy(Object original, Object copy) {
    if (CollectionTraits.findBackingCollection(copy) == original) {
      return true;
    }
    boolean isSameKind =
        original instanceof Map
            ? copy instanceof Map
            : copy instanceof Collection && (original instanceof Set) == (copy instanceof Set);
    boolean wasSorted = CollectionTraits.hasSortedKeys(original);
    boolean isSorted = CollectionTraits.hasSortedKeys(copy);
    if (!isSameKind || (wasSorted && !isSorted)) {
      return false;
    }
    if (CollectionTraits.hasIdentity(copy)) {
      copyListener.accept(original);
    }
    Object[] originals = (Object[]) MutableSnapshot.copyContent(original);
    Object[] copies = (Object[]) MutableSnapshot.copyContent(copy);
    boolean hasOwnOrder = CollectionTraits.isHashOrdered(copy) || (isSorted && !wasSorted);
    return hasOwnOrder
        ? areCopiesByKey(originals, copies, copy instanceof Map)
        : areCopies(originals, copies);
  }

  /** For a map, each array has all keys, and then all values. */
  private boolean areCopiesByKey(Object[] originals, Object[] copies, boolean isMap) {
    if (originals.length != copies.length) {
      return false;
    }
    int keyCount = isMap ? copies.length / 2 : copies.length;
    Map<Object, Integer> copyIndexes = new HashMap<>();
    for (int index = 0; index < keyCount; index++) {
      copyIndexes.put(copies[index], index);
    }
    for (int index = 0; index < keyCount; index++) {
      Integer copyIndex = copyIndexes.get(originals[index]);
      if (copyIndex == null
          || !isCopy(originals[index], copies[copyIndex])
          || (isMap && !isCopy(originals[keyCount + index], copies[keyCount + copyIndex]))) {
        return false;
      }
    }
    return true;
  }
}
