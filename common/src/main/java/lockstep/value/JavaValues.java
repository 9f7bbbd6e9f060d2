package lockstep.value;

import clojure.lang.APersistentVector;
import clojure.lang.LazySeq;
import clojure.lang.MapEntry;
import java.lang.reflect.Array;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import lockstep.wire.MalformedDataException;
import org.jspecify.annotations.Nullable;

/** The encodings of Java arrays and enum constants. */
final class JavaValues {
  private static final int MAX_ARRAY_DIMENSIONS = 16;

  /** The element type of each array that was decoded with {@code Object} elements instead. */
  private static final Map<Object, String> ORIGINAL_ELEMENT_TYPES =
      Collections.synchronizedMap(new WeakHashMap<>());

  private JavaValues() {}

  static void writeArray(ValueWriter writer, Object array) {
    writer.onMutableValue(array);
    Class<?> elementType = array.getClass();
    int dimensionCount = 0;
    for (; elementType.isArray(); dimensionCount++) {
      elementType = elementType.getComponentType();
    }
    if (dimensionCount > MAX_ARRAY_DIMENSIONS) {
      throw Refusals.refuseValue(array);
    }
    String originalName = elementType == Object.class ? ORIGINAL_ELEMENT_TYPES.get(array) : null;
    writer.onNamedType(array.getClass());
    writer.output.writeHeader(Tags.ARRAY, dimensionCount);
    writer.output.writeString(originalName != null ? originalName : elementType.getName());
    int length = Array.getLength(array);
    writer.output.writeVarLong(length);
    for (int index = 0; index < length; index++) {
      Object element = Reflection.getElement(array, index);
      if (element != null && element.getClass() == elementType && !keepsClass(element)) {
        throw new UnencodableValueException(
            "cannot encode an array of "
                + elementType.getName()
                + ": its elements decode as another class; use an array of Object");
      }
      writer.writeValue(element);
    }
  }

  private static boolean keepsClass(Object value) {
    return switch (ValueKind.of(value.getClass())) {
      case SEQ -> value instanceof LazySeq;
      case MAP_ENTRY -> value instanceof MapEntry;
      case VECTOR -> !(value instanceof APersistentVector.SubVector);
      case JAVA_COLLECTION -> CollectionTraits.isMutable(value);
      default -> true;
    };
  }

  /**
   * Reads an array. If this process lacks the class of its elements, their type becomes {@code
   * Object}, and the array re-encodes unchanged.
   */
  static Object readArray(ValueReader reader) {
    int dimensionCount = reader.input.readByte();
    if (dimensionCount < 1 || dimensionCount > MAX_ARRAY_DIMENSIONS) {
      throw new MalformedDataException("invalid array dimension count " + dimensionCount);
    }
    String typeName = reader.readString();
    Class<?> elementType = reader.findClass(typeName);
    if (elementType == null) {
      reader.requestClass(typeName);
    }
    int length = reader.readCount(1);
    Object array = createArray(elementType, dimensionCount, length);
    boolean isSubstitute = elementType == null;
    boolean isPrimitive = elementType != null && elementType.isPrimitive();
    for (int index = 0; index < length; index++) {
      Object element = reader.readValue();
      if (!isSubstitute
          && !isPrimitive
          && element != null
          && array instanceof Object[] elements
          && !array.getClass().getComponentType().isInstance(element)) {
        isSubstitute = true;
        array = createArray(null, dimensionCount, length);
        System.arraycopy(elements, 0, array, 0, index);
      }
      try {
        Array.set(array, index, element);
      } catch (IllegalArgumentException | NullPointerException e) {
        throw new MalformedDataException("invalid element in an array of " + typeName, e);
      }
    }
    if (isSubstitute) {
      ORIGINAL_ELEMENT_TYPES.put(array, typeName);
    }
    return array;
  }

  private static Object createArray(
      @Nullable Class<?> elementType, int dimensionCount, int length) {
    Class<?> componentType = elementType == null ? Object.class : elementType;
    for (int dimension = 1; dimension < dimensionCount; dimension++) {
      componentType = componentType.arrayType();
    }
    return Array.newInstance(componentType, length);
  }

  static void writeEnum(ValueWriter writer, Object value) {
    writer.output.writeByte(Tags.ENUM);
    if (value instanceof UnresolvedEnum unresolved) {
      writer.output.writeString(unresolved.typeName());
      writer.output.writeString(unresolved.name());
      return;
    }
    Enum<?> constant = (Enum<?>) value;
    writer.onNamedType(constant.getDeclaringClass());
    writer.output.writeString(constant.getDeclaringClass().getName());
    writer.output.writeString(constant.name());
  }

  static Object readEnum(ValueReader reader) {
    String typeName = reader.readString();
    String name = reader.readString();
    Class<?> type = BuiltInClasses.findBuiltInClass(typeName);
    Object constant =
        type == null
            ? reader.findApplicationEnumConstant(typeName, name)
            : Reflection.findEnum(type, name);
    if (constant instanceof Enum) {
      return constant;
    }
    reader.requestClass(typeName);
    reader.substituteCount++;
    if (constant != null) {
      return constant;
    }
    Class<?> declaredClass = reader.findClass(typeName);
    return new UnresolvedEnum(
        typeName, name, declaredClass != null && declaredClass.isEnum() ? declaredClass : null);
  }
}
