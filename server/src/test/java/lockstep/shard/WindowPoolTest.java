package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.topic.TopicLayout;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server leads all shards of a topic. Its pool of windows fits ten large values. */
class WindowPoolTest {
  private static final int SHARD_COUNT = 4;
  private static final int VALUE_BYTES = 10_000;
  private static final int MAX_VALUE_COUNT = 10;
  private static final int SUBSCRIPTION_COUNT = 24;
  private static final TopicName TOPIC = TopicName.ofTopic("events", SHARD_COUNT);

  private final ShardFixture fixture =
      new ShardFixture(
          SHARD_COUNT,
          new ShardOptions(Timeouts.DEFAULTS, 1024, new TopicLayout(64, 256, 1 << 20, 32_000)));
  private final List<TestClient> clients = new ArrayList<>();
  private final List<DeliveredValue> acknowledgedValues = new ArrayList<>();

  @BeforeEach
  void createTopic() {
    MemoryBudget memory = new MemoryBudget(8L << 30, 2L * MAX_VALUE_COUNT * VALUE_BYTES);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      fixture.shards.get(shard).memory = memory;
      fixture.failOver(shard);
      clients.add(fixture.connect(shard));
    }
    TopicSettings settings =
        new TopicSettings(
            SHARD_COUNT, TopicSettings.DEFAULT_RETENTION_MILLIS, TopicSettings.UNLIMITED_BYTES);
    for (ObjectName partition : TOPIC.listPartitions()) {
      getClient(partition)
          .call(new Operation.UseTopic(partition, new TopicRequest.CreatePartition(settings)));
    }
  }

  private TestClient getClient(ObjectName name) {
    return clients.get(name.getShard(SHARD_COUNT));
  }

  private List<ObjectName> subscribe(String name) {
    List<ObjectName> feeds = TOPIC.toSubscription(name).listFeeds();
    for (ObjectName feed : feeds) {
      getClient(feed)
          .call(new Operation.UseTopic(feed, new TopicRequest.Subscribe(TopicRequest.EARLIEST)));
    }
    return feeds;
  }

  private List<ObjectName> subscribeAll() {
    return IntStream.range(0, SUBSCRIPTION_COUNT)
        .mapToObj(index -> subscribe("reader-" + index))
        .flatMap(List::stream)
        .toList();
  }

  private void putOnEachPartition(int valueBytes) {
    for (int index = 0; index < SHARD_COUNT; index++) {
      getClient(TOPIC.listPartitions().get(index))
          .put(
              TopicName.createKeyName(TOPIC.toObjectName(), (long) index << 62),
              "x".repeat(valueBytes));
    }
    settle();
  }

  private void settle() {
    do {
      fixture.settle();
    } while (fixture.shards.stream().anyMatch(shard -> shard.topicFiles.finishReads()));
  }

  private void runChecks() {
    fixture.advanceTime(Duration.ofMillis(500));
    settle();
  }

  private long countWindowValues() {
    return fixture.shards.stream()
        .map(TestShard::getStatistics)
        .mapToLong(statistics -> statistics.bufferedValueCount() + statistics.heldDeliveryCount())
        .sum();
  }

  /** Acknowledges deliveries until none is left, and checks the size of the windows meanwhile. */
  private void acknowledgeAll(int maxValueCount) {
    while (clients.stream().anyMatch(client -> !client.deliveries.isEmpty())) {
      for (TestClient client : clients) {
        assertThat(countWindowValues()).isLessThanOrEqualTo(maxValueCount);
        if (!client.deliveries.isEmpty()) {
          DeliveredValue delivery = client.deliveries.remove(0);
          acknowledgedValues.add(delivery);
          client.call(new Operation.Ack(delivery.id()));
          settle();
        }
      }
    }
    fixture.checkReplicas();
  }

  @Test
  void subscriptionsThatStartOnABacklogDrainItWithinThePool() {
    putOnEachPartition(VALUE_BYTES);
    subscribeAll().forEach(feed -> getClient(feed).demand(feed, 1));
    settle();

    acknowledgeAll(MAX_VALUE_COUNT);
    assertThat(acknowledgedValues).hasSize(SUBSCRIPTION_COUNT * SHARD_COUNT);
  }

  @Test
  void shortageLeavesOneValueThatTheShardsGetInTurn() {
    for (int index = 0; index < 3; index++) {
      putOnEachPartition(VALUE_BYTES);
    }
    List<ObjectName> feeds = subscribe("reader");
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      fixture.pressures.put(shard, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    }
    runChecks();
    feeds.forEach(feed -> getClient(feed).demand(feed, 3));
    settle();

    acknowledgeAll(1);
    assertThat(acknowledgedValues).hasSize(3 * SHARD_COUNT);
    assertThat(acknowledgedValues.subList(0, SHARD_COUNT))
        .map(delivery -> delivery.id().channel())
        .containsExactlyInAnyOrderElementsOf(feeds);
  }

  @Test
  void valuesThatNobodyTakesMakeRoomForAPoll() {
    putOnEachPartition(VALUE_BYTES);
    subscribeAll().forEach(feed -> getClient(feed).send(new Operation.AwaitNotice(feed)));
    settle();
    ObjectName feed = subscribe("poller").get(0);
    long poll = getClient(feed).send(new Operation.Poll(feed));
    for (int count = 0; count < 20; count++) {
      assertThat(countWindowValues()).isLessThanOrEqualTo(MAX_VALUE_COUNT);
      runChecks();
    }

    assertThat(getClient(feed).results.get(poll)).isInstanceOf(Result.Taken.class);
    fixture.checkReplicas();
  }

  @Test
  void windowsThatPutsHaveFilledShrinkAndLoseNoValue() {
    int valueBytes = VALUE_BYTES / 20;
    int putCount = 10;
    List<ObjectName> feeds = subscribeAll();
    feeds.forEach(feed -> getClient(feed).demand(feed, 1));
    for (int index = 0; index < putCount; index++) {
      putOnEachPartition(valueBytes);
    }
    runChecks();
    assertThat(countWindowValues() * valueBytes).isLessThan(MAX_VALUE_COUNT * VALUE_BYTES);

    feeds.forEach(feed -> getClient(feed).demand(feed, putCount));
    settle();
    acknowledgeAll(20 * MAX_VALUE_COUNT);
    assertThat(acknowledgedValues).hasSize(feeds.size() * putCount);
  }

  @Test
  @ExpectedToFail(
      value =
          "a put fills the window of each subscription with a taker, whatever the pool has left",
      withExceptions = AssertionError.class)
  void putsFillNoWindowsBeyondThePool() {
    int valueBytes = VALUE_BYTES / 2;
    subscribeAll().forEach(feed -> getClient(feed).demand(feed, 1));
    putOnEachPartition(valueBytes);
    runChecks();

    assertThat(countWindowValues() * valueBytes).isLessThan(2L * MAX_VALUE_COUNT * VALUE_BYTES);
  }

  @Test
  void endOfATermReleasesItsWindows() {
    putOnEachPartition(VALUE_BYTES);
    List<ObjectName> feeds = subscribeAll();
    TestClient holder = clients.get(0);
    feeds.stream()
        .filter(feed -> getClient(feed).equals(holder))
        .forEach(feed -> holder.demand(feed, 1));
    settle();
    ObjectName feed =
        feeds.stream().filter(name -> !getClient(name).equals(holder)).findFirst().orElseThrow();
    getClient(feed).demand(feed, 1);
    settle();
    assertThat(getClient(feed).deliveries).isEmpty();

    fixture.shards.get(0).memory = new MemoryBudget(8L << 30, 3L << 30);
    fixture.failOver(0);
    settle();
    assertThat(getClient(feed).deliveries).hasSize(1);
  }

  @Test
  void valuesStayInAFullPoolWhileSlowTakersMayFetchThem() {
    putOnEachPartition(VALUE_BYTES);
    subscribeAll().forEach(feed -> getClient(feed).send(new Operation.AwaitNotice(feed)));
    settle();
    long logBytes = fixture.shards.stream().mapToLong(shard -> shard.logBytes).sum();
    for (int count = 0; count < 6; count++) {
      runChecks();
    }

    assertThat(countWindowValues()).isEqualTo(MAX_VALUE_COUNT);
    assertThat(fixture.shards.stream().mapToLong(shard -> shard.logBytes).sum() - logBytes)
        .isLessThan(VALUE_BYTES);
  }
}
