package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.UnadmittedPuts;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * All runs of a call get one seed and the same clock readings, on whichever shards they take place.
 */
class RepeatedRunTest {
  private static final int POOL = 0;
  private static final int ORIGIN = 1;
  private static final int COORDINATOR = 2;
  private static final int HOME = 3;

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(ORIGIN);
  private final List<RecordedValues> runValues = new ArrayList<>();
  private final List<Integer> forwardTargets = new ArrayList<>();
  private Predicate<ShardFixture.Envelope> isLost = envelope -> false;

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Runs a call on {@code keys} that discovers a key which has moved, and so is aborted. */
  private void runCallThatDiscoversAMovedKey(List<ObjectName> keys) {
    ObjectName movedKey = fixture.createName("moved", HOME);
    fixture.connect(HOME).append("a", movedKey);
    fixture.settle();
    fixture.requestMove(movedKey, POOL);
    fixture.settle();
    fixture.holdMessages(
        envelope -> {
          if (envelope.message() instanceof LinkMessage.Forward) {
            forwardTargets.add(envelope.target());
          }
          return isLost.test(envelope);
        });
    long sequence =
        client.transact(
            keys,
            run -> {
              runValues.add(run.readRecordedValues());
              return run.append(movedKey, "b");
            });
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
    checkRunsAreEqual();
  }

  private void checkRunsAreEqual() {
    assertThat(runValues).hasSizeGreaterThan(1).containsOnly(runValues.get(0));
  }

  @Test
  void seedOfARemoteFirstRunReachesTheNextCoordinator() {
    runCallThatDiscoversAMovedKey(List.of(fixture.createName("first", COORDINATOR)));
    assertThat(forwardTargets).startsWith(COORDINATOR).hasSizeGreaterThan(1);
  }

  @Test
  void seedOfARunAtTheOriginReachesARemoteCoordinator() {
    runCallThatDiscoversAMovedKey(List.of());
    assertThat(forwardTargets).isNotEmpty();
  }

  @Test
  void valuesSurviveALostDeclined() {
    isLost =
        envelope -> envelope.message() instanceof LinkMessage.Declined && runValues.size() == 1;
    runCallThatDiscoversAMovedKey(List.of(fixture.createName("first", COORDINATOR)));
  }

  @Test
  void valuesSurviveAnAbortWhoseOriginHasSeenNoFurtherProposal() {
    isLost =
        envelope ->
            runValues.size() == 1
                && envelope.target() == ORIGIN
                && envelope.message() instanceof LinkMessage.Propose propose
                && propose.proposal().step() > 1;
    runCallThatDiscoversAMovedKey(List.of(fixture.createName("first", COORDINATOR)));
  }

  @Test
  void valuesSurviveARefusalByTheOrigin() {
    ObjectName movedKey = fixture.createName("moved", ORIGIN);
    client.append("a", movedKey);
    fixture.settle();
    fixture.requestMove(movedKey, POOL);
    fixture.settle();
    long sequence =
        client.transact(
            List.of(fixture.createName("first", COORDINATOR)),
            run -> {
              runValues.add(run.readRecordedValues());
              return run.append(movedKey, "b");
            });
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
    checkRunsAreEqual();
  }

  @Test
  void seedSurvivesAFailoverAndDiffersBetweenCalls() {
    ObjectName remoteKey = fixture.createName("remote", HOME);
    ScriptedEvaluator.Body body =
        run -> {
          runValues.add(run.readRecordedValues());
          return run.append(remoteKey, "a");
        };
    fixture.holdMessages(envelope -> true);
    long sequence = client.transact(List.of(), body);
    fixture.settle();
    fixture.takeHeldMessages();
    fixture.releaseMessages();
    fixture.failOver(ORIGIN);
    client.reconnect();
    fixture.advanceTime(Duration.ofSeconds(2));
    assertThat(client.getReturned(sequence)).isEqualTo("a");
    long seed = runValues.get(0).lowSeedBits();
    assertThat(runValues).hasSizeGreaterThan(2).allMatch(values -> values.lowSeedBits() == seed);

    runValues.clear();
    client.transact(List.of(), body);
    fixture.settle();
    assertThat(runValues).isNotEmpty().noneMatch(values -> values.lowSeedBits() == seed);
  }

  @ParameterizedTest
  @ValueSource(ints = {ORIGIN, COORDINATOR})
  void resubmissionAfterAFullChannelRepeatsTheValues(int keyShard) {
    ObjectName channel = fixture.createName("channel", HOME);
    fixture
        .connect(HOME)
        .call(new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    ScriptedEvaluator.Body body =
        run -> {
          runValues.add(run.readRecordedValues());
          return "" + run.put(channel, "a");
        };
    Operation.Transact operation =
        new Operation.Transact(
            fixture.evaluator.createCall(null, body),
            List.of(fixture.createName("key", keyShard)),
            List.of(),
            List.of());
    assertThat(
            client.call(operation.withUnadmittedPuts(List.of(new UnadmittedPuts(channel, true)))))
        .isEqualTo(new Result.RejectedAfterRun(new Result.ChannelFull(channel), runValues.get(0)));
    assertThat(fixture.connect(POOL).call(operation.withRecordedValues(runValues.get(0))))
        .isInstanceOf(Result.Returned.class);
    checkRunsAreEqual();
  }
}
