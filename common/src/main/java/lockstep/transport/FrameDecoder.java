package lockstep.transport;

import io.netty.buffer.ByteBuf;
import java.util.Arrays;
import java.util.function.ObjIntConsumer;
import lockstep.wire.MalformedDataException;

/**
 * Splits a byte stream into frames, each a big-endian 32-bit length and that many bytes. Memory
 * grows with the bytes that have arrived, not with the length that the peer announces.
 */
final class FrameDecoder {
  static final int HEADER_BYTES = Integer.BYTES;

  private static final byte[] EMPTY = {};

  private final int maxFrameBytes;
  private final byte[] sharedBuffer;
  private final ObjIntConsumer<byte[]> consumer;
  private int headerByteCount;
  private int frameLength;
  private byte[] partialFrame = EMPTY;
  private int partialLength;

  /** {@code sharedBuffer} is used only during {@link #decodeNext}, so decoders may share it. */
  FrameDecoder(int maxFrameBytes, byte[] sharedBuffer, ObjIntConsumer<byte[]> consumer) {
    this.maxFrameBytes = maxFrameBytes;
    this.sharedBuffer = sharedBuffer;
    this.consumer = consumer;
  }

  /** Consumes {@code input} up to the end of the next frame, and delivers it if it is complete. */
  void decodeNext(ByteBuf input) {
    for (; headerByteCount < HEADER_BYTES; headerByteCount++) {
      if (!input.isReadable()) {
        return;
      }
      frameLength = frameLength << Byte.SIZE | input.readUnsignedByte();
    }
    if (frameLength < 0 || frameLength > maxFrameBytes) {
      throw new MalformedDataException(
          "frame length "
              + Integer.toUnsignedLong(frameLength)
              + " exceeds the limit of "
              + maxFrameBytes
              + " bytes");
    }
    int count = Math.min(input.readableBytes(), frameLength - partialLength);
    if (count == frameLength && count <= sharedBuffer.length) {
      input.readBytes(sharedBuffer, 0, count);
      deliverFrame(sharedBuffer);
      return;
    }
    if (partialLength + count > partialFrame.length) {
      long capacity = Math.min(frameLength, 2L * (partialLength + count));
      partialFrame = Arrays.copyOf(partialFrame, (int) capacity);
    }
    input.readBytes(partialFrame, partialLength, count);
    partialLength += count;
    if (partialLength == frameLength) {
      deliverFrame(partialFrame);
    }
  }

  /** Returns the length of the frame of which a part is buffered, or 0. */
  int getPartialFrameBytes() {
    return partialLength == 0 ? 0 : frameLength;
  }

  /** Returns whether the frame length that was refused is {@link Preamble#TLS_MISMATCH}. */
  boolean isTlsMismatch() {
    return frameLength == Preamble.TLS_MISMATCH;
  }

  private void deliverFrame(byte[] frame) {
    int length = frameLength;
    headerByteCount = 0;
    frameLength = 0;
    partialFrame = EMPTY;
    partialLength = 0;
    consumer.accept(frame, length);
  }
}
