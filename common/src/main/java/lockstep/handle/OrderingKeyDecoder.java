package lockstep.handle;

import clojure.lang.PersistentHashSet;
import clojure.lang.PersistentVector;
import clojure.lang.RT;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.value.ValueCodec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import org.jspecify.annotations.Nullable;

/** Decodes what {@link OrderingKeyEncoder} wrote, into a key that is equal to the original. */
public final class OrderingKeyDecoder {
  private final byte[] bytes;
  private final WireReader reader;
  private final ValueCodec codec;

  private OrderingKeyDecoder(byte[] bytes, ValueCodec codec) {
    this.bytes = bytes;
    this.codec = codec;
    reader = new WireReader(bytes);
  }

  /** Lists become vectors, and integers longs. Throws {@link MalformedDataException}. */
  public static @Nullable Object decodeKey(byte[] bytes, ValueCodec codec) {
    OrderingKeyDecoder decoder = new OrderingKeyDecoder(bytes, codec);
    Object key = decoder.readKey(decoder.reader.readByte());
    if (decoder.reader.hasRemaining()) {
      throw new MalformedDataException("an ordering key has bytes after its end");
    }
    return key;
  }

  private @Nullable Object readKey(int tag) {
    return switch (tag) {
      case OrderingKeyEncoder.SCALAR_TAG -> readScalar();
      case OrderingKeyEncoder.LIST_TAG -> PersistentVector.create(readElements());
      case OrderingKeyEncoder.SET_TAG -> PersistentHashSet.create(readElements());
      case OrderingKeyEncoder.MAP_TAG -> readMap();
      case OrderingKeyEncoder.HANDLE_TAG -> readHandle();
      default -> throw new MalformedDataException("an ordering key has the unknown tag " + tag);
    };
  }

  private @Nullable Object readScalar() {
    ValueCodec.LeadingValue scalar =
        codec.decodeLeadingValue(Arrays.copyOfRange(bytes, reader.getOffset(), bytes.length));
    reader.skip(scalar.byteCount());
    return scalar.value();
  }

  private List<@Nullable Object> readElements() {
    List<@Nullable Object> elements = new ArrayList<>();
    for (int tag = reader.readByte(); tag != OrderingKeyEncoder.END_TAG; tag = reader.readByte()) {
      elements.add(readKey(tag));
    }
    return elements;
  }

  private Object readMap() {
    Object map = RT.map();
    for (Object element : readElements()) {
      if (!(element instanceof PersistentVector entry) || entry.size() != 2) {
        throw new MalformedDataException("a map in an ordering key has an element that is no pair");
      }
      map = RT.assoc(map, entry.get(0), entry.get(1));
    }
    return map;
  }

  private Object readHandle() {
    int ordinal = reader.readByte();
    if (ordinal < 0 || ordinal >= ObjectKind.values().length) {
      throw new MalformedDataException("a handle in an ordering key has the kind " + ordinal);
    }
    return codec.resolveHandle(ObjectKind.values()[ordinal], ObjectName.CODEC.read(reader));
  }
}
