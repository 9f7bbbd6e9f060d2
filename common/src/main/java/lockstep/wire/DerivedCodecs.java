package lockstep.wire;

import java.lang.reflect.Field;
import java.util.function.BiConsumer;
import java.util.function.Function;

/** Selects the codec for a reference type by the rules listed in {@link Codec}. */
final class DerivedCodecs {

  private static final ClassValue<Codec<Object>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return deriveCodec(type);
        }
      };

  private DerivedCodecs() {}

  static Codec<Object> getCodec(Class<?> type) {
    return CODECS.get(type);
  }

  private static Codec<Object> deriveCodec(Class<?> type) {
    if (type == byte[].class) {
      return createCodec(WireWriter::writeBytes, WireReader::readBytes);
    } else if (type == String.class) {
      return createCodec(WireWriter::writeString, WireReader::readString);
    } else if (type == Integer.class) {
      return createCodec(WireWriter::writeVarInt, WireReader::readVarInt);
    } else if (type == Long.class) {
      return createCodec(WireWriter::writeVarLong, WireReader::readVarLong);
    } else if (type.isEnum()) {
      return createEnumCodec(type);
    } else if (type.isRecord()) {
      return RecordCodecGenerator.createCodec(type);
    } else if (type.isSealed()) {
      return new SealedCodec(type);
    }
    return readCodecField(type, "CODEC");
  }

  @SuppressWarnings("unchecked")
  static Codec<Object> readCodecField(Class<?> type, String fieldName) {
    try {
      Field field = type.getField(fieldName);
      return (Codec<Object>) field.get(null);
    } catch (ReflectiveOperationException e) {
      throw new IllegalArgumentException("cannot derive a codec for " + type.getName(), e);
    }
  }

  private static Codec<Object> createEnumCodec(Class<?> type) {
    Object[] constants = type.getEnumConstants();
    return createCodec(
        (WireWriter writer, Enum<?> value) -> writer.writeVarInt(value.ordinal()),
        reader -> {
          int ordinal = reader.readVarInt();
          if (ordinal < 0 || ordinal >= constants.length) {
            throw new MalformedDataException("unknown " + type.getSimpleName() + " " + ordinal);
          }
          return (Enum<?>) constants[ordinal];
        });
  }

  private static <T> Codec<Object> createCodec(
      BiConsumer<WireWriter, T> encoder, Function<WireReader, T> decoder) {
    return new FunctionCodec<>(encoder, decoder);
  }

  private record FunctionCodec<T>(
      BiConsumer<WireWriter, T> encoder, Function<WireReader, T> decoder) implements Codec<Object> {
    @Override
    @SuppressWarnings("unchecked")
    public void write(WireWriter writer, Object value) {
      encoder.accept(writer, (T) value);
    }

    @Override
    public Object read(WireReader reader) {
      return decoder.apply(reader);
    }
  }
}
