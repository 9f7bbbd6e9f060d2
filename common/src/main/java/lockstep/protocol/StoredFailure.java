package lockstep.protocol;

import java.util.Arrays;
import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;

/**
 * The content of {@link Envelope#failure}. An abbreviated one has only its {@code attemptCount},
 * and happened on the channel that has the value.
 *
 * @param error the last exception as an encoded value
 * @param orderingKey the {@link Envelope#orderingKey} that a dead letter had, or empty
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredFailure(
    String channelName, int attemptCount, byte[] error, byte[] orderingKey) {
  /** The whole encoding in formats 1 to 3. The ordering key follows it. */
  private record Header(String channelName, int attemptCount, byte[] error) {}

  private static final Codec<Header> CODEC = Codec.of(Header.class);

  public StoredFailure(String channelName, int attemptCount, byte[] error) {
    this(channelName, attemptCount, error, new byte[0]);
  }

  public static StoredFailure decode(byte[] bytes) {
    WireReader reader = new WireReader(bytes);
    Header header = CODEC.read(reader);
    return new StoredFailure(
        header.channelName,
        header.attemptCount,
        header.error,
        Arrays.copyOfRange(bytes, reader.getOffset(), bytes.length));
  }

  /** Returns the abbreviated form of the failure in {@code bytes}, which may be malformed. */
  public static byte[] abbreviateFailure(byte[] bytes) {
    int attemptCount;
    try {
      attemptCount = decode(bytes).attemptCount;
    } catch (MalformedDataException e) {
      attemptCount = 0;
    }
    return new StoredFailure("", attemptCount, new byte[0]).encode();
  }

  public boolean isAbbreviated() {
    return error.length == 0;
  }

  public byte[] encode() {
    WireWriter writer = new WireWriter();
    CODEC.write(writer, new Header(channelName, attemptCount, error));
    writer.writeRaw(orderingKey, 0, orderingKey.length);
    return writer.toByteArray();
  }

  public StoredFailure withOrderingKey(byte[] key) {
    return new StoredFailure(channelName, attemptCount, error, key);
  }
}
