package lockstep.value;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Reads the fields that an exception class adds to {@link Throwable}, and creates an instance from
 * them. Many such classes have no constructor that could restore an instance, so none of theirs
 * runs.
 */
final class ExceptionFields {
  /** The argument of {@code Throwable(String)}, which an overriding {@code getMessage} may use. */
  private static final JdkField DETAIL_MESSAGE = JdkField.of(Throwable.class, "detailMessage");

  private static final Pattern JDK_CLASS_NAME = Pattern.compile("(javax?|jdk|sun|com\\.sun)\\.");

  private static final ClassValue<ExceptionFields> TYPES =
      new ClassValue<>() {
        @Override
        protected ExceptionFields computeValue(Class<?> type) {
          return new ExceptionFields(type);
        }
      };

  private final Class<?> type;
  private final Map<String, JdkField> fields = new LinkedHashMap<>();
  private volatile @Nullable Constructor<?> allocator;

  private ExceptionFields(Class<?> type) {
    this.type = type;
    for (Class<?> owner = type; owner != Throwable.class; owner = owner.getSuperclass()) {
      List<Field> declared = new ArrayList<>(List.of(owner.getDeclaredFields()));
      declared.sort(Comparator.comparing(Field::getName));
      for (Field field : declared) {
        // The JDK's transient fields are caches. An application's may hold data.
        boolean isCache =
            Modifier.isTransient(field.getModifiers())
                && JDK_CLASS_NAME.matcher(owner.getName()).lookingAt();
        if (!Modifier.isStatic(field.getModifiers()) && !isCache) {
          String name = field.getName();
          fields.put(
              fields.containsKey(name) ? owner.getName() + "." + name : name, new JdkField(field));
        }
      }
    }
    if (overridesMessage(type)) {
      fields.put("detailMessage", DETAIL_MESSAGE);
    }
  }

  static ExceptionFields of(Class<?> type) {
    return TYPES.get(type);
  }

  private static boolean overridesMessage(Class<?> type) {
    try {
      Class<?> owner = type.getMethod("getMessage").getDeclaringClass();
      // The JVM computes the message of its own NullPointerException from the throwing frame.
      return owner != Throwable.class && owner != NullPointerException.class;
    } catch (NoSuchMethodException e) {
      throw new LinkageError(type.getName() + " has no getMessage", e);
    }
  }

  boolean hasField(String name) {
    return fields.containsKey(name);
  }

  /**
   * Returns the fields of {@code exception} by name, except transient ones that have no encoding. A
   * field of type {@link Class} gives the class's name.
   */
  Map<String, @Nullable Object> getValues(Throwable exception) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>();
    fields.forEach(
        (name, field) -> {
          Object value = field.getValue(exception);
          if (value instanceof Class<?> named && field.getType() == Class.class) {
            values.put(name, named.getName());
          } else if (!field.isTransient() || value == null || ValueKind.isSupported(value)) {
            values.put(name, value);
          }
        });
    return values;
  }

  /**
   * Returns an instance for which only {@code Throwable(String)} has run. A field keeps its default
   * if {@code values} has nothing of its type.
   */
  Throwable createException(
      @Nullable String message, Map<String, @Nullable Object> values, ValueReader reader)
      throws ReflectiveOperationException {
    Throwable exception = (Throwable) getAllocator().newInstance(message);
    for (Map.Entry<String, @Nullable Object> entry : values.entrySet()) {
      JdkField field = fields.get(entry.getKey());
      if (field != null) {
        field.setIfAssignable(
            exception,
            field.getType() == Class.class && entry.getValue() instanceof String className
                ? requireClass(reader, className)
                : entry.getValue());
      }
    }
    return exception;
  }

  private static Class<?> requireClass(ValueReader reader, String name)
      throws ClassNotFoundException {
    Class<?> named = reader.findClass(name);
    if (named == null) {
      reader.requestClass(name);
      throw new ClassNotFoundException(name);
    }
    return named;
  }

  private Constructor<?> getAllocator() throws ReflectiveOperationException {
    Constructor<?> constructor = allocator;
    if (constructor == null) {
      Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
      constructor =
          (Constructor<?>)
              factory
                  .getMethod("newConstructorForSerialization", Class.class, Constructor.class)
                  .invoke(
                      factory.getMethod("getReflectionFactory").invoke(null),
                      type,
                      Throwable.class.getConstructor(String.class));
      allocator = constructor;
    }
    return constructor;
  }
}
