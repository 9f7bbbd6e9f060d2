package lockstep.value;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import lockstep.protocol.Limits;

/** A shallow copy of an array, a date or a Java collection, which detects a later change. */
public final class MutableSnapshot {
  public final Object value;
  final Object content;

  public MutableSnapshot(Object value) {
    this.value = value;
    this.content = copyContent(value);
  }

  static boolean isSupported(Object value) {
    return value instanceof Date
        || value.getClass().isArray()
        || ValueKind.of(value.getClass()) == ValueKind.JAVA_COLLECTION;
  }

  /** Passes {@code visitor} each mutable object that the encoding of {@code values} reaches. */
  static void visitMutableValues(
      List<?> values, CodeResolver codeResolver, Consumer<Object> visitor) {
    try (ValueOutput output = ValueOutput.open(Limits.MAX_VALUE_BYTES)) {
      new ValueWriter(output, codeResolver) {
        @Override
        protected void onMutableValue(Object value) {
          visitor.accept(value);
        }

        @Override
        Object selectVersion(Object record) {
          // A run modifies the copies that a constructor has made, which no stored version has.
          return record;
        }
      }.writeElements(values);
    }
  }

  /** Undoes any change since this snapshot, and returns whether there was one. */
  @SuppressWarnings({"JavaUtilDate", "unchecked"})
  boolean restoreContent() {
    if (!isModified()) {
      return false;
    }
    if (value instanceof Date date) {
      date.setTime(((Date) content).getTime());
    } else if (value instanceof Collection<?> collection) {
      collection.clear();
      Collections.addAll((Collection<Object>) collection, (Object[]) content);
    } else if (value instanceof Map<?, ?> map) {
      map.clear();
      Object[] keysAndValues = (Object[]) content;
      int keyCount = keysAndValues.length / 2;
      for (int index = 0; index < keyCount; index++) {
        ((Map<Object, Object>) map).put(keysAndValues[index], keysAndValues[keyCount + index]);
      }
    } else {
      System.arraycopy(content, 0, value, 0, Array.getLength(value));
    }
    return true;
  }

  public boolean isModified() {
    if (!(content instanceof Object[] previous)) {
      return !Objects.deepEquals(content, value);
    }
    Object[] current = value instanceof Object[] array ? array : (Object[]) copyContent(value);
    boolean isModified = current.length != previous.length;
    for (int index = 0; !isModified && index < current.length; index++) {
      isModified = current[index] != previous[index];
    }
    return isModified;
  }

  @SuppressWarnings("JavaUtilDate")
  static Object copyContent(Object value) {
    if (value instanceof Date date) {
      return date.clone();
    } else if (value instanceof Collection<?> collection) {
      return collection.toArray();
    } else if (value instanceof Map<?, ?> map) {
      List<Object> keysAndValues = new ArrayList<>(map.keySet());
      keysAndValues.addAll(map.values());
      return keysAndValues.toArray();
    }
    int length = Array.getLength(value);
    Object copy = Array.newInstance(value.getClass().getComponentType(), length);
    System.arraycopy(value, 0, copy, 0, length);
    return copy;
  }
}
