package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard has 32 partitions, whose values each exceed a window. Its budget fits four values. */
class WindowBudgetTest {
  private static final int PARTITION_COUNT = 32;
  private static final int VALUE_BYTES = 10_000;

  /** One subscription gets half of the budget. */
  private static final long MAX_VALUE_COUNT = 2;

  private static final TopicName TOPIC = TopicName.ofTopic("events", PARTITION_COUNT);

  private final ShardFixture fixture =
      new ShardFixture(
          1, new ShardOptions(Timeouts.DEFAULTS, 1024, new TopicLayout(64, 256, 1 << 20, 32_000)));
  private final TestShard shard = fixture.shards.get(0);
  private final TestClient client = fixture.connect(0);

  @BeforeEach
  void createTopic() {
    shard.memory = new MemoryBudget(8L << 30, 4 * 4 * VALUE_BYTES);
    TopicSettings settings =
        new TopicSettings(
            PARTITION_COUNT, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    for (ObjectName partition : TOPIC.listPartitions()) {
      client.call(new Operation.UseTopic(partition, new TopicRequest.CreatePartition(settings)));
    }
  }

  private List<ObjectName> subscribe(String name, long startMillis) {
    List<ObjectName> feeds = TOPIC.toSubscription(name).listFeeds();
    feeds.forEach(
        feed -> client.call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(startMillis))));
    settle();
    return feeds;
  }

  private void putOnEachPartition() {
    for (long partition = 0; partition < PARTITION_COUNT; partition++) {
      client.put(
          TopicName.createKeyName(TOPIC.toObjectName(), partition << 59), "x".repeat(VALUE_BYTES));
    }
    settle();
  }

  private void settle() {
    do {
      fixture.settle();
    } while (shard.topicFiles.finishReads());
  }

  private Result poll(ObjectName feed) {
    long sequence = client.send(new Operation.Poll(feed));
    settle();
    return client.results.get(sequence);
  }

  /** Acknowledges {@code count} deliveries in turn, and checks the number that is held. */
  private void acknowledgeWithinBudget(int count) {
    for (int index = 0; index < count; index++) {
      assertThat((long) client.deliveries.size() - index).isBetween(1L, MAX_VALUE_COUNT);
      client.call(new Operation.Ack(client.deliveries.get(index).id()));
      settle();
    }
    fixture.checkReplicas();
  }

  @Test
  void waitsForNoticesLoadOnlyTheBudgetAndDelayNoPoll() {
    putOnEachPartition();
    List<ObjectName> feeds = subscribe("reader", TopicRequest.EARLIEST);
    feeds.forEach(feed -> client.send(new Operation.AwaitNotice(feed)));
    settle();
    fixture.advanceTime(Duration.ofSeconds(1));
    settle();

    assertThat(shard.getStatistics().bufferedValueCount()).isEqualTo(MAX_VALUE_COUNT);
    assertThat(poll(feeds.get(PARTITION_COUNT - 1))).isInstanceOf(Result.Taken.class);
  }

  @Test
  void waitsForNoticesLoadOneValueIfEachExceedsTheBudget() {
    putOnEachPartition();
    shard.memory = new MemoryBudget(8L << 30, 3 * VALUE_BYTES);
    subscribe("reader", TopicRequest.EARLIEST)
        .forEach(feed -> client.send(new Operation.AwaitNotice(feed)));
    settle();
    fixture.advanceTime(Duration.ofSeconds(1));
    settle();

    assertThat(shard.getStatistics().bufferedValueCount()).isOne();
  }

  @Test
  void aCatchUpHoldsOnlyTheBudgetAndServesThePartitionsInTurn() {
    putOnEachPartition();
    putOnEachPartition();
    List<ObjectName> feeds = subscribe("reader", TopicRequest.EARLIEST);
    feeds.forEach(feed -> client.demand(feed, 2));
    settle();

    acknowledgeWithinBudget(2 * PARTITION_COUNT);
    assertThat(client.deliveries.subList(0, PARTITION_COUNT))
        .map(delivery -> delivery.id().channel())
        .containsExactlyElementsOf(feeds);
  }

  @Test
  void aCatchUpWaitsForItsRateButAPollDoesNot() {
    putOnEachPartition();
    shard.topicFiles.isCatchUpRateExhausted = true;
    List<ObjectName> feeds = subscribe("reader", TopicRequest.EARLIEST);
    feeds.subList(1, PARTITION_COUNT).forEach(feed -> client.demand(feed, 1));
    for (int index = 0; index < 3; index++) {
      settle();
      client.call(new Operation.Ack(client.deliveries.get(index).id()));
      fixture.advanceTime(Duration.ofSeconds(1));
      settle();
      assertThat(client.deliveries).hasSize(index + 1);
      shard.topicFiles.pauseEnds.remove().run();
    }
    settle();

    assertThat(poll(feeds.get(0))).isInstanceOf(Result.Taken.class);
    assertThat(shard.topicFiles.pauseEnds).hasSize(1);
  }

  @Test
  void readsThatDoNotReduceTheLagAreNotPaced() {
    putOnEachPartition();
    putOnEachPartition();
    client.demand(subscribe("reader", TopicRequest.EARLIEST).get(0), 10);
    settle();
    shard.topicFiles.isCatchUpRateExhausted = true;
    for (int index = 0; index < 5; index++) {
      putOnEachPartition();
      client.call(new Operation.Ack(client.deliveries.get(index).id()));
      settle();
    }

    assertThat(client.deliveries).hasSize(6);
    assertThat(shard.topicFiles.pauseEnds).isEmpty();
  }

  @Test
  void aCurrentSubscriptionHoldsOnlyTheBudget() {
    subscribe("reader", TopicRequest.EARLIEST).forEach(feed -> client.demand(feed, 1));
    putOnEachPartition();

    acknowledgeWithinBudget(PARTITION_COUNT);
  }

  @Test
  void pollsHoldOnlyTheBudget() {
    putOnEachPartition();

    assertThat(subscribe("reader", TopicRequest.EARLIEST).stream().map(this::poll).toList())
        .doesNotContainNull()
        .filteredOn(Result.Taken.class::isInstance)
        .hasSize((int) MAX_VALUE_COUNT);
  }

  @Test
  void aSeekLoadsNoValue() {
    putOnEachPartition();
    fixture.advanceTime(Duration.ofSeconds(1));
    long startMillis = shard.topicFiles.currentTimeMillis();
    putOnEachPartition();
    List<ObjectName> feeds = subscribe("reader", startMillis);

    assertThat(shard.getStatistics().bufferedValueCount()).isZero();
    assertThat(feeds)
        .map(feed -> (Result.Statistics) client.call(new Operation.GetStatistics(feed)))
        .allMatch(result -> result.statistics().bufferedCount() == 1);
  }

  @Test
  void subscriptionsThatAcknowledgeNothingStopNoOther() {
    putOnEachPartition();
    TestClient stuckClient = fixture.connect(0);
    IntStream.range(0, 5)
        .mapToObj(index -> subscribe("stuck-" + index, TopicRequest.EARLIEST))
        .flatMap(List::stream)
        .forEach(feed -> stuckClient.demand(feed, 1));
    settle();
    assertThat(stuckClient.deliveries).hasSizeBetween(5, 6);

    subscribe("reader", TopicRequest.EARLIEST).forEach(feed -> client.demand(feed, 1));
    settle();
    acknowledgeWithinBudget(PARTITION_COUNT);
  }

  @Test
  void listingsThatWaitForFilesRefuseNoTransaction() {
    putOnEachPartition();
    Operation peek =
        new Operation.PeekValues(
            subscribe("reader", TopicRequest.EARLIEST).get(0), ValueState.BUFFERED, 1);
    int peekCount = 2 * Limits.MAX_UNANSWERED_REQUEST_BYTES / ValueListing.MAX_BYTES + 1;
    List<Long> peekSequences = Stream.generate(() -> client.send(peek)).limit(peekCount).toList();
    long sequence = client.append("a", fixture.createName("key", 0));
    fixture.settle();
    assertThat(peekSequences).noneMatch(client.results::containsKey);
    settle();

    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(peekSequences).map(client.results::get).allMatch(Result.Peeked.class::isInstance);
  }
}
