package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class PreambleHandlerTest {
  private static final long NO_SCHEDULED_TASK = -1;

  private final EmbeddedChannel channel =
      new EmbeddedChannel(new PreambleHandler(false, (accepted, preamble, remainder) -> {}));

  @Test
  void closesAChannelWithoutAPreamble() {
    channel.advanceTimeBy(11, TimeUnit.SECONDS);
    channel.runScheduledPendingTasks();
    assertThat(channel.isOpen()).isFalse();
  }

  @Test
  void leavesNoTimerThatReferencesTheChannel() {
    assertThat(channel.runScheduledPendingTasks()).isPositive();
    channel.writeInbound(new Preamble(false, 1).encode());
    assertThat(channel.runScheduledPendingTasks()).isEqualTo(NO_SCHEDULED_TASK);
  }
}
