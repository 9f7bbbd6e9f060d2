package lockstep.value;

import clojure.lang.RT;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates a Java record with its encoded fields. They have already passed the canonical
 * constructor, which may change them again if it is not idempotent. Thread-safe.
 */
final class JavaRecordFactory {
  private final Constructor<?> canonicalConstructor;
  private final Field[] fields;

  /**
   * Only a shipped record has one. It runs no application code, and its last parameter is unused.
   */
  private final @Nullable Constructor<?> restoringConstructor;

  JavaRecordFactory(Constructor<?> canonicalConstructor, Field[] fields) {
    this.canonicalConstructor = canonicalConstructor;
    this.fields = fields;
    this.restoringConstructor =
        Arrays.stream(canonicalConstructor.getDeclaringClass().getDeclaredConstructors())
            .filter(
                candidate ->
                    candidate.isSynthetic()
                        && candidate.getParameterCount() == fields.length + 1
                        && candidate.getParameterTypes()[fields.length] == Void.class
                        && candidate.trySetAccessible())
            .findFirst()
            .orElse(null);
  }

  /**
   * Creates a record of {@code values}. For a stored record, the canonical constructor supplies the
   * fields that are absent or null, and equal copies such as the result of {@code List.copyOf}.
   *
   * @param isStored tests whether the encoding has the field of an index
   * @throws IllegalArgumentException if a field cannot hold its value
   */
  Object createRecord(ValueReader reader, @Nullable Object[] values, IntPredicate isStored)
      throws ReflectiveOperationException {
    ConstructorGuard guard = reader.getConstructorGuard(canonicalConstructor);
    if (restoringConstructor != null && reader.holdsCode()) {
      Object record = restoreRecord(reader, values);
      if (reader.deferredTables == null) {
        adoptUnmodifiableCopies(reader, record, values);
      } else {
        reader.deferredTables.addFinalAction(() -> adoptUnmodifiableCopies(reader, record, values));
      }
      return record;
    } else if (reader.deferredTables != null) {
      reader.deferredTables.fillTables();
    }
    Object constructed;
    try {
      constructed = guard.invokeConstructor(values);
    } catch (InvocationTargetException e) {
      if (isFatal(e.getCause()) || !hasAllFields(isStored)) {
        throw e;
      }
      return restoreRecord(reader, values);
    }
    @Nullable Object[] constructedValues = getFieldValues(constructed);
    BitSet changedIndexes = findChangedFields(values, constructedValues);
    BitSet restoredIndexes = new BitSet();
    for (int index = 0; index < changedIndexes.length(); index++) {
      restoredIndexes.set(
          index, changedIndexes.get(index) && values[index] != null && isStored.test(index));
    }
    if (!restoredIndexes.isEmpty() && !restoredIndexes.equals(changedIndexes)) {
      // A constructor that fills a missing field may convert the others from the older version.
      restoredIndexes.and(findUnstableFields(guard, constructedValues));
    }
    if (restoredIndexes.isEmpty()) {
      return constructed;
    }
    for (int index : restoredIndexes.stream().toArray()) {
      Object sorted = sortStoredField(index, values[index], constructedValues[index]);
      constructedValues[index] = sorted != null ? sorted : values[index];
    }
    return restoreRecord(reader, constructedValues);
  }

  /**
   * Returns the content of {@code stored} in the order that the constructor gave {@code
   * constructed}, if the encoding of the field at {@code index} lacks that order, or else null.
   */
  private @Nullable Object sortStoredField(
      int index, @Nullable Object stored, @Nullable Object constructed) {
    Object sorted = JavaCollections.copyWithHiddenOrder(stored, constructed);
    return fields[index].getType().isInstance(sorted) ? sorted : null;
  }

