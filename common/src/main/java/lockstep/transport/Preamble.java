package lockstep.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import org.jspecify.annotations.Nullable;

/** The first bytes that the connecting side sends: {@code LKS} and the lane. */
record Preamble(int lane) {
  static final int BYTES = 4;

  private static final int MAGIC = 'L' << 16 | 'K' << 8 | 'S';

  Preamble {
    if (lane < 0 || lane > 255) {
      throw new IllegalArgumentException("lane " + lane + " is not in 0..255");
    }
  }

  /** Consumes {@link #BYTES} bytes. Returns null if they belong to another protocol. */
  static @Nullable Preamble read(ByteBuf input) {
    int magic = input.readUnsignedMedium();
    int lane = input.readUnsignedByte();
    return magic == MAGIC ? new Preamble(lane) : null;
  }

  ByteBuf encode() {
    return Unpooled.buffer(BYTES).writeMedium(MAGIC).writeByte(lane);
  }
}
