package lockstep.value;

import java.lang.reflect.Array;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** A shallow copy of an array, a date or a Java collection, which detects a later change. */
public final class MutableSnapshot {
  public final Object value;
  private final Object content;

  public MutableSnapshot(Object value) {
    this.value = value;
    this.content = copyContent(value);
  }

  static boolean isSupported(Object value) {
    return value instanceof Date
        || value.getClass().isArray()
        || ValueKind.of(value.getClass()) == ValueKind.JAVA_COLLECTION;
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