  /**
   * Gives a record of a call or a bundle the unmodifiable collections that its constructor makes of
   * {@code values}. Their encoding lacks that property, and any comparator that cannot be stored.
   */
  private void adoptUnmodifiableCopies(
      ValueReader reader, Object record, @Nullable Object[] values) {
    if (Arrays.stream(values).noneMatch(JavaRecordFactory::isJavaCollection)) {
      return;
    }
    @Nullable Object[] copies =
        tryConstructFields(reader.getConstructorGuard(canonicalConstructor), values);
    if (copies == null) {
      return;
    }
    for (int index = 0; index < fields.length; index++) {
      Object value = values[index];
      if (value == null || value == copies[index] || !isJavaCollection(value)) {
        continue;
      }
      Object copy =
          isCopy(copies[index], value)
              ? copies[index]
              : sortStoredField(index, value, copies[index]);
      if (copy != null) {
        Set<Object> elements = Collections.newSetFromMap(new IdentityHashMap<>());
        Collections.addAll(elements, (Object[]) MutableSnapshot.copyContent(value));
        if (!addsMutableObject(copy, elements)) {
          Reflection.setValue(fields[index], record, copy);
        } else if (JavaCollections.findHiddenComparator(copy) != null) {
          MutableSnapshot.visitMutableValues(
              Arrays.asList((Object[]) MutableSnapshot.copyContent(copy)),
              reader.codeResolver,
              reader::onMutableValue);
          Reflection.setValue(fields[index], record, copy);
        }
      }
    }
  }

  /**
   * Returns whether decoding sorts an unsorted copy of the field at {@code index} as in {@code
   * record}. That field must hold a wrapper of a map or a set with a comparator.
   */
  boolean restoresComparator(Object record, int index) {
    @Nullable Object[] values = getFieldValues(record);
    Object wrapper = Objects.requireNonNull(values[index]);
    Object comparator = Objects.requireNonNull(JavaCollections.findHiddenComparator(wrapper));
    values[index] =
        wrapper instanceof Map<?, ?> map
            ? new LinkedHashMap<>(map)
            : new LinkedHashSet<>((Set<?>) wrapper);
    @Nullable Object[] copies =
        tryConstructFields(
            new ConstructorGuard(canonicalConstructor, /* checksEveryCall= */ true), values);
    if (copies == null
        || !comparator.getClass().isInstance(JavaCollections.findHiddenComparator(copies[index]))
        || RT.count(copies[index]) != RT.count(wrapper)) {
      return false;
    } else if (isCopy(copies[index], values[index])) {
      return true;
    }
    Object sorted = sortStoredField(index, values[index], copies[index]);
    return sorted != null && hasCopiesInOrder(sorted, wrapper);
  }

  /** Returns the fields of a record of {@code values}, or null if the constructor throws. */
  private @Nullable Object @Nullable [] tryConstructFields(
      ConstructorGuard guard, @Nullable Object[] values) {
    try {
      return getFieldValues(guard.invokeConstructor(values));
    } catch (ReflectiveOperationException e) {
      if (e.getCause() instanceof Error error && isFatal(error)) {
        throw error;
      }
      return null;
    }
  }

  /** The sandbox detects changes only of mutable objects that were decoded. */
  private static boolean addsMutableObject(@Nullable Object value, Set<Object> decodedObjects) {
    if (value == null || decodedObjects.contains(value) || !MutableSnapshot.isSupported(value)) {
      return false;
    }
    return JavaCollections.hasIdentity(value)
        || !isJavaCollection(value)
        || Arrays.stream((Object[]) MutableSnapshot.copyContent(value))
            .anyMatch(element -> addsMutableObject(element, decodedObjects));
  }

  private static boolean isJavaCollection(@Nullable Object value) {
    return value != null && ValueKind.of(value.getClass()) == ValueKind.JAVA_COLLECTION;
  }

  @Nullable Object[] getFieldValues(Object record) {
    @Nullable Object[] values = new Object[fields.length];
    for (int index = 0; index < fields.length; index++) {
      values[index] = Reflection.getValue(fields[index], record);
    }
    return values;
  }

  private BitSet findChangedFields(@Nullable Object[] arguments, @Nullable Object[] results) {
    BitSet indexes = new BitSet();
    for (int index = 0; index < fields.length; index++) {
      Class<?> type = fields[index].getType();
      Object argument = arguments[index];
      indexes.set(
          index,
          !isCopy(results[index], argument)
              && !isCopy(results[index], Reflection.convertValue(type, argument)));
    }
    return indexes;
  }

