package lockstep.value;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutput;
import java.io.ObjectOutputStream;
import java.io.ObjectStreamClass;
import java.lang.invoke.MethodHandle;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Accesses the non-transient fields that one serializable class declares, through the method
 * handles that {@code sun.reflect.ReflectionFactory} offers from JDK 24 on. They exchange the
 * fields with a stream, which here is only a map, so nothing is serialized. Thread-safe.
 */
final class SerializedFields {
  static final boolean IS_SUPPORTED = Runtime.version().feature() >= 24;

  private final Class<?> owner;
  private final MethodHandle writer;
  private final MethodHandle reader;

  SerializedFields(Class<?> owner) throws ReflectiveOperationException {
    this.owner = owner;
    writer = findHandle("defaultWriteObjectForSerialization", owner);
    reader = findHandle("defaultReadObjectForSerialization", owner);
  }

  private static MethodHandle findHandle(String factoryMethodName, Class<?> owner)
      throws ReflectiveOperationException {
    Class<?> factory = Class.forName("sun.reflect.ReflectionFactory");
    Object handle =
        factory
            .getMethod(factoryMethodName, Class.class)
            .invoke(factory.getMethod("getReflectionFactory").invoke(null), owner);
    if (handle == null) {
      throw new IllegalAccessException(owner + " has no serializable fields");
    }
    return (MethodHandle) handle;
  }

  @Nullable Object getValue(String name, Object instance) throws Throwable {
    return getValues(instance).get(name);
  }

  void setValue(String name, Object instance, @Nullable Object value) throws Throwable {
    Map<String, @Nullable Object> values = getValues(instance);
    values.put(name, value);
    reader.invoke(
        instance,
        new ObjectInputStream() {
          @Override
          public GetField readFields() {
            return new FieldSource(owner, values);
          }
        });
  }

  private Map<String, @Nullable Object> getValues(Object instance) throws Throwable {
    FieldSink sink = new FieldSink();
    writer.invoke(
        instance,
        new ObjectOutputStream() {
          @Override
          public PutField putFields() {
            return sink;
          }

          @Override
          public void writeFields() {}
        });
    return sink.values;
  }

  private static final class FieldSink extends ObjectOutputStream.PutField {
    final Map<String, @Nullable Object> values = new HashMap<>();

    @Override
    public void put(String name, boolean value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, byte value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, char value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, short value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, int value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, long value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, float value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, double value) {
      values.put(name, value);
    }

    @Override
    public void put(String name, @Nullable Object value) {
      values.put(name, value);
    }

    @Deprecated
    @Override
    public void write(ObjectOutput output) throws IOException {
      throw new IOException("the fields are not written to a stream");
    }
  }

  private static final class FieldSource extends ObjectInputStream.GetField {
    private final Class<?> owner;
    private final Map<String, @Nullable Object> values;

    FieldSource(Class<?> owner, Map<String, @Nullable Object> values) {
      this.owner = owner;
      this.values = values;
    }

    @Override
    public ObjectStreamClass getObjectStreamClass() {
      return ObjectStreamClass.lookup(owner);
    }

    @Override
    public boolean defaulted(String name) {
      return false;
    }

    @Override
    public boolean get(String name, boolean fallback) {
      return (Boolean) Objects.requireNonNull(values.get(name));
    }

    @Override
    public byte get(String name, byte fallback) {
      return (Byte) Objects.requireNonNull(values.get(name));
    }

    @Override
    public char get(String name, char fallback) {
      return (Character) Objects.requireNonNull(values.get(name));
    }

    @Override
    public short get(String name, short fallback) {
      return (Short) Objects.requireNonNull(values.get(name));
    }

    @Override
    public int get(String name, int fallback) {
      return (Integer) Objects.requireNonNull(values.get(name));
    }

    @Override
    public long get(String name, long fallback) {
      return (Long) Objects.requireNonNull(values.get(name));
    }

    @Override
    public float get(String name, float fallback) {
      return (Float) Objects.requireNonNull(values.get(name));
    }

    @Override
    public double get(String name, double fallback) {
      return (Double) Objects.requireNonNull(values.get(name));
    }

    @Override
    public @Nullable Object get(String name, @Nullable Object fallback) {
      return values.get(name);
    }
  }
}
