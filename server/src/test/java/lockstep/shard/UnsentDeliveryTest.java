package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which deliveries of a failed taker count as attempts. The taker has received the first value. */
class UnsentDeliveryTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient survivor = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  @BeforeEach
  void deliverFirstValue() {
    survivor.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 8)));
    worker.demand(channel, 8);
    putValue();
  }

  private void putValue() {
    survivor.put(channel, "task");
    fixture.settle();
  }

  private List<Integer> listCountsAfterExpiry() {
    fixture.advanceTime(Duration.ofSeconds(10));
    survivor.demand(channel, 8);
    fixture.settle();
    fixture.checkReplicas();
    return survivor.deliveries.stream().map(DeliveredValue::deliveryCount).toList();
  }

  @Test
  void deliveryAfterTheConnectionClosedIsNoAttempt() {
    worker.connection.close();
    putValue();
    assertThat(listCountsAfterExpiry()).containsExactly(2, 1);
  }

  @Test
  void deliveryThatWasSentAfterAReconnectionIsAnAttempt() {
    worker.connection.close();
    putValue();
    worker.reconnect();
    fixture.settle();
    worker.connection.close();
    putValue();
    assertThat(listCountsAfterExpiry()).containsExactly(2, 2, 1);
  }

  @Test
  @ExpectedToFail(
      value = "a value that is sent to a frozen or cut-off worker loses an attempt with no run",
      withExceptions = AssertionError.class)
  void deliveryToASilentTakerIsNoAttempt() {
    worker.connection.freeze();
    worker.connection.losesOutput = true;
    putValue();
    assertThat(listCountsAfterExpiry()).containsExactly(2, 1);
  }
}
