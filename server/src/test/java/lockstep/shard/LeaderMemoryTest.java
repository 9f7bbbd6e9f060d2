package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget;
import lockstep.memory.MemoryBudget.Use;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A leader with a heap of 100 MiB, which leaves 4 MiB for results and as much for requests. */
class LeaderMemoryTest {
  private static final String LARGE_VALUE = "x".repeat(500_000);
  private static final long POOL_BYTES = 4L << 20;

  private final ShardFixture fixture = new ShardFixture(2);
  private final MemoryBudget memory = new MemoryBudget(100L << 20, 40L << 20);
  private final ObjectName key = fixture.createName("key", 0);

  @BeforeEach
  void useSmallBudget() {
    fixture.shards.get(0).memory = memory;
    fixture.failOver(0);
  }

  @AfterEach
  void checkReplicas() {
    fixture.checkReplicas();
  }

  private long getStateBytes() {
    return fixture.shards.get(0).getStatistics().stateBytes();
  }

  private long writeLargeValue(TestClient client) {
    return client.transact(List.of(key), run -> run.write(key, LARGE_VALUE));
  }

  /** The scripted evaluator ignores the padding of a call. */
  private long sendLargeCall(TestClient client, List<ObjectName> keys) {
    Call call =
        fixture.evaluator.createCall(
            null,
            run -> {
              keys.forEach(run::read);
              return run.append(keys.get(0), "a");
            });
    Call padded = new Call(null, Arrays.copyOf(call.payload(), 500_000));
    return client.send(new Operation.Transact(padded, keys, List.of(), List.of()));
  }

  @Test
  void coordinatorDeclinesForwardedCallsBeyondItsPool() {
    TestClient origin = fixture.connect(1);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    for (int count = 0; count < 20; count++) {
      sendLargeCall(origin, List.of(key));
    }
    fixture.settle();
    assertThat(fixture.findMessages(LinkMessage.Propose.class).size() * 500_000L)
        .isLessThan(POOL_BYTES + 500_000);
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(fixture.readValue(key)).isEqualTo("a".repeat(20));
  }

  private void fillPoolFromExitingClients() {
    for (int clientIndex = 0; clientIndex < 12; clientIndex++) {
      TestClient client = fixture.connect(0);
      IntStream.range(0, 15).forEach(index -> writeLargeValue(client));
      fixture.settle();
      client.connection.close();
    }
  }

  @ParameterizedTest
  @CsvSource({"HEAP, false", "HEAP, true", "DISK, true"})
  void resultsOfExitedClientsStayInThePoolDuringAShortage(
      ResourcePressure.Resource resource, boolean isCritical) {
    fixture.pressures.put(0, new ResourcePressure(1, resource, isCritical));
    for (int round = 0; round < 3; round++) {
      for (int index = 0; index < 12; index++) {
        TestClient client = fixture.connect(0);
        client.transact(List.of(), run -> LARGE_VALUE);
        fixture.settle();
        client.connection.close();
      }
      fixture.advanceTime(Duration.ofSeconds(8));
    }
    assertThat(getStateBytes()).isBetween(POOL_BYTES, 2 * POOL_BYTES + LARGE_VALUE.length());
  }

