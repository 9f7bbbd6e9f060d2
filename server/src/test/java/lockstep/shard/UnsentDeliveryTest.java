package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which deliveries of a failed taker count as attempts. The taker has started the first value. */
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
    startAttempt(worker, worker.deliveries.get(0));
  }

  private void putValue() {
    survivor.put(channel, "task");
    fixture.settle();
  }

  private void redeliverValues() {
    fixture.checkReplicas();
    fixture.advanceTime(Duration.ofSeconds(10));
    survivor.demand(channel, 8);
    fixture.settle();
    fixture.checkReplicas();
  }

  private static int startAttempt(TestClient client, DeliveredValue delivery) {
    Result result = client.call(new Operation.StartAttempt(delivery.id()));
    return ((Result.AttemptStarted) result).attemptNumber();
  }

  private List<Integer> listAttemptNumbers() {
    return survivor.deliveries.stream().map(value -> startAttempt(survivor, value)).toList();
  }

  @Test
  void deliveryAfterTheConnectionClosedIsNoAttempt() {
    worker.connection.close();
    putValue();
    redeliverValues();
    assertThat(listAttemptNumbers()).containsExactly(2, 1);
    assertThat(survivor.deliveries).map(DeliveredValue::deliveryCount).containsExactly(2, 2);
  }

  @Test
  void deliveryToASilentTakerIsNoAttempt() {
    worker.connection.freeze();
    worker.connection.losesOutput = true;
    putValue();
    redeliverValues();
    assertThat(listAttemptNumbers()).containsExactly(2, 1);
    assertThat(survivor.deliveries).map(DeliveredValue::deliveryCount).containsExactly(2, 2);
  }

  @Test
  void attemptThatStartedAfterAReconnectionCounts() {
    worker.connection.close();
    putValue();
    worker.reconnect();
    fixture.settle();
    startAttempt(worker, worker.deliveries.get(1));
    worker.connection.close();
    putValue();
    redeliverValues();
    assertThat(listAttemptNumbers()).containsExactly(2, 2, 1);
  }

  @Test
  void unseenValueIsNoAttemptButARedelivery() {
    putValue();
    worker.call(new Operation.CancelDemand(channel));
    worker.deliveries.forEach(value -> worker.call(new Operation.Nack(value.id(), false)));
    redeliverValues();
    assertThat(listAttemptNumbers()).containsExactly(1, 1);
    assertThat(survivor.deliveries).map(DeliveredValue::deliveryCount).containsExactly(2, 2);
  }

  @Test
  void revokedDeliveryStartsNoAttempt() {
    worker.connection.close();
    redeliverValues();
    worker.reconnect();
    assertThat(worker.call(new Operation.StartAttempt(worker.deliveries.get(0).id())))
        .isInstanceOf(Result.Failed.class);
  }
}
