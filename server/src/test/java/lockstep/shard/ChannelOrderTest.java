package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.Test;

/** Requests that arrive between the two steps of a poll that timed out, or of an alts! put. */
class ChannelOrderTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = ObjectName.of("tasks");

  private void createChannel(ChannelBuffer.Kind kind, int size) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private void putValue(String value) {
    producer.call(new Operation.Put(channel, value.getBytes(UTF_8)));
  }

  private long parkAltsPut() {
    producer.call(new Operation.Reserve(channel, true));
    return producer.lastSequence;
  }

  @Test
  void valueOfAPollThatTimedOutFollowsLaterOnesAsARedelivery() {
    createChannel(ChannelBuffer.Kind.FIXED, 2);
    putValue("first");
    putValue("second");
    Result.Taken late = (Result.Taken) producer.call(new Operation.Poll(channel));
    worker.demand(channel, 1);
    producer.call(new Operation.Nack(late.delivery().id(), /* isFailure= */ false));
    assertThat(worker.getDeliveredValues()).containsExactly("second");
    Result.Taken redelivered = (Result.Taken) worker.call(new Operation.Poll(channel));
    assertThat(redelivered.delivery().value()).asString(UTF_8).isEqualTo("first");
    assertThat(redelivered.delivery().deliveryCount()).isEqualTo(2);
  }

  @Test
  void waitingAltsPutKeepsItsRoomAndIsVisibleOnceItsValueArrives() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    putValue("first");
    long reservation = parkAltsPut();
    worker.call(new Operation.Poll(channel));
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    assertThat(worker.call(new Operation.Offer(channel, new byte[1])))
        .isEqualTo(new Result.WouldBlock());
    producer.call(new Operation.PutReserved(channel, reservation, "second".getBytes(UTF_8)));
    worker.demand(channel, 1);
    assertThat(worker.getDeliveredValues()).containsExactly("second");
  }

  @Test
  void laterPutThatAlsoGetsRoomPrecedesTheValueOfAnAltsPut() {
    createChannel(ChannelBuffer.Kind.FIXED, 2);
    putValue("first");
    putValue("second");
    long reservation = parkAltsPut();
    putValue("later");
    worker.demand(channel, 4);
    producer.call(new Operation.PutReserved(channel, reservation, "alts".getBytes(UTF_8)));
    assertThat(worker.getDeliveredValues()).containsExactly("first", "second", "later", "alts");
  }
}
