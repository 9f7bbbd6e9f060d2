package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.routing.BusyKey;
import lockstep.shard.routing.KeyReport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The choice of the coordinator, and transactions that are forwarded to it. */
class HotKeyTest {
  private static final Duration TICK = Duration.ofMillis(50);

  private final ShardFixture fixture = new ShardFixture(5);
  private final List<TestClient> clients =
      IntStream.range(0, 5).mapToObj(fixture::connect).toList();
  private final ObjectName hot = fixture.createName("hot", 3);
  private final ObjectName partner = fixture.createName("partner", 2);
  private final ObjectName cold = fixture.createName("cold", 1);
  private final TestClient client = clients.get(1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /**
   * Runs {@code perTick} transactions on {@code keys} that write nothing, per tick for a second.
   */
  private void heatKeys(int perTick, ObjectName... keys) {
    for (int tick = 0; tick < 20; tick++) {
      for (int count = 0; count < perTick; count++) {
        ObjectName fresh = fixture.createName("fresh" + fixture.nowNanos + "-" + count, 4);
        List<ObjectName> used = keys.length > 1 ? List.of(keys) : List.of(fresh, keys[0]);
        clients.get(used.get(0).getShard(5)).transact(used, run -> "");
      }
      fixture.advanceTime(TICK);
    }
  }

  private List<Integer> findForwardTargets(Runnable action) {
    fixture.sentMessages.clear();
    action.run();
    fixture.settle();
    return fixture.sentMessages.stream()
        .filter(envelope -> envelope.message() instanceof LinkMessage.Forward)
        .map(ShardFixture.Envelope::target)
        .toList();
  }

  @Test
  void transactionRunsOnTheShardOfItsBusyKeyUntilThatCools() {
    heatKeys(10, hot);
    assertThat(findForwardTargets(() -> client.append("a", cold, hot))).containsExactly(3);
    assertThat(client.getReturned(client.lastSequence)).isEqualTo("a");
    fixture.advanceTime(Duration.ofSeconds(10));
    assertThat(findForwardTargets(() -> client.append("b", cold, hot))).isEmpty();
  }

  @Test
  void transactionRunsOnTheShardOfItsBusyChannel() {
    ObjectName channel = fixture.createName("events", 3);
    clients
        .get(3)
        .call(
            new Operation.CreateChannel(
                channel, new ChannelBuffer(ChannelBuffer.Kind.DROPPING, 1)));
    for (int tick = 0; tick < 20; tick++) {
      for (int count = 0; count < 10; count++) {
        writeAndPut(fixture.createName("fresh" + tick + "-" + count, 4), channel);
      }
      fixture.advanceTime(TICK);
    }
    assertThat(findForwardTargets(() -> writeAndPut(cold, channel))).containsExactly(3);
  }

  private void writeAndPut(ObjectName key, ObjectName channel) {
    clients
        .get(key.getShard(5))
        .transact(
            List.of(key),
            List.of(),
            List.of(channel),
            run -> run.append(key, "a") + run.put(channel, "a"));
  }

  @Test
  void transactionsOfAUniformLoadAreRarelyForwarded() {
    List<ObjectName> keys =
        IntStream.range(0, 600)
            .mapToObj(index -> fixture.createName("key" + index, index % 5))
            .toList();
    SplittableRandom random = new SplittableRandom(1);
    for (int tick = 0; tick < 40; tick++) {
      for (int count = 0; count < 100; count++) {
        List<ObjectName> used =
            random.ints(0, keys.size()).distinct().limit(2).mapToObj(keys::get).toList();
        clients.get(used.get(0).getShard(5)).transact(used, run -> "");
      }
      fixture.advanceTime(TICK);
    }
    assertThat(fixture.findMessages(LinkMessage.Propose.class)).isNotEmpty();
    // A random key can look busy for a moment, so 1% of the 4,000 transactions may be forwarded.
    assertThat(fixture.findMessages(LinkMessage.Forward.class).size()).isLessThan(40);
  }

  @Test
  void originNamesTheCoordinatorsKeyForASampleOfForwardedTransactions() {
    heatKeys(10, hot);
    assertThat(
            findForwardTargets(
                () -> IntStream.range(0, 32).forEach(index -> client.append("a", cold, hot))))
        .hasSize(32);
    assertThat(client.findMessages(ServerMessage.OriginHint.class))
        .hasSize(2)
        .allMatch(hint -> hint.key().equals(hot) && hint.keyIndex() == 1);
  }

  @Test
  void busiestKeyDecidesAmongKeysThatAreRarelyUsedTogether() {
    heatKeys(20, hot);
    heatKeys(5, partner);
    assertThat(findForwardTargets(() -> client.append("a", cold, partner, hot))).containsExactly(3);
    assertThat(findForwardTargets(() -> client.append("a", cold, partner))).containsExactly(2);
    assertThat(findForwardTargets(() -> clients.get(2).append("b", partner))).isEmpty();

    fixture.shards.get(3).isDown = true;
    long sequence = client.append("c", cold, partner);
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("aabc");
    fixture.failOver(3);
  }

  @Test
  void newLeaderRoutesItsBacklogByTheBusyKeysOfTheOthers() {
    client.append("a", cold, partner);
    heatKeys(10, hot);
    fixture.failOver(1);
    client.reconnect();
    assertThat(findForwardTargets(() -> client.append("a", cold, hot))).containsExactly(3);
  }

  @Test
  void busyPairOutlivesEveryOtherShard() {
    heatKeys(5, partner, hot);
    heatKeys(5, hot, partner);
    clients.get(2).append("a", partner, hot);
    List.of(0, 1, 4).forEach(shard -> fixture.shards.get(shard).isDown = true);
    heatKeys(5, partner, hot);
    heatKeys(5, hot, partner);
    assertThat(clients.get(2).unanswered).isEmpty();
    assertThat(clients.get(3).unanswered).isEmpty();
    assertThat(List.of(fixture.readValue(hot), fixture.readValue(partner))).containsOnly("a");
    List.of(0, 1, 4).forEach(fixture::failOver);
  }

  @Test
  void pairThatBecomesBusyAfterCutNeedsNoOtherShard() {
    List.of(0, 1).forEach(shard -> fixture.shards.get(shard).isDown = true);
    fixture.sentMessages.clear();
    heatKeys(20, partner, hot);
    heatKeys(20, hot, partner);
    assertThat(clients.get(2).unanswered).isEmpty();
    assertThat(clients.get(3).unanswered).isEmpty();
    assertThat(fixture.sentMessages).allMatch(envelope -> envelope.target() > 1);
    List.of(0, 1).forEach(fixture::failOver);
  }

  @Test
  void forwardedTransactionTakesEffectOnceWhenEverythingIsRepeated() {
    heatKeys(10, hot);
    fixture.sentMessages.clear();
    client.append("a", cold, hot);
    fixture.deliverMessage(fixture.sentMessages.get(0));
    fixture.settle();
    List.copyOf(fixture.sentMessages).forEach(fixture::deliverMessage);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(hot)).isEqualTo("a");
  }

