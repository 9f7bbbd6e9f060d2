package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each call uses two predicted keys on two shards, and may use a key of a third shard. */
class SpeculativeRunTest {
  private static final byte[] CODE = {1};
  private static final int ORIGIN = 1;
  private static final int UNPREDICTED_SHARD = 3;

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(ORIGIN);
  private final List<RecordedValues> runValues = new ArrayList<>();
  private int callCount;

  private enum Use {
    NONE,
    /** The name is found on a guess of the second key's value. */
    COMPUTED,
    /** The guess leads to another name. */
    STORED
  }

  @BeforeEach
  void installCode() {
    client.sendMessage(new ClientMessage.InstallBundle(ORIGIN, CODE));
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Returns the number of rounds of proposals. */
  private int runCall(Use use) {
    ObjectName first = fixture.createName("first" + ++callCount, ORIGIN);
    ObjectName second = fixture.createName("second" + callCount, 2);
    ObjectName third = fixture.createName("third" + callCount, UNPREDICTED_SHARD);
    ObjectName unused = fixture.createName("unused" + callCount, UNPREDICTED_SHARD);
    ScriptedEvaluator.Body body =
        run -> {
          runValues.add(run.readRecordedValues());
          run.guessedKeys =
              use == Use.NONE ? List.of() : List.of(use == Use.STORED ? unused : third);
          String result = run.append(first, "a") + run.append(second, "b");
          run.guessedKeys = List.of();
          return result + (use == Use.NONE ? "c" : run.append(third, "c"));
        };
    fixture.sentMessages.clear();
    runValues.clear();
    long sequence =
        client.send(
            new Operation.Transact(
                    fixture.evaluator.createCall(BundleId.compute(CODE), body),
                    List.of(first, second),
                    List.of(),
                    List.of())
                .withPredictedKeys());
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("abc");
    assertThat(runValues).containsOnly(runValues.get(0));
    return fixture.sentMessages.stream()
        .mapToInt(
            envelope ->
                envelope.message() instanceof LinkMessage.Propose propose
                    ? propose.proposal().step()
                    : 0)
        .max()
        .orElseThrow();
  }

  /** Returns the number of runs of {@code count} calls. */
  private int runCalls(int count, Use use) {
    int runCount = 0;
    for (int index = 0; index < count; index++) {
      var unused = runCall(use);
      runCount += runValues.size();
    }
    return runCount;
  }

  @Test
  void computedNameCostsNoFurtherRoundOnceCallsHaveNeededOne() {
    assertThat(runCall(Use.COMPUTED)).isEqualTo(2);
    assertThat(runCalls(5, Use.COMPUTED)).isEqualTo(10);
    assertThat(runCall(Use.COMPUTED)).isOne();
  }

  @Test
  void callGetsNoNameOfAnEarlierCallAndSpeculationEnds() {
    assertThat(runCalls(6, Use.COMPUTED)).isEqualTo(12);
    assertThat(runCall(Use.NONE)).isOne();
    assertThat(fixture.sentMessages).noneMatch(envelope -> envelope.target() == UNPREDICTED_SHARD);
    assertThat(runCalls(20, Use.NONE)).isBetween(20, 22);
  }

  @Test
  void predictedCallsRunOnce() {
    assertThat(runCalls(20, Use.NONE)).isEqualTo(20);
  }

  @Test
  void wrongGuessesAreRarelyRepeated() {
    assertThat(runCalls(150, Use.STORED)).isBetween(301, 304);
  }
}
