package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The requests that wait for a grant stay within the leader's pools, each of which has 4 MiB. */
class DeferredRequestMemoryTest {
  private static final long POOL_BYTES = 4L << 20;
  private static final int VALUE_BYTES = 500_000;
  private static final String VALUE = "x".repeat(VALUE_BYTES);
  private static final int CLIENT_COUNT = 40;

  private final ShardFixture fixture = new ShardFixture(2);
  private final MemoryBudget memory = new MemoryBudget(100L << 20, 40L << 20);

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private List<TestClient> connectClients(int shard) {
    fixture.shards.get(shard).memory = memory;
    fixture.failOver(shard);
    return Stream.generate(() -> fixture.connect(shard)).limit(CLIENT_COUNT).toList();
  }

  /** Starts a transaction of shard 1, which keeps its grant to write {@code key} of shard 0. */
  private void holdWriteGrant(ObjectName key, String value) {
    ObjectName otherKey = fixture.createName("other", 1);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture
        .connect(1)
        .transact(
            List.of(otherKey, key),
            run -> {
              run.write(key, value);
              return run.append(otherKey, "a");
            });
    fixture.settle();
  }

  private long getUsedBytes(Use use) {
    return memory.getPool(use).getUsedBytes();
  }

  /** Ends the grant. The clients then release their results, and repeat dropped requests. */
  private void checkAllRequestsSucceed(List<TestClient> clients) {
    fixture.releaseMessages();
    for (int round = 0; round < CLIENT_COUNT; round++) {
      fixture.advanceTime(Duration.ofMillis(100));
      assertThat(getUsedBytes(Use.RESULTS)).isLessThan(2 * POOL_BYTES + 2 * VALUE_BYTES);
      for (TestClient client : clients) {
        if (client.unanswered.isEmpty()) {
          client.release(0, client.lastSequence + 1);
        } else {
          client.reconnect();
        }
      }
    }
    assertThat(clients).allMatch(client -> client.unanswered.isEmpty());
    assertThat(clients)
        .flatExtracting(client -> client.results.values())
        .noneMatch(Result::isRefusal);
  }

  @ParameterizedTest
  @CsvSource({"1, 500000", "200, 2000"})
  void putsThatWaitForTheKeyOfATopicStayWithinThePool(int putCount, int valueBytes) {
    TopicName topic = TopicName.ofTopic("events", 1);
    ObjectName target = TopicName.createKeyName(topic.toObjectName(), 1);
    int shard = target.getShard(2);
    List<TestClient> clients = connectClients(shard);
    TopicSettings settings = new TopicSettings(1, 60_000, TopicSettings.UNLIMITED_BYTES);
    clients
        .get(0)
        .call(
            new Operation.UseTopic(
                topic.listPartitions().get(0), new TopicRequest.CreatePartition(settings)));
    fixture.holdPutGrant(target, shard);
    for (TestClient client : clients) {
      for (int count = 0; count < putCount; count++) {
        client.put(target, "x".repeat(valueBytes), 0, "key");
      }
    }
    fixture.settle();
    assertThat(getUsedBytes(Use.REQUESTS)).isBetween(POOL_BYTES / 2, POOL_BYTES + VALUE_BYTES);
    checkAllRequestsSucceed(clients);
  }

  @Test
  void offersThatWaitForAClaimStayWithinThePool() {
    ObjectName channel = fixture.createName("tasks", 0);
    List<TestClient> clients = connectClients(0);
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1);
    clients.get(0).call(new Operation.CreateChannel(channel, buffer));
    fixture.holdPutGrant(channel, 0);
    clients.forEach(client -> client.send(new Operation.Offer(channel, new byte[VALUE_BYTES])));
    fixture.settle();
    assertThat(getUsedBytes(Use.REQUESTS)).isBetween(POOL_BYTES / 2, POOL_BYTES + VALUE_BYTES);

