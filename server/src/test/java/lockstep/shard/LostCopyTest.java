package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A client sends its deferred requests to a new leader, and one of them is dropped on the way. */
class LostCopyTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final ObjectName key = fixture.createName("atom", 0);
  private final ObjectName remoteKey = fixture.createName("tariff", 1);

  private void appendInOrder(String suffix) {
    ScriptedEvaluator.Body body = run -> run.append(key, suffix) + run.read(remoteKey);
    client.send(
        new Operation.Transact(
            fixture.evaluator.createCall(null, body), List.of(key), List.of(), List.of(), true));
  }

  /** After the last copy, only a new request can pass the gap. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void noLaterRequestPassesTheGap(long lostSequence) {
    fixture.holdMessages(envelope -> true);
    List.of("a", "b", "c").forEach(this::appendInOrder);
    fixture.settle();
    fixture.failOver(0);
    fixture.takeHeldMessages();

    client.attach();
    List.copyOf(client.unanswered.keySet()).stream()
        .filter(sequence -> sequence != lostSequence)
        .forEach(sequence -> client.sendMessage(client.unanswered.get(sequence)));
    appendInOrder("d");
    fixture.advanceTime(Duration.ofSeconds(1));
    client.reconnect();
    fixture.checkQuiescence();
    assertThat(fixture.readValue(key)).isEqualTo("abcd");
  }
}
