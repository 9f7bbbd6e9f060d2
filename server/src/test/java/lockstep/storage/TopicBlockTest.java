package lockstep.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class TopicBlockTest {
  private static TopicBlock createBlock(Random random) {
    List<byte[]> values = new ArrayList<>();
    int byteCount = TopicBlock.HEADER_BYTES + random.nextInt(64);
    for (int count = random.nextInt(1, 8); count > 0; count--) {
      byte[] value = new byte[random.nextInt(100)];
      random.nextBytes(value);
      values.add(value);
      byteCount += TopicBlock.VALUE_HEADER_BYTES + value.length;
    }
    long[] timesMillis = random.longs(values.size()).toArray();
    return new TopicBlock(
        random.nextLong(),
        random.nextInt(1 << 24),
        byteCount,
        random.nextLong(),
        timesMillis,
        values);
  }

  @Test
  void aBlockDecodesToWhatWasEncoded() throws IOException {
    Random random = new Random(1);
    for (int round = 0; round < 500; round++) {
      TopicBlock block = createBlock(random);
      InputStream input = new ByteArrayInputStream(block.encode().bytes());
      assertThat(TopicBlock.Encoded.read(input).decode())
          .usingRecursiveComparison()
          .isEqualTo(block);
      assertThat(TopicBlock.Encoded.read(input)).isNull();
    }
  }

  @Test
  void aFlippedBitOrAMissingEndIsDamage() {
    Random random = new Random(2);
    for (int round = 0; round < 500; round++) {
      byte[] bytes = createBlock(random).encode().bytes();
      byte[] truncated = Arrays.copyOf(bytes, random.nextInt(1, bytes.length));
      bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(8));
      for (byte[] damaged : List.of(bytes, truncated)) {
        assertThatThrownBy(() -> TopicBlock.Encoded.read(new ByteArrayInputStream(damaged)))
            .isInstanceOf(DamagedStorageException.class);
      }
    }
  }
}
