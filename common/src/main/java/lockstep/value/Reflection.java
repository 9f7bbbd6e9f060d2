package lockstep.value;

import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reflective access to members whose absence is a programming error. */
public final class Reflection {
  private Reflection() {}

  public static Field getField(Class<?> type, String name) {
    try {
      Field field = type.getDeclaredField(name);
      field.setAccessible(true);
      return field;
    } catch (NoSuchFieldException e) {
      throw new LinkageError(type.getName() + " has no field " + name, e);
    }
  }

  public static <T> Constructor<T> getConstructor(Class<T> type, Class<?>... parameterTypes) {
    try {
      Constructor<T> constructor = type.getDeclaredConstructor(parameterTypes);
      constructor.setAccessible(true);
      return constructor;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type.getName() + " lacks the expected constructor", e);
    }
  }

  /** Reads an accessible {@code field} of {@code instance}, which is null for a static field. */
  public static @Nullable Object getValue(Field field, @Nullable Object instance) {
    try {
      return field.getType() == boolean.class
          ? (Object) field.getBoolean(instance)
          : field.get(instance);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot read " + field, e);
    }
  }

  /** As {@link Array#get}, whose new Boolean objects Clojure would all treat as true. */
  static @Nullable Object getElement(Object array, int index) {
    return array instanceof boolean[] flags ? (Object) flags[index] : Array.get(array, index);
  }

  /**
   * Widens {@code value} as a reflective call does for a parameter of {@code type}.
   *
   * @throws IllegalArgumentException if {@code type} cannot hold it
   */
  static @Nullable Object convertValue(Class<?> type, @Nullable Object value) {
    Object slot = Array.newInstance(type, 1);
    Array.set(slot, 0, value);
    return getElement(slot, 0);
  }

  /** Returns the constant {@code name} of {@code type}, or null if there is none. */
  static @Nullable Object findEnum(@Nullable Class<?> type, String name) {
    Object[] constants = type == null ? null : type.getEnumConstants();
    if (constants != null) {
      for (Object constant : constants) {
        if (((Enum<?>) constant).name().equals(name)) {
          return constant;
        }
      }
    }
    return null;
  }

  static void setValue(Field field, Object instance, @Nullable Object value) {
    try {
      field.set(instance, value);
    } catch (IllegalAccessException e) {
      throw new LinkageError("cannot write " + field, e);
    }
  }

  public static Object getRequiredValue(Field field, @Nullable Object instance) {
    return Objects.requireNonNull(getValue(field, instance));
  }
}
