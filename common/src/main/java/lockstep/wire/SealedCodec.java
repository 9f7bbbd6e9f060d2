package lockstep.wire;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Encodes a value of a sealed interface as the {@link Tag} of its record, then the record. */
final class SealedCodec implements Codec<Object> {
  private static final int TAG_COUNT = 256;

  private static final class Variant {
    final Class<?> type;
    final int tag;

    /** Set on first use. A race only repeats the lookup, and codecs are immutable. */
    private @Nullable RecordCodec codec;

    Variant(Class<?> type, int tag) {
      this.type = type;
      this.tag = tag;
    }

    RecordCodec getCodec() {
      RecordCodec known = codec;
      if (known == null) {
        known = (RecordCodec) DerivedCodecs.getCodec(type);
        codec = known;
      }
      return known;
    }
  }

  private final String typeName;
  private final @Nullable Variant[] variantsByTag = new Variant[TAG_COUNT];

  /** A hash table with linear probing, which is at most half full. */
  private final @Nullable Variant[] variantsByType = new Variant[2 * TAG_COUNT];

  SealedCodec(Class<?> type) {
    typeName = type.getSimpleName();
    registerSubtypes(type);
  }

  private void registerSubtypes(Class<?> type) {
    if (type.isSealed()) {
      Arrays.stream(type.getPermittedSubclasses()).forEach(this::registerSubtypes);
      return;
    }
    Tag tag = type.getAnnotation(Tag.class);
    if (tag == null || !type.isRecord()) {
      throw new IllegalArgumentException(type + " has no @Tag, or is no record");
    }
    Variant previous = variantsByTag[tag.value()];
    if (previous != null && previous.type != type) {
      throw new IllegalArgumentException(type + " and " + previous.type + " have the same @Tag");
    }
    Variant variant = new Variant(type, tag.value());
    variantsByTag[variant.tag] = variant;
    variantsByType[findSlot(type)] = variant;
  }

  private int findSlot(Class<?> type) {
    for (int hash = System.identityHashCode(type); ; hash++) {
      int slot = hash & (2 * TAG_COUNT - 1);
      Variant variant = variantsByType[slot];
      if (variant == null || variant.type == type) {
        return slot;
      }
    }
  }

  @Override
  public void write(WireWriter writer, Object value) {
    Variant variant = variantsByType[findSlot(value.getClass())];
    if (variant == null) {
      throw createTypeException(value);
    }
    writer.writeByte(variant.tag);
    variant.getCodec().write(writer, value);
  }

  @Override
  public Object read(WireReader reader) {
    int tag = reader.readByte();
    Variant variant = variantsByTag[tag];
    if (variant == null) {
      throw createTagException(tag);
    }
    return variant.getCodec().read(reader);
  }

  private IllegalArgumentException createTypeException(Object value) {
    return new IllegalArgumentException(value.getClass() + " is no " + typeName);
  }

  private MalformedDataException createTagException(int tag) {
    return new MalformedDataException("unknown " + typeName + " tag " + tag);
  }
}
