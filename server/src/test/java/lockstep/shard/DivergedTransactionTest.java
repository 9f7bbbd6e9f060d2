package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.link.Epochs;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * Shard 0 has committed transactions that shard 1 has not applied. A forced recovery loses them on
 * one of the shards, and a second one chooses the history that has them.
 */
class DivergedTransactionTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);

  /** Rolls {@code shardIndex} back to before {@code transactions}. Returns its diverged state. */
  private StateMachine rollBackTransactions(int shardIndex, Runnable transactions) {
    TestShard shard = fixture.shards.get(shardIndex);
    StateMachine olderState = shard.copyCommittedState();
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
    transactions.run();
    fixture.settle();
    fixture.takeHeldMessages();
    StateMachine divergedState = shard.copyCommittedState();
    shard.replaceState(olderState);
    shard.term = Epochs.raiseLinkEpoch(1, 1);
    fixture.failOver(shardIndex);
    fixture.advanceTime(Duration.ofSeconds(2));
    fixture.checkReplicas();
    return divergedState;
  }

  private void forceState(int shard, StateMachine state, int epoch) {
    fixture.shards.get(shard).forceState(state, epoch);
    fixture.failOver(shard);
    fixture.checkQuiescence();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writesAreCompletedInOrder(int shard) {
    StateMachine divergedState =
        rollBackTransactions(
            shard,
            () -> List.of("a", "b").forEach(suffix -> client.append(suffix, localKey, remoteKey)));
    assertThat(fixture.readValue(remoteKey)).isEmpty();
    forceState(shard, divergedState, 2);
    assertThat(fixture.readValue(localKey)).isEqualTo("ab");
    assertThat(fixture.readValue(remoteKey)).isEqualTo("ab");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void acknowledgementAndPutAreCompletedOnce(int shard) {
    ObjectName channel = fixture.createName("tasks", 1);
    TestClient worker = fixture.connect(1);
    worker.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    worker.put(channel, "first");
    worker.demand(channel, 1);
    StateMachine divergedState =
        rollBackTransactions(
            shard,
            () ->
                client.transact(
                    List.of(localKey),
                    List.of(worker.deliveries.get(0).id()),
                    List.of(channel),
                    run -> {
                      run.acknowledge(0);
                      return run.append(localKey, "a") + run.put(channel, "second");
                    }));
    forceState(shard, divergedState, 2);
    forceState(shard, fixture.shards.get(shard).copyCommittedState(), 3);

    TestClient otherWorker = fixture.connect(1);
    otherWorker.demand(channel, 10);
    assertThat(otherWorker.getDeliveredValues()).containsExactly("second");
    assertThat(fixture.shards.get(1).getStatistics().heldDeliveryCount()).isEqualTo(1);
  }

  private void writeKeyBetweenRecoveries() {
    StateMachine divergedState =
        rollBackTransactions(0, () -> client.append("a", localKey, remoteKey));
    fixture.connect(1).append("b", remoteKey);
    fixture.settle();
    forceState(0, divergedState, 2);
  }

  @Test
  void laterWriteIsNotOverwritten() {
    writeKeyBetweenRecoveries();
    assertThat(fixture.readValue(remoteKey)).contains("b");
  }

  @Test
  @ExpectedToFail(
      value = "a transaction stays half applied if its key was written between two runs of `force`",
      withExceptions = AssertionError.class)
  void transactionIsCompletedAfterALaterWrite() {
    writeKeyBetweenRecoveries();
    assertThat(fixture.readValue(remoteKey)).contains(fixture.readValue(localKey));
  }
}
