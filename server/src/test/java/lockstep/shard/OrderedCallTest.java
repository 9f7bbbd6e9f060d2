package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pipelined calls of one session on one atom, some of which read another shard. */
class OrderedCallTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final TestClient otherClient = fixture.connect(1);
  private final ObjectName key = fixture.createName("atom", 0);
  private final ObjectName remoteKey = fixture.createName("tariff", 1);

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private long appendInOrder(String suffix, boolean readsRemoteKey) {
    return sendInOrder(
        run -> run.append(key, suffix) + (readsRemoteKey ? run.read(remoteKey) : ""));
  }

  private long sendInOrder(ScriptedEvaluator.Body body) {
    return client.send(
        new Operation.Transact(
            fixture.evaluator.createCall(null, body), List.of(key), List.of(), List.of(), true));
  }

  @Test
  void callThatReadsAnotherShardIsNotOvertaken() {
    appendInOrder("a", true);
    appendInOrder("b", false);
    appendInOrder("c", true);
    appendInOrder("d", false);
    fixture.settle();
    assertThat(fixture.readValue(key)).isEqualTo("abcd");
  }

  @Test
  void callThatWaitsForLostShardDelaysOnlyOrderedCallsUntilItIsAbandoned() {
    fixture.shards.get(1).isDown = true;
    long first = appendInOrder("a", true);
    long second = appendInOrder("b", false);
    appendInOrder("c", false);
    client.append("unordered ", key);
    client.abandon(second);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(key)).isEqualTo("unordered ");

    client.abandon(first);
    fixture.settle();
    assertThat(fixture.readValue(key)).isEqualTo("unordered c");
    fixture.failOver(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callsBehindARequestForAClassAwaitTheDecisionOfTheirClient(boolean readsRemoteKey) {
    long[] sequences = new long[3];
    client.sendSuccessors(
        () -> {
          appendInOrder("a", false);
          sequences[0] =
              sendInOrder(run -> (readsRemoteKey ? run.read(remoteKey) : "") + run.requestClass());
          sequences[1] = appendInOrder("c", false);
          sequences[2] = appendInOrder("d", false);
        });
    fixture.settle();
    assertThat(client.getFailure(sequences[0])).isEqualTo(FailureKind.FUNCTION_REJECTED);
    assertThat(fixture.readValue(key)).isEqualTo("a");
    client.abandon(sequences[1]);
    client.abandon(sequences[2]);
    client.reconnect();
    List.of("b", "c", "d").forEach(suffix -> appendInOrder(suffix, false));
    fixture.settle();
    assertThat(fixture.readValue(key)).isEqualTo("abcd");
  }

  @Test
  void newLeaderHoldsTheCallsBehindARequestForAClassThatWasLost() {
    client.connection.losesOutput = true;
    long refused = sendInOrder(run -> run.requestClass());
    long successor = appendInOrder("b", false);
    fixture.settle();
    fixture.failOver(0);
    client.reconnect();
    fixture.settle();
    assertThat(client.results).containsOnlyKeys(refused);
    client.abandon(successor);
    fixture.settle();
    assertThat(fixture.readValue(key)).isEmpty();
  }

  @Test
  void heldCallsThatTheirClientDoesNotAbandonRunAfterOneDetach() {
    fixture.reconnectsDetachedClients = true;
    for (int index = 0; index < 100; index++) {
      sendInOrder(run -> run.requestClass());
    }
    appendInOrder("last", false);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(key)).isEqualTo("last");
    assertThat(client.findMessages(ServerMessage.Detached.class)).hasSize(1);
  }

  @Test
  void orderSurvivesGrantsAndFailovers() {
    fixture.reconnectsDetachedClients = true;
    Random random = new Random(1);
    StringBuilder expected = new StringBuilder();
    for (int step = 0; step < 5000; step++) {
      int choice = random.nextInt(100);
      int shard = random.nextInt(2);
      if (choice < 10) {
        appendInOrder(step + ",", random.nextInt(3) == 0);
        expected.append(step).append(',');
      } else if (choice < 15) {
        otherClient.append("", remoteKey, key);
      } else if (choice < 16) {
        fixture.failOver(shard);
        (shard == 0 ? client : otherClient).reconnect();
      } else if (choice < 20) {
        fixture.runTick();
      } else if (choice < 50) {
        fixture.shards.get(shard).commit();
      } else if (!fixture.messagesInFlight.isEmpty()) {
        fixture.deliverMessage(fixture.messagesInFlight.removeFirst());
      }
    }
    fixture.advanceTime(Duration.ofSeconds(3));
    assertThat(fixture.readValue(key)).isEqualTo(expected.toString());
  }

  @Test
  void burstOfCallsThatReadAnotherShardSharesItsCommits() {
    String expected = "";
    for (int index = 0; index < 500; index++) {
      appendInOrder(index + ",", index % 3 != 1);
      expected += index + ",";
    }
    assertThat(fixture.countCommitsUntil(client.unanswered::isEmpty)).isEqualTo(2);
    assertThat(fixture.readValue(key)).isEqualTo(expected);
  }
}
