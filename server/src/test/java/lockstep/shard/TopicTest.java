package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import lockstep.memory.EvictionTable;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ChannelStatistics;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardMap;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.Test;

class TopicTest {
  private static final int WINDOW_BYTES = 2000;
  private static final TopicLayout LAYOUT = new TopicLayout(64, 256, 1024, 4 * WINDOW_BYTES);
  private static final TopicName TOPIC = TopicName.ofTopic("events", 1);
  private static final int SHARD = new ShardMap(2).getOwner(TOPIC.listPartitions().get(0));

  private final ShardFixture fixture =
      new ShardFixture(2, new ShardOptions(Timeouts.DEFAULTS, 1024, LAYOUT));
  private final TestTopicFiles files = fixture.shards.get(SHARD).topicFiles;
  private final TestClient client = fixture.connect(SHARD);
  private final ObjectName feed = TOPIC.toSubscription("reader").listFeeds().get(0);

  private void createTopic(long retentionMillis, long maxBytes) {
    TopicSettings settings = new TopicSettings(1, retentionMillis, maxBytes);
    client.call(
        new Operation.UseTopic(
            TOPIC.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    seek(new TopicRequest.Subscribe(TopicRequest.EARLIEST));
  }

  private void seek(TopicRequest request) {
    assertThat(client.call(new Operation.UseTopic(feed, request))).isEqualTo(new Result.Done());
  }

  private void putValues(int count, String key) {
    for (int index = 0; index < count; index++) {
      client.put(TopicName.createKeyName(TOPIC.toObjectName(), 1), "value " + index, 0, key);
    }
    settle();
  }

  private void settle() {
    do {
      fixture.settle();
    } while (files.finishReads());
  }

  private ShardStatistics getStatistics() {
    return fixture.shards.get(SHARD).getStatistics();
  }

  /** Returns the count of the values that polls get and acknowledge. */
  private int drainFeed() {
    for (int count = 0; ; count++) {
      long poll = client.send(new Operation.Poll(feed));
      settle();
      if (!(client.results.get(poll) instanceof Result.Taken taken)) {
        return count;
      }
      client.call(new Operation.Ack(taken.delivery().id()));
    }
  }

  @Test
  void theWindowStaysBoundedBehindABlockedKey() {
    createTopic(0, TopicSettings.UNLIMITED_BYTES);
    client.demand(feed, 2);
    putValues(1000, "blocked");

    assertThat(client.deliveries).hasSize(1);
    assertThat(getStatistics().bufferedValueCount()).isBetween(1L, WINDOW_BYTES / 128L);
    client.call(new Operation.CancelDemand(feed));
    client.call(new Operation.Ack(client.deliveries.get(0).id()));
    fixture.checkReplicas();
    assertThat(drainFeed()).isEqualTo(999);
  }

  @Test
  void aSubscriptionWithoutATakerHoldsNoValueInTheHeap() {
    createTopic(0, TopicSettings.UNLIMITED_BYTES);
    putValues(1000, null);
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(getStatistics().bufferedValueCount()).isZero();
    assertThat(client.call(new Operation.GetStatistics(feed)))
        .isEqualTo(new Result.Statistics(new ChannelStatistics(1000, 0, 0, 0, 2000)));
  }

  @Test
  void anIdleWindowKeepsOnlyTheValuesBeforeItsLastDelivery() {
    createTopic(0, TopicSettings.UNLIMITED_BYTES);
    putValues(3, "first");
    putValues(100, "second");
    client.demand(feed, 2);
    settle();
    client.call(new Operation.Nack(client.deliveries.get(0).id(), /* isFailure= */ true));
    client.call(new Operation.Ack(client.deliveries.get(1).id()));
    assertThat(getStatistics().bufferedValueCount()).isGreaterThan(10);

    fixture.advanceTime(Duration.ofSeconds(32));
    assertThat(getStatistics().bufferedValueCount()).isEqualTo(3);
    fixture.checkReplicas();
    assertThat(drainFeed()).isEqualTo(102);
  }

  @Test
  void aShortageOfHeapFreesAWindowWithoutATakerAtOnce() {
    createTopic(0, TopicSettings.UNLIMITED_BYTES);
    putValues(100, null);
    client.demand(feed, 1);
    settle();
    client.call(new Operation.Ack(client.deliveries.get(0).id()));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(getStatistics().bufferedValueCount()).isPositive();

    fixture.pressures.put(SHARD, new ResourcePressure(0, ResourcePressure.Resource.HEAP, false));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(getStatistics().bufferedValueCount()).isZero();
    assertThat(drainFeed()).isEqualTo(99);
  }

  @Test
  void statisticsAndASeekFollowATransactionThatHasReturned() {
    createTopic(TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    long statistics = sendAfterTransaction(new Operation.GetStatistics(feed));
    assertThat(((Result.Statistics) client.results.get(statistics)).statistics().bufferedCount())
        .isEqualTo(1);
    sendAfterTransaction(new Operation.UseTopic(feed, new TopicRequest.Seek(TopicRequest.LATEST)));
    assertThat(drainFeed()).isZero();
  }

  @Test
  void aDiscoveredKeyOfATopicKeepsTheGrantsOfOtherShards() {
    ShardFixture cluster = new ShardFixture(3, new ShardOptions(Timeouts.DEFAULTS, 1024, LAYOUT));
    ObjectName partition = TOPIC.listPartitions().get(0);
    int topicShard = new ShardMap(3).getOwner(partition);
    int coordinatorShard = (topicShard + 1) % 3;
    int participantShard = (topicShard + 2) % 3;
    cluster
        .connect(topicShard)
        .call(
            new Operation.UseTopic(
                partition,
                new TopicRequest.CreatePartition(
                    new TopicSettings(1, 0, TopicSettings.UNLIMITED_BYTES))));
    ObjectName localKey = cluster.createName("local", coordinatorShard);
    ObjectName remoteKey = cluster.createName("remote", participantShard);
    ObjectName target = TopicName.createKeyName(TOPIC.toObjectName(), 1);
    List<Integer> proposalTargets = new ArrayList<>();
    cluster.holdMessages(
        envelope -> {
          if (envelope.message() instanceof LinkMessage.Propose) {
            proposalTargets.add(envelope.target());
          }
          return false;
        });

    TestClient coordinator = cluster.connect(coordinatorShard);
    long transaction =
        coordinator.transact(
            List.of(localKey, remoteKey),
            run -> run.append(localKey, "a") + run.append(remoteKey, "b") + run.put(target, "c"));
    cluster.settle();

    assertThat(coordinator.getReturned(transaction)).isEqualTo("abtrue");
    assertThat(proposalTargets).containsExactly(participantShard, topicShard);
  }

  @Test
  void aPollFollowsATransactionThatHasReturned() {
    createTopic(TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    long poll = sendAfterTransaction(new Operation.Poll(feed));
    assertThat(client.results.get(poll)).isInstanceOf(Result.Taken.class);
  }

  /** Sends {@code operation} after a transaction's reply, and before its put reaches the topic. */
  private long sendAfterTransaction(Operation operation) {
    ObjectName key = fixture.createName("key", 1 - SHARD);
    ObjectName target = TopicName.createKeyName(TOPIC.toObjectName(), 1);
    TestClient coordinator = fixture.connect(1 - SHARD);
    fixture.holdMessages(
        envelope ->
            envelope.target() == SHARD && !(envelope.message() instanceof LinkMessage.Propose));
    long transaction =
        coordinator.transact(
            List.of(key),
            List.of(),
            List.of(target),
            run -> run.append(key, "a") + run.put(target, "value"));
    fixture.settle();
    assertThat(coordinator.getReturned(transaction)).endsWith("true");
    long sequence = client.send(operation);
    settle();
    assertThat(client.results).doesNotContainKey(sequence);
    fixture.releaseMessages();
    settle();
    return sequence;
  }

  @Test
  void aPollWaitsForTheFileAndIgnoresAReadFromBeforeASeek() {
    createTopic(0, TopicSettings.UNLIMITED_BYTES);
    putValues(100, null);
    long poll = client.send(new Operation.Poll(feed));
    fixture.settle();
    assertThat(client.results).doesNotContainKey(poll);

    seek(new TopicRequest.Seek(TopicRequest.LATEST));
    settle();
    assertThat(client.results.get(poll)).isEqualTo(new Result.WouldBlock());
  }

  @Test
  void statisticsWaitUntilASeekHasFoundItsInstant() {
    createTopic(TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    putValues(20, null);
    fixture.advanceTime(Duration.ofSeconds(1));
    long startMillis = files.currentTimeMillis();
    putValues(100, null);
    seek(new TopicRequest.Seek(startMillis));

    long request = client.send(new Operation.GetStatistics(feed));
    settle();
    assertThat(((Result.Statistics) client.results.get(request)).statistics().bufferedCount())
        .isEqualTo(100);
  }

  @Test
  void aValueStaysUntilItIsBothAcknowledgedAndOld() {
    createTopic(3000, TopicSettings.UNLIMITED_BYTES);
    putValues(200, null);
    assertThat(drainFeed()).isEqualTo(200);
    fixture.advanceTime(Duration.ofSeconds(2));
    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    client.demand(feed, 1);
    settle();
    assertThat(drainFeed()).isEqualTo(199);
    fixture.advanceTime(Duration.ofSeconds(2));

    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    assertThat(drainFeed()).as("the first value was held").isEqualTo(200);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(getStatistics().topics().fileBytes()).isZero();
    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    assertThat(drainFeed()).isZero();
  }

  @Test
  void theBudgetEvictsOnlyAcknowledgedValues() {
    createTopic(TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    putValues(200, null);
    assertThat(drainFeed()).isEqualTo(200);
    putValues(200, null);
    fixture.evictions.setDiskLimits(List.of(new EvictionTable.DiskLimit(0, Set.of(SHARD))));
    fixture.advanceTime(Duration.ofSeconds(3));

    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    assertThat(drainFeed()).isBetween(200, 270);
  }

  @Test
  void theMissedAndTheRetainedValuesAddUpToAllThatWereNotAcknowledged() {
    createTopic(0, 2000);
    client.demand(feed, 3);
    putValues(500, null);
    client.call(new Operation.Ack(client.deliveries.get(1).id()));
    fixture.advanceTime(Duration.ofSeconds(1));
    fixture.failOver(SHARD);
    client.reconnect();

    Result.Lagged lagged = (Result.Lagged) client.call(new Operation.GetStatistics(feed));
    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    assertThat(lagged.missedCount()).isGreaterThan(400).isEqualTo(499 - drainFeed());
  }

  @Test
  void aValueIsNotMissedIfItsAcknowledgementWasClaimedBeforeItsDeletion() {
    createTopic(0, 2000);
    client.demand(feed, 1);
    putValues(1, null);
    ObjectName key = fixture.createName("key", 1 - SHARD);
    TestClient coordinator = fixture.connect(1 - SHARD);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    long transaction =
        coordinator.transact(
            List.of(key),
            List.of(client.deliveries.get(0).id()),
            List.of(),
            run -> {
              run.acknowledge(0);
              return run.append(key, "a");
            });
    fixture.settle();
    putValues(499, null);
    fixture.advanceTime(Duration.ofMillis(400));
    assertThat(client.call(new Operation.GetStatistics(feed))).isInstanceOf(Result.Lagged.class);
    fixture.releaseMessages();
    fixture.settle();
    assertThat(coordinator.getReturned(transaction)).isEqualTo("a");

    Result.Lagged lagged = (Result.Lagged) client.call(new Operation.GetStatistics(feed));
    seek(new TopicRequest.Seek(TopicRequest.EARLIEST));
    assertThat(lagged.missedCount()).isEqualTo(499 - drainFeed());
  }
}
