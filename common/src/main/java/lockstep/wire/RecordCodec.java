package lockstep.wire;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.List;
import lockstep.collection.SmallLists;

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

  @Override
  public abstract Object read(WireReader reader);

  /** Converts the refusal of a constructor. */
  protected final MalformedDataException createInvalidException(IllegalArgumentException cause) {
    return new MalformedDataException(
        "invalid " + type.getSimpleName() + ": " + cause.getMessage(), cause);
  }

  /** Returns the codec of component {@code index} of {@code type}, or that of a list's elements. */
  protected static Codec<Object> getComponentCodec(Class<?> type, int index) {
    RecordComponent component = type.getRecordComponents()[index];
    Type componentType = component.getGenericType();
    while (componentType instanceof ParameterizedType list && list.getRawType() == List.class) {
      componentType = list.getActualTypeArguments()[0];
    }
    CodecField override = component.getAnnotation(CodecField.class);
    return override == null
        ? DerivedCodecs.getCodec((Class<?>) componentType)
        : DerivedCodecs.readCodecField((Class<?>) componentType, override.value());
  }

  protected static MethodHandle findPrivateConstructor(Class<?> type)
      throws ReflectiveOperationException {
    return MethodHandles.privateLookupIn(type, MethodHandles.lookup())
        .unreflectConstructor(RecordCodecGenerator.getConstructor(type));
  }

  protected static int readListLength(WireReader reader) {
    return reader.readListLength();
  }

  /**
   * Tests for an {@link ArrayList} first. That leaves the two classes of {@link List#of}, and the
   * JIT inlines a call with at most two receiver classes.
   */
  protected static int getListLength(List<?> list) {
    return list instanceof ArrayList<?> array ? array.size() : list.size();
  }

  /** See {@link #getListLength}. */
  protected static Object getElement(List<?> list, int index) {
    return list instanceof ArrayList<?> array ? array.get(index) : list.get(index);
  }

  protected static List<Object> createList(int length) {
    return length <= SmallLists.MAX_IMMUTABLE_SIZE
        ? List.of()
        : new ArrayList<>(Math.min(length, MAX_PREALLOCATED_ELEMENTS));
  }

  /** Extends a result of {@link #createList} for the same {@code length}. */
  protected static List<Object> addElement(Object element, List<Object> list, int length) {
    return length == 1 ? List.of(element) : SmallLists.append(list, element);
  }
}
