package lockstep.shard;

import static java.util.Objects.requireNonNull;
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
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The age of a subscription's value counts from its put, also once it is in the window. */
class BacklogAgeTest {
  private static final TopicName TOPIC = TopicName.ofTopic("events", 1);
  private static final int SHARD = new ShardMap(2).getOwner(TOPIC.listPartitions().get(0));

  private final ShardFixture fixture =
      new ShardFixture(
          2, new ShardOptions(Timeouts.DEFAULTS, 1024, new TopicLayout(64, 256, 1024, 1 << 20)));
  private final TestClient client = fixture.connect(SHARD);
  private final ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private void raiseVersion(int version) {
    fixture.clusterVersion = version;
    fixture.advanceTime(Duration.ofMillis(200));
  }

  /** Puts {@code count} values 60 s ago and as many 20 s ago, and loads them into the window. */
  private void createBacklog(int version, int count) {
    TopicSettings settings =
        new TopicSettings(1, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
    raiseVersion(version);
    putValues(count);
    fixture.advanceTime(Duration.ofSeconds(40));
    putValues(count);
    fixture.advanceTime(Duration.ofSeconds(20));
    client.demand(feed, 1);
    takeValues(1);
  }

  private void putValues(int count) {
    for (int index = 0; index < count; index++) {
      client.put(TopicName.createKeyName(TOPIC.toObjectName(), 1), "value " + index, 0, null);
    }
    settle();
  }

  private void settle() {
    do {
      fixture.settle();
    } while (fixture.shards.get(SHARD).topicFiles.finishReads());
  }

  private Result runOperation(Operation operation) {
    long request = client.send(operation);
    settle();
    return requireNonNull(client.results.get(request));
  }

  private void takeValues(int count) {
    for (int index = 0; index < count; index++) {
      Result.Taken taken = (Result.Taken) runOperation(new Operation.Poll(feed));
      client.call(new Operation.Ack(taken.delivery().id()));
    }
  }

  private void assertOldestAge(long seconds) {
    Result.Statistics result = (Result.Statistics) runOperation(new Operation.GetStatistics(feed));
    Result.Peeked peeked =
        (Result.Peeked) runOperation(new Operation.PeekValues(feed, ValueState.BUFFERED, 1));
    List<ValueListing.Entry> entries = peeked.listing().entries();
    assertThat(List.of(result.statistics().oldestAgeMillis(), entries.get(0).ageMillis()))
        .allSatisfy(age -> assertThat(age).isBetween(1000 * seconds, 1050 * seconds + 100));
  }

  /** The small count stays in the tail, and the large one is read from several files. */
  @ParameterizedTest
  @ValueSource(ints = {4, 100})
  void ageFollowsTheOldestWaitingValue(int count) {
    createBacklog(FormatVersion.VERSION_5, count);
    assertOldestAge(60);
    takeValues(count - 2);
    assertOldestAge(20);

    putValues(2);
    takeValues(count);
    assertOldestAge(0);
  }

  @Test
  void ageSurvivesASnapshot() {
    createBacklog(FormatVersion.VERSION_5, 100);
    fixture.failOver(SHARD);
    client.reconnect();

    assertOldestAge(60);
  }

  @Test
  void ageSurvivesTheUnloadingOfAnIdleWindow() {
    createBacklog(FormatVersion.VERSION_5, 100);
    client.demand(feed, 0);
    client.call(new Operation.Ack(client.deliveries.get(0).id()));
    fixture.advanceTime(Duration.ofSeconds(60));

    assertOldestAge(120);
  }

  @Test
  void replicasAgreeAfterTheVersionHasRisen() {
    createBacklog(FormatVersion.SUPPORTED.oldest(), 100);
    fixture.failOver(SHARD);
    client.reconnect();
    raiseVersion(FormatVersion.VERSION_5);
  }
}
