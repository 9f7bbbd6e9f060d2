package lockstep.wire;

import static java.lang.invoke.MethodType.methodType;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a record as its components in order. Each direction is one method handle tree, which the
 * JIT compiles as a unit, so primitive components are not boxed. The JIT trusts the fields of a
 * record, and so inlines the trees of nested records too.
 */
record RecordCodec(String typeName, MethodHandle encoder, MethodHandle decoder)
    implements Codec<Object> {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();

  static RecordCodec create(Class<?> type) {
    try {
      MethodHandles.Lookup typeLookup = MethodHandles.privateLookupIn(type, LOOKUP);
      return new RecordCodec(
          type.getSimpleName(), createEncoder(type, typeLookup), createDecoder(type, typeLookup));
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot derive a codec for " + type.getName(), e);
    }
  }

  @Override
  public void write(WireWriter writer, Object value) {
    try {
      encoder.invokeExact(writer, value);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  @Override
  public Object read(WireReader reader) {
    try {
      return (Object) decoder.invokeExact(reader);
    } catch (IllegalArgumentException e) {
      throw new MalformedDataException("invalid " + typeName + ": " + e.getMessage(), e);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  private static MethodHandle createEncoder(Class<?> type, MethodHandles.Lookup typeLookup)
      throws ReflectiveOperationException {
    MethodHandle encoder = MethodHandles.empty(methodType(void.class, WireWriter.class, type));
    RecordComponent[] components = type.getRecordComponents();
    // foldArguments runs its second argument first, so the chain is built from the end.
    for (int index = components.length - 1; index >= 0; index--) {
      MethodHandle accessor = typeLookup.unreflect(components[index].getAccessor());
      MethodHandle writer = findWriter(components[index]);
      encoder =
          MethodHandles.foldArguments(encoder, MethodHandles.filterArguments(writer, 1, accessor));
    }
    return encoder.asType(methodType(void.class, WireWriter.class, Object.class));
  }

  private static MethodHandle createDecoder(Class<?> type, MethodHandles.Lookup typeLookup)
      throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle constructor = typeLookup.findConstructor(type, methodType(void.class, types));
    MethodHandle decoder = MethodHandles.dropArguments(constructor, types.length, WireReader.class);
    for (int index = components.length - 1; index >= 0; index--) {
      decoder = MethodHandles.foldArguments(decoder, index, findReader(components[index]));
    }
    return decoder.asType(methodType(Object.class, WireReader.class));
  }

  private static MethodHandle findWriter(RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    if (type.isPrimitive()) {
      return LOOKUP.findVirtual(
          WireWriter.class, "write" + getMethodSuffix(type), methodType(void.class, type));
    }
    MethodHandle writer =
        LOOKUP.findStatic(
            RecordCodec.class,
            isNullable(component) ? "writeNullable" : "writeRequired",
            methodType(void.class, Codec.class, WireWriter.class, Object.class));
    return writer
        .bindTo(DerivedCodecs.getCodec(component.getGenericType()))
        .asType(methodType(void.class, WireWriter.class, type));
  }

  private static MethodHandle findReader(RecordComponent component)
      throws ReflectiveOperationException {
    Class<?> type = component.getType();
    if (type.isPrimitive()) {
      return LOOKUP.findVirtual(WireReader.class, "read" + getMethodSuffix(type), methodType(type));
    }
    MethodHandle reader =
        LOOKUP.findStatic(
            RecordCodec.class,
            isNullable(component) ? "readNullable" : "readRequired",
            methodType(Object.class, Codec.class, WireReader.class));
    return reader
        .bindTo(DerivedCodecs.getCodec(component.getGenericType()))
        .asType(methodType(type, WireReader.class));
  }

  private static String getMethodSuffix(Class<?> primitiveType) {
    return switch (primitiveType.getName()) {
      case "boolean" -> "Boolean";
      case "int" -> "VarInt";
      case "long" -> "VarLong";
      case "double" -> "Double";
      default -> throw new IllegalArgumentException("unsupported component type " + primitiveType);
    };
  }

  private static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  static void writeRequired(Codec<Object> codec, WireWriter writer, Object value) {
    codec.write(writer, value);
  }

  static void writeNullable(Codec<Object> codec, WireWriter writer, @Nullable Object value) {
    writer.writeBoolean(value != null);
    if (value != null) {
      codec.write(writer, value);
    }
  }

  static Object readRequired(Codec<Object> codec, WireReader reader) {
    return codec.read(reader);
  }

  static @Nullable Object readNullable(Codec<Object> codec, WireReader reader) {
    return reader.readBoolean() ? codec.read(reader) : null;
  }
}
