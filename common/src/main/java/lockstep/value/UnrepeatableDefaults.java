package lockstep.value;

import clojure.lang.IPersistentMap;
import clojure.lang.PersistentArrayMap;
import java.lang.reflect.InvocationTargetException;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a Java record that its constructor has filled while it used the clock or random
 * numbers. Each decoding may give them other values.
 *
 * @param arguments those that the stored record gave the constructor
 */
@SuppressWarnings("ArrayRecordComponent")
record UnrepeatableDefaults(RecordType type, @Nullable Object[] arguments, BitSet filledIndexes) {
  /** Returns null if the constructor has replaced no nil or zero in {@code arguments}. */
  static @Nullable UnrepeatableDefaults findDefaults(Object record, @Nullable Object[] arguments) {
    RecordType type = RecordType.of(record.getClass());
    @Nullable Object[] values = RecordType.getFieldValues((Record) record);
    BitSet filledIndexes = new BitSet();
    for (int index = 0; index < values.length; index++) {
      Object empty = type.layout.defaultValues[index];
      filledIndexes.set(
          index, Objects.equals(empty, arguments[index]) && !Objects.equals(empty, values[index]));
    }
    return filledIndexes.isEmpty()
        ? null
        : new UnrepeatableDefaults(type, arguments, filledIndexes);
  }

  /**
   * Returns whether another decoding could have given the filled fields their {@code values}. One
   * whose default reads the clock or random numbers can have any value, and the others follow.
   */
  boolean isPossibleResult(@Nullable Object[] values, CodeResolver resolver) {
    try {
      @Nullable Object[] chosenArguments = arguments.clone();
      for (int index : filledIndexes.stream().toArray()) {
        @Nullable Object[] probeArguments = values.clone();
        probeArguments[index] = arguments[index];
        long previousReadCount = resolver.countClockAndRandomReads();
        var unused = type.constructor.newInstance(probeArguments);
        if (resolver.countClockAndRandomReads() != previousReadCount) {
          chosenArguments[index] = values[index];
        }
      }
      @Nullable Object[] results =
          RecordType.getFieldValues((Record) type.constructor.newInstance(chosenArguments));
      return filledIndexes.stream()
          .allMatch(
              index -> FieldComparison.WITHOUT_LISTENER.isCopy(values[index], results[index]));
    } catch (InvocationTargetException e) {
      RecordReader.rethrowError(e);
      return false;
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("cannot call " + type.constructor, e);
    }
  }

  /** Returns a generic copy of {@code record} that lacks the filled fields. */
  GenericRecord removeFilledFields(Record record) {
    @Nullable Object[] values = RecordType.getFieldValues(record);
    IPersistentMap fields = PersistentArrayMap.EMPTY;
    for (int index = 0; index < values.length; index++) {
      fields = filledIndexes.get(index) ? fields : fields.assoc(type.keys[index], values[index]);
    }
    return GenericRecordClasses.getPrototype(type.layout.descriptor, unused -> null)
        .createCopy(type.layout.descriptor, fields, null, null);
  }
}