  @Test
  void forwardedTransactionSurvivesFailoverOfItsOrigin() {
    heatKeys(10, hot);
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    long sequence = client.append("a", cold, hot);
    fixture.settle();
    fixture.checkReplicas();
    fixture.failOver(1);
    client.reconnect();
    client.abandon(sequence);
    fixture.releaseMessages();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.readValue(hot)).isEqualTo("a");
  }

  @Test
  void abandonedTransactionDoesNotStartAgainAfterFailoverOfItsCoordinator() {
    heatKeys(10, hot);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    long sequence = client.append("a", cold, hot);
    fixture.settle();
    client.abandon(sequence);
    fixture.failOver(3);
    fixture.releaseMessages();
    assertThat(client.results.get(sequence)).isEqualTo(new Result.NotApplied());
    assertThat(fixture.readValue(hot)).isEmpty();
  }

  @Test
  void attemptThatWaitsForANewlyBusyKeyMovesToItsOwnerOnce() {
    fixture.holdMessages(envelope -> envelope.hasCommand(LinkCommand.Decision.class));
    clients.get(2).append("a", partner, hot);
    fixture.settle();
    long sequence = client.append("b", cold, hot);
    fixture.advanceTime(TICK);
    assertThat(
            findForwardTargets(
                () -> {
                  fixture.broadcastReport(
                      new KeyReport(3, List.of(new BusyKey(hot, false, 3, false, 100, 0)), null));
                  fixture.advanceTime(TICK.multipliedBy(4));
                }))
        .containsExactly(3);
    fixture.releaseMessages();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void discoveredBusyKeyIsNeverGrantedToAnotherShard() {
    heatKeys(10, hot);
    fixture.sentMessages.clear();
    long sequence = client.transact(List.of(cold, partner), run -> run.append(hot, "a"));
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    assertThat(fixture.findMessages(LinkMessage.Propose.class))
        .noneMatch(propose -> propose.proposal().footprint().keys().contains(hot));
  }

  @Test
  void unpredictedPutDelaysNoOtherTransaction() {
    ObjectName channel = fixture.createName("events", 1);
    client.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.SLIDING, 10)));
    TestClient sender = clients.get(3);
    byte[] code = {1};
    sender.sendMessage(new ClientMessage.InstallBundle(3, code));
    Operation putInBranch =
        new Operation.Transact(
            fixture.evaluator.createCall(
                BundleId.compute(code), run -> "" + run.put(channel, run.append(hot, "a"))),
            List.of(hot),
            List.of(),
            List.of());
    sender.call(putInBranch);
    for (int count = 0; count < 50; count++) {
      sender.send(putInBranch);
    }
    assertThat(fixture.countCommitsUntil(sender.unanswered::isEmpty)).isEqualTo(3);
    assertThat(fixture.evaluator.runCount).as("each call discovers the channel").isEqualTo(2 * 51);
  }
}
