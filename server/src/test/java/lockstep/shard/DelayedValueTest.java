package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values that a taker gives back with a delay. */
class DelayedValueTest {
  private static final Result DONE = new Result.Done();

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @BeforeEach
  void createChannel() {
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2)));
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /**
   * Puts and takes {@code value}, and gives it back. It leaves no trace in the worker's deliveries.
   */
  private void delayValue(String value, long delayMillis) {
    producer.put(channel, value);
    fixture.settle();
    Result.Taken taken = (Result.Taken) worker.call(new Operation.Poll(channel));
    assertThat(worker.call(new Operation.DelayedNack(taken.delivery().id(), delayMillis)))
        .isEqualTo(DONE);
  }

  private void failOver() {
    fixture.failOver(0);
    producer.reconnect();
    worker.reconnect();
    fixture.settle();
  }

  @Test
  void deliversInOrderOfDueTimeAndNeverEarly() {
    // The clock was last logged long before the delays start.
    fixture.advanceTime(Duration.ofSeconds(10));
    delayValue("late", 2000);
    delayValue("early", 1000);
    worker.demand(channel, 3);
    producer.put(channel, "new");
    fixture.advanceTime(Duration.ofMillis(950));
    assertThat(worker.getDeliveredValues()).containsExactly("new");
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(worker.getDeliveredValues()).containsExactly("new", "early");
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.getDeliveredValues()).containsExactly("new", "early", "late");
    assertThat(worker.deliveries.get(2).deliveryCount()).isEqualTo(2);
  }

  @Test
  void shortDelaysDoNotWaitForATick() {
    delayValue("late", 30);
    delayValue("early", 10);
    worker.demand(channel, 2);
    advanceWithoutTick(9);
    assertThat(worker.getDeliveredValues()).isEmpty();
    advanceWithoutTick(3);
    assertThat(worker.getDeliveredValues()).containsExactly("early");
    advanceWithoutTick(17);
    assertThat(worker.getDeliveredValues()).containsExactly("early");
    advanceWithoutTick(3);
    assertThat(worker.getDeliveredValues()).containsExactly("early", "late");
  }

  private void advanceWithoutTick(long millis) {
    fixture.nowNanos += Duration.ofMillis(millis).toNanos();
    fixture.shards.get(0).releaseDueTasks();
    fixture.settle();
  }

  @Test
  void postponedValueKeepsItsDeliveryCount() {
    producer.put(channel, "task");
    fixture.advanceTime(Duration.ofSeconds(10));
    Result.Taken taken = (Result.Taken) worker.call(new Operation.Poll(channel));
    assertThat(worker.call(new Operation.Postpone(taken.delivery().id(), 1000))).isEqualTo(DONE);
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofMillis(950));
    assertThat(worker.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(worker.deliveries.get(0).deliveryCount()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(longs = {-3600, 0, 3600})
  void keepsDelayOnLeaderWithAnotherClock(long offsetSeconds) {
    delayValue("task", 10_000);
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(6));
    fixture.checkReplicas();
    fixture.nowNanos += Duration.ofSeconds(offsetSeconds).toNanos();
    failOver();
    fixture.advanceTime(Duration.ofMillis(3950));
    assertThat(worker.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(1100));
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void endsDelayWhileLeaderKeepsChanging() {
    delayValue("task", 2000);
    worker.demand(channel, 1);
    for (int term = 0; term < 12; term++) {
      failOver();
      fixture.advanceTime(Duration.ofMillis(300));
    }
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void delayOutlastsItsTakerAndKeepsClosedChannelFromEnding() {
    delayValue("task", 3000);
    worker.connection.close();
    producer.call(new Operation.CloseChannel(channel));
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(producer.call(new Operation.Poll(channel))).isEqualTo(new Result.WouldBlock());
    long await = producer.send(new Operation.AwaitNotice(channel));
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(producer.results.get(await)).isInstanceOf(Result.Notified.class);
    Result.Taken taken = (Result.Taken) producer.call(new Operation.Poll(channel));
    producer.call(new Operation.Ack(taken.delivery().id()));
    assertThat(producer.call(new Operation.Poll(channel))).isEqualTo(new Result.Closed());
  }

  @Test
  void dueValuesTakeNoRoomAndAlternateWithNewOnes() {
    List.of("d1", "d2", "d3", "d4").forEach(value -> delayValue(value, 100));
    fixture.advanceTime(Duration.ofSeconds(1));
    List<Long> puts = List.of(producer.put(channel, "n1"), producer.put(channel, "n2"));
    fixture.settle();
    assertThat(puts).allMatch(put -> DONE.equals(producer.results.get(put)));
    worker.demand(channel, 6);
    fixture.settle();
    assertThat(worker.getDeliveredValues()).containsExactly("n1", "d1", "n2", "d2", "d3", "d4");
  }

  @Test
  void deletionDiscardsDelayedValues() {
    delayValue("task", 60_000);
    assertThat(fixture.shards.get(0).getStatistics().bufferedValueCount()).isEqualTo(1);
    producer.call(new Operation.DeleteChannel(channel));
    assertThat(fixture.shards.get(0).getStatistics().bufferedValueCount()).isZero();
  }

  @Test
  void refusesDelayOutOfRange() {
    DeliveryId id = new DeliveryId(channel, 1, 1);
    for (long delayMillis : new long[] {-1, Duration.ofDays(366).toMillis(), Long.MAX_VALUE}) {
      assertThatThrownBy(() -> new Operation.DelayedNack(id, delayMillis))
          .hasMessageContaining("a delay must be from 0 to 365 days");
    }
  }
}
