package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Many waiting transactions do not delay the work that is independent of them. */
class TransactionBacklogTest {
  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient client = fixture.connect(0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);
  private final ObjectName channel = fixture.createName("tasks", 2);

  private TestClient createChannel(int size) {
    TestClient owner = fixture.connect(2);
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, size)));
    return owner;
  }

  @Test
  void coordinatorWithFullLinkAbortsTheClaimsOfItsPredecessor() {
    fixture.holdMessages(envelope -> envelope.source() == 1);
    client.append("a", localKey, remoteKey);
    fixture.settle();
    fixture.failOver(0);
    List<TestClient> workers = List.of(fixture.connect(0), fixture.connect(0));
    for (int count = 0; count < 20_000; count++) {
      workers.get(count % 2).append("", localKey, remoteKey);
    }
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(workers).extracting(worker -> worker.unanswered.size()).containsOnly(0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"stuck key", "stuck channel", "ordered call"})
  void transactionsThatWaitForLostShardDoNotFillTheWindow(String obstacle) {
    createChannel(1000);
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture
        .connect(1)
        .transact(List.of(remoteKey, localKey), List.of(), List.of(channel), run -> "");
    fixture.settle();
    fixture.shards.get(1).isDown = true;
    fixture.takeHeldMessages();
    ObjectName freeKey = fixture.createName("free", 0);
    for (int count = 0; count < 500; count++) {
      switch (obstacle) {
        case "stuck key" -> client.append("a", localKey);
        case "stuck channel" ->
            client.transact(
                List.of(freeKey), List.of(), List.of(channel), run -> "" + run.put(channel, "a"));
        default ->
            client.send(
                new Operation.Transact(
                    fixture.evaluator.createCall(
                        null, run -> run.append(freeKey, run.read(remoteKey))),
                    List.of(freeKey),
                    List.of(),
                    List.of(),
                    true));
      }
    }
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(client.unanswered.size()).isEqualTo(500);

    client.timeoutMillis = 30_000;
    long sequence = client.append("b", fixture.createName("other", 0));
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("b");
  }

  @Test
  void abandonedTransactionsGiveUpTheirTurnsOnFullChannel() {
    TestClient owner = createChannel(1);
    ScriptedEvaluator.Body body = run -> "" + run.put(channel, "transactional");
    IntStream.range(0, 3).forEach(index -> owner.put(channel, "plain"));
    IntStream.range(0, 100)
        .forEach(index -> client.transact(List.of(localKey), List.of(), List.of(channel), body));
    fixture.settle();
    long last = client.transact(List.of(localKey), List.of(), List.of(channel), body);
    fixture.settle();
    List.copyOf(client.unanswered.headMap(last).keySet()).forEach(client::abandon);
    fixture.advanceTime(Duration.ofSeconds(3));
    for (int count = 0; count < 8; count++) {
      owner.put(channel, "plain");
      owner.demand(channel, 1);
    }
    assertThat(client.getReturned(last)).isEqualTo("true");
  }

  @Test
  void waitingTransactionsCostTheirCoordinatorNoFurtherMessages() {
    fixture.holdMessages(envelope -> envelope.target() == 0);
    for (int count = 0; count < 100; count++) {
      client.append("a", localKey, remoteKey);
    }
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(fixture.takeHeldMessages().size()).isLessThan(3 * 100);
  }

  @ParameterizedTest
  @ValueSource(
      classes = {LinkMessage.Forward.class, LinkMessage.Propose.class, LinkMessage.QueryPuts.class})
  void messageIsRepeatedIfItIsLostAndNotWhileItIsQueued(Class<? extends LinkMessage> type) {
    createChannel(10);
    int slowShard = type == LinkMessage.Forward.class ? 1 : 2;
    fixture.holdMessages(
        envelope ->
            type == LinkMessage.QueryPuts.class
                ? envelope.source() == slowShard
                    && !(envelope.message() instanceof LinkMessage.Granted)
                : envelope.target() == slowShard);
    long sequence =
        client.transact(
            List.of(remoteKey), List.of(), List.of(channel), run -> "" + run.put(channel, "a"));
    fixture.settle();
    int messageCount = fixture.findMessages(type).size();
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(client.results).doesNotContainKey(sequence);
    assertThat(fixture.findMessages(type)).hasSize(messageCount);

    fixture.takeHeldMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.getReturned(sequence)).isEqualTo("true");
  }
}