  @Test
  void exitedClientsBlockOnlyLargeResultsDuringAShortage() {
    fillPoolFromExitingClients();
    fixture.pressures.put(0, new ResourcePressure(1, ResourcePressure.Resource.HEAP, false));
    fixture.advanceTime(Duration.ofSeconds(8));

    TestClient live = fixture.connect(0);
    long large = writeLargeValue(live);
    long shrinking = live.transact(List.of(key), run -> run.write(key, "small"));
    fixture.settle();
    assertThat(live.results).containsKeys(large, shrinking);
    assertThat(live.getFailure(large)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(live.getReturned(shrinking)).isEqualTo("small");

    fixture.advanceTime(Duration.ofMinutes(4));
    assertThat(memory.getPool(Use.ABSENT_RESULTS).getUsedBytes()).isZero();
  }

  @Test
  void poolKeepsItsBoundAfterExitedClientsHaveExpired() {
    fillPoolFromExitingClients();
    fixture.advanceTime(Duration.ofMinutes(4));
    fillPoolFromExitingClients();
    assertThat(getStateBytes()).isBetween(POOL_BYTES, POOL_BYTES + 2L * LARGE_VALUE.length());
  }

  @Test
  void resultsOfExitedClientsAreBoundedAndReclaimed() {
    fillPoolFromExitingClients();
    assertThat(getStateBytes()).isLessThan(POOL_BYTES + 2L * LARGE_VALUE.length());

    TestClient live = fixture.connect(0);
    long small = live.append("a", fixture.createName("small", 0));
    long large = writeLargeValue(live);
    fixture.settle();
    assertThat(live.results).containsKey(small).doesNotContainKey(large);
    fixture.advanceTime(Duration.ofSeconds(8));
    assertThat(live.results.get(large)).isInstanceOf(Result.Returned.class);
  }

  @Test
  void silentSessionKeepsItsResultsWhileMemoryIsPlentiful() {
    TestClient client = fixture.connect(0);
    long sequence = writeLargeValue(client);
    client.connection.close();
    fixture.advanceTime(Duration.ofSeconds(60));
    client.reconnect();
    fixture.settle();
    assertThat(client.results.get(sequence)).isInstanceOf(Result.Returned.class);
  }

  /** Returns what a client learns of its write after 60 s of silence with a full pool. */
  private Result resolveAfterSilence(boolean isConnectionClosed) {
    List<TestClient> clients = Stream.generate(() -> fixture.connect(0)).limit(12).toList();
    fixture.settle();
    for (TestClient client : clients) {
      client.connection.losesOutput = true;
      IntStream.range(0, 15).forEach(index -> writeLargeValue(client));
      fixture.settle();
      if (isConnectionClosed) {
        client.connection.close();
      } else {
        client.connection.freeze();
      }
    }
    fixture.advanceTime(Duration.ofSeconds(60));
    clients.get(0).reconnect();
    fixture.settle();
    return clients.get(0).results.get(1L);
  }

  @Test
  void pausedClientKeepsItsResultsWhileThePoolIsFull() {
    assertThat(resolveAfterSilence(false)).isInstanceOf(Result.Returned.class);
  }

  @Test
  void disconnectedClientKeepsItsResultsWhileThePoolIsFull() {
    assertThat(resolveAfterSilence(true)).isInstanceOf(Result.Returned.class);
  }

  @Test
  void unexpectedlyLargeResultsAreRefused() {
    List<TestClient> clients = Stream.generate(() -> fixture.connect(0)).limit(40).toList();
    clients.forEach(client -> client.transact(List.of(), run -> LARGE_VALUE));
    fixture.settle();
    assertThat(getStateBytes()).isLessThan(2 * POOL_BYTES + LARGE_VALUE.length());
    assertThat(clients.get(39).getFailure(1)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void requestsWithoutMemoryAreDroppedAndRunOnceWhenResent() {
    TestClient client = fixture.connect(0);
    ObjectName counter = fixture.createName("counter", 0);
    IntStream.range(0, 6).forEach(index -> writeLargeValue(client));
    IntStream.range(0, 30).forEach(index -> sendLargeCall(client, List.of(counter)));
    fixture.settle();
    assertThat(memory.getPool(Use.REQUESTS).getUsedBytes()).isBetween(1L, POOL_BYTES);
    assertThat(client.findMessages(ServerMessage.Detached.class)).isEmpty();

    client.release(1, client.unanswered.firstKey());
    fixture.settle();
    assertThat(client.findMessages(ServerMessage.Detached.class)).hasSize(1);
    client.reconnect();
    assertThat(fixture.readValue(counter)).isEqualTo("a".repeat(30));
    assertThat(memory.getPool(Use.REQUESTS).getUsedBytes()).isZero();
  }

  @Test
  void stalledTransactionsAreLimitedToTheirShare() {
    TestClient client = fixture.connect(0);
    fixture.shards.get(1).isDown = true;
    List<ObjectName> keys = List.of(key, fixture.createName("remote", 1));
    long lastSequence =
        IntStream.range(0, 6).mapToLong(index -> sendLargeCall(client, keys)).max().orElseThrow();
    fixture.advanceTime(Duration.ofMillis(1500));
    assertThat(client.getFailure(lastSequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(memory.getPool(Use.REQUESTS).isExhausted()).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void transactionsOnLargeObjectsOfSeveralShardsRunAFewAtATime(boolean hasLocalKey) {
    TestClient client = fixture.connect(0);
    client.release(1, writeLargeValue(client) + 1);
    ObjectName remoteKey = fixture.createName("remote", 1);
    ObjectName firstKey = hasLocalKey ? key : fixture.createName("first", 1);
    fixture.holdMessages(envelope -> true);
    IntStream.range(0, 20).forEach(index -> client.append("a", firstKey, remoteKey));
    fixture.settle();
    assertThat(fixture.shards.get(0).getStatistics().pendingTransactionCount()).isBetween(1, 4);
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(fixture.readValue(remoteKey)).isEqualTo("a".repeat(20));
  }

  @Test
  void transactionsWaitForTheirPoolDuringALongCommit() {
    TestClient client = fixture.connect(0);
    client.release(1, writeLargeValue(client) + 1);
    ObjectName remoteKey = fixture.createName("remote", 1);
    fixture.holdMessages(envelope -> true);
    IntStream.range(0, 20).forEach(index -> client.append("a", key, remoteKey));
    fixture.advanceTime(Duration.ofSeconds(3));
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(fixture.readValue(remoteKey)).isEqualTo("a".repeat(20));
  }

  @Test
  void transactionGetsItsPoolBeforeTheBacklogOfAnotherClient() {
    TestClient busy = fixture.connect(0);
    TestClient other = fixture.connect(0);
    busy.release(1, writeLargeValue(busy) + 1);
    ObjectName remoteKey = fixture.createName("remote", 1);
    ObjectName channel = fixture.createName("tasks", 0);
    other.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    other.put(channel, "first");
    long parked =
        other.transact(List.of(), List.of(), List.of(channel), run -> "" + run.put(channel, "a"));
    fixture.advanceTime(Duration.ofSeconds(2));

    fixture.holdMessages(envelope -> true);
    IntStream.range(0, 20).forEach(index -> busy.append("a", key, remoteKey));
    fixture.settle();
    other.append("b", key, remoteKey);
    fixture.settle();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(other.results).doesNotContainKey(parked);
    assertThat(fixture.readValue(remoteKey)).hasSize(21).matches("a{1,4}ba+");
  }

  @Test
  void watchHistoryStaysWithinItsPool() {
    TestClient client = fixture.connect(0);
    writeLargeValue(client);
    client.call(new Operation.Watch(key));
    for (int count = 0; count < 20; count++) {
      client.release(1, writeLargeValue(client) + 1);
    }
    fixture.settle();
    assertThat(client.findMessages(ServerMessage.WatchEvent.class).size()).isEqualTo(20);
    assertThat(getStateBytes()).isLessThan(memory.getPool(Use.WATCH_HISTORY).getLimitBytes());
  }

  @Test
  void shortageEvictsIdleBundlesAndRefusesLargeOnes() {
    TestClient client = fixture.connect(0);
    for (int size = 1; size <= 5; size++) {
      client.sendMessage(new ClientMessage.InstallBundle(0, new byte[size << 20]));
    }
    fixture.pressures.put(0, new ResourcePressure(0, ResourcePressure.Resource.HEAP, false));
    fixture.advanceTime(Duration.ofSeconds(5));
    byte[] bundle = new byte[1 << 20];
    client.sendMessage(new ClientMessage.InstallBundle(0, bundle));
    Call call = fixture.evaluator.createCall(BundleId.compute(bundle), run -> "result");
    client.call(new Operation.Transact(call, List.of(), List.of(), List.of()));
    assertThat(client.getFailure(1)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(fixture.shards.get(0).getStatistics().bundleCount()).isZero();
  }

  @Test
  void parkedTransactionsLeaveThePoolToOtherClients() {
    TestClient waiting = fixture.connect(0);
    waiting.release(1, writeLargeValue(waiting) + 1);
    ObjectName remoteKey = fixture.createName("remote", 1);
    ObjectName channel = fixture.createName("tasks", 1);
    TestClient worker = fixture.connect(1);
    worker.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    for (int count = 0; count < 20; count++) {
      waiting.transact(
          List.of(key, remoteKey), List.of(), List.of(channel), run -> "" + run.put(channel, "a"));
    }
    fixture.advanceTime(Duration.ofMillis(900));

    TestClient other = fixture.connect(0);
    long sequence = other.append("b", key, remoteKey);
    fixture.settle();
    assertThat(other.getReturned(sequence)).isEqualTo("b");
    worker.demand(channel, 20);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(worker.deliveries).hasSize(20);
    assertThat(memory.getPool(Use.TRANSACTION_VALUES).getUsedBytes()).isZero();
  }

  @Test
  void discoveredLargeObjectsAreFetchedAFewAtATime() {
    TestClient owner = fixture.connect(1);
    List<ObjectName> keys =
        IntStream.range(0, 40).mapToObj(index -> fixture.createName("large" + index, 1)).toList();
    keys.forEach(
        name -> owner.transact(List.of(name), run -> run.write(name, LARGE_VALUE).substring(0, 1)));
    fixture.settle();
    fixture.holdMessages(
        envelope ->
            envelope.message() instanceof LinkMessage.Granted granted && granted.values() != null);
    TestClient client = fixture.connect(0);
    keys.forEach(
        name ->
            client.transact(List.of(key), run -> run.append(key, run.read(name).substring(0, 1))));
    fixture.settle();
    List<ShardFixture.Envelope> grants = fixture.takeHeldMessages();
    assertThat((long) grants.size() * LARGE_VALUE.length()).isBetween(1L, POOL_BYTES);

    fixture.messagesInFlight.addAll(grants);
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(fixture.readValue(key)).isEqualTo("x".repeat(40));
    assertThat(memory.getPool(Use.GRANTED_VALUES).getUsedBytes()).isZero();
  }

  @Test
  void resultsOfForwardedCallsAreBoundedByThePoolOfTheirOrigin() {
    ObjectName remoteKey = fixture.createName("remote", 1);
    TestClient client = fixture.connect(0);
    List<Long> sequences =
        IntStream.range(0, 100)
            .mapToObj(
                index ->
                    client.transact(List.of(remoteKey), run -> run.read(remoteKey) + LARGE_VALUE))
            .toList();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(getStateBytes()).isBetween(POOL_BYTES, 2 * POOL_BYTES + (9 << 20));
    assertThat(client.results).containsOnlyKeys(sequences);
  }

  @Test
  void forwardedCallsWithLargeResultsEachCommitOnceIfTheirOriginHasRoom() {
    TestClient client = fixture.connect(1);
    fixture.shards.get(0).memory = new MemoryBudget(8L << 30, 3L << 30);
    fixture.failOver(0);
    int callCount = 60;
    List<Long> sequences =
        IntStream.range(0, callCount)
            .mapToObj(
                index -> client.transact(List.of(key), run -> run.append(key, "a") + LARGE_VALUE))
            .toList();
    for (int count = 0; count < callCount; count++) {
      fixture.settle();
      client.results.keySet().forEach(sequence -> client.release(sequence, sequence + 1));
    }

    assertThat(sequences).map(client.results::get).allMatch(Result.Returned.class::isInstance);
    assertThat(fixture.readValue(key)).hasSize(callCount);
    assertThat(fixture.evaluator.runCount).isLessThanOrEqualTo(4 * callCount);
  }
}
