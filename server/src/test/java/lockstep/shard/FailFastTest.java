package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fail-fast operations on the shards that survive shard 0. */
class FailFastTest {
  private static final Result REFUSAL = new Result.ShardUnreachable(0);

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient secondClient = fixture.connect(1);
  private final TestClient thirdClient = fixture.connect(2);
  private final ObjectName first = fixture.createName("first", 0);
  private final ObjectName second = fixture.createName("second", 1);
  private final ObjectName third = fixture.createName("third", 2);

  @BeforeEach
  void enableFailFast() {
    secondClient.failsFast = true;
    thirdClient.failsFast = true;
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void endOutage() {
    fixture.failOver(0);
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  @Test
  void refusesPredictedAndDiscoveredKeysOfTheLostShardAtOnce() {
    fixture.shards.get(0).isDown = true;
    long predicted = secondClient.append("a", second, first);
    long discovered = secondClient.transact(List.of(second), run -> run.append(first, "b"));
    long independent = secondClient.append("c", second, third);
    secondClient.failsFast = false;
    long waiting = secondClient.append("d", second, first);
    fixture.settle();
    assertThat(secondClient.results)
        .containsEntry(predicted, REFUSAL)
        .containsEntry(discovered, REFUSAL)
        .doesNotContainKey(waiting);
    assertThat(secondClient.getReturned(independent)).isEqualTo("c");
    endOutage();
    assertThat(fixture.readValue(first)).isEqualTo("d");
    assertThat(fixture.readValue(second)).isEqualTo("cd");
  }

  @Test
  void refusesATransactionThatWasWaitingForTheShard() {
    fixture.holdMessages(envelope -> envelope.source() == 0);
    long sequence = secondClient.append("a", second, first);
    fixture.advanceTime(Duration.ofMillis(500));
    assertThat(secondClient.results).isEmpty();
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(secondClient.results).containsEntry(sequence, REFUSAL);
    fixture.releaseMessages();
    endOutage();
    assertThat(fixture.readValue(first)).isEmpty();
  }

  private ObjectName createFullChannel(int shard) {
    ObjectName channel = fixture.createName("tasks", shard);
    TestClient producer = fixture.connect(shard);
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    producer.put(channel, "first");
    return channel;
  }

  /** Starts a transaction that predicts {@link #first}, appends to {@code key}, and then puts. */
  private long appendAndPut(ObjectName key, ObjectName channel) {
    long sequence =
        secondClient.transact(
            List.of(second, first),
            List.of(),
            List.of(channel),
            run -> run.append(key, "a") + run.put(channel, "second"));
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(secondClient.results).isEmpty();
    return sequence;
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void refusesATransactionThatWasWaitingForRoom(int channelShard) {
    ObjectName channel = createFullChannel(channelShard);
    ObjectName key = channelShard == 0 ? second : first;
    long sequence = appendAndPut(key, channel);
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(secondClient.results).containsEntry(sequence, REFUSAL);
    endOutage();
    TestClient consumer = fixture.connect(channelShard);
    consumer.demand(channel, 2);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(consumer.getDeliveredValues()).containsExactly("first");
    assertThat(fixture.readValue(key)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void refusesATransactionThatWasWaitingForRoomIfItsKeyIsStuck(int shard) {
    ObjectName key = shard == 1 ? second : third;
    long sequence = appendAndPut(key, createFullChannel(shard));
    loseCoordinatorOf(key);
    assertThat(secondClient.results).containsEntry(sequence, REFUSAL);
    endOutage();
    assertThat(fixture.readValue(key)).isEqualTo("t");
  }

  private void loseCoordinatorOf(ObjectName key) {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    fixture.connect(0).append("t", first, key);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(1));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void transactionThatOnlyPredictsTheLostShardKeepsWaitingForRoom(int channelShard) {
    ObjectName channel = createFullChannel(channelShard);
    long sequence = appendAndPut(second, channel);
    loseCoordinatorOf(third);
    assertThat(secondClient.results).isEmpty();
    fixture.connect(channelShard).demand(channel, 2);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(secondClient.getReturned(sequence)).isEqualTo("atrue");
    endOutage();
  }

  @Test
  void waitsOutAnElection() {
    fixture.holdMessages(envelope -> envelope.target() == 0);
    long sequence = secondClient.append("a", second, first);
    fixture.advanceTime(Duration.ofMillis(500));
    fixture.takeHeldMessages();
    endOutage();
    assertThat(secondClient.getReturned(sequence)).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesOperationsOnAStuckKey(boolean isStuckOnArrival) {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    fixture.connect(0).append("t", first, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = isStuckOnArrival;
    long readId = secondClient.read(second);
    long swap = secondClient.append("a", second);
    long transfer = thirdClient.append("b", third, second);
    fixture.settle();
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofMillis(600));
    assertThat(secondClient.findMessages(ServerMessage.ReadBlocked.class))
        .containsExactly(new ServerMessage.ReadBlocked(1, readId, 0));
    assertThat(secondClient.results).containsEntry(swap, REFUSAL);
    assertThat(thirdClient.results).containsEntry(transfer, REFUSAL);
    endOutage();
    assertThat(secondClient.readValues).isEmpty();
    assertThat(fixture.readValue(second)).isEqualTo("t");
  }

  @Test
  void neverRefusesATransactionThatTheLostShardMayHaveCommitted() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = secondClient.append("a", first);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = true;
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(secondClient.results).isEmpty();
    endOutage();
    assertThat(secondClient.getReturned(sequence)).isEqualTo("a");
  }
}
