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
import lockstep.shard.leader.object.ReadResponder;
import lockstep.shard.link.Effects;
import lockstep.shard.link.EncodedCommand;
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

  /** Leaves {@code second} granted to shard 0, which has committed "t" to it and is down. */
  private void makeSecondKeyStuck() {
    holdCommands(LinkCommand.Decision.class);
    client.append("t", first, second);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.shards.get(0).isDown = true;
  }

  @Test
  void uncontendedTransactionTakesTwoCommitsInSequence() {
    long sequence = client.append("a", first, second, third);
    assertThat(fixture.countCommitsUntil(() -> client.results.containsKey(sequence))).isEqualTo(2);
    assertThat(fixture.sentMessages)
        .as("a proposal, a grant and a decision per participant")
        .hasSize(6);
    assertThat(Stream.of(first, second, third).map(fixture::readValue)).containsOnly("a");
  }

  @Test
  void forwardedTransactionTakesTwoCommitsInSequence() {
    long sequence = client.append("a", second, third);
    assertThat(fixture.countCommitsUntil(() -> client.results.containsKey(sequence))).isEqualTo(2);
    assertThat(fixture.findMessages(LinkMessage.Forward.class)).hasSize(1);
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
    assertThat(fixture.countCommands(LinkCommand.Apply.class)).as("aborts").isZero();
  }

  @Test
  void transactionsOfOneCoordinatorShareOneRoundTrip() {
    holdCommands(LinkCommand.Decision.class);
    List.of("a", "b", "c").forEach(suffix -> client.append(suffix, first, second));
    fixture.settle();
    assertThat(client.unanswered).isEmpty();
    fixture.releaseMessages();
    assertThat(fixture.readValue(second)).isEqualTo("abc");
  }

  @Test
  void waitingTransactionsAreGrantedInBatchesByCoordinator() {
    holdCommands(LinkCommand.Decision.class);
    clients.get(1).append("t", second, first);
    fixture.settle();
    for (int count = 0; count < 3; count++) {
      fixture.nowNanos += 1_000_000;
      clients.get(2).append("x", third, first);
      fixture.settle();
      fixture.nowNanos += 1_000_000;
      clients.get(1).append("a", second, first);
      fixture.settle();
    }
    fixture.releaseMessages();
    assertThat(fixture.readValue(first)).isEqualTo("txxxaaa");
  }

  @Test
  void transactionThatWaitsForRemoteKeyDoesNotBlockItsLocalKey() {
    holdCommands(LinkCommand.Decision.class);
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
  void lateProposalFollowsTheHolderEvenIfTheVoteIsLost() {
    fixture.holdMessages(envelope -> true);
    long late = client.append("a", first, second, third);
    List<ShardFixture.Envelope> proposals = fixture.takeHeldMessages();
    fixture.nowNanos += 1_000_000;
    fixture.holdMessages(
        envelope ->
            envelope.message() instanceof LinkMessage.Vote
                || (envelope.source() == 2 && envelope.target() == 0));
    clients.get(2).append("b", third, second, first);
    fixture.settle();
    proposals.forEach(fixture::deliverMessage);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.getReturned(late)).isEqualTo("ba");
    assertThat(fixture.evaluator.runCount).isEqualTo(2);
  }

  @Test
  void readWaitsForEveryHolderOfSharedKey() {
    holdCommands(LinkCommand.Decision.class);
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
  void attemptsThatShareLargeValueReceiveOneCopy() {
    clients
        .get(1)
        .transact(List.of(second), run -> run.write(second, "x".repeat(1 << 20)).substring(0, 1));
    for (int count = 0; count < 20; count++) {
      client.transact(
          List.of(first, second), run -> run.append(first, run.read(second).substring(0, 1)));
    }
    fixture.settle();
    assertThat(fixture.readValue(first)).isEqualTo("x".repeat(20));
    assertThat(fixture.findMessages(LinkMessage.Granted.class))
        .filteredOn(
            granted -> granted.values() != null && !granted.values().objects().get(0).isOmitted())
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void proposalThatOvertakesDecisionSeesItsWrite() {
    holdCommands(LinkCommand.Decision.class);
    client.append("a", first, second);
    fixture.settle();
    long sequence = client.append("b", first, second);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
    fixture.releaseMessages();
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
    holdCommands(LinkCommand.Decision.class);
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
  void grantOfEarlierStepIsIgnored() {
    ObjectName discovered = fixture.createName("discovered", 2);
    clients.get(1).append("a", second);
    fixture.holdMessages(
        envelope ->
            envelope.message() instanceof LinkMessage.Granted granted
                && envelope.source() == 1
                && granted.step() > 1);
    long sequence =
        client.transact(
            List.of(first, second), run -> run.read(discovered) + run.append(second, "b"));
    fixture.settle();
    List.copyOf(fixture.sentMessages).stream()
        .filter(
            envelope ->
                envelope.message() instanceof LinkMessage.Granted granted && granted.step() == 1)
        .forEach(fixture::deliverMessage);
    fixture.settle();
    assertThat(client.results).doesNotContainKey(sequence);
    fixture.releaseMessages();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void grantOfCancelledAttemptIsIgnoredByTheNext() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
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
    holdCommands(LinkCommand.Decision.class);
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
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.takeHeldMessages()).isNotEmpty();
    fixture.advanceTime(Duration.ofMillis(400));
    assertThat(fixture.readValue(second)).isEqualTo("ab");
  }

  @Test
  void readWaitsForCommittedWriteOfAnotherShard() {
    holdCommands(LinkCommand.Decision.class);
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
    holdCommands(LinkCommand.Decision.class);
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
    long proposalCount = fixture.findMessages(LinkMessage.Propose.class).size();
    long swap = clients.get(2).append("c", third);
    long bystander = clients.get(1).append("d", fixture.createName("bystander", 1));
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(clients.get(2).getReturned(swap)).isEqualTo("c");
    assertThat(clients.get(1).getReturned(bystander)).isEqualTo("d");
    assertThat(fixture.findMessages(LinkMessage.Propose.class).size())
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
    holdCommands(LinkCommand.Decision.class);
    clients.get(2).append("b", third, bystander);
    fixture.settle();
    long readId = reader.read(bystander);
    fixture.releaseMessages();
    fixture.failOver(0);
    assertThat(reader.readValues.get(readId)).isEqualTo("b");
  }

  @Test
  void attemptQueuedBehindKeyThatBecomesStuckIsWithdrawn() {
    holdCommands(LinkCommand.Decision.class);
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
  void ungrantedAttemptOfUnreachableCoordinatorIsWithdrawn() {
    holdCommands(LinkCommand.Decision.class);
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
  void movingPointerDoesNotStarveTheTransactionThatFollowsIt() {
    client.transact(List.of(first), run -> run.write(first, second.toString()));
    long follower =
        client.transact(List.of(first), run -> run.append(ObjectName.of(run.read(first)), "a"));
    int commitCount =
        fixture.countCommitsUntil(
            () -> {
              String target = fixture.createName("fresh" + client.lastSequence, 2).toString();
              client.transact(List.of(first), run -> run.write(first, target));
              return client.results.containsKey(follower);
            });
    assertThat(client.getReturned(follower)).isEqualTo("a");
    assertThat(commitCount).isLessThan(8);
  }

  @Test
  void discoveredBusyKeyIsAwaited() {
    holdCommands(LinkCommand.Decision.class);
    clients.get(2).append("t", third, second);
    fixture.settle();
    List<ShardFixture.Envelope> applies = fixture.takeHeldMessages();
    long sequence = client.transact(List.of(first, third), run -> run.append(second, "a"));
    fixture.settle();
    assertThat(client.results).isEmpty();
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
    long sequence =
        client.transact(
            keys,
            run -> {
              keys.forEach(run::read);
              return run.append(keys.get(0), "a") + run.read(second);
            });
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
    long sequence =
        client.transact(
            Stream.concat(Stream.of(first), keys.stream()).toList(),
            run -> {
              keys.forEach(run::read);
              return "";
            });
    fixture.settle();
    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
  }

  @Test
  void largeOutboxIsResentInParts() {
    holdCommands(LinkCommand.Decision.class);
    int count = 20;
    for (int index = 0; index < count; index++) {
      String value = String.valueOf((char) ('a' + index)).repeat(512 << 10);
      client.transact(
          List.of(first, second),
          run -> run.append(first, run.write(second, value).substring(0, 1)));
      fixture.settle();
    }
    assertThat(fixture.readValue(first)).hasSize(count);
    fixture.takeHeldMessages();

    holdCommands(LinkCommand.Decision.class);
    fixture.shards.get(0).leader.handleLinkMessage(1, new LinkMessage.Resend(0));
    fixture.settle();
    List<ShardFixture.Envelope> firstPart = fixture.takeHeldMessages();
    // The commands that reach 4 MiB, and the last one.
    assertThat(firstPart).hasSize(9);
    fixture.messagesInFlight.addAll(firstPart);
    fixture.settle();
    assertThat(fixture.readValue(second)).startsWith("t");
  }

  @Test
  void deposedLeaderDropsCommandsThatContradictItsState() {
    Effects effects =
        new Effects(List.of(new ObjectWrite.SetValue(second, new byte[1])), List.of(), List.of());
    ShardLeader leader = fixture.shards.get(1).leader;
    leader.handleLinkMessage(
        0,
        new LinkMessage.Deliver(0, EncodedCommand.encode(new LinkCommand.Apply(1, effects, null))));
    leader.handleLinkMessage(0, new LinkMessage.Resend(9));
    leader.handleTick();
    assertThat(leader.getEntryBytes()).isZero();
  }

  @Test
  void deposedCoordinatorIgnoresReportForItsSuccessorsAttempt() {
    ObjectName localKey = fixture.createName("local", 0);
    ShardFixture successor = new ShardFixture(fixture.shardCount);
    successor.failOver(0);
    successor.connect(0).append("s", localKey, fixture.createName("other", 1));
    successor.settle();
    LinkMessage.Granted report = successor.findMessages(LinkMessage.Granted.class).get(0);

    ObjectName remoteKey = fixture.createName("remote", 1);
    TestClient sender = fixture.connect(0);
    sender.append("d", localKey, remoteKey);
    ShardLeader deposed = fixture.shards.get(0).leader;
    deposed.handleLinkMessage(1, report);
    assertThat(fixture.evaluator.runCount).isZero();

    fixture.failOver(0);
    sender.reconnect();
    fixture.settle();
    assertThat(fixture.readValue(remoteKey)).isEqualTo("d");
  }
}