    TestClient producer = fixture.connect(0);
    ObjectName otherChannel = fixture.createName("reports", 0);
    producer.call(new Operation.CreateChannel(otherChannel, buffer));
    assertThat(producer.call(new Operation.Offer(otherChannel, new byte[VALUE_BYTES])))
        .isEqualTo(new Result.Done());
    checkAllRequestsSucceed(clients);
  }

  /** Lets a put clause of each client wait on a full channel, and then makes room for all. */
  private void grantReservations(ObjectName channel, List<TestClient> clients) {
    TestClient worker = fixture.connect(0);
    ChannelBuffer buffer = new ChannelBuffer(ChannelBuffer.Kind.FIXED, CLIENT_COUNT);
    worker.call(new Operation.CreateChannel(channel, buffer));
    clients.forEach(client -> worker.put(channel, "old"));
    clients.forEach(client -> client.call(new Operation.Reserve(channel, true)));
    worker.demand(channel, CLIENT_COUNT);
  }

  private static Result putReservedValue(ObjectName channel, TestClient client) {
    return client.call(
        new Operation.PutReserved(channel, client.lastSequence, new byte[VALUE_BYTES]));
  }

  @Test
  void putsThatWaitForAnEarlierReservationAreRefusedBeyondThePool() {
    fixture.clusterVersion = FormatVersion.VERSION_5;
    ObjectName channel = fixture.createName("tasks", 0);
    List<TestClient> clients = connectClients(0);
    fixture.advanceTime(Duration.ofSeconds(1));
    grantReservations(channel, clients);
    clients.subList(1, CLIENT_COUNT).forEach(client -> putReservedValue(channel, client));
    assertThat(getUsedBytes(Use.REQUESTS)).isBetween(POOL_BYTES / 2, POOL_BYTES + VALUE_BYTES);

    assertThat(putReservedValue(channel, clients.get(0))).isEqualTo(new Result.Done());
    assertThat(clients)
        .extracting(client -> client.results.get(client.lastSequence))
        .allMatch(result -> result instanceof Result.Done || result.isRefusal());
  }

  @Test
  void reservationAdmitsItsPutUntilTheShortageIsCritical() {
    ObjectName channel = fixture.createName("tasks", 0);
    List<TestClient> clients = connectClients(0);
    grantReservations(channel, clients);
    fixture.pressures.put(0, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    assertThat(putReservedValue(channel, clients.get(0))).isEqualTo(new Result.Done());
    fixture.pressures.put(0, new ResourcePressure(1, ResourcePressure.Resource.HEAP, true));
    assertThat(putReservedValue(channel, clients.get(1))).matches(Result::isRefusal);
  }

  @Test
  void watchesOfALargeGrantedObjectWaitForMemory() {
    ObjectName key = fixture.createName("key", 0);
    List<TestClient> clients = connectClients(0);
    fixture.connect(0).transact(List.of(key), run -> run.write(key, VALUE).substring(0, 1));
    holdWriteGrant(key, VALUE.replace('x', 'y'));
    clients.forEach(client -> client.send(new Operation.Watch(key)));
    fixture.settle();
    checkAllRequestsSucceed(clients);
  }

  @Test
  void watchesOfAnObjectThatGrowsDuringItsGrantAreRefusedAtTheLimit() {
    ObjectName key = fixture.createName("key", 0);
    List<TestClient> clients = connectClients(0);
    fixture.connect(0).append("a", key);
    holdWriteGrant(key, VALUE);
    clients.forEach(client -> client.send(new Operation.Watch(key)));
    fixture.releaseMessages();
    fixture.settle();
    assertThat(getUsedBytes(Use.RESULTS)).isBetween(POOL_BYTES, 2 * POOL_BYTES + 2 * VALUE_BYTES);
    assertThat(clients)
        .extracting(client -> client.results.get(client.lastSequence))
        .allMatch(result -> result instanceof Result.Watching || result.isRefusal());
  }
}
