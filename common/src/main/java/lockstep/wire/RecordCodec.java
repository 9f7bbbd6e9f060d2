package lockstep.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;

/**
 * Encodes a record as its components in order. {@link RecordCodecGenerator} writes a subclass for
 * each record, which finds the protected methods by name.
 */
public abstract class RecordCodec implements Codec<Object> {
  private static final int MAX_PREALLOCATED_ELEMENTS = 1024;

  private final Class<?> type;

  protected RecordCodec(Class<?> type) {
    this.type = type;
  }

  @Override
  public abstract void write(WireWriter writer, Object value);

  protected abstract Object readComponents(WireReader reader);

  @Override
  public final Object read(WireReader reader) {
    try {
      return readComponents(reader);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException(
          "invalid " + type.getSimpleName() + ": " + e.getMessage(), e);
    }
  }

  /** Returns the codec of component {@code index} of {@code type}, or that of a list's elements. */
  protected static Codec<Object> getComponentCodec(Class<?> type, int index) {
    Type componentType = type.getRecordComponents()[index].getGenericType();
    while (componentType instanceof ParameterizedType list && list.getRawType() == List.class) {
      componentType = list.getActualTypeArguments()[0];
    }
    return DerivedCodecs.getCodec((Class<?>) componentType);
  }

  protected static MethodHandle findPrivateConstructor(Class<?> type)
      throws ReflectiveOperationException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
        .unreflectConstructor(RecordCodecGenerator.getConstructor(type));
  }

  protected static int readListLength(WireReader reader) {
    return reader.readListLength();
  }

  protected static List<Object> createList(int length) {
    return length <= 1 ? List.of() : new ArrayList<>(Math.min(length, MAX_PREALLOCATED_ELEMENTS));
  }

  /** Extends a result of {@link #createList} for the same {@code length}. */
  protected static List<Object> addElement(Object element, List<Object> list, int length) {
    if (length == 1) {
      return List.of(element);
    }
    list.add(element);
    return list;
  }
}
