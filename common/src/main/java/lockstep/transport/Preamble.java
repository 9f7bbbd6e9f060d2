package lockstep.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/**
 * The first bytes that the connecting side sends, in clear text: {@code LKS}, or {@code LKT} if TLS
 * follows, and the lane.
 */
record Preamble(boolean usesTls, int lane) {
  static final int BYTES = 4;

  /**
   * What a server sends before it closes a connection that differs from it in the use of TLS. It is
   * neither a valid frame length nor the start of a TLS record.
   */
  static final int TLS_MISMATCH = -1;

  private static final int PLAIN_MAGIC = 'L' << 16 | 'K' << 8 | 'S';
  private static final int TLS_MAGIC = 'L' << 16 | 'K' << 8 | 'T';

  Preamble {
    if (lane < 0 || lane > 255) {
      throw new IllegalArgumentException("lane " + lane + " is not in 0..255");
    }
  }

  /** Consumes {@link #BYTES} bytes. Returns null if they belong to another protocol. */
  static @Nullable Preamble read(ByteBuf input) {
    int magic = input.readUnsignedMedium();
    int lane = input.readUnsignedByte();
    return magic == PLAIN_MAGIC || magic == TLS_MAGIC
        ? new Preamble(magic == TLS_MAGIC, lane)
        : null;
  }

  ByteBuf encode() {
    return Unpooled.buffer(BYTES).writeMedium(usesTls ? TLS_MAGIC : PLAIN_MAGIC).writeByte(lane);
  }
}