  /** Returns the indexes of the fields that the constructor does not keep in its own result. */
  private BitSet findUnstableFields(ConstructorGuard guard, @Nullable Object[] values)
      throws ReflectiveOperationException {
    return findChangedFields(values, getFieldValues(guard.invokeConstructor(values)));
  }

  private static boolean isFatal(@Nullable Throwable thrown) {
    return thrown instanceof Error && !(thrown instanceof AssertionError);
  }

  private boolean hasAllFields(IntPredicate isStored) {
    return IntStream.range(0, fields.length).allMatch(isStored);
  }

  /** Compares elements where {@code equals} would compare identities or ignore their order. */
  private static boolean isCopy(@Nullable Object copy, @Nullable Object original) {
    if (copy == original || copy == null || original == null) {
      return copy == original;
    } else if (copy instanceof Object[] copies && original instanceof Object[] originals) {
      boolean isCopy = copies.length == originals.length;
      for (int index = 0; isCopy && index < copies.length; index++) {
        isCopy = isCopy(copies[index], originals[index]);
      }
      return isCopy;
    }
    boolean hasSameOrder =
        copy.getClass() == original.getClass()
            || (copy instanceof List && original instanceof List);
    if (hasSameOrder && (copy instanceof Collection || copy instanceof Map)) {
      return hasCopiesInOrder(copy, original);
    } else if (Objects.deepEquals(copy, original)) {
      return true;
    } else if (!canRestoreLostProperty(copy, original)) {
      // Only the original has the stored order, and shares its elements with the rest of the value.
      return false;
    } else if (copy instanceof Map<?, ?> copies && original instanceof Map<?, ?> originals) {
      return hasCopiedEntries(copies, originals);
    }
    return copy instanceof Set && original instanceof Set && hasCopiesInOrder(copy, original);
  }

  /**
   * An encoding never marks a collection as unmodifiable, and may lack the order of a wrapper or of
   * a newer version.
   */
  private static boolean canRestoreLostProperty(Object copy, Object original) {
    return !JavaCollections.hasIdentity(copy)
        || ((JavaCollections.hasHiddenOrder(copy) || JavaCollections.isSorted(copy))
            && !JavaCollections.isSorted(original))
        || holdsHiddenOrder(copy);
  }

  private static boolean holdsHiddenOrder(@Nullable Object value) {
    return value != null
        && isJavaCollection(value)
        && Arrays.stream((Object[]) MutableSnapshot.copyContent(value))
            .anyMatch(
                element -> JavaCollections.hasHiddenOrder(element) || holdsHiddenOrder(element));
  }

  private static boolean hasCopiesInOrder(Object copies, Object originals) {
    return isCopy(MutableSnapshot.copyContent(copies), MutableSnapshot.copyContent(originals));
  }

  /** Pairs the entries by position if the keys are in the same order, and otherwise by key. */
  private static boolean hasCopiedEntries(Map<?, ?> copies, Map<?, ?> originals) {
    if (hasCopiesInOrder(copies.keySet(), originals.keySet())) {
      return hasCopiesInOrder(copies.values(), originals.values());
    }
    // A lookup in copies itself could call its comparator or change its access order.
    Map<?, ?> copiesByKey = new HashMap<>(copies);
    return copies.size() == originals.size()
        && copiesByKey.keySet().equals(originals.keySet())
        && originals.entrySet().stream()
            .allMatch(entry -> isCopy(copiesByKey.get(entry.getKey()), entry.getValue()));
  }

  private Object restoreRecord(ValueReader reader, @Nullable Object[] values)
      throws ReflectiveOperationException {
    if (restoringConstructor != null) {
      return restoringConstructor.newInstance(Arrays.copyOf(values, values.length + 1));
    }
    for (int index = 0; index < fields.length; index++) {
      values[index] = Reflection.convertValue(fields[index].getType(), values[index]);
    }
    return reader.codeResolver.allocateRecord(
        canonicalConstructor.getDeclaringClass(), fields, values);
  }
}
