package lockstep.protocol;

import java.util.List;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The content of {@link Result.Returned}. Each part is an encoded value with its own size limit.
 *
 * @param oldValue present if the result is a pair of the old and the new value of an atom
 * @param assignedBindings a map from the index of a settable binding to the value that the call set
 * @param outputs the values that the call tapped and the entries that it logged
 * @param endedDeliveries the index of each acknowledged delivery of the request, and the complement
 *     for each that was found revoked; null if all were acknowledged
 */
@SuppressWarnings("ArrayRecordComponent")
public record CallResult(
    byte[] value,
    byte @Nullable [] oldValue,
    byte @Nullable [] assignedBindings,
    byte @Nullable [] outputs,
    @Nullable List<Integer> endedDeliveries) {
  /** The whole encoding of nil, so no value has further bytes after it. */
  private static final byte MULTIPART_PREFIX = 0;

  /** Returns {@code value} itself if there is no other part, so that a write can imply it. */
  public byte[] encode() {
    if (oldValue == null
        && assignedBindings == null
        && outputs == null
        && endedDeliveries == null) {
      return value;
    }
    WireWriter writer = new WireWriter();
    writer.writeByte(MULTIPART_PREFIX);
    Codec.of(CallResult.class).write(writer, this);
    return writer.toByteArray();
  }

  public static CallResult decode(byte[] bytes) {
    if (bytes.length <= 1 || bytes[0] != MULTIPART_PREFIX) {
      return new CallResult(bytes, null, null, null, null);
    }
    WireReader reader = new WireReader(bytes);
    reader.readByte();
    return Codec.of(CallResult.class).read(reader);
  }
}
