package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.memory.ResourcePressure;
import lockstep.memory.TopicPressure;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.access.AccessPolicy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A quota, a shortage or the budget of topics refuses no request that adds nothing, or drains. */
class DrainingAtALimitTest {
  private static final String VALUE = "x".repeat(5000);

  private final ShardFixture fixture = new ShardFixture(1);
  private final TestClient client = fixture.connect(0);
  private final ObjectName tasks = ObjectName.of("team/tasks");
  private final ObjectName results = ObjectName.of("team/results");

  @BeforeEach
  void holdTask() {
    for (ObjectName channel : List.of(tasks, results)) {
      client.call(
          new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    }
    client.put(tasks, VALUE);
    client.demand(tasks, 1);
    assertThat(client.deliveries).hasSize(1);
  }

  private void setQuota(long byteCount) {
    fixture.shards.get(0).leader.changePolicy(AccessPolicy.EMPTY.withQuota("team/", byteCount));
    fixture.advanceTime(Duration.ofMillis(500));
  }

  private void startShortage() {
    fixture.pressures.put(
        0, new ResourcePressure(1, ResourcePressure.Resource.HEAP, /* isCritical= */ false));
  }

  private Result awaitResult(long sequence) {
    fixture.settle();
    return client.results.get(sequence);
  }

  private Result forwardTask() {
    client.demand(results, 1);
    return awaitResult(client.put(results, VALUE));
  }

  @Test
  void handlerForwardsItsTaskInAShortage() {
    startShortage();
    assertThat(forwardTask()).isEqualTo(new Result.Done());
  }

  @Test
  @ExpectedToFail(
      value = "a quota refuses a put on an empty channel that has a taker",
      withExceptions = AssertionError.class)
  void handlerForwardsItsTaskAtAQuota() {
    setQuota(100);
    assertThat(forwardTask()).isEqualTo(new Result.Done());
  }

  private Result putOnClosedChannel() {
    client.call(new Operation.CloseChannel(results));
    return awaitResult(client.put(results, VALUE));
  }

  @Test
  void putOnAClosedChannelEndsAtAQuota() {
    setQuota(100);
    assertThat(putOnClosedChannel()).isEqualTo(new Result.Closed());
  }

  @Test
  @ExpectedToFail(
      value = "a shortage refuses the put, which its client then repeats",
      withExceptions = AssertionError.class)
  void putOnAClosedChannelEndsInAShortage() {
    startShortage();
    assertThat(putOnClosedChannel()).isEqualTo(new Result.Closed());
  }

  private Result putInReservedRoom(long quotaBytes) {
    setQuota(quotaBytes);
    long reservation = client.send(new Operation.Reserve(results, /* canPark= */ false));
    return client.call(new Operation.PutAll(results, List.of(VALUE.getBytes(UTF_8)), reservation));
  }

  @Test
  void transducedValueUsesItsReservationBelowAQuota() {
    assertThat(putInReservedRoom(100_000)).isNotInstanceOf(Result.Failed.class);
  }

  @Test
  @ExpectedToFail(
      value = "a quota admits the reservation and refuses its value, so offer! waits",
      withExceptions = AssertionError.class)
  void transducedValueUsesItsReservationAtAQuota() {
    assertThat(putInReservedRoom(8000)).isNotInstanceOf(Result.Failed.class);
  }

  private Result replaceSlidingValue(long quotaBytes) {
    ObjectName latest = ObjectName.of("team/latest");
    client.call(
        new Operation.CreateChannel(latest, new ChannelBuffer(ChannelBuffer.Kind.SLIDING, 1)));
    client.put(latest, VALUE);
    setQuota(quotaBytes);
    return awaitResult(
        client.transact(List.of(), List.of(), List.of(latest), run -> "" + run.put(latest, VALUE)));
  }

  @Test
  void transactionReplacesASlidingValueBelowAQuota() {
    assertThat(replaceSlidingValue(100_000)).isInstanceOf(Result.Returned.class);
  }

  @Test
  @ExpectedToFail(
      value = "a quota does not deduct the value that a transaction's put drops",
      withExceptions = AssertionError.class)
  void transactionReplacesASlidingValueAtAQuota() {
    assertThat(replaceSlidingValue(100)).isInstanceOf(Result.Returned.class);
  }

  private Result acknowledgeAndPublish(boolean isBudgetFull) {
    TopicName topic = TopicName.ofTopic("events", 1);
    ObjectName target = TopicName.createKeyName(topic.toObjectName(), 1);
    ObjectName feed = topic.toSubscription("reader").listFeeds().get(0);
    TopicSettings settings = new TopicSettings(1, 0, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            topic.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
    client.put(target, VALUE, 0, "key");
    client.demand(feed, 1);
    fixture.shards.get(0).topicFiles.pressure = new TopicPressure(1, isBudgetFull, null);
    return awaitResult(
        client.transact(
            List.of(),
            List.of(client.deliveries.get(1).id()),
            List.of(target),
            run -> {
              run.acknowledge(0);
              return "" + run.put(target, "small");
            }));
  }

  @Test
  void consumerPublishesBelowTheBudgetOfTopics() {
    assertThat(acknowledgeAndPublish(false)).isInstanceOf(Result.Returned.class);
  }

  @Test
  @ExpectedToFail(
      value = "a full budget refuses a transaction that acknowledges more than it publishes",
      withExceptions = AssertionError.class)
  void consumerPublishesAtTheBudgetOfTopics() {
    assertThat(acknowledgeAndPublish(true)).isInstanceOf(Result.Returned.class);
  }
}
