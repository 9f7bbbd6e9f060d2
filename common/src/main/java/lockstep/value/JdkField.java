package lockstep.value;

import static java.lang.invoke.MethodType.methodType;

import clojure.lang.Util;
import java.io.Serializable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.Locale;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An instance field of a value, which may belong to a JDK class that has no accessor for it. The
 * JDK does not open its classes to reflection, so such a field is accessed as serialization
 * libraries do: through {@link SerializedFields}, or else through {@code sun.misc.Unsafe}, whose
 * use JDK 24 and later warn about. Thread-safe.
 */
final class JdkField {
  private record Accessors(MethodHandle getter, MethodHandle setter) {}

  private final Field field;
  private final Class<?> boxedType;

  private volatile @Nullable Accessors accessors;

  JdkField(Field field) {
    this.field = field;
    this.boxedType = methodType(field.getType()).wrap().returnType();
  }

  static JdkField of(Class<?> type, String name) {
    try {
      return new JdkField(type.getDeclaredField(name));
    } catch (NoSuchFieldException e) {
      throw new LinkageError("unsupported JDK: " + type.getName() + " has no field " + name, e);
    }
  }

  Class<?> getType() {
    return field.getType();
  }

  boolean isTransient() {
    return Modifier.isTransient(field.getModifiers());
  }

  @Nullable Object getValue(Object instance) {
    try {
      return (Object) getAccessors().getter().invokeExact(requireOwner(instance));
    } catch (Throwable e) {
      throw Util.sneakyThrow(e);
    }
  }

  Object getRequiredValue(Object instance) {
    return Objects.requireNonNull(getValue(instance));
  }

  /** Assigns {@code value} if it has the field's type, and otherwise does nothing. */
  void setIfAssignable(Object instance, @Nullable Object value) {
    if (value == null ? !field.getType().isPrimitive() : boxedType.isInstance(value)) {
      try {
        getAccessors().setter().invokeExact(requireOwner(instance), value);
      } catch (Throwable e) {
        throw Util.sneakyThrow(e);
      }
    }
  }

  private Object requireOwner(Object instance) {
    return field.getDeclaringClass().cast(instance);
  }

  private Accessors getAccessors() {
    Accessors known = accessors;
    if (known == null) {
      try {
        MethodHandles.Lookup lookup = MethodHandles.lookup();
        Accessors typed =
            field.trySetAccessible()
                ? new Accessors(lookup.unreflectGetter(field), lookup.unreflectSetter(field))
                : hasSerialAccess() ? createSerialAccessors() : createUnsafeAccessors();
        known =
            new Accessors(
                typed.getter().asType(methodType(Object.class, Object.class)),
                typed.setter().asType(methodType(void.class, Object.class, Object.class)));
      } catch (ReflectiveOperationException e) {
        throw new UnencodableValueException(
            "cannot access " + field + "; open its package with the JVM option --add-opens", e);
      }
      accessors = known;
    }
    return known;
  }

  private boolean hasSerialAccess() {
    return SerializedFields.IS_SUPPORTED
        && Serializable.class.isAssignableFrom(field.getDeclaringClass())
        && !isTransient();
  }

  private Accessors createSerialAccessors() throws ReflectiveOperationException {
    SerializedFields fields = new SerializedFields(field.getDeclaringClass());
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodHandle getter =
        lookup.bind(fields, "getValue", methodType(Object.class, String.class, Object.class));
    MethodHandle setter =
        lookup.bind(
            fields, "setValue", methodType(void.class, String.class, Object.class, Object.class));
    return new Accessors(getter.bindTo(field.getName()), setter.bindTo(field.getName()));
  }

  private Accessors createUnsafeAccessors() throws ReflectiveOperationException {
    Class<?> unsafeClass = Class.forName("sun.misc.Unsafe");
    Object unsafe = Reflection.getValue(Reflection.getField(unsafeClass, "theUnsafe"), null);
    Object offset = unsafeClass.getMethod("objectFieldOffset", Field.class).invoke(unsafe, field);
    Class<?> type = field.getType().isPrimitive() ? field.getType() : Object.class;
    String name = type.getSimpleName();
    String suffix = name.substring(0, 1).toUpperCase(Locale.ROOT) + name.substring(1);
    MethodHandles.Lookup lookup = MethodHandles.lookup();
    MethodHandle getter =
        lookup.findVirtual(unsafeClass, "get" + suffix, methodType(type, Object.class, long.class));
    MethodHandle setter =
        lookup.findVirtual(
            unsafeClass, "put" + suffix, methodType(void.class, Object.class, long.class, type));
    return new Accessors(
        MethodHandles.insertArguments(getter.bindTo(unsafe), 1, offset),
        MethodHandles.insertArguments(setter.bindTo(unsafe), 1, offset));
  }
}
