package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A quota evicts the values of topics only by its measured usage. */
class QuotaEvictionTest {
  private static final String PREFIX = "team/";
  private static final long QUOTA_BYTES = 100_000;

  /** With its header, a value takes about 1% of the quota. */
  private static final String VALUE = "x".repeat(980);

  private final ShardFixture fixture =
      new ShardFixture(
          3, new ShardOptions(Timeouts.DEFAULTS, 1024, new TopicLayout(64, 1024, 2048, 8192)));

  /** A topic with one partition, on {@code shard}. */
  private final class Topic {
    final TopicName name;
    final TestClient client;

    Topic(int shard) {
      name =
          IntStream.iterate(0, suffix -> suffix + 1)
              .mapToObj(suffix -> TopicName.ofTopic(PREFIX + suffix, 1))
              .filter(topic -> new ShardMap(3).getOwner(topic.listPartitions().get(0)) == shard)
              .findFirst()
              .orElseThrow();
      client = fixture.connect(shard);
      TopicSettings settings =
          new TopicSettings(
              1, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
      client.call(
          new Operation.UseTopic(
              name.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    }

    @Nullable Result putValue() {
      long put = client.put(TopicName.createKeyName(name.toObjectName(), 1), VALUE, 0, null);
      fixture.advanceTime(Duration.ofMillis(100));
      return client.results.get(put);
    }

    void putValues(int count) {
      for (int index = 0; index < count; index++) {
        assertThat(putValue()).isEqualTo(new Result.Done());
      }
    }

    ObjectName subscribe(String subscription, long startMillis) {
      ObjectName feed = name.toSubscription(subscription).listFeeds().get(0);
      client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(startMillis)));
      return feed;
    }

    int countValues() {
      fixture.advanceTime(Duration.ofSeconds(2));
      ObjectName feed = subscribe("counter", TopicRequest.EARLIEST);
      return ((Result.Statistics) client.call(new Operation.GetStatistics(feed)))
          .statistics()
          .bufferedCount();
    }
  }

  @BeforeEach
  void setQuota() {
    fixture.shards.get(0).leader.changePolicy(AccessPolicy.EMPTY.withQuota(PREFIX, QUOTA_BYTES));
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  @Test
  void onlyTheOldestValuesOfAllShardsGoAndOnlyTheExcess() {
    Topic bulk = new Topic(1);
    Topic audit = new Topic(2);
    fixture.connect(0).append("x".repeat(10_000), fixture.createName(PREFIX + "atom", 0));
    bulk.putValues(60);
    audit.putValues(5);
    bulk.putValues(40);

    assertThat(audit.countValues()).isEqualTo(5);
    assertThat(bulk.countValues()).isBetween(68, 73);
  }

  @Test
  void trafficThroughAnEmptyChannelEvictsNothing() {
    Topic topic = new Topic(1);
    topic.putValues(70);
    ObjectName jobs = fixture.createName(PREFIX + "jobs", 1);
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);
    topic.client.call(new Operation.CreateChannel(jobs, buffer));
    // So many channels make the shard measure only once in several ticks.
    for (int batch = 0; batch < 40; batch++) {
      TestClient creator = fixture.connect(1);
      for (int index = 0; index < 500; index++) {
        ObjectName name = fixture.createName("idle" + batch + "-" + index, 1);
        assertThat(creator.call(new Operation.CreateChannel(name, buffer))).isNotNull();
      }
    }
    for (int tick = 0; tick < 40; tick++) {
      topic.client.put(jobs, "x".repeat(4000));
      fixture.settle();
      if (topic.client.call(new Operation.Poll(jobs)) instanceof Result.Taken taken) {
        topic.client.call(new Operation.Ack(taken.delivery().id()));
      }
      fixture.advanceTime(Duration.ofMillis(50));
    }

    assertThat(topic.countValues()).isEqualTo(70);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void putsContinueBesideALostShard(int lostShard) {
    Topic topic = createTopicBesideLostShard(lostShard);
    topic.putValues(150);

    assertThat(topic.countValues()).isBetween(83, 88);
  }

  @Test
  void unacknowledgedValuesGetNoCreditBesideALostShard() {
    Topic topic = createTopicBesideLostShard(2);
    topic.putValues(10);
    topic.subscribe("stopped", TopicRequest.LATEST);
    int acceptedCount = 0;
    while (acceptedCount < 100 && topic.putValue() instanceof Result.Done) {
      acceptedCount++;
    }

    assertThat(acceptedCount).isBetween(65, 71);
  }

  /** {@code lostShard} has 30% of the quota. */
  private Topic createTopicBesideLostShard(int lostShard) {
    new Topic(lostShard).putValues(30);
    Topic topic = new Topic(1);
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.shards.get(lostShard).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(10));
    return topic;
  }

  @Test
  void outdatedSumsEvictNothingWhileShardZeroIsDown() {
    Topic topic = new Topic(1);
    TestClient writer = fixture.connect(2);
    ObjectName large = fixture.createName(PREFIX + "large", 2);
    writer.append("x".repeat(90_000), large);
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.shards.get(0).isDown = true;
    writer.transact(List.of(large), run -> run.delete(large).substring(0, 1));
    fixture.advanceTime(Duration.ofSeconds(1));
    topic.putValues(5);

    assertThat(topic.countValues()).isEqualTo(5);
  }
}
