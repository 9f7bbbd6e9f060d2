package lockstep.shard;

import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Shard 0 loses its majority while its transaction has a claim on shard 1. */
class LostCoordinatorTest {
  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient lostClient = fixture.connect(0);
  private final TestClient client = fixture.connect(1);
  private final ObjectName key = fixture.createName("key", 1);
  private final ObjectName channel = fixture.createName("tasks", 1);

  @BeforeEach
  void loseCoordinator() {
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    lostClient.transact(
        List.of(fixture.createName("lost", 0), key),
        List.of(),
        List.of(channel),
        run -> run.append(key, "a") + run.put(channel, "a"));
    fixture.settle();
    fixture.takeHeldMessages();
    // This raises the position of the next transactions above that of the claim.
    fixture.connect(0).append("b", fixture.createName("other", 0), fixture.createName("other", 1));
    fixture.settle();
    fixture.shards.get(0).isDown = true;
  }

  @Test
  void readOfAGrantedKeyWaitsForTheCoordinator() {
    long readId = client.read(key);
    assertWaitsForCoordinator(() -> client.readValues.containsKey(readId));
    assertThat(client.readValues).containsEntry(readId, "a");
  }

  @Test
  @ExpectedToFail(
      value = "only the lost coordinator can release a granted key",
      withExceptions = UnmetExpectation.class)
  void grantedKeyOfAHealthyShardBecomesReadableDuringTheOutage() {
    assertBecomesReadable(key);
  }

  @Test
  @ExpectedToFail(
      value = "only the lost pool can return a key that has moved to it",
      withExceptions = UnmetExpectation.class)
  void movedKeyOfAHealthyShardBecomesReadableDuringTheOutage() {
    ObjectName moved = fixture.createName("moved", 1);
    client.append("a", moved);
    fixture.settle();
    fixture.requestMove(moved, 2);
    fixture.settle();
    assertThat(fixture.shards.get(2).getStatistics().adoptedKeyCount()).isEqualTo(1);
    fixture.shards.get(2).isDown = true;

    assertBecomesReadable(moved);
  }

  private void assertBecomesReadable(ObjectName name) {
    long readId = client.read(name);
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(fixture.readValue(fixture.createName("free", 1))).isEmpty();
    checkExpectation(() -> assertThat(client.readValues).containsKey(readId));
  }

  @Test
  void laterTransactionThatPutsWaitsForTheCoordinator() {
    long sequence =
        client.transact(List.of(), List.of(), List.of(channel), run -> "" + run.put(channel, "b"));
    assertWaitsForCoordinator(() -> client.results.containsKey(sequence));
    assertThat(client.getReturned(sequence)).isEqualTo("true");
  }

  /** Returns the client of a transaction that writes a free key of {@code shard}, and puts. */
  private TestClient writeAndPut(int shard, boolean failsFast, List<ObjectName> predictedChannels) {
    TestClient writer = fixture.connect(shard);
    ObjectName freeKey = fixture.createName("free", shard);
    writer.failsFast = failsFast;
    writer.transact(
        List.of(freeKey),
        List.of(),
        predictedChannels,
        run -> run.append(freeKey, "c") + run.put(channel, "c"));
    fixture.advanceTime(Duration.ofSeconds(1));
    return writer;
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void waitingTransactionsLeaveTheRoomToPlainPuts(int shard) {
    fixture.advanceTime(Duration.ofSeconds(1));
    List<TestClient> writers =
        IntStream.range(0, 12)
            .mapToObj(
                index -> writeAndPut(shard, false, index % 2 == 0 ? List.of(channel) : List.of()))
            .toList();
    assertThat(client.call(new Operation.Put(channel, new byte[] {'p'})))
        .isEqualTo(new Result.Done());
    assertThat(fixture.readValue(fixture.createName("free", shard))).isEmpty();

    client.demand(channel, 20);
    fixture.failOver(0);
    lostClient.reconnect();
    fixture.checkQuiescence();
    assertThat(writers).allMatch(writer -> writer.getReturned(1).endsWith("true"));
    assertThat(client.deliveries).hasSize(14);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void failFastTransactionOnTheChannelIsRefused(int shard) {
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(writeAndPut(shard, true, List.of(channel)).results.values())
        .containsExactly(new Result.ShardUnreachable(0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void transactionThatOnlyPredictsTheChannelCommits(int shard) {
    fixture.advanceTime(Duration.ofSeconds(1));
    TestClient writer = fixture.connect(shard);
    ObjectName freeKey = fixture.createName("free", shard);
    long sequence =
        writer.transact(
            List.of(freeKey), List.of(), List.of(channel), run -> run.append(freeKey, "c"));
    fixture.settle();
    assertThat(writer.getReturned(sequence)).isEqualTo("c");
  }

  @Test
  void laterTransactionWithAKeyAndAPutWaitsForTheCoordinator() {
    fixture.advanceTime(Duration.ofSeconds(1));
    TestClient writer = writeAndPut(1, false, List.of(channel));
    assertWaitsForCoordinator(writer.unanswered::isEmpty);
    assertThat(writer.getReturned(1)).isEqualTo("ctrue");
  }

  @Test
  void closeWaitsForTheCoordinator() {
    long sequence = client.send(new Operation.CloseChannel(channel));
    assertWaitsForCoordinator(client.unanswered::isEmpty);
    assertThat(client.results).containsEntry(sequence, new Result.Done());
  }

  @Test
  void onlyThePutThatNeedsTheReservedRoomWaits() {
    IntStream.range(0, 10).forEach(index -> client.put(channel, "p"));
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(client.unanswered).hasSize(1);

    fixture.shards.get(0).isDown = false;
    client.demand(channel, 20);
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(client.unanswered).isEmpty();
    assertThat(client.deliveries).hasSize(11);
  }

  /** The healthy shard cannot know whether the lost coordinator has committed. */
  private void assertWaitsForCoordinator(BooleanSupplier isAnswered) {
    fixture.advanceTime(Duration.ofSeconds(30));
    assertThat(isAnswered.getAsBoolean()).as("answered during the outage").isFalse();
    fixture.shards.get(0).isDown = false;
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(isAnswered.getAsBoolean()).as("answered after the outage").isTrue();
  }
}
