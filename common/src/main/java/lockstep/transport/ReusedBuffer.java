package lockstep.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A direct buffer that the connections of one loop use in turn, each for one system call. It stays
 * in the CPU's cache, and needs no allocator. Confined to that loop.
 */
final class ReusedBuffer {
  final int capacity;
  private @Nullable ByteBuf buffer;

  ReusedBuffer(int capacity) {
    this.capacity = capacity;
  }

  /** Returns an empty buffer to release, which is a new one if the last is still in use. */
  ByteBuf acquireBuffer() {
    if (buffer == null || buffer.refCnt() > 1) {
      // The garbage collector frees it.
      buffer = Unpooled.wrappedBuffer(ByteBuffer.allocateDirect(capacity));
    }
    return buffer.clear().retain();
  }
}
