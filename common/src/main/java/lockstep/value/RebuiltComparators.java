package lockstep.value;

import clojure.lang.Util;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * In a validator or a comparator, format version 3 stored a record's sorted map or set without its
 * comparator if the record's constructor set that again. Only the record classes that it shipped
 * have fields that are not final.
 */
public final class RebuiltComparators {
  private RebuiltComparators() {}

  /** Returns whether {@code record} may hold such a collection. */
  public static boolean isCandidate(Record record) {
    RecordType type = RecordType.of(record.getClass());
    return type.fields.length > 0
        && !Modifier.isFinal(type.fields[0].getModifiers())
        && Arrays.stream(RecordType.getFieldValues(record))
            .anyMatch(RebuiltComparators::isUnsorted);
  }

  private static boolean isUnsorted(@Nullable Object value) {
    return value instanceof LinkedHashMap || value instanceof LinkedHashSet;
  }

  /**
   * Replaces each such collection of {@code record} with the one that the constructor creates.
   *
   * @throws MalformedDataException if that has another content
   */
  public static void restoreComparators(Record record) {
    RecordType type = RecordType.of(record.getClass());
    @Nullable Object[] stored = RecordType.getFieldValues(record);
    @Nullable Object[] rebuilt;
    try {
      Object[] arguments = Arrays.stream(stored).map(RebuiltComparators::copyCollection).toArray();
      rebuilt = RecordType.getFieldValues((Record) type.constructor.newInstance(arguments));
    } catch (InvocationTargetException e) {
      // The writer omitted a comparator only after the constructor had accepted the fields.
      RecordReader.rethrowError(e);
      return;
    } catch (ReflectiveOperationException e) {
      throw Util.sneakyThrow(e);
    }
    for (int index = 0; index < stored.length; index++) {
      Object sorted = rebuilt[index];
      if (sorted == null || !isUnsorted(stored[index]) || !CollectionTraits.hasSortedKeys(sorted)) {
        continue;
      } else if (!new FieldComparison(unused -> {}).isCopy(stored[index], sorted)) {
        throw new MalformedDataException(
            "the constructor of "
                + record.getClass().getName()
                + " changes the sorted field "
                + type.keys[index]
                + " in code that release 0.3 stored; set the validator or the comparator again");
      }
      Reflection.setValue(type.fields[index], record, sorted);
    }
  }

  /** The constructor may modify its arguments. */
  private static @Nullable Object copyCollection(@Nullable Object value) {
    if (value instanceof LinkedHashMap<?, ?> map) {
      return map.clone();
    } else if (value instanceof LinkedHashSet<?> set) {
      return set.clone();
    }
    return value instanceof ArrayList<?> list ? list.clone() : value;
  }
}
