package lockstep.value;

import clojure.lang.IPersistentMap;
import clojure.lang.Keyword;
import clojure.lang.PersistentArrayMap;
import clojure.lang.RT;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The fields of one version of a record class. It converts the entries that any other version has
 * stored, in the same way with and without the class.
 */
public final class RecordLayout {
  /**
   * The values of the fields, in their order, and the other entries.
   *
   * @param hasUnheldField whether one of those was a field in the stored version
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Content(
      @Nullable Object[] fieldValues,
      @Nullable IPersistentMap extensions,
      boolean hasUnheldField) {}

  final RecordDescriptor descriptor;
  final Keyword[] keys;

  /** The zero of each primitive field, and null for any other. */
  final @Nullable Object[] defaultValues;

  RecordLayout(RecordDescriptor descriptor, Keyword[] keys, @Nullable Object[] defaultValues) {
    this.descriptor = descriptor;
    this.keys = keys;
    this.defaultValues = defaultValues;
  }

  static RecordLayout fromTypes(RecordDescriptor descriptor, Keyword[] keys, Class<?>[] types) {
    @Nullable Object[] defaultValues = new Object[keys.length];
    for (int index = 0; index < keys.length; index++) {
      defaultValues[index] = getDefaultValue(types[index]);
    }
    return new RecordLayout(descriptor, keys, defaultValues);
  }

  /** Returns the layout of the class that {@code record} stands for. */
  static RecordLayout fromRecord(GenericRecord record) {
    Keyword[] keys = (Keyword[]) RT.seqToTypedArray(Keyword.class, RT.keys(record.getFields()));
    Class<?>[] types = new Class<?>[keys.length];
    for (int index = 0; index < keys.length; index++) {
      boolean isTyped = record.getDescriptor().typedKeys().contains(keys[index]);
      types[index] = getUnboxedType(isTyped ? record.valAt(keys[index]) : null);
    }
    return fromTypes(record.getDescriptor(), keys, types);
  }

  private static @Nullable Object getDefaultValue(Class<?> type) {
    return Reflection.getElement(Array.newInstance(type, 1), 0);
  }

  private static Class<?> getUnboxedType(@Nullable Object value) {
    return value == null
        ? Object.class
        : MethodType.methodType(value.getClass()).unwrap().returnType();
  }

  /**
   * Returns whether {@code entries}, which alternates keys and values, has exactly these fields.
   */
  boolean hasSameKeys(@Nullable Object[] entries) {
    boolean isSame = entries.length == 2 * keys.length;
    for (int index = 0; isSame && index < keys.length; index++) {
      isSame = entries[2 * index] == keys[index];
    }
    return isSame;
  }

  /** Returns whether {@code entries} has a value for the field at {@code index}. */
  boolean isFieldStored(int index, @Nullable Object[] entries) {
    return new PersistentArrayMap(entries).containsKey(keys[index]);
  }

  /** As {@link #hasSameKeys}, and the value of each primitive field has the type of that field. */
  boolean hasSameKeysAndTypes(@Nullable Object[] entries) {
    boolean isSame = hasSameKeys(entries);
    for (int index = 0; isSame && index < keys.length; index++) {
      isSame = !needsConversion(index, entries[2 * index + 1]);
    }
    return isSame;
  }

  private boolean needsConversion(int index, @Nullable Object value) {
    Object zero = defaultValues[index];
    return zero != null && !zero.getClass().isInstance(value);
  }

  /**
   * Narrows each of {@code fieldValues} whose primitive type is wider in the version {@code
   * source}, if that preserves the number.
   */
  void narrowFields(RecordDescriptor source, @Nullable Object[] fieldValues) {
    for (int index = 0; index < keys.length; index++) {
      if (fieldValues[index] instanceof Number number
          && needsConversion(index, number)
          && source.typedKeys().contains(keys[index])) {
        fieldValues[index] = narrowNumber(number, getUnboxedType(defaultValues[index]));
      }
    }
  }

  /** Returns {@code number} itself unless {@code type} is narrower and represents it exactly. */
  private static Number narrowNumber(Number number, Class<?> type) {
    return Stream.<Number>of(
            number.byteValue(),
            number.shortValue(),
            number.intValue(),
            number.longValue(),
            number.floatValue())
        .takeWhile(narrowed -> narrowed.getClass() != number.getClass())
        .filter(narrowed -> getUnboxedType(narrowed) == type)
        .filter(
            narrowed -> number.equals(Reflection.convertValue(getUnboxedType(number), narrowed)))
        .findFirst()
        .orElse(number);
  }

  /**
   * Distributes the fields and extensions of a record of the version {@code source}. A field that
   * this version lacks is omitted if it is nil. So is a primitive zero of a Java record, which code
   * reads only through a class that restores it.
   */
  Content assignByKey(
      RecordDescriptor source, @Nullable Object[] entries, @Nullable IPersistentMap extensions) {
    IPersistentMap remaining =
        (IPersistentMap) new PersistentArrayMap(entries).cons(RT.seq(extensions));
    @Nullable Object[] fieldValues = new Object[keys.length];
    for (int index = 0; index < keys.length; index++) {
      fieldValues[index] = remaining.valAt(keys[index], defaultValues[index]);
      remaining = remaining.without(keys[index]);
    }
    boolean hasUnheldField = false;
    for (int index = 0; index < entries.length && remaining.count() > 0; index += 2) {
      Object value = entries[index + 1];
      if (value == null
          || (source.hasFlag(RecordDescriptor.JAVA_RECORD)
              && source.typedKeys().contains(entries[index])
              && value.equals(getDefaultValue(getUnboxedType(value))))) {
        remaining = remaining.without(entries[index]);
      }
      hasUnheldField |= remaining.containsKey(entries[index]);
    }
    return new Content(fieldValues, remaining.count() == 0 ? null : remaining, hasUnheldField);
  }

  /**
   * Returns the fields of a generic record, widened as a reflective constructor call does, or null
   * if a primitive field cannot hold its value.
   */
  @Nullable IPersistentMap createFields(@Nullable Object[] fieldValues) {
    @Nullable Object[] entries = new Object[2 * keys.length];
    for (int index = 0; index < keys.length; index++) {
      entries[2 * index] = keys[index];
      try {
        entries[2 * index + 1] =
            Reflection.convertValue(getUnboxedType(defaultValues[index]), fieldValues[index]);
      } catch (IllegalArgumentException e) {
        return null;
      }
    }
    return new PersistentArrayMap(entries);
  }
}
