package lockstep.shard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Consecutive swaps on one atom share a command, and each keeps its own outcome. */
class SwapRunTest {
  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient client = fixture.connect(0);
  private final ObjectName key = fixture.createName("atom", 0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);

  @BeforeEach
  void createKeys() {
    client.transact(
        List.of(key, localKey, remoteKey),
        run -> run.write(key, "0") + run.write(localKey, "0") + run.write(remoteKey, "0"));
    fixture.settle();
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private static String increment(ScriptedEvaluator.Run run, ObjectName name) {
    return run.write(name, Integer.toString(Integer.parseInt(run.read(name)) + 1));
  }

  private long sendCall(ScriptedEvaluator.Body body) {
    return client.send(
        new Operation.Transact(
            fixture.evaluator.createCall(null, body), List.of(key), List.of(), List.of(), true));
  }

  /** Returns the sequence numbers of the increments. */
  private long[] sendIncrements(int count) {
    long firstSequence = client.lastSequence + 1;
    client.sendSuccessors(
        () -> {
          for (int index = 0; index < count; index++) {
            sendCall(run -> increment(run, key));
          }
        });
    return LongStream.range(firstSequence, firstSequence + count).toArray();
  }

  private List<String> listResults(long[] sequences) {
    return LongStream.of(sequences).mapToObj(client::getReturned).toList();
  }

  @Test
  void eachSwapOfARunReturnsItsOwnValueAlsoAfterAFailover() {
    long[] sequences = sendIncrements(5);
    assertThat(client.takenSuccessorCount).isEqualTo(4);
    client.connection.losesOutput = true;
    fixture.settle();
    fixture.failOver(0);
    int runCount = fixture.evaluator.runCount;
    client.reconnect();
    fixture.settle();
    assertThat(listResults(sequences)).containsExactly("1", "2", "3", "4", "5");
    assertThat(fixture.evaluator.runCount).isEqualTo(runCount);
    assertThat(fixture.readValue(key)).isEqualTo("5");
  }

  @Test
  void watchGetsEachWriteOfARun() {
    client.call(new Operation.Watch(key));
    sendIncrements(4);
    fixture.settle();
    assertThat(client.findMessages(ServerMessage.WatchEvent.class))
        .map(event -> new String(event.value(), UTF_8))
        .containsExactly("1", "2", "3", "4");
  }

  @Test
  void callsWithOtherOutcomesEndARunAndKeepTheirOrder() {
    Random random = new Random(1);
    List<String> expected = new ArrayList<>();
    int[] counts = new int[2];
    long firstSequence = client.lastSequence + 1;
    for (int round = 0; round < 100; round++) {
      client.sendSuccessors(
          () -> {
            for (int index = 0; index < 12; index++) {
              int choice = random.nextInt(16);
              sendCall(run -> runChoice(run, choice));
              expected.add(
                  switch (choice) {
                    case 0 -> "failed";
                    case 1 -> Integer.toString(counts[0]);
                    case 2 -> Integer.toString(++counts[1]);
                    case 3 -> ++counts[0] + "0";
                    case 4 -> ++counts[0] + "," + ++counts[1];
                    default -> Integer.toString(++counts[0]);
                  });
            }
          });
      fixture.settle();
    }
    assertThat(LongStream.rangeClosed(firstSequence, client.lastSequence).boxed())
        .map(
            sequence ->
                client.results.get(sequence) instanceof Result.Failed
                    ? "failed"
                    : client.getReturned(sequence))
        .isEqualTo(expected);
    assertThat(client.takenSuccessorCount).isGreaterThan(300);
  }

  private String runChoice(ScriptedEvaluator.Run run, int choice) {
    return switch (choice) {
      case 0 -> increment(run, key) + run.fail(FailureKind.FUNCTION_REJECTED);
      case 1 -> run.read(key);
      case 2 -> increment(run, localKey);
      case 3 -> increment(run, key) + run.read(remoteKey);
      case 4 -> increment(run, key) + "," + increment(run, localKey);
      default -> increment(run, key);
    };
  }
}
