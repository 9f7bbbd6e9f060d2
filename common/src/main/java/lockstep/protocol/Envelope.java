package lockstep.protocol;

import java.time.Duration;
import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The options of a channel value, which precede it in its bytes. So they pass through every
 * message, command and snapshot that carries the value, and a value without options has no
 * overhead.
 *
 * <p>A value with options starts with a zero byte, and then has the components of this record.
 *
 * @param delayMillis the time from the put until the value joins the end of its queue
 * @param orderingKey values with the same bytes here are held one at a time, in order
 * @param failure why a consumer gave up on the value, as an encoded {@link StoredFailure}
 */
@SuppressWarnings("ArrayRecordComponent")
public record Envelope(long delayMillis, byte @Nullable [] orderingKey, byte @Nullable [] failure) {
  public static final int MAX_ORDERING_KEY_BYTES = 512;
  public static final Envelope EMPTY = new Envelope(0, null, null);

  /** The whole encoding of nil, so no value has further bytes after it. */
  private static final byte PREFIX = 0;

  private static final Codec<Envelope> CODEC = Codec.of(Envelope.class);

  public Envelope {
    var unused = Operation.DelayedNack.convertToMillis(Duration.ofMillis(delayMillis));
    if (orderingKey != null && orderingKey.length > MAX_ORDERING_KEY_BYTES) {
      throw new IllegalArgumentException(
          "an ordering key has at most "
              + MAX_ORDERING_KEY_BYTES
              + " bytes, not "
              + orderingKey.length);
    }
  }

  /** Returns the envelope of a channel value. A malformed one counts as part of the value. */
  public static Envelope parse(byte[] bytes) {
    if (!hasPrefix(bytes)) {
      return EMPTY;
    }
    try {
      return CODEC.read(new WireReader(bytes, 1, bytes.length - 1));
    } catch (MalformedDataException e) {
      return EMPTY;
    }
  }

  private static boolean hasPrefix(byte[] bytes) {
    return bytes.length > 1 && bytes[0] == PREFIX;
  }

  /** Returns the encoded value in {@code bytes}, without its envelope. */
  public static byte[] unwrapValue(byte[] bytes) {
    if (parse(bytes).isEmpty()) {
      return bytes;
    }
    WireReader reader = new WireReader(bytes, 1, bytes.length - 1);
    var unused = CODEC.read(reader);
    return Arrays.copyOfRange(bytes, reader.getOffset(), bytes.length);
  }

  /** Returns the encoded {@code value} in this envelope. */
  public byte[] wrapValue(byte[] value) {
    if (isEmpty()) {
      return value;
    }
    WireWriter writer = new WireWriter();
    writer.writeByte(PREFIX);
    CODEC.write(writer, this);
    writer.writeRaw(value, 0, value.length);
    return writer.toByteArray();
  }

  /** Sets the failure of a channel value, unless that takes it over the size limit. */
  public static byte[] replaceFailure(byte[] bytes, byte[] failure) {
    byte[] replaced =
        new Envelope(0, parse(bytes).orderingKey, failure).wrapValue(unwrapValue(bytes));
    return replaced.length <= Limits.MAX_VALUE_BYTES ? replaced : bytes;
  }

  public boolean isEmpty() {
    return delayMillis == 0 && orderingKey == null && failure == null;
  }
}
