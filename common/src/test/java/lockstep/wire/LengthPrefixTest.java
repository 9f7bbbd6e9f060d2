package lockstep.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LengthPrefixTest {
  @Test
  void contentOfAnyLengthIsReadBackAfterItsLengthIsWrittenLast() {
    Random random = new Random(1);
    WireWriter writer = new WireWriter(1);
    List<byte[]> contents = new ArrayList<>();
    for (int shift = 0; shift <= 22; shift++) {
      for (int length : List.of((1 << shift) - 1, 1 << shift, random.nextInt(1 << shift))) {
        byte[] content = new byte[length];
        random.nextBytes(content);
        contents.add(content);
        int offset = writer.startBytes();
        writer.writeRaw(content, 0, length);
        writer.finishBytes(offset);
      }
    }
    WireReader reader = new WireReader(writer.toByteArray());
    for (byte[] expected : contents) {
      assertThat(reader.readBytes()).isEqualTo(expected);
    }
    assertThat(reader.hasRemaining()).isFalse();
  }
}
