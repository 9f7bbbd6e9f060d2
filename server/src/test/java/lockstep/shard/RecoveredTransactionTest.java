package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.link.Epochs;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.shard.move.MovedKeys;
import lockstep.shard.state.BackupResolver;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.AttemptIds;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that are in flight at a backup or at a forced recovery. */
class RecoveredTransactionTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);
  private final ObjectName channel = fixture.createName("tasks", 1);

  private void holdDecisions() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
  }

  private long putInTransaction() {
    fixture
        .connect(1)
        .call(new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    holdDecisions();
    long sequence =
        client.transact(
            List.of(localKey),
            List.of(),
            List.of(channel),
            run -> run.append(localKey, "a") + run.put(channel, "task"));
    fixture.settle();
    return sequence;
  }

  static ShardState copyState(ShardFixture source, int shard) throws IOException {
    StateMachine machine = source.shards.get(shard).copyCommittedState();
    return ShardStateMachineFactory.readState(
        shard, source.shardCount, machine.captureSnapshot().openStream());
  }

  static void startLeader(ShardFixture target, ShardState state, long term) throws IOException {
    TestShard shard = target.shards.get(state.shard);
    shard.replaceState(
        target.factory.restore(
            state.shard, state.shardCount, state.captureSnapshot().openStream()));
    shard.term = term - 1;
    shard.failOver();
  }

  private ShardFixture restoreBackup() throws IOException {

    List<ShardState> states = List.of(copyState(fixture, 0), copyState(fixture, 1));
    BackupResolver.resolveStates(states);
    ShardFixture restored = new ShardFixture(2);
    for (ShardState state : states) {

      startLeader(restored, state, 1);
    }
    return restored;
  }

  /** A change of the longer value is sent as a patch. */
  @ParameterizedTest
  @ValueSource(ints = {1, 500})
  void firstTransactionAfterRestoreSeesDecisionThatWasInFlight(int valueLength) throws IOException {
    String initial = "x".repeat(valueLength);
    client.append(initial, localKey, remoteKey);
    fixture.settle();
    holdDecisions();
    client.append("a", localKey, remoteKey);
    fixture.settle();

    ShardFixture restored = restoreBackup();
    restored.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Deliver);
    restored.connect(0).append("b", localKey, remoteKey);
    restored.advanceTime(Duration.ofMillis(200));
    restored.releaseMessages();
    restored.checkQuiescence();
    assertThat(restored.readValue(localKey)).isEqualTo(initial + "ab");
    assertThat(restored.readValue(remoteKey)).isEqualTo(initial + "ab");
  }

  @Test
  void restoreAppendsCommittedPutOnce() throws IOException {
    putInTransaction();
    ShardFixture beforeDecision = restoreBackup();
    fixture.releaseMessages();
    for (ShardFixture restored : List.of(beforeDecision, restoreBackup())) {
      TestClient worker = restored.connect(1);
      worker.demand(channel, 2);
      restored.checkQuiescence();
      assertThat(worker.getDeliveredValues()).containsExactly("task");
    }
  }

  /**
   * Shard 1 forwards a transaction that puts on its own channel, and applies the decision. Shard 0
   * does not learn that, so the request stays bound to a claim without keys.
   */
  private void applyForwardedTransaction(ObjectName... keys) {
    TestClient origin = fixture.connect(1);
    origin.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 10)));
    fixture.holdMessages(RecoveredTransactionTest::confirmsDecision);
    long sequence =
        origin.transact(
            List.of(keys),
            List.of(),
            List.of(channel),
            run -> {
              List.of(keys).forEach(key -> run.append(key, "a"));
              return "" + run.put(channel, "task");
            });
    fixture.settle();
    assertThat(origin.results).doesNotContainKey(sequence);
    assertThat(fixture.shards.get(1).getStatistics().bufferedValueCount()).isEqualTo(1);
  }

  private static boolean confirmsDecision(ShardFixture.Envelope envelope) {
    return envelope.message() instanceof LinkMessage.Acknowledge
        || envelope.message() instanceof LinkMessage.PutsAppended;
  }

  private void forceCoordinator(int epoch) {
    fixture.takeHeldMessages();
    TestShard coordinator = fixture.shards.get(0);
    coordinator.forceState(coordinator.copyCommittedState(), epoch);
    fixture.failOver(0);
    fixture.advanceTime(Duration.ofSeconds(2));
  }

  @Test
  void restoreDoesNotRepeatThePutOfAForwardedTransaction() throws IOException {
    applyForwardedTransaction(localKey);
    assertThat(restoreBackup().shards.get(1).getStatistics().bufferedValueCount()).isEqualTo(1);
  }

  @Test
  void forceDoesNotRepeatThePutOfAForwardedTransaction() {
    applyForwardedTransaction(localKey);
    for (int epoch = 1; epoch <= 2; epoch++) {
      forceCoordinator(epoch);
      assertThat(fixture.shards.get(1).getStatistics().bufferedValueCount()).isEqualTo(1);
    }
  }

  @Test
  void secondForceDoesNotRepeatTheWriteOfAForwardedTransaction() {
    // A busy key makes its shard the coordinator.
    for (int count = 0; count < 200; count++) {
      client.transact(List.of(localKey, fixture.createName("other" + count, 1)), run -> "");
      fixture.advanceTime(Duration.ofMillis(count % 10 == 9 ? 50 : 0));
    }
    applyForwardedTransaction(localKey, remoteKey);
    fixture.connect(1).append("b", remoteKey);
    fixture.settle();
    assertThat(fixture.readValue(remoteKey)).isEqualTo("ab");
    fixture.holdMessages(
        envelope ->
            confirmsDecision(envelope) || envelope.message() instanceof LinkMessage.Granted);
    client.append("c", localKey, remoteKey);
    fixture.settle();

    for (int epoch = 1; epoch <= 2; epoch++) {
      forceCoordinator(epoch);
      assertThat(fixture.readValue(remoteKey)).isEqualTo("ab");
    }
  }

  @Test
  void restoreAbortsAttemptThatHadNotExecuted() throws IOException {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    client.append("a", localKey, remoteKey);
    fixture.settle();
    ShardFixture restored = restoreBackup();
    restored.checkQuiescence();
    assertThat(restored.readValue(localKey) + restored.readValue(remoteKey)).isEmpty();
  }

  @Test
  void leadersOfDifferentEpochsCreateDifferentIds() {
    List<Long> ids = new ArrayList<>();
    for (int epoch = 0; epoch < 100; epoch++) {
      long base = Epochs.getBase(epoch);
      LongStream.rangeClosed(1, 1000).forEach(term -> ids.add(AttemptIds.createId(base + term, 1)));
    }
    assertThat(ids.stream().distinct().count()).isEqualTo(ids.size());
  }

  @Test
  void putIsNotConfirmedBeforeItsReplayArrives() {
    long sequence = putInTransaction();
    TestShard participant = fixture.shards.get(1);
    participant.forceState(participant.copyCommittedState(), 1);
    fixture.failOver(1);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.results).doesNotContainKey(sequence);

    fixture.releaseMessages();
    assertThat(client.getReturned(sequence)).isEqualTo("atrue");
    assertThat(fixture.countCommands(LinkCommand.Replay.class)).isPositive();
    assertThat(participant.getStatistics().bufferedValueCount()).isEqualTo(1);
  }

  @Test
  void keysOfDecisionThatCannotBeAppliedAreReportedAsStuck() throws IOException {
    client.append("x".repeat(500), localKey, remoteKey);
    fixture.settle();
    holdDecisions();
    client.append("a", localKey, remoteKey);
    fixture.settle();
    ShardState damaged = copyState(fixture, 1);
    damaged.objects.setValue(remoteKey, new byte[] {'y'});
    startLeader(fixture, damaged, 2);
    fixture.releaseMessages();

    assertThat(fixture.shards.get(1).leader.findStuckKeys(10)).containsExactly(remoteKey);
    assertThat(restoreBackup().readValue(remoteKey)).isEqualTo("y");
  }

  @Test
  void shardThatContinuesFromAnOlderLogRestartsItsLinks() {
    TestShard shard = fixture.shards.get(0);
    TestClient remoteClient = fixture.connect(1);
    StateMachine olderState = shard.copyCommittedState();
    String expected = "";
    // The second rollback also loses the restart after the first.
    for (int epoch = 0; epoch <= 2; epoch++) {
      shard.replaceState(olderState);
      shard.term = Epochs.raiseLinkEpoch(1, epoch);
      fixture.failOver(0);
      fixture.connect(0).append("a", localKey, remoteKey);
      fixture.advanceTime(Duration.ofSeconds(1));
      remoteClient.append("b", remoteKey, localKey);
      fixture.advanceTime(Duration.ofSeconds(1));
      expected += "ab";
      assertThat(fixture.readValue(remoteKey)).isEqualTo(expected);
      assertThat(fixture.readValue(localKey)).isEqualTo("ab");
    }
    fixture.checkQuiescence();
  }

  @Test
  void manyForcedShardsRestartFirstTheLinksThatAreNeeded() {
    ShardFixture large = new ShardFixture(128);
    for (TestShard shard : large.shards) {
      shard.forceState(shard.copyCommittedState(), 1);
      shard.failOver();
    }
    TestClient sender = large.connect(0);
    long sequence = sender.append("a", large.createName("a", 0), large.createName("b", 64));
    large.advanceTime(Duration.ofMillis(300));
    assertThat(sender.getReturned(sequence)).isEqualTo("a");
    // Each shard needs its links to the pools, which may own its keys.
    long poolMessageCount =
        large.sentMessages.stream()
            .filter(sent -> Math.min(sent.source(), sent.target()) < MovedKeys.MAX_POOL_COUNT)
            .count();
    assertThat(poolMessageCount).isLessThan(20 * 128 * MovedKeys.MAX_POOL_COUNT);
    assertThat(large.sentMessages.size() - poolMessageCount).isLessThan(120 * 119 / 4);

    large.advanceTime(Duration.ofSeconds(20));
    large.checkQuiescence();
  }

  @Test
  void restartOfLinkEndsOnlyTheForwardedRequestOfASession() {
    holdDecisions();
    long forwarded = client.append("a", remoteKey);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(1).term = Epochs.raiseLinkEpoch(1, 1);
    fixture.failOver(1);
    fixture.advanceTime(Duration.ofSeconds(1));

    long next = client.append("b", localKey, remoteKey);
    fixture.checkQuiescence();
    assertThat(client.getReturned(next)).isEqualTo("ab");
    assertThat(client.results.get(forwarded)).isEqualTo(new Result.OutcomeLost());
  }
}
