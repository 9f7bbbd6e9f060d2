package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import lockstep.wire.MalformedDataException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("fuzz")
class FrameDecoderTest {
  private static final int MAX_FRAME_BYTES = 1000;

  private record Outcome(List<ByteBuffer> frames, boolean isMalformed) {}

  @Test
  void agreesWithAWholeStreamParserHoweverTheStreamIsSplitOrCorrupted() {
    int malformedCount = 0;
    for (int seed = 0; seed < 5000; seed++) {
      Random random = new Random(seed);
      byte[] stream = generateStream(random);
      Outcome expected = parseWholeStream(stream);
      assertThat(decodeInPieces(stream, random)).as("seed %d", seed).isEqualTo(expected);
      malformedCount += expected.isMalformed() ? 1 : 0;
    }
    assertThat(malformedCount).isBetween(100, 4000);
  }

  private static byte[] generateStream(Random random) {
    ByteBuffer stream = ByteBuffer.allocate(20 * (MAX_FRAME_BYTES + 5));
    for (int count = 1 + random.nextInt(20); count > 0; count--) {
      int length =
          random.nextInt(50) == 0
              ? MAX_FRAME_BYTES + random.nextInt(2)
              : random.nextInt(1 << random.nextInt(10));
      byte[] frame = new byte[length];
      random.nextBytes(frame);
      stream.putInt(length).put(frame);
    }
    byte[] bytes = Arrays.copyOf(stream.array(), stream.position() - random.nextInt(3));
    for (int count = random.nextInt(4); count > 0; count--) {
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
    }
    return bytes;
  }

  private static Outcome parseWholeStream(byte[] stream) {
    List<ByteBuffer> frames = new ArrayList<>();
    for (int offset = 0; offset + 4 <= stream.length; ) {
      int length = ByteBuffer.wrap(stream).getInt(offset);
      if (length < 0 || length > MAX_FRAME_BYTES) {
        return new Outcome(frames, true);
      }
      offset += 4 + length;
      if (offset <= stream.length) {
        frames.add(ByteBuffer.wrap(stream, offset - length, length));
      }
    }
    return new Outcome(frames, false);
  }

  private static Outcome decodeInPieces(byte[] stream, Random random) {
    List<ByteBuffer> frames = new ArrayList<>();
    byte[] sharedBuffer = new byte[64];
    FrameDecoder decoder =
        new FrameDecoder(
            MAX_FRAME_BYTES,
            sharedBuffer,
            (frame, length) -> frames.add(ByteBuffer.wrap(Arrays.copyOf(frame, length))));
    try {
      for (int offset = 0; offset < stream.length; ) {
        int count = Math.min(stream.length - offset, 1 + random.nextInt(1 << random.nextInt(11)));
        ByteBuf piece = Unpooled.wrappedBuffer(stream, offset, count);
        while (piece.isReadable()) {
          decoder.decodeNext(piece);
        }
        // Another connection of the loop overwrites the shared buffer between two reads.
        random.nextBytes(sharedBuffer);
        offset += count;
      }
      return new Outcome(frames, false);
    } catch (MalformedDataException malformed) {
      return new Outcome(frames, true);
    }
  }
}
