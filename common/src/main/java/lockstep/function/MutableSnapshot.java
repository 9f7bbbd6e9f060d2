package lockstep.function;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A shallow copy of an array, a date or a Java collection, which detects a later change. */
final class MutableSnapshot {
  final Object value;
  private final Object content;

  MutableSnapshot(Object value) {
    this.value = value;
    this.content = copyContent(value);
  }

  boolean isModified() {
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
  private static Object copyContent(Object value) {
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
