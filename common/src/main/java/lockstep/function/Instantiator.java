package lockstep.function;

import java.lang.reflect.Constructor;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/**
 * Creates instances of one shipped class, through the empty constructor that {@link ClassEmitter}
 * adds. Their fields are set afterwards, which allows cycles.
 */
final class Instantiator {
  /** A static method that calls the constructor, which reflection cannot do for an enum. */
  static final String ENUM_FACTORY = "allocate$";

  private static final @Nullable Object[] MARKER_ARGUMENT = {null};

  private final Class<?> type;
  private final Field[] fields;
  private volatile @Nullable Constructor<?> constructor;
  private volatile @Nullable Object singleton;

  Instantiator(Class<?> type) {
    this.type = type;
    this.fields = ClassLayout.of(type).fields;
  }

  boolean hasFields() {
    return fields.length > 0;
  }

  /** Returns the one instance of a class without fields, so that a function equals itself. */
  Object getSingleton() {
    Object instance = singleton;
    return instance != null ? instance : createSingleton();
  }

  private synchronized Object createSingleton() {
    if (singleton == null) {
      singleton = allocateInstance();
    }
    return singleton;
  }

  Object allocateInstance() {
    try {
      Constructor<?> known = constructor;
      if (known == null) {
        known = type.getDeclaredConstructor(Void.class);
        known.setAccessible(true);
        constructor = known;
      }
      return known.newInstance(MARKER_ARGUMENT);
    } catch (ReflectiveOperationException | IllegalArgumentException e) {
      throw createAllocationException(e);
    }
  }

  Object allocateEnumConstant(String name, int ordinal) {
    try {
      Method factory = type.getDeclaredMethod(ENUM_FACTORY, String.class, int.class);
      factory.setAccessible(true);
      return factory.invoke(null, name, ordinal);
    } catch (ReflectiveOperationException | NullPointerException e) {
      throw createAllocationException(e);
    }
  }

  private MalformedDataException createAllocationException(Exception exception) {
    if (exception instanceof InvocationTargetException && exception.getCause() instanceof Error e) {
      throw e;
    }
    return new MalformedDataException("cannot instantiate " + type.getName(), exception);
  }

  void readFields(FunctionReader reader, Object instance) {
    for (Field field : fields) {
      setField(field, instance, reader.readValue());
    }
  }

  /** Assigns a decoded {@code value}; {@code instance} is null for a static field. */
  static void setField(Field field, @Nullable Object instance, @Nullable Object value) {
    try {
      field.set(instance, value);
    } catch (IllegalAccessException | IllegalArgumentException | NullPointerException e) {
      String found = value == null ? "nil" : value.getClass().getName();
      throw new MalformedDataException("cannot assign " + found + " to " + field, e);
    }
  }
}
