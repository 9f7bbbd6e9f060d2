package lockstep.protocol;

import lockstep.wire.Codec;
import lockstep.wire.MalformedDataException;

/**
 * The content of {@link Envelope#failure}. An abbreviated one has only its {@code attemptCount},
 * and happened on the channel that has the value.
 *
 * @param error the last exception as an encoded value
 */
@SuppressWarnings("ArrayRecordComponent")
public record StoredFailure(String channelName, int attemptCount, byte[] error) {
  private static final Codec<StoredFailure> CODEC = Codec.of(StoredFailure.class);

  public static StoredFailure decode(byte[] bytes) {
    return CODEC.decode(bytes);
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
    return CODEC.encode(this);
  }
}
