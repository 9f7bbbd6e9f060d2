package lockstep.benchmark.floor;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A header, which {@code payloadBytes} of padding follow.
 *
 * @param target the index of a server, or {@link #TO_CLIENT}
 * @param sender the client on whose behalf it is sent; for replication, the sending server
 */
record Message(MessageType type, int target, int sender, long id, int payloadBytes) {
  static final int TO_CLIENT = -1;
  static final int MAX_BYTES = 1 << 18;

  private static final int HEADER_BYTES = 19;
  private static final MessageType[] TYPES = MessageType.values();

  Message(MessageType type, int target, int sender, long id) {
    this(type, target, sender, id, type.payloadBytes);
  }

  int getSize() {
    return HEADER_BYTES + payloadBytes;
  }

  void encode(ByteBuffer output) {
    output.putInt(getSize()).put((byte) type.ordinal()).putShort((short) target);
    output.putInt(sender).putLong(id).position(output.position() + payloadBytes);
  }

  /** Returns null, and consumes nothing, unless {@code input} holds a whole message. */
  static @Nullable Message decode(ByteBuffer input) throws IOException {
    if (input.remaining() < HEADER_BYTES) {
      return null;
    }
    int start = input.position();
    int size = input.getInt(start);
    int typeIndex = Byte.toUnsignedInt(input.get(start + Integer.BYTES));
    if (size < HEADER_BYTES || size > MAX_BYTES || typeIndex >= TYPES.length) {
      throw new IOException("no floor message has size " + size + " and type " + typeIndex);
    }
    if (input.remaining() < size) {
      return null;
    }
    input.position(start + Integer.BYTES + 1);
    Message message =
        new Message(
            TYPES[typeIndex],
            input.getShort(),
            input.getInt(),
            input.getLong(),
            size - HEADER_BYTES);
    input.position(start + size);
    return message;
  }
}
