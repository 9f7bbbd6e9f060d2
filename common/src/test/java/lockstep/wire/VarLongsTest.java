package lockstep.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VarLongsTest {
  private final Random random = new Random(1);

  /** Returns the extremes and random values of each bit length. */
  private long[] createValues() {
    return LongStream.range(0, Long.SIZE)
        .flatMap(
            shift ->
                LongStream.concat(
                    LongStream.of(0, 1L << shift, -1L >>> shift),
                    random.longs(20).map(value -> value >>> shift)))
        .toArray();
  }

  private static byte[] encodeByteByByte(long value) {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    for (; (value & ~0x7FL) != 0; value >>>= 7) {
      output.write((int) value | 0x80);
    }
    output.write((int) value);
    return output.toByteArray();
  }

  @Test
  void writerProducesGroupsOfSevenBits() {
    for (long value : createValues()) {
      WireWriter writer = new WireWriter(0);
      writer.writeVarLong(value);
      assertThat(writer.toByteArray()).isEqualTo(encodeByteByByte(value));
    }
  }

  @Test
  void readerIgnoresTheFollowingBytes() {
    for (long value : createValues()) {
      byte[] encoded = encodeByteByByte(value);
      for (int suffixLength : List.of(0, 1, 6, 7, 16)) {
        byte[] input = new byte[encoded.length + suffixLength];
        random.nextBytes(input);
        System.arraycopy(encoded, 0, input, 0, encoded.length);
        WireReader reader = new WireReader(input);
        assertThat(reader.readVarLong()).isEqualTo(value);
        assertThat(reader.getRemainingBytes()).isEqualTo(suffixLength);
      }
    }
  }

  @Test
  void readerRefusesAnIntegerThatEndsBeyondItsSlice() {
    for (long value : createValues()) {
      byte[] encoded = encodeByteByByte(value);
      WireReader reader = new WireReader(Arrays.copyOf(encoded, 32), 0, encoded.length - 1);
      assertThatThrownBy(reader::readVarLong).isInstanceOf(MalformedDataException.class);
    }
  }

  @Test
  void readerRefusesMoreThanTenBytes() {
    byte[] input = new byte[32];
    Arrays.fill(input, 0, VarLongs.MAX_BYTES, (byte) 0x80);
    assertThatThrownBy(new WireReader(input)::readVarLong).hasMessageContaining("exceeds 10");
  }
}
