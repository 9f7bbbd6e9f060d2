package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Taker timeouts in combination with the failure timeout, which sets the interval of ticks. */
class TakerTimeoutTest {
  private ShardFixture fixture;
  private TestClient holder;
  private TestClient successor;

  private void holdValue(long failureMillis, long takerMillis) {
    ShardOptions defaults = ShardOptions.DEFAULTS;
    fixture =
        new ShardFixture(
            1,
            new ShardOptions(
                defaults.sessionTimeout(),
                Duration.ofMillis(takerMillis),
                defaults.reconnectTimeout(),
                Duration.ofMillis(failureMillis)));
    holder = fixture.connect(0);
    successor = fixture.connect(0);
    ObjectName channel = fixture.createName("tasks", 0);
    holder.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    holder.put(channel, "task");
    holder.demand(channel, 1);
    successor.demand(channel, 1);
    fixture.settle();
    assertThat(holder.getDeliveredValues()).containsExactly("task");
  }

  @ParameterizedTest
  @CsvSource({"50,5000", "250,5000", "6000,5000", "25000,5000", "60000,30000"})
  void redeliversValueOfSilentTaker(long failureMillis, long takerMillis) {
    holdValue(failureMillis, takerMillis);
    holder.connection.freeze();
    fixture.advanceTime(Duration.ofMillis(takerMillis));
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(2 * failureMillis / 5));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void redeliversValueOfDisconnectedTakerDespiteLongTicks() {
    holdValue(6000, 5000);
    holder.connection.close();
    fixture.advanceTime(Duration.ofMillis(1200));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void keepsTakerBetweenTwoHeartbeats() {
    holdValue(250, 500);
    holder.connection.freeze();
    fixture.advanceTime(Duration.ofMillis(1100));
    assertThat(successor.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(successor.getDeliveredValues()).containsExactly("task");
  }
}
