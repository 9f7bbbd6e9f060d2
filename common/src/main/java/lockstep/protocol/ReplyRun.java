package lockstep.protocol;

import lockstep.protocol.ServerMessage.Delivered;
import lockstep.protocol.ServerMessage.ReadReply;
import lockstep.protocol.ServerMessage.Reply;
import lockstep.wire.Codec;
import lockstep.wire.WireReader;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * Encodes or decodes a series of messages that reach a client back to back. A reply or a delivery
 * omits what it shares with the last one of its type: the shard, the session, the receipt and the
 * channel. One decoder can read any concatenation of such series. Not thread-safe.
 */
public final class ReplyRun {
  // No ServerMessage has these tags.
  private static final int NEXT_REPLY_TAG = 254;
  private static final int NEXT_READ_REPLY_TAG = 253;
  private static final int NEXT_DELIVERY_TAG = 252;

  private static final Codec<ServerMessage> CODEC = Codec.of(ServerMessage.class);
  private static final Codec<Result> RESULT_CODEC = Codec.of(Result.class);
  private static final Codec<StoredObject> OBJECT_CODEC = Codec.of(StoredObject.class);

  /** The parts of the last messages that a later one can share. They retain no value. */
  private @Nullable CommitReceipt replyReceipt;

  private int replyShard;
  private long replySessionId;
  private @Nullable CommitReceipt readReceipt;
  private int readShard;
  private @Nullable ObjectName deliveryChannel;
  private int deliveryShard;
  private long deliverySessionId;
  private long deliveryNumber;
  private long takerEpoch;

  public void write(WireWriter writer, ServerMessage message) {
    if (message instanceof Reply reply
        && reply.receipt().equals(replyReceipt)
        && reply.sessionId() == replySessionId
        && reply.shard() == replyShard) {
      writer.writeByte(NEXT_REPLY_TAG);
      writer.writeVarLong(reply.sequence());
      RESULT_CODEC.write(writer, reply.result());
    } else if (message instanceof ReadReply reply
        && reply.object() != null
        && reply.receipt().equals(readReceipt)
        && reply.shard() == readShard) {
      writer.writeByte(NEXT_READ_REPLY_TAG);
      writer.writeVarLong(reply.readId());
      OBJECT_CODEC.write(writer, reply.object());
    } else if (message instanceof Delivered delivered && isNextDelivery(delivered)) {
      DeliveredValue delivery = delivered.delivery();
      deliveryNumber++;
      writer.writeByte(NEXT_DELIVERY_TAG);
      writer.writeVarInt(delivered.windowId());
      writer.writeVarLong(delivery.id().valueId());
      writer.writeVarInt(delivery.id().attempt());
      writer.writeVarInt(delivery.deliveryCount());
      writer.writeBytes(delivery.value());
    } else {
      CODEC.write(writer, message);
      recordMessage(message);
    }
  }

  private boolean isNextDelivery(Delivered delivered) {
    return delivered.deliveryNumber() == deliveryNumber + 1
        && delivered.sessionId() == deliverySessionId
        && delivered.shard() == deliveryShard
        && delivered.delivery().takerEpoch() == takerEpoch
        && delivered.delivery().id().channel().equals(deliveryChannel);
  }

  public ServerMessage read(WireReader reader) {
    if (replyReceipt != null && reader.trySkipByte(NEXT_REPLY_TAG)) {
      long sequence = reader.readVarLong();
      return new Reply(
          replyShard, replySessionId, sequence, replyReceipt, RESULT_CODEC.read(reader));
    } else if (readReceipt != null && reader.trySkipByte(NEXT_READ_REPLY_TAG)) {
      long readId = reader.readVarLong();
      return new ReadReply(readShard, readId, readReceipt, OBJECT_CODEC.read(reader));
    } else if (deliveryChannel != null && reader.trySkipByte(NEXT_DELIVERY_TAG)) {
      int windowId = reader.readVarInt();
      DeliveryId id = new DeliveryId(deliveryChannel, reader.readVarLong(), reader.readVarInt());
      DeliveredValue delivery =
          new DeliveredValue(id, takerEpoch, reader.readVarInt(), reader.readBytes());
      return new Delivered(deliveryShard, deliverySessionId, ++deliveryNumber, windowId, delivery);
    }
    ServerMessage message = CODEC.read(reader);
    recordMessage(message);
    return message;
  }

  private void recordMessage(ServerMessage message) {
    if (message instanceof Reply reply) {
      replyReceipt = reply.receipt();
      replyShard = reply.shard();
      replySessionId = reply.sessionId();
    } else if (message instanceof ReadReply reply) {
      readReceipt = reply.receipt();
      readShard = reply.shard();
    } else if (message instanceof Delivered delivered) {
      deliveryChannel = delivered.delivery().id().channel();
      deliveryShard = delivered.shard();
      deliverySessionId = delivered.sessionId();
      deliveryNumber = delivered.deliveryNumber();
      takerEpoch = delivered.delivery().takerEpoch();
    }
  }
}
