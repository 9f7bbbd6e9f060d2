package lockstep.benchmark.floor;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class MessageTest {
  @Test
  void messageIsDecodedOnlyWhenComplete() throws IOException {
    SplittableRandom random = new SplittableRandom(1);
    for (int trial = 0; trial < 1000; trial++) {
      Message message =
          new Message(
              MessageType.values()[random.nextInt(MessageType.values().length)],
              random.nextInt(Message.TO_CLIENT, FloorServer.MAX_SERVER_COUNT),
              random.nextInt(),
              random.nextLong(),
              random.nextInt(1000));
      ByteBuffer buffer = ByteBuffer.allocate(message.getSize());
      message.encode(buffer);

      assertThat(Message.decode(buffer.flip().limit(random.nextInt(message.getSize())))).isNull();
      assertThat(Message.decode(buffer.limit(message.getSize()))).isEqualTo(message);
      assertThat(buffer.remaining()).isZero();
    }
  }

  @Test
  void invalidSizeIsRefused() {
    assertThatThrownBy(() -> Message.decode(ByteBuffer.allocate(64)))
        .hasMessageContaining("size 0");
  }
}
