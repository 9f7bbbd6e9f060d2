package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The client predicts {@link #shared}, which the calls use only in one branch. */
class UnusedNameTest {
  private static final byte[] CODE = {1};

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(1);
  private final ObjectName shared = fixture.createName("shared", 3);
  private int callCount;

  @BeforeEach
  void installCode() {
    client.sendMessage(new ClientMessage.InstallBundle(1, CODE));
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  /** Returns whether a proposal for the call has listed {@link #shared}, or it ran on its shard. */
  private boolean runCall(int keyShard, boolean usesSharedKey) {
    ObjectName first = fixture.createName("first" + ++callCount, keyShard);
    ObjectName second = fixture.createName("second" + callCount, 2);
    fixture.sentMessages.clear();
    long sequence =
        client.send(
            new Operation.Transact(
                    fixture.evaluator.createCall(
                        BundleId.compute(CODE),
                        run ->
                            run.append(first, "a")
                                + run.append(second, "b")
                                + (usesSharedKey ? run.append(shared, "") : "")),
                    List.of(first, second, shared),
                    List.of(),
                    List.of())
                .withPredictedKeys());
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
    return fixture.sentMessages.stream().anyMatch(envelope -> envelope.target() == 3);
  }

  private void runCalls(int count, int keyShard, boolean usesSharedKey) {
    for (int index = 0; index < count; index++) {
      var unused = runCall(keyShard, usesSharedKey);
    }
  }

  @Test
  void keyOfABranchThatDoesNotRunIsAcquiredOnlyOnDemand() {
    assertThat(runCall(1, false)).isTrue();
    runCalls(5, 1, false);
    assertThat(runCall(1, false)).isFalse();
    assertThat(runCall(1, true)).isTrue();
    assertThat(runCall(1, false)).isFalse();
  }

  @Test
  void originLearnsFromAnotherCoordinator() {
    runCalls(3, 0, false);
    assertThat(fixture.findMessages(LinkMessage.Forward.class)).hasSize(1);
    assertThat(runCall(0, false)).isFalse();
  }

  @Test
  void keyIsPredictedAgainOnceCallsUseIt() {
    runCalls(20, 1, false);
    runCalls(7, 1, true);
    int runCount = fixture.evaluator.runCount;
    assertThat(runCall(1, true)).isTrue();
    assertThat(fixture.evaluator.runCount).isEqualTo(runCount + 1);
  }

  @Test
  void rarelyUnusedKeyStaysPredicted() {
    for (int round = 0; round < 5; round++) {
      runCalls(4, 1, true);
      assertThat(runCall(1, false)).isTrue();
      fixture.advanceTime(Duration.ofSeconds(10));
    }
    assertThat(fixture.evaluator.runCount).isEqualTo(25);
  }
}
