package lockstep.protocol;

import java.util.List;
import lockstep.wire.Codec;
import lockstep.wire.Tag;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a transaction, with the deliveries that its objects identify. The client encodes a
 * mark before each such object, so the server finds a delivery by identity and never searches.
 *
 * @param payloadMarks the meaning of each marked object of {@code payload}, by its index
 * @param bundleMarks the same for the bundle, which many calls share
 * @param handled the delivery of the handler whose thread started the transaction
 * @param promiseChannels the promise channels of the call, on which an acknowledgement has no
 *     effect
 */
public record TransactionCall(
    byte[] payload,
    List<Mark> payloadMarks,
    List<Mark> bundleMarks,
    @Nullable Handled handled,
    List<ObjectName> promiseChannels) {
  /** What the client knows of one delivery. */
  public sealed interface Mark {
    /** It has {@code index} in {@link Operation.Transact#listAllDeliveries}. */
    @Tag(0)
    record Listed(int index) implements Mark {}

    /** It is settled or revoked. */
    @Tag(1)
    record Ended(ObjectName channel) implements Mark {}

    /** It is held, but the request already lists as many deliveries as a transaction may use. */
    @Tag(2)
    record OverLimit() implements Mark {}

    /**
     * It is of a promise channel or another cluster, or the client no longer has a record of it.
     */
    @Tag(3)
    record Unknown() implements Mark {}
  }

  /**
   * A delivery that every equal value identifies.
   *
   * @param encodedValue its value, or null if the payload has that with the mark {@code markIndex}
   */
  public record Handled(Mark mark, int markIndex, byte @Nullable [] encodedValue) {}

  /** The payload of any other call starts with the number of its values, which is positive. */
  private static final byte PREFIX = 0;

  private static final int USUAL_MARK_BYTES = 64;

  private static final Codec<TransactionCall> FIELDS = Codec.of(TransactionCall.class);

  /**
   * Returns the payload of the request. That is {@link #payload} itself if it has no deliveries.
   */
  public byte[] encode() {
    if (payloadMarks.isEmpty()
        && bundleMarks.isEmpty()
        && handled == null
        && promiseChannels.isEmpty()) {
      return payload;
    }
    WireWriter writer = new WireWriter(payload.length + USUAL_MARK_BYTES);
    writer.writeByte(PREFIX);
    FIELDS.write(writer, this);
    return writer.toByteArray();
  }

  public static TransactionCall decode(byte[] bytes) {
    if (bytes.length == 0 || bytes[0] != PREFIX) {
      return new TransactionCall(bytes, List.of(), List.of(), null, List.of());
    }
    WireReader reader = new WireReader(bytes);
    reader.readByte();
    return FIELDS.read(reader);
  }
}
