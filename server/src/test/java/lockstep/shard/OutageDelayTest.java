package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Values that a consumer postpones while shard 1 is unreachable. */
class OutageDelayTest {
  private static final Duration TWO_TICKS = Duration.ofMillis(100);

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient worker = fixture.connect(0);
  private final ObjectName channel = fixture.createName("tasks", 0);

  @BeforeEach
  void startOutage() {
    worker.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2)));
    fixture.shards.get(1).isDown = true;
  }

  @AfterEach
  void checkQuiescence() {
    if (fixture.shards.get(1).isDown) {
      fixture.failOver(1);
    }
    fixture.checkQuiescence();
  }

  private Result.Taken putAndTake(String value) {
    worker.put(channel, value);
    fixture.settle();
    return (Result.Taken) worker.call(new Operation.Poll(channel));
  }

  private void postponeValue(String value, long delayMillis) {
    assertThat(worker.call(new Operation.Postpone(putAndTake(value).delivery().id(), delayMillis)))
        .isEqualTo(new Result.Done());
  }

  @Test
  void valueIsWithheldUntilTheShardReturnsWhateverItsDelay() {
    postponeValue("short", 500);
    postponeValue("long", 20_000);
    worker.demand(channel, 3);
    worker.put(channel, "new");
    fixture.advanceTime(Duration.ofSeconds(10));
    fixture.checkReplicas();
    assertThat(worker.getDeliveredValues()).containsExactly("new");

    fixture.failOver(1);
    fixture.advanceTime(TWO_TICKS);
    assertThat(worker.getDeliveredValues()).containsExactly("new", "short", "long");
    assertThat(worker.deliveries).allMatch(delivery -> delivery.deliveryCount() == 1);
  }

  @Test
  void retryDelayOutlastsTheOutage() {
    worker.call(new Operation.DelayedNack(putAndTake("failed").delivery().id(), 3000));
    postponeValue("postponed", 500);
    worker.demand(channel, 2);
    fixture.failOver(1);
    fixture.advanceTime(Duration.ofMillis(2950));
    assertThat(worker.getDeliveredValues()).containsExactly("postponed");
    fixture.advanceTime(TWO_TICKS);
    assertThat(worker.getDeliveredValues()).containsExactly("postponed", "failed");
  }

  @Test
  void returnOfOneOfTwoShardsResumesOnlyTheEarlierValues() {
    fixture.shards.get(2).isDown = true;
    postponeValue("earlier", 500);
    fixture.failOver(2);
    fixture.advanceTime(TWO_TICKS);
    assertThat(worker.call(new Operation.Poll(channel))).isInstanceOf(Result.Taken.class);

    fixture.advanceTime(TWO_TICKS);
    postponeValue("later", 500);
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(worker.deliveries).isEmpty();
  }

  @Test
  void eachValueIsRetriedAfterThirtySeconds() {
    postponeValue("first", 500);
    fixture.advanceTime(Duration.ofSeconds(10));
    postponeValue("second", 500);
    worker.demand(channel, 2);
    fixture.advanceTime(Duration.ofMillis(19_900));
    assertThat(worker.deliveries).isEmpty();
    fixture.advanceTime(Duration.ofMillis(200));
    assertThat(worker.getDeliveredValues()).containsExactly("first");
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(worker.getDeliveredValues()).containsExactly("first", "second");
  }

  @Test
  void leaderThatStartsAfterTheOutageResumesTheValue() {
    postponeValue("task", 20_000);
    worker.demand(channel, 1);
    fixture.settle();
    fixture.failOver(1);
    fixture.failOver(0);
    worker.reconnect();
    fixture.advanceTime(TWO_TICKS);
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void closedChannelKeepsItsSuspendedValue() {
    postponeValue("task", 500);
    worker.call(new Operation.CloseChannel(channel));
    worker.demand(channel, 1);
    fixture.advanceTime(Duration.ofSeconds(2));
    fixture.failOver(1);
    fixture.advanceTime(TWO_TICKS);
    assertThat(worker.getDeliveredValues()).containsExactly("task");
  }

  @Test
  void deletionDiscardsASuspendedValue() {
    postponeValue("task", 500);
    worker.call(new Operation.DeleteChannel(channel));
    worker.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 2)));
    worker.demand(channel, 1);
    fixture.failOver(1);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.deliveries).isEmpty();
  }
}
