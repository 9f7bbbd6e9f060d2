package lockstep.handle;

import clojure.lang.BigInt;
import clojure.lang.IRecord;
import clojure.lang.Keyword;
import clojure.lang.Numbers;
import clojure.lang.Symbol;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Function;
import lockstep.protocol.Envelope;
import lockstep.value.Handle;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes one ordering key, so that equal keys have equal bytes. The value codec does not ensure
 * that, because it keeps classes, metadata and iteration order.
 */
final class OrderingKeyEncoder {
  static final int SCALAR_TAG = 0;
  static final int LIST_TAG = 1;
  static final int SET_TAG = 2;
  static final int MAP_TAG = 3;
  static final int END_TAG = 4;
  static final int HANDLE_TAG = 5;

  /** Is encoded as {@code key}, whose records may have nil fields. */
  record UncheckedKey(Object key) {}

  private final Function<@Nullable Object, byte[]> scalarEncoder;
  private int byteCount;
  private boolean allowsNilFields;

  OrderingKeyEncoder(Function<@Nullable Object, byte[]> scalarEncoder) {
    this.scalarEncoder = scalarEncoder;
  }

  byte[] encodeKey(@Nullable Object key) {
    if (key instanceof UncheckedKey unchecked) {
      allowsNilFields = true;
      return encodeKey(unchecked.key());
    } else if (key instanceof List<?> list) {
      return encodeElements(LIST_TAG, list);
    } else if (key instanceof Set<?> set) {
      return encodeElements(SET_TAG, set);
    } else if (key instanceof Map<?, ?> map) {
      if (key instanceof IRecord && !allowsNilFields) {
        requireNoNilField(map);
      }
      return encodeElements(MAP_TAG, map.entrySet());
    } else if (key instanceof Map.Entry<?, ?> entry) {
      return encodeElements(LIST_TAG, Arrays.asList(entry.getKey(), entry.getValue()));
    } else if (key instanceof Handle handle) {
      WireWriter writer = new WireWriter(Long.BYTES + handle.getObjectName().getBytes().length);
      writer.writeByte(HANDLE_TAG);
      writer.writeByte(handle.getKind().ordinal());
      writer.writeBytes(handle.getObjectName().getBytes());
      countBytes(writer.size());
      return writer.toByteArray();
    }
    byte[] scalar = scalarEncoder.apply(normalizeScalar(key));
    countBytes(1 + scalar.length);
    WireWriter writer = new WireWriter(1 + scalar.length);
    writer.writeByte(SCALAR_TAG);
    writer.writeRaw(scalar, 0, scalar.length);
    return writer.toByteArray();
  }

  /** A version of the class without that field has the same record, but other bytes for it. */
  private static void requireNoNilField(Map<?, ?> record) {
    for (Map.Entry<?, ?> entry : record.entrySet()) {
      if (entry.getValue() == null) {
        throw new IllegalArgumentException(
            "an ordering key cannot contain a "
                + record.getClass().getName()
                + " whose field "
                + entry.getKey()
                + " is nil, because a version of that record without the field is another key;"
                + " use a map of the fields that all versions have, as from select-keys");
      }
    }
  }

  private byte[] encodeElements(int tag, Iterable<?> collection) {
    countBytes(2);
    List<byte[]> elements = new ArrayList<>();
    for (Object element : collection) {
      elements.add(encodeKey(element));
    }
    if (tag != LIST_TAG) {
      elements.sort(Arrays::compare);
    }
    WireWriter writer = new WireWriter();
    writer.writeByte(tag);
    elements.forEach(element -> writer.writeRaw(element, 0, element.length));
    writer.writeByte(END_TAG);
    return writer.toByteArray();
  }

  private static @Nullable Object normalizeScalar(@Nullable Object key) {
    if (key instanceof Integer || key instanceof Short || key instanceof Byte) {
      return ((Number) key).longValue();
    } else if (key instanceof BigInteger integer) {
      return Numbers.reduceBigInt(BigInt.fromBigInteger(integer));
    } else if (key instanceof BigInt integer) {
      return Numbers.reduceBigInt(integer);
    } else if (key instanceof Symbol symbol) {
      return symbol.withMeta(null);
    } else if (key instanceof Boolean flag) {
      return flag.booleanValue();
    } else if (key == null
        || key instanceof Long
        || key instanceof String
        || key instanceof Keyword
        || key instanceof UUID
        || key instanceof Character
        || key instanceof Enum) {
      return key;
    }
    throw new IllegalArgumentException(
        "an ordering key cannot contain a "
            + key.getClass().getName()
            + "; use strings, keywords, integers, UUIDs or handles, or a collection of those");
  }

  private void countBytes(int count) {
    byteCount += count;
    if (byteCount > Envelope.MAX_ORDERING_KEY_BYTES) {
      throw new LockstepException(
          ErrorType.LIMIT_EXCEEDED,
          "an ordering key exceeds "
              + Envelope.MAX_ORDERING_KEY_BYTES
              + " encoded bytes; use an id as the key");
    }
  }
}
