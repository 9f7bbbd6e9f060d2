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
 * The layout of a stored object in one immutable array: the name's length in two bytes, the name,
 * the attributes' length as a variable-length integer, the attributes, and the value.
 */
final class ObjectRecords {
  private record Attributes(
      ObjectKind kind, @Nullable Call validator, byte @Nullable [] metadata) {}

  private static final Codec<Attributes> ATTRIBUTES_CODEC = Codec.of(Attributes.class);
  private static final int NAME_OFFSET = 2;

  private ObjectRecords() {}

  static byte[] createRecord(ObjectName name, StoredObject object) {
    byte[] nameBytes = name.getBytes();
    WireWriter header = new WireWriter();
    header.writeByte(nameBytes.length >>> Byte.SIZE);
    header.writeByte(nameBytes.length);
    header.writeRaw(nameBytes, 0, nameBytes.length);
    header.writeBytes(
        ATTRIBUTES_CODEC.encode(
            new Attributes(object.kind(), object.validator(), object.metadata())));
    return appendValue(header.getBuffer(), header.size(), object.value());
  }

  static byte[] replaceValue(byte[] record, byte[] value) {
    WireReader reader = readAfterName(record);
    reader.skip(reader.readVarInt());
    return appendValue(record, reader.getOffset(), value);
  }

  static StoredObject decodeObject(byte[] record) {
    WireReader reader = readAfterName(record);
    Attributes attributes = readAttributes(reader);
    byte[] value = Arrays.copyOfRange(record, reader.getOffset(), record.length);
    return new StoredObject(
        attributes.kind(), value, attributes.validator(), attributes.metadata());
  }

  static @Nullable Call decodeValidator(byte[] record) {
    return readAttributes(readAfterName(record)).validator();
  }

  static ObjectSummary createSummary(byte[] record) {
    WireReader reader = readAfterName(record);
    ObjectKind kind = readAttributes(reader).kind();
    ObjectName name = new ObjectName(Arrays.copyOfRange(record, NAME_OFFSET, getNameEnd(record)));
    return new ObjectSummary(name, kind, record.length - reader.getOffset());
  }

  static boolean hasName(byte[] record, byte[] name) {
    return Arrays.equals(record, NAME_OFFSET, getNameEnd(record), name, 0, name.length);
  }

  /** Returns {@link ObjectName#hashCode} of the name in {@code record}. */
  static int computeHash(byte[] record) {
    return (int) ObjectName.computeHash(record, NAME_OFFSET, getNameEnd(record));
  }

  private static int getNameEnd(byte[] record) {
    return NAME_OFFSET + ((record[0] << Byte.SIZE) | (record[1] & 0xFF));
  }

  private static WireReader readAfterName(byte[] record) {
    int nameEnd = getNameEnd(record);
    return new WireReader(record, nameEnd, record.length - nameEnd);
  }

  private static Attributes readAttributes(WireReader reader) {
    reader.readVarInt();
    return ATTRIBUTES_CODEC.read(reader);
  }

  private static byte[] appendValue(byte[] header, int headerLength, byte[] value) {
    byte[] record = Arrays.copyOf(header, headerLength + value.length);
    System.arraycopy(value, 0, record, headerLength, value.length);
    return record;
  }
}
