package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.ShardFixture.Envelope;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 0 has high positions, and its decisions are slow to reach the channel on shard 1. */
class VisiblePutOrderTest {
  private static final ChannelBuffer BUFFER = new ChannelBuffer(ChannelBuffer.Kind.FIXED, 100);
  private static final Duration SECOND = Duration.ofSeconds(1);

  private final ShardFixture fixture = new ShardFixture(3);
  private final List<TestClient> clients =
      List.of(fixture.connect(0), fixture.connect(1), fixture.connect(2));
  private final ObjectName channel = fixture.createName("events", 1);

  @BeforeEach
  void createChannel() {
    fixture.reconnectsDetachedClients = true;
    clients.get(1).call(new Operation.CreateChannel(channel, BUFFER));
  }

  private static boolean isDelayedDecision(Envelope envelope) {
    return envelope.source() == 0 && envelope.hasCommand(LinkCommand.Decision.class);
  }

  private ObjectName getKey(int shard) {
    return fixture.createName("key", shard);
  }

  private void writeAndPut(int shard, String value, boolean isPredicted) {
    clients
        .get(shard)
        .transact(
            List.of(getKey(shard)),
            List.of(),
            isPredicted ? List.of(channel) : List.of(),
            run -> run.append(getKey(shard), value) + run.put(channel, value));
  }

  private void submitTransactionWithHighPosition() {
    ObjectName other = fixture.createName("other", 0);
    clients.get(0).call(new Operation.CreateChannel(other, BUFFER));
    for (int count = 0; count < BUFFER.size(); count++) {
      clients.get(0).transact(List.of(), run -> "" + run.put(other, "c"));
    }
    writeAndPut(0, "a", true);
    fixture.settle();
  }

  private void commitVisibleTransaction() {
    submitTransactionWithHighPosition();
    assertThat(fixture.readValue(getKey(0))).isEqualTo("a");
  }

  private List<String> takeValues() {
    fixture.settle();
    fixture.releaseMessages();
    fixture.checkQuiescence();
    TestClient taker = fixture.connect(1);
    taker.demand(channel, BUFFER.size());
    return taker.getDeliveredValues();
  }

  @ParameterizedTest
  @CsvSource({"1,true", "1,false", "2,true", "2,false"})
  void putFollowsVisibleTransaction(int shard, boolean isPredicted) {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    writeAndPut(shard, "b", isPredicted);
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(classes = {LinkMessage.Propose.class, LinkMessage.Granted.class})
  void lostMessageIsRepeated(Class<?> type) {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    List<Envelope> decisions = fixture.takeHeldMessages();
    fixture.holdMessages(envelope -> type.isInstance(envelope.message()));
    writeAndPut(2, "b", true);
    fixture.settle();
    fixture.messagesInFlight.addAll(decisions);
    fixture.settle();
    assertThat(fixture.readValue(getKey(2))).isEmpty();
    assertThat(fixture.takeHeldMessages()).isNotEmpty();
    fixture.releaseMessages();
    fixture.advanceTime(SECOND);
    assertThat(fixture.readValue(getKey(2))).isEqualTo("b");
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void orderSurvivesAFailoverDuringTheWait(int shard) {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    writeAndPut(2, "b", true);
    fixture.settle();
    fixture.failOver(shard);
    clients.get(shard).reconnect();
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @Test
  void allWaitingTransactionsFollowVisibleTransaction() {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    for (int count = 0; count < 20; count++) {
      writeAndPut(1, "b", true);
    }
    assertThat(takeValues()).hasSize(21).startsWith("a");
  }

  @Test
  void repeatedProposalFollowsVisibleTransaction() {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    List<Envelope> decisions = fixture.takeHeldMessages();
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Propose);
    writeAndPut(2, "b", true);
    fixture.settle();
    assertThat(fixture.takeHeldMessages()).isNotEmpty();
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    fixture.advanceTime(SECOND);
    assertThat(fixture.readValue(getKey(2))).isEmpty();
    fixture.messagesInFlight.addAll(decisions);
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @Test
  void transactionsOfOneCoordinatorShareTheChannel() {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    writeAndPut(0, "b", true);
    fixture.settle();
    assertThat(fixture.readValue(getKey(0))).isEqualTo("ab");
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @Test
  void claimOnAChannelLeavesTheObjectOfThatNameFree() {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    clients.get(1).append("x", channel);
    fixture.settle();
    assertThat(fixture.readValue(channel)).isEqualTo("x");
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void transactionReleasesItsKeysIfTheClaimingShardIsLost(int shard) {
    fixture.holdMessages(VisiblePutOrderTest::isDelayedDecision);
    commitVisibleTransaction();
    fixture.shards.get(0).isDown = true;
    clients
        .get(shard)
        .transact(
            List.of(getKey(1), getKey(2)),
            List.of(),
            List.of(channel),
            run -> run.append(getKey(1), "b") + run.append(getKey(2), "b") + run.put(channel, "b"));
    fixture.advanceTime(SECOND);
    assertThat(fixture.readValue(getKey(1))).isEmpty();
    assertThat(fixture.readValue(getKey(2))).isEmpty();
    fixture.shards.get(0).isDown = false;
    assertThat(takeValues()).containsExactly("a", "b");
  }

  @Test
  void putOfATransactionInFlightFollowsVisibleTransaction() {
    fixture.holdMessages(
        envelope -> envelope.target() == 2 && envelope.message() instanceof LinkMessage.Granted);
    clients
        .get(2)
        .transact(
            List.of(getKey(2)),
            List.of(),
            List.of(channel),
            run -> "" + run.put(channel, run.append(getKey(2), "b")));
    fixture.settle();
    submitTransactionWithHighPosition();
    boolean isVisible = fixture.readValue(getKey(0)).equals("a");
    clients.get(2).append("later ", getKey(2));
    List<String> values = takeValues();
    assertThat(values).containsExactlyInAnyOrder("a", "later b");
    if (isVisible) {
      assertThat(values).startsWith("a");
    }
  }
}
