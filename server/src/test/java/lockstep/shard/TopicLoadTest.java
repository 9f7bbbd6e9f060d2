package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.access.AccessPolicy;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Loads that a topic with the default layout must take. */
class TopicLoadTest {
  private static final TopicName TOPIC = TopicName.ofTopic("team/events", 1);
  private static final int SHARD = new ShardMap(2).getOwner(TOPIC.listPartitions().get(0));
  private static final int TRANSACTION_COUNT = 100;

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(SHARD);

  @BeforeEach
  void createTopic() {
    TopicSettings settings =
        new TopicSettings(1, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
  }

  private static ObjectName createTarget(long keyHash) {
    return TopicName.createKeyName(TOPIC.toObjectName(), keyHash);
  }

  /** The consumer acknowledges each value after it has got the next. */
  private long countRefusedPuts(long quotaBytes) {
    fixture.shards.get(0).leader.changePolicy(AccessPolicy.EMPTY.withQuota("team/", quotaBytes));
    ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);
    client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
    client.demand(feed, 200);
    for (int index = 0, settledCount = 0; index < 200; index++) {
      client.put(createTarget(index), "x".repeat(1000), 0, null);
      fixture.advanceTime(Duration.ofMillis(100));
      for (; settledCount < client.deliveries.size() - 1; settledCount++) {
        client.send(new Operation.Ack(client.deliveries.get(settledCount).id()));
      }
    }
    return client.results.values().stream().filter(Result.Failed.class::isInstance).count();
  }

  @Test
  void putsPassALargeQuota() {
    assertThat(countRefusedPuts(10_000_000)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "acknowledged values fill a small quota, because only whole segments are deleted",
      withExceptions = AssertionError.class)
  void putsPassASmallQuotaWhileTheConsumerKeepsUp() {
    assertThat(countRefusedPuts(100_000)).isZero();
  }

  private int countCommitRounds(boolean derivesKey) {
    ObjectName counter = fixture.createName("counter", 1 - SHARD);
    TestClient publisher = fixture.connect(1 - SHARD);
    for (int index = 0; index < TRANSACTION_COUNT; index++) {
      int givenKey = index;
      publisher.transact(
          List.of(counter),
          run -> {
            int version = run.append(counter, "a").length();
            return "" + run.put(createTarget(derivesKey ? version : givenKey), "event");
          });
    }
    int roundCount = 0;
    for (; !publisher.unanswered.isEmpty() && roundCount < 10_000; roundCount++) {
      while (!fixture.messagesInFlight.isEmpty()) {
        fixture.deliverMessage(fixture.messagesInFlight.removeFirst());
      }
      fixture.shards.forEach(TestShard::commit);
    }
    return roundCount;
  }

  @Test
  void transactionsWithGivenKeysShareTheirCommits() {
    assertThat(countCommitRounds(false)).isLessThan(TRANSACTION_COUNT / 2);
  }

  @Test
  @ExpectedToFail(
      value =
          "each transaction discovers another key of the topic after the previous one has committed",
      withExceptions = AssertionError.class)
  void transactionsWithKeysFromABusyValueShareTheirCommits() {
    assertThat(countCommitRounds(true)).isLessThan(TRANSACTION_COUNT / 2);
  }
}
