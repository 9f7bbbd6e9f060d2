package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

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
  @ExpectedToFail(
      value = "the value of an alts! or poll! that timed out is delivered after later values",
      withExceptions = AssertionError.class)
  void pollThatTimesOutKeepsTheOrder() {
    createChannel(ChannelBuffer.Kind.FIXED, 2);
    putValue("first");
    putValue("second");
    Result.Taken late = (Result.Taken) producer.call(new Operation.Poll(channel));
    worker.demand(channel, 2);
    producer.call(new Operation.Nack(late.delivery().id(), /* isFailure= */ false));
    assertThat(worker.getDeliveredValues()).containsExactly("first", "second");
  }

  @Test
  @ExpectedToFail(
      value = "poll! returns nil just after a take has made room for a waiting alts! put",
      withExceptions = AssertionError.class)
  void pollAfterATakeFindsAWaitingAltsPut() {
    createChannel(ChannelBuffer.Kind.FIXED, 1);
    putValue("first");
    long reservation = parkAltsPut();
    worker.call(new Operation.Poll(channel));
    worker.call(new Operation.Poll(channel));
    producer.call(new Operation.PutReserved(channel, reservation, "second".getBytes(UTF_8)));
    assertThat(worker.results.get(worker.lastSequence)).isInstanceOf(Result.Taken.class);
  }

  @Test
  @ExpectedToFail(
      value = "a later put overtakes a waiting alts! put if two takes arrive within a round trip",
      withExceptions = AssertionError.class)
  void laterPutFollowsAWaitingAltsPut() {
    createChannel(ChannelBuffer.Kind.UNBUFFERED, 0);
    long reservation = parkAltsPut();
    putValue("second");
    worker.demand(channel, 2);
    producer.call(new Operation.PutReserved(channel, reservation, "first".getBytes(UTF_8)));
    assertThat(worker.getDeliveredValues()).containsExactly("first", "second");
  }
}
