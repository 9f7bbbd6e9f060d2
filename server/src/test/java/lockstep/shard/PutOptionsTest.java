package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Puts with a delay or an ordering key. The first letter of a keyed value is its key. */
class PutOptionsTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void createChannel(Kind kind, int size) {
    producer.call(new Operation.CreateChannel(channel, new ChannelBuffer(kind, size)));
  }

  private void putWithKeys(String... values) {
    List.of(values).forEach(value -> producer.put(channel, value, 0, value.substring(0, 1)));
    fixture.settle();
  }

  private DeliveryId findDelivery(String value) {
    return worker.deliveries.get(worker.getDeliveredValues().lastIndexOf(value)).id();
  }

  private void acknowledgeValue(String value) {
    assertThat(worker.call(new Operation.Ack(findDelivery(value)))).isEqualTo(new Result.Done());
  }

  private List<String> handleValues(int count) {
    for (int index = 0; index < count; index++) {
      worker.demand(channel, 1);
      acknowledgeValue(worker.getDeliveredValues().get(index));
    }
    return worker.getDeliveredValues();
  }

  private void failOver() {
    fixture.checkReplicas();
    fixture.failOver(0);
    producer.reconnect();
    worker.reconnect();
    fixture.settle();
  }

  @Test
  void delayedValueJoinsEndOfQueueAndOfItsKey() {
    createChannel(Kind.FIXED, 8);
    fixture.advanceTime(Duration.ofSeconds(5));
    producer.put(channel, "delayed", 1000, "a");
    fixture.settle();
    failOver();
    fixture.advanceTime(Duration.ofMillis(950));
    putWithKeys("a1");
    fixture.advanceTime(Duration.ofMillis(100));
    putWithKeys("b1");
    assertThat(handleValues(3)).containsExactly("a1", "delayed", "b1");
  }

  @Test
  void delayOfParkedPutStartsWhenItIsAccepted() {
    createChannel(Kind.UNBUFFERED, 0);
    long put = producer.put(channel, "delayed", 1000, null);
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    assertThat(producer.results.get(put)).isEqualTo(new Result.Done());
    producer.call(new Operation.CloseChannel(channel));
    fixture.advanceTime(Duration.ofMillis(950));
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(handleValues(1)).containsExactly("delayed");
    assertThat(worker.call(new Operation.Poll(channel))).isEqualTo(new Result.Closed());
  }

  @Test
  void successorStartsDelayThatItsPredecessorDidNotStart() {
    createChannel(Kind.FIXED, 8);
    producer.put(channel, "delayed", 100, null);
    fixture.shards.get(0).replicate();
    failOver();
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(handleValues(1)).containsExactly("delayed");
  }

  @Test
  void valuesThatAreDueTogetherJoinInPutOrderWithinOneTick() {
    createChannel(Kind.FIXED, 1);
    List<String> values = IntStream.range(0, 3000).mapToObj(Integer::toString).toList();
    values.forEach(value -> producer.put(channel, value, 60, null));
    worker.demand(channel, values.size());
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(worker.getDeliveredValues()).isEqualTo(values);
  }

  @Test
  void keyKeepsItsOrderThroughRetriesAndFailover() {
    createChannel(Kind.FIXED, 8);
    putWithKeys("a1", "a2", "b1", "b2");
    worker.demand(channel, 10);
    worker.call(new Operation.Nack(findDelivery("a1"), true));
    worker.call(new Operation.DelayedNack(findDelivery("a1"), 100, new byte[] {1}));
    failOver();
    acknowledgeValue("b1");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.getDeliveredValues()).containsExactly("a1", "b1", "a1", "b2", "a1");
    acknowledgeValue("a1");
    assertThat(worker.getDeliveredValues()).endsWith("a2");
  }

  @Test
  void failedTakerReturnsFirstValueOfKey() {
    createChannel(Kind.FIXED, 8);
    putWithKeys("a1", "a2");
    producer.demand(channel, 2);
    Operation check = new Operation.CheckDelivery(producer.deliveries.get(0).id());
    assertThat(producer.call(check)).isEqualTo(new Result.Done());
    producer.connection.close();
    fixture.advanceTime(Duration.ofSeconds(1));
    producer.reconnect();
    assertThat(producer.call(check)).isInstanceOf(Result.Failed.class);
    assertThat(handleValues(2)).containsExactly("a1", "a2");
  }

  @Test
  void blockedValuesTakeNoRoomAndKeepTheirPosition() {
    createChannel(Kind.FIXED, 3);
    putWithKeys("a1", "a2", "a3", "a4", "b1", "a5", "c1");
    assertThat(producer.unanswered).isEmpty();
    assertThat(handleValues(7)).containsExactly("a1", "a2", "a3", "a4", "b1", "a5", "c1");
  }

  @Test
  void slidingBufferUnblocksSuccessorOfDroppedValue() {
    createChannel(Kind.SLIDING, 1);
    putWithKeys("a1", "a2", "b1", "c1", "b2");
    assertThat(handleValues(2)).containsExactly("a2", "b2");
  }

  @Test
  void deletionDiscardsWithheldValues() {
    createChannel(Kind.FIXED, 8);
    producer.put(channel, "started", 60_000, null);
    putWithKeys("a1", "a2");
    producer.put(channel, "unstarted", 60_000, null);
    assertThat(fixture.shards.get(0).getStatistics().bufferedValueCount()).isEqualTo(4);
    producer.call(new Operation.DeleteChannel(channel));
    assertThat(fixture.shards.get(0).getStatistics().bufferedValueCount()).isZero();
  }
}
