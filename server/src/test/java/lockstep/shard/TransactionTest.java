package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.shard.leader.ReadResponder;
import lockstep.shard.link.Effects;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.object.ObjectWrite;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class TransactionTest {
  private final ShardFixture fixture = new ShardFixture(3);
  private final List<TestClient> clients =
      IntStream.range(0, 3).mapToObj(fixture::connect).toList();
  private final TestClient client = clients.get(0);
  private final ObjectName first = fixture.createName("first", 0);
  private final ObjectName second = fixture.createName("second", 1);
  private final ObjectName third = fixture.createName("third", 2);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void holdCommands(Class<? extends LinkCommand> type) {
    fixture.holdMessages(envelope -> envelope.hasCommand(type));
  }

  /** Leaves {@code second} released to shard 0, which has committed "t" to it and is down. */
  private void makeSecondKeyStuck() {
    holdCommands(LinkCommand.Apply.class);
    client.append("t", first, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = true;
  }

  @Test
  void uncontendedTransactionTakesThreeCommits() {
    long startIndex = fixture.shards.get(0).lastIndex;
    long sequence = client.append("a", first, second, third);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.shards.get(0).lastIndex - startIndex).isEqualTo(2);
    assertThat(fixture.sentMessages)
        .as("a proposal, a status and an apply per participant")
        .hasSize(6);
    assertThat(Stream.of(first, second, third).map(fixture::readValue)).containsOnly("a");
  }

  @Test
  void conflictingTransactionsRunOnceInOneOrder() {
    client.append("a", first, second, third);
    clients.get(1).append("b", first, second, third);
    clients.get(2).append("c", first, second, third);
    fixture.settle();
    assertThat(fixture.readValue(first))
        .hasSize(3)
        .isEqualTo(fixture.readValue(second))
        .isEqualTo(fixture.readValue(third));
    assertThat(fixture.evaluator.runCount).isEqualTo(3);
    assertThat(fixture.countCommands(LinkCommand.Yield.class)).isPositive();
  }

  @Test
  void replyNamesBusyKeyOfParticipant() {
    for (int index = 0; index < 6; index++) {
      client.append("a", fixture.createName("cold" + index, 0), second);
      fixture.settle();
    }
    assertThat(client.findMessages(ServerMessage.Reply.class).get(5).busyKeys())
        .containsExactly(new KeyLoad(second, 16, false));
  }

  @Test
  void sessionIsToldOnceOfBusyKeysThatItNeverUsed() {
    for (int index = 0; index < 40; index++) {
      clients.get(1).append("a", fixture.createName("cold" + index, 1), first);
    }
    fixture.advanceTime(Duration.ofMillis(300));
    client.append("b", fixture.createName("cold", 0), third);
    client.append("c", fixture.createName("cold", 0), third);
    fixture.settle();
    assertThat(client.findMessages(ServerMessage.Reply.class))
        .extracting(ServerMessage.Reply::busyKeys)
        .containsExactly(List.of(new KeyLoad(first, 80, false)), List.of());
  }

  @Test
  void busyKeyIsBroadcastOnlyWhileItsLoadRises() {
    for (int tick = 0; tick < 200; tick++) {
      for (int index = 0; index < 5; index++) {
        clients.get(1).append("a", fixture.createName("cold" + tick + "-" + index, 1), first);
      }
      fixture.advanceTime(Duration.ofMillis(50));
    }
    assertThat(fixture.broadcasts)
        .hasSizeBetween(1, 3)
        .flatExtracting(ServerMessage.BusyKeys::loads)
        .extracting(KeyLoad::name)
        .containsOnly(first);
  }

  @Test
  void transactionsOfOneCoordinatorShareOneRoundTrip() {
    holdCommands(LinkCommand.Apply.class);
    List.of("a", "b", "c").forEach(suffix -> client.append(suffix, first, second));
    fixture.settle();
    assertThat(client.unanswered).isEmpty();
    fixture.releaseMessages();
    assertThat(fixture.readValue(second)).isEqualTo("abc");
  }

  @Test
  void waitingTransactionsAreReleasedInBatchesByCoordinator() {
    fixture.holdMessages(envelope -> envelope.target() == 0);
    client.append("t", first, second);
    // Later attempts get another timestamp, so they do not join the lock.
    fixture.advanceTime(Duration.ofMillis(300));
    for (int count = 0; count < 3; count++) {
      clients.get(2).append("x", third, second);
      fixture.settle();
      client.append("a", first, second);
      fixture.settle();
    }
    fixture.releaseMessages();
    assertThat(fixture.readValue(second)).isEqualTo("txxxaaa");
  }

  @Test
  void transactionThatWaitsForRemoteKeyDoesNotBlockItsLocalKey() {
    holdCommands(LinkCommand.Apply.class);
    clients.get(2).append("t", third, second);
    fixture.settle();
    client.append("a", first, second);
    long swap = client.append("b", first);
    fixture.settle();
    assertThat(client.getReturned(swap)).isEqualTo("b");
    fixture.releaseMessages();
    assertThat(fixture.readValue(first)).isEqualTo("ba");
  }

  @Test
  void deadlockEndsAfterLostRecall() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Recall);
    client.append("a", first, second);
    clients.get(1).append("b", second, first);
    fixture.settle();
    assertThat(client.unanswered).hasSize(1);
    assertThat(fixture.takeHeldMessages()).hasSize(1);
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(fixture.readValue(first)).isEqualTo("ab");
  }

  @Test
  void readWaitsForEveryHolderOfSharedKey() {
    holdCommands(LinkCommand.Apply.class);
    client.append("a", first, second);
    client.append("b", first, second);
    fixture.settle();
    long readId = clients.get(1).read(second);
    List<ShardFixture.Envelope> applies = fixture.takeHeldMessages();
    fixture.deliverMessage(applies.get(0));
    fixture.settle();
    assertThat(clients.get(1).readValues).isEmpty();
    fixture.deliverMessage(applies.get(1));
    fixture.settle();
    assertThat(clients.get(1).readValues.get(readId)).isEqualTo("ab");
  }

  @Test
  void sharingOfLargeValueIsBounded() {
    clients
        .get(1)
        .transact(List.of(second), run -> run.write(second, "x".repeat(1 << 20)).substring(0, 1));
    fixture.settle();
    holdCommands(LinkCommand.Apply.class);
    for (int count = 0; count < 20; count++) {
      client.transact(List.of(first, second), run -> run.append(first, "a"));
    }
    fixture.settle();
    assertThat(fixture.readValue(first)).hasSize(8);
    fixture.releaseMessages();
    assertThat(fixture.readValue(first)).hasSize(20);
  }

  @Test
  void failedTransactionChangesNothingAndFreesItsKeys() {
    long sequence =
        client.transact(
            List.of(first, second), run -> run.append(second, "a") + run.fail(FailureKind.THROWN));
    fixture.settle();
    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.THROWN);
    assertThat(fixture.readValue(second)).isEmpty();
  }

  @Test
  void committedTransactionSurvivesOutageBeyondSessionTimeout() {
    makeSecondKeyStuck();
    fixture.advanceTime(Duration.ofMinutes(4));
    fixture.failOver(0);
    fixture.settle();
    assertThat(fixture.readValue(second)).isEqualTo("t");
  }

  @Test
  void closingSessionCancelsAttemptsButKeepsCommittedWrites() {
    holdCommands(LinkCommand.Apply.class);
    client.append("a", first, second);
    fixture.settle();
    client.append("b", first, second);
    client.sendMessage(new ClientMessage.CloseSession(0));
    fixture.releaseMessages();
    assertThat(fixture.readValue(second)).isEqualTo("a");
  }

  @Test
  void deepQueueDoesNotBlockTheApplyThatDrainsIt() {
    for (int count = 0; count < 3000; count++) {
      client.transact(
          List.of(first, second),
          run -> run.write(second, Integer.toString(Integer.parseInt("0" + run.read(second)) + 1)));
    }
    fixture.settle();
    assertThat(fixture.readValue(second)).isEqualTo("3000");
    assertThat(fixture.evaluator.runCount).isEqualTo(3000);
  }

  @Test
  void valuesFromBeforeYieldAreIgnored() {
    holdCommands(LinkCommand.Yield.class);
    long sequence = clients.get(1).append("b", second, first);
    client.append("a", first, second);
    fixture.settle();
    List<ShardFixture.Envelope> yields = fixture.takeHeldMessages();
    assertThat(yields).hasSize(1);
    List.copyOf(fixture.sentMessages).stream()
        .filter(envelope -> envelope.message() instanceof LinkMessage.Status)
        .forEach(fixture::deliverMessage);
    fixture.holdMessages(
        envelope -> envelope.target() == 1 && envelope.message() instanceof LinkMessage.Status);
    yields.forEach(fixture::deliverMessage);
    fixture.settle();
    assertThat(clients.get(1).results).doesNotContainKey(sequence);
    fixture.releaseMessages();
    assertThat(fixture.readValue(first)).isEqualTo("ab");
  }

  @Test
  void statusOfCancelledAttemptIsIgnoredByTheNext() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Status);
    long sequence = client.append("t", first, second);
    fixture.settle();
    fixture.failOver(0);
    clients.get(1).append("u", second);
    fixture.settle();
    client.reconnect();
    fixture.settle();
    fixture.releaseMessages();
    assertThat(client.getReturned(sequence)).isEqualTo("ut");
  }

  @Test
  void newLeaderResumesQueuedWritesInSessionOrder() {
    holdCommands(LinkCommand.Apply.class);
    clients.get(1).append("t", second, first);
    fixture.settle();
    List.of("a", "b", "c").forEach(suffix -> client.append(suffix, first));
    fixture.checkReplicas();
    fixture.failOver(0);
    client.reconnect();
    fixture.releaseMessages();
    assertThat(fixture.readValue(first)).isEqualTo("tabc");
  }

  @Test
  void lostMessagesAreRecoveredByTimers() {
    fixture.holdMessages(envelope -> true);
    client.append("a", first, second);
    client.append("b", first, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Status);
    fixture.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.takeHeldMessages()).isNotEmpty();
    fixture.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.readValue(second)).isEqualTo("ab");
  }

  @Test
  void readWaitsForCommittedWriteOfAnotherShard() {
    holdCommands(LinkCommand.Apply.class);
    client.append("a", first, second);
    fixture.settle();
    long readId = clients.get(1).read(second);
    fixture.settle();
    assertThat(clients.get(1).readValues).isEmpty();
    fixture.releaseMessages();
    assertThat(clients.get(1).readValues.get(readId)).isEqualTo("a");
  }

  @Test
  void readWaitsOnlyForTheAttemptThatHeldTheKey() {
    holdCommands(LinkCommand.Apply.class);
    client.append("a", first, second);
    fixture.settle();
    clients.get(2).append("b", third, second);
    long readId = clients.get(1).read(second);
    fixture.settle();
    fixture.deliverMessage(fixture.takeHeldMessages().get(0));
    fixture.shards.get(1).commit();
    assertThat(clients.get(1).readValues.get(readId)).isEqualTo("a");
  }

  @Test
  void stuckKeyBlocksNoOtherKey() {
    makeSecondKeyStuck();
    assertThat(fixture.shards.get(1).leader.findStuckKeys(10)).containsExactly(second);
    long blocked = clients.get(2).append("b", third, second);
    long local = clients.get(1).append("l", second);
    clients.get(1).append("m", second, fixture.createName("bystander", 1));
    fixture.advanceTime(Duration.ofSeconds(2));
    long proposalCount = fixture.countCommands(LinkCommand.Propose.class);
    long swap = clients.get(2).append("c", third);
    long bystander = clients.get(1).append("d", fixture.createName("bystander", 1));
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(clients.get(2).getReturned(swap)).isEqualTo("c");
    assertThat(clients.get(1).getReturned(bystander)).isEqualTo("d");
    assertThat(fixture.countCommands(LinkCommand.Propose.class))
        .as("a parked request does not retry")
        .isEqualTo(proposalCount);
    fixture.failOver(0);
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(clients.get(1).getReturned(local)).isEqualTo("tl");
    assertThat(clients.get(2).getReturned(blocked)).contains("b");
  }

  @Test
  void readsOfStuckKeyLeaveCapacityForReadsOfOtherKeys() {
    makeSecondKeyStuck();
    TestClient reader = clients.get(1);
    for (int count = 0; count < ReadResponder.MAX_WAITING_READS_PER_CLIENT; count++) {
      reader.read(second);
    }
    ObjectName bystander = fixture.createName("bystander", 1);
    holdCommands(LinkCommand.Apply.class);
    clients.get(2).append("b", third, bystander);
    fixture.settle();
    long readId = reader.read(bystander);
    fixture.releaseMessages();
    fixture.failOver(0);
    assertThat(reader.readValues.get(readId)).isEqualTo("b");
  }

  @Test
  void attemptQueuedBehindKeyThatBecomesStuckIsWithdrawn() {
    holdCommands(LinkCommand.Apply.class);
    client.append("t", first, second);
    fixture.settle();
    long blocked = clients.get(2).append("b", third, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = true;
    long swap = clients.get(2).append("c", third);
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(clients.get(2).getReturned(swap)).isEqualTo("c");
    fixture.failOver(0);
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(clients.get(2).getReturned(blocked)).isEqualTo("tb");
  }

  @Test
  void unreleasedAttemptOfUnreachableCoordinatorIsWithdrawn() {
    holdCommands(LinkCommand.Apply.class);
    clients.get(2).append("a", third, second);
    fixture.settle();
    client.append("b", first, second);
    fixture.settle();
    fixture.shards.get(0).isDown = true;
    long swap = clients.get(1).append("c", second);
    fixture.advanceTime(Duration.ofMillis(300));
    fixture.releaseMessages();
    assertThat(clients.get(1).getReturned(swap)).isEqualTo("ac");
    assertThat(fixture.readValue(second)).isEqualTo("ac");
    // The same leader continues, and must find out that its attempt was withdrawn.
    fixture.shards.get(0).isDown = false;
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(second)).isEqualTo("acb");
  }

  @Test
  void transactionOnUnreachableParticipantParksUntilAbandoned() {
    fixture.holdMessages(envelope -> true);
    long inFlight = client.append("a", first, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(1).isDown = true;
    long later = client.append("b", first, second);
    long swap = client.append("c", first);
    fixture.advanceTime(Duration.ofMillis(300));
    assertThat(client.getReturned(swap)).isEqualTo("c");
    client.abandon(inFlight);
    fixture.failOver(1);
    fixture.advanceTime(Duration.ofMillis(100));
    assertThat(client.results.get(inFlight)).isEqualTo(new Result.NotApplied());
    assertThat(client.getReturned(later)).isEqualTo("b");
  }

  @Test
  void discoveredKeyIsAddedWhileThePointerIsHeld() {
    client.transact(List.of(first), run -> run.write(first, second.toString()));
    long follower =
        client.transact(List.of(first), run -> run.append(ObjectName.of(run.read(first)), "a"));
    for (int index = 0; index < 50; index++) {
      String target = fixture.createName("fresh" + index, 2).toString();
      client.transact(List.of(first), run -> run.write(first, target));
    }
    fixture.settle();
    assertThat(client.getReturned(follower)).isEqualTo("a");
    assertThat(fixture.readValue(second)).isEqualTo("a");
  }

  @Test
  void discoveredBusyKeyIsAwaited() {
    holdCommands(LinkCommand.Apply.class);
    clients.get(2).append("t", third, second);
    fixture.settle();
    List<ShardFixture.Envelope> applies = fixture.takeHeldMessages();
    long sequence = client.transact(List.of(first, third), run -> run.append(second, "a"));
    fixture.settle();
    assertThat(fixture.countCommands(LinkCommand.Extend.class)).isEqualTo(1);
    applies.forEach(fixture::deliverMessage);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("ta");
  }

  @Test
  void discoveryEndsAtKeyLimit() {
    List<ObjectName> keys =
        IntStream.range(0, Limits.MAX_TRANSACTION_KEYS)
            .mapToObj(index -> ObjectName.of("k" + index))
            .toList();
    long sequence = client.transact(keys, run -> run.append(keys.get(0), "a") + run.read(second));
    fixture.settle();
    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
    assertThat(fixture.readValue(keys.get(0))).isEmpty();
  }

  @Test
  void oversizedReadSetFails() {
    List<ObjectName> keys =
        IntStream.range(0, 5).mapToObj(index -> fixture.createName("large" + index, 1)).toList();
    for (ObjectName key : keys) {
      clients
          .get(1)
          .transact(
              List.of(key),
              run -> run.write(key, "x".repeat(Limits.MAX_VALUE_BYTES)).substring(0, 1));
    }
    long sequence = client.transact(keys, run -> "");
    fixture.settle();
    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void deposedLeaderDropsCommandsThatContradictItsState() {
    Effects effects =
        new Effects(List.of(new ObjectWrite.SetValue(second, new byte[1])), List.of(), List.of());
    ShardLeader leader = fixture.shards.get(1).leader;
    leader.handleLinkMessage(
        0, new LinkMessage.Deliver(0, new LinkCommand.Apply(1, effects, null)));
    leader.handleLinkMessage(0, new LinkMessage.Resend(9));
    leader.handleTick();
    assertThat(leader.getEntryBytes()).isZero();
  }

  @Test
  void deposedCoordinatorIgnoresReportForItsSuccessorsAttempt() {
    // The successor gives the same attempt id to a transaction on another key.
    ShardFixture successor = new ShardFixture(fixture.shardCount);
    ObjectName localKey = fixture.createName("local", 0);
    successor.connect(0).append("s", localKey, fixture.createName("other", 1));
    successor.settle();
    ShardFixture.Envelope report =
        successor.sentMessages.stream()
            .filter(envelope -> envelope.message() instanceof LinkMessage.Status)
            .findFirst()
            .orElseThrow();

    ObjectName remoteKey = fixture.createName("remote", 1);
    TestClient sender = fixture.connect(0);
    sender.append("d", localKey, remoteKey);
    ShardLeader deposed = fixture.shards.get(0).leader;
    int entryBytes = deposed.getEntryBytes();
    fixture.deliverMessage(report);
    assertThat(deposed.getEntryBytes()).isEqualTo(entryBytes);

    fixture.failOver(0);
    sender.reconnect();
    fixture.settle();
    assertThat(fixture.readValue(remoteKey)).isEqualTo("d");
  }
}
