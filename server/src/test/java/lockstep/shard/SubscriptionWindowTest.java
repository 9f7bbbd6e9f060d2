package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values of a subscription that cannot be delivered now do not hold up the others. */
class SubscriptionWindowTest {
  private static final TopicLayout LAYOUT = new TopicLayout(64, 256, 1024, 8000);
  private static final TopicName TOPIC = TopicName.ofTopic("events", 1);
  private static final ObjectName TARGET = TopicName.createKeyName(TOPIC.toObjectName(), 1);

  private final ShardFixture fixture =
      new ShardFixture(1, new ShardOptions(Timeouts.DEFAULTS, 1024, LAYOUT));
  private final TestClient client = fixture.connect(0);
  private final ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);

  @BeforeEach
  void subscribe() {
    TopicSettings settings = new TopicSettings(1, 0, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
  }

  /** Delays each of the first {@code count} values that it gets, and returns all that it got. */
  private List<String> takeAfterDelayedValues(int count, String key) {
    for (int index = 0; index < count; index++) {
      client.put(TARGET, "delayed", 0, key);
    }
    client.put(TARGET, "ready", 0, "other key");
    client.demand(feed, count + 1);
    for (int round = 0, settledCount = 0; round < count + 10; round++) {
      fixture.shards.get(0).topicFiles.finishReads();
      fixture.advanceTime(Duration.ofMillis(50));
      for (; settledCount < client.deliveries.size(); settledCount++) {
        client.send(
            new Operation.DelayedNack(client.deliveries.get(settledCount).id(), 3_600_000, null));
      }
    }
    return client.getDeliveredValues();
  }

  @Test
  void readyValuePassesAFewDelayedOnes() {
    assertThat(takeAfterDelayedValues(3, null)).contains("ready");
  }

  @Test
  @ExpectedToFail(
      value = "delayed values fill the window of a subscription",
      withExceptions = AssertionError.class)
  void readyValuePassesManyDelayedOnes() {
    assertThat(takeAfterDelayedValues(100, null)).contains("ready");
  }

  @Test
  void readyValuePassesAFewBlockedOnes() {
    assertThat(takeAfterDelayedValues(3, "failing key")).contains("ready");
  }

  @Test
  @ExpectedToFail(
      value = "the values of a failing key fill the window of a subscription",
      withExceptions = AssertionError.class)
  void readyValuePassesManyBlockedOnes() {
    assertThat(takeAfterDelayedValues(100, "failing key")).contains("ready");
  }
}
