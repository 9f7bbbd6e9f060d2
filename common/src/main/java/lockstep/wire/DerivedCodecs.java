package lockstep.wire;

import java.lang.reflect.Field;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Selects the codec for a reference type by the rules listed in {@link Codec}. */
final class DerivedCodecs {
  private static final int TAG_COUNT = 256;
  private static final int MAX_PREALLOCATED_ELEMENTS = 1024;

  private static final ClassValue<Codec<Object>> CODECS =
      new ClassValue<>() {
        @Override
        protected Codec<Object> computeValue(Class<?> type) {
          return deriveCodec(type);
        }
      };

  private DerivedCodecs() {}

  static Codec<Object> getCodec(Type type) {
    if (type instanceof ParameterizedType generic && generic.getRawType() == List.class) {
      return new ListCodec(getCodec(generic.getActualTypeArguments()[0]));
    }
    return CODECS.get((Class<?>) type);
  }

  @SuppressWarnings("unchecked")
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
      return RecordCodec.create(type);
    } else if (type.isSealed()) {
      return new SealedCodec(type);
    }
    try {
      Field field = type.getField("CODEC");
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

  private record ListCodec(Codec<Object> elementCodec) implements Codec<Object> {
    @Override
    public void write(WireWriter writer, Object value) {
      List<?> elements = (List<?>) value;
      writer.writeVarInt(elements.size());
      for (int index = 0; index < elements.size(); index++) {
        elementCodec.write(writer, elements.get(index));
      }
    }

    @Override
    public Object read(WireReader reader) {
      int count = reader.readListLength();
      if (count <= 1) {
        return count == 0 ? List.of() : List.of(elementCodec.read(reader));
      }
      List<Object> elements = new ArrayList<>(Math.min(count, MAX_PREALLOCATED_ELEMENTS));
      for (int index = 0; index < count; index++) {
        elements.add(elementCodec.read(reader));
      }
      return elements;
    }
  }

  private static final class SealedCodec implements Codec<Object> {
    private record Variant(int tag, Codec<Object> codec) {}

    private static final ClassValue<Variant> VARIANTS =
        new ClassValue<>() {
          @Override
          protected Variant computeValue(Class<?> type) {
            return new Variant(getTag(type), getCodec(type));
          }
        };

    private final String typeName;
    private final @Nullable Class<?>[] typesByTag = new Class<?>[TAG_COUNT];

    /** Filled on first use. A race only repeats the lookup, and variants are immutable. */
    private final @Nullable Variant[] variantsByTag = new Variant[TAG_COUNT];

    SealedCodec(Class<?> type) {
      typeName = type.getSimpleName();
      registerSubtypes(type);
    }

    private void registerSubtypes(Class<?> type) {
      if (type.isSealed()) {
        Arrays.stream(type.getPermittedSubclasses()).forEach(this::registerSubtypes);
        return;
      }
      Class<?> previous = typesByTag[getTag(type)];
      if (previous != null && previous != type) {
        throw new IllegalArgumentException(type + " and " + previous + " have the same @Tag");
      }
      typesByTag[getTag(type)] = type;
    }

    private static int getTag(Class<?> type) {
      Tag tag = type.getAnnotation(Tag.class);
      if (tag == null) {
        throw new IllegalArgumentException(type + " has no @Tag");
      }
      return tag.value();
    }

    @Override
    public void write(WireWriter writer, Object value) {
      Variant variant = VARIANTS.get(value.getClass());
      writer.writeByte(variant.tag());
      variant.codec().write(writer, value);
    }

    @Override
    public Object read(WireReader reader) {
      int tag = reader.readByte();
      Variant variant = variantsByTag[tag];
      return (variant != null ? variant : resolveVariant(tag)).codec().read(reader);
    }

    private Variant resolveVariant(int tag) {
      Class<?> type = typesByTag[tag];
      if (type == null) {
        throw new MalformedDataException("unknown " + typeName + " tag " + tag);
      }
      Variant variant = VARIANTS.get(type);
      variantsByTag[tag] = variant;
      return variant;
    }
  }
}
