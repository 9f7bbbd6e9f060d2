package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ChannelBuffer.Kind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Readings of the clock that start or end the delays of puts. */
class DuePutTest {
  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient producer = fixture.connect(0);
  private final TestClient worker = fixture.connect(0);

  private ObjectName createChannel(String prefix, Kind kind, int size) {
    ObjectName name = fixture.createName(prefix, 0);
    producer.call(new Operation.CreateChannel(name, new ChannelBuffer(kind, size)));
    return name;
  }

  /** Leaves the worker waiting for a value that it gave back with {@code delayMillis}. */
  private void startRetry(ObjectName channel, long delayMillis) {
    producer.put(channel, "retry");
    worker.demand(channel, 2);
    worker.call(new Operation.DelayedNack(worker.deliveries.get(0).id(), delayMillis));
  }

  @Test
  void snapshotBetweenTwoBatchesOfDuePutsReplaysToTheSameState() {
    ObjectName burst = createChannel("burst", Kind.FIXED, 1);
    IntStream.range(0, 3000).forEach(index -> producer.put(burst, "value", 60, null));
    startRetry(createChannel("retries", Kind.FIXED, 1), 70);
    fixture.advanceTime(Duration.ofMillis(50));
    fixture.runTick();
    // The follower continues from a snapshot, after the first batch.
    fixture.checkReplicas();
    fixture.settle();
    assertThat(worker.getDeliveredValues()).containsExactly("retry", "retry");
    fixture.checkReplicas();
  }

  @Test
  void deliversRetryThatIsDueWhenTheDelayOfAPutStarts() {
    ObjectName channel = createChannel("tasks", Kind.FIXED, 8);
    startRetry(channel, 10);
    fixture.nowNanos += Duration.ofMillis(20).toNanos();
    producer.put(channel, "later", 3_600_000, null);
    fixture.advanceTime(Duration.ofMillis(50));
    assertThat(worker.getDeliveredValues()).containsExactly("retry", "retry");
    fixture.checkReplicas();
  }

  @ParameterizedTest
  @EnumSource(names = {"DROPPING", "SLIDING"})
  void dropsNoDuePutWhileATakerWaits(Kind kind) {
    ObjectName channel = createChannel("tasks", kind, 2);
    List<String> values = IntStream.range(0, 20).mapToObj(Integer::toString).toList();
    worker.demand(channel, values.size());
    values.forEach(value -> producer.put(channel, value, 60, null));
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(worker.getDeliveredValues()).isEqualTo(values);
    fixture.checkReplicas();
  }

  @Test
  void putsWithOrderingKeysTakeNoMoreHeapWhenTheyBecomeDue() {
    ObjectName channel = createChannel("reminders", Kind.FIXED, 1000);
    IntStream.range(0, 100).forEach(index -> producer.put(channel, "value", 1000, "key " + index));
    fixture.checkReplicas();
    long admittedBytes = fixture.shards.get(0).getStatistics().estimateHeapBytes();
    fixture.advanceTime(Duration.ofMillis(500));
    fixture.checkReplicas();
    fixture.advanceTime(Duration.ofSeconds(1));

    assertThat(fixture.shards.get(0).getStatistics().estimateHeapBytes()).isEqualTo(admittedBytes);
    worker.demand(channel, 100);
    assertThat(worker.deliveries).hasSize(100);
    fixture.checkReplicas();
  }
}
