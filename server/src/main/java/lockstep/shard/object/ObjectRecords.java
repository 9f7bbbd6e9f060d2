package lockstep.shard.object;

import java.util.Arrays;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The layout of a stored object in one array. Its content is the name's length in two bytes, the
 * name, the attributes' length as a variable-length integer, the attributes, and the value. One
 * byte before the content counts the unused bytes after it, into which the value can grow.
 */
final class ObjectRecords {
  private record Attributes(
      ObjectKind kind, @Nullable Call validator, byte @Nullable [] metadata) {}

  private static final Codec<Attributes> ATTRIBUTES_CODEC = Codec.of(Attributes.class);
  private static final int CONTENT_OFFSET = 1;
  static final int NAME_OFFSET = CONTENT_OFFSET + 2;
  private static final int MIN_SPARE_BYTES = 4;
  static final int MAX_SPARE_BYTES = 127;

  /** Enough for all but the name and the value, without a validator or metadata. */
  private static final int TYPICAL_HEADER_BYTES = 16;

  private ObjectRecords() {}

  static byte[] createRecord(ObjectName name, StoredObject object, RecordPool pool) {
    byte[] nameBytes = name.getBytes();
    WireWriter header = new WireWriter(nameBytes.length + TYPICAL_HEADER_BYTES);
    header.writeByte(0);
    header.writeByte(nameBytes.length >>> Byte.SIZE);
    header.writeByte(nameBytes.length);
    header.writeRaw(nameBytes, 0, nameBytes.length);
    WireWriter attributes = new WireWriter(TYPICAL_HEADER_BYTES);
    ATTRIBUTES_CODEC.write(
        attributes, new Attributes(object.kind(), object.validator(), object.metadata()));
    header.writeVarInt(attributes.size());
    header.writeRaw(attributes.getBuffer(), 0, attributes.size());
    return appendValue(header.getBuffer(), header.size(), object.value(), pool);
  }

  /** Returns the codec of a record's content, which decodes into arrays from {@code pool}. */
  static Codec<byte[]> createCodec(RecordPool pool) {
    return new Codec<>() {
      @Override
      public void write(WireWriter writer, byte[] record) {
        writer.writeVarInt(getContentBytes(record));
        writer.writeRaw(record, CONTENT_OFFSET, getContentBytes(record));
      }

      @Override
      public byte[] read(WireReader reader) {
        return appendValue(new byte[CONTENT_OFFSET], CONTENT_OFFSET, reader.readBytes(), pool);
      }
    };
  }

  static int getContentBytes(byte[] record) {
    return getContentEnd(record) - CONTENT_OFFSET;
  }

  /** Returns a record with {@code value}: if possible and {@code canOverwrite}, the same array. */
  static byte[] replaceValue(byte[] record, byte[] value, boolean canOverwrite, RecordPool pool) {
    int valueOffset = getValueOffset(record);
    if (!canOverwrite || !canEndAt(record, valueOffset + value.length)) {
      return appendValue(record, valueOffset, value, pool);
    }
    storeValue(record, valueOffset, value);
    return record;
  }

  /** Applies {@code delta} to its base in {@code record}, or returns false if it does not fit. */
  static boolean tryApplyInPlace(byte[] record, ValueDelta delta) {
    int valueOffset = getValueOffset(record);
    if (!canEndAt(record, valueOffset + delta.length())) {
      return false;
    }
    delta.applyInPlace(record, valueOffset);
    record[0] = (byte) (record.length - valueOffset - delta.length());
    return true;
  }

  private static boolean canEndAt(byte[] record, int contentEnd) {
    return contentEnd <= record.length && record.length - contentEnd <= MAX_SPARE_BYTES;
  }

  static boolean isBase(byte[] record, ValueDelta delta) {
    return delta.hasBase(record, getValueOffset(record), getContentEnd(record));
  }

  /** Returns the value that {@code delta} makes of its base, the value in {@code record}. */
  static byte[] applyDelta(byte[] record, ValueDelta delta) {
    return delta.applyTo(record, getValueOffset(record));
  }

  static StoredObject decodeObject(byte[] record) {

    Attributes attributes = readAttributes(readAfterName(record));
    return new StoredObject(
        attributes.kind(), copyValue(record), attributes.validator(), attributes.metadata());
  }

  static byte[] copyValue(byte[] record) {
    return Arrays.copyOfRange(record, getValueOffset(record), getContentEnd(record));
  }

  static @Nullable Call decodeValidator(byte[] record) {
    return readAttributes(readAfterName(record)).validator();
  }

  static ObjectSummary createSummary(byte[] record) {
    WireReader reader = readAfterName(record);
    ObjectKind kind = readAttributes(reader).kind();
    return new ObjectSummary(decodeName(record), kind, getContentEnd(record) - reader.getOffset());
  }

  static ObjectName decodeName(byte[] record) {
    return new ObjectName(Arrays.copyOfRange(record, NAME_OFFSET, getNameEnd(record)));
  }

  static boolean hasPrefix(byte[] record, byte[] prefix) {
    int end = Math.min(NAME_OFFSET + prefix.length, getNameEnd(record));
    return Arrays.equals(record, NAME_OFFSET, end, prefix, 0, prefix.length);
  }

  static boolean hasName(byte[] record, byte[] name) {
    return Arrays.equals(record, NAME_OFFSET, getNameEnd(record), name, 0, name.length);
  }

  /** Returns {@link ObjectName#hashCode} of the name in {@code record}. */
  static int computeHash(byte[] record) {
    return (int) ObjectName.computeHash(record, NAME_OFFSET, getNameEnd(record));
  }

  static int compareNames(byte[] first, byte[] second) {
    return Arrays.compare(
        first, NAME_OFFSET, getNameEnd(first), second, NAME_OFFSET, getNameEnd(second));
  }

  private static int getValueOffset(byte[] record) {
    int nameEnd = getNameEnd(record);
    if (record[nameEnd] >= 0) {
      return nameEnd + 1 + record[nameEnd];
    }
    WireReader reader = readAfterName(record);
    reader.skip(reader.readVarInt());
    return reader.getOffset();
  }

  private static int getContentEnd(byte[] record) {
    return record.length - record[0];
  }

  static int getNameEnd(byte[] record) {
    return NAME_OFFSET
        + ((record[CONTENT_OFFSET] << Byte.SIZE) | (record[CONTENT_OFFSET + 1] & 0xFF));
  }

  private static WireReader readAfterName(byte[] record) {
    int nameEnd = getNameEnd(record);
    return new WireReader(record, nameEnd, record.length - nameEnd);
  }

  private static Attributes readAttributes(WireReader reader) {
    reader.readVarInt();
    return ATTRIBUTES_CODEC.read(reader);
  }

  private static byte[] appendValue(
      byte[] header, int headerLength, byte[] value, RecordPool pool) {
    byte[] record = pool.takeArray(headerLength + value.length + MIN_SPARE_BYTES);
    System.arraycopy(header, 0, record, 0, headerLength);
    storeValue(record, headerLength, value);
    return record;
  }

  private static void storeValue(byte[] record, int offset, byte[] value) {
    System.arraycopy(value, 0, record, offset, value.length);
    record[0] = (byte) (record.length - offset - value.length);
  }
}
