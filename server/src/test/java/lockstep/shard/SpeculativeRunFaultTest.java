package lockstep.shard;

import static lockstep.shard.access.Permission.ALL;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.BundleId;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.FailureKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Changes values, leaders and permissions between a speculative run and the run that commits. Each
 * call appends to a key of the origin, to a remote key, and to a target that no client predicts.
 */
class SpeculativeRunFaultTest {
  private static final byte[] CODE = {1};
  private static final String PRINCIPAL = "guest";
  private static final String PREFIX = "team/";
  private static final int ORIGIN = 1;
  private static final int TARGET_SHARD = 3;

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(ORIGIN, PRINCIPAL);
  private final ObjectName local = fixture.createName("local", ORIGIN);
  private final ObjectName remote = fixture.createName("remote", 2);
  private final ObjectName guessed = fixture.createName(PREFIX + "guessed", TARGET_SHARD);
  private final ObjectName other = fixture.createName("other", 0);
  private final List<RecordedValues> runValues = new ArrayList<>();

  @BeforeEach
  void enableSpeculation() {
    client.sendMessage(new ClientMessage.InstallBundle(ORIGIN, CODE));
    setPermissions("owner", ALL);
    setPermissions(PRINCIPAL, ALL);
    for (int index = 0; index < 8; index++) {
      ObjectName first = fixture.createName("first" + index, ORIGIN);
      ObjectName second = fixture.createName("second" + index, 2);
      ObjectName third = fixture.createName("third" + index, TARGET_SHARD);
      sendCall(
          List.of(first, second),
          run -> {
            run.guessedKeys = List.of(third);
            return run.append(first, "a") + run.append(second, "b") + run.append(third, "c");
          });
      fixture.settle();
    }
  }

  @AfterEach
  void checkQuiescence() {
    fixture.checkQuiescence();
  }

  private void setPermissions(String principal, int mask) {
    var leader = fixture.shards.get(0).leader;
    var report = (ShardReport.Access) leader.inspect(new ShardQuery.DescribeAccess()).get();
    leader.changePolicy(report.policy().withGrant(PREFIX, principal, mask));
    fixture.settle();
  }

  private long sendCall(List<ObjectName> keys, ScriptedEvaluator.Body body) {
    return client.send(
        new Operation.Transact(
                fixture.evaluator.createCall(BundleId.compute(CODE), body),
                keys,
                List.of(),
                List.of())
            .withPredictedKeys());
  }

  /** Returns once the speculative run has ended, before any shard has received a message. */
  private long startCall(ScriptedEvaluator.Body body) {
    long sequence =
        sendCall(
            List.of(local, remote),
            run -> {
              runValues.add(run.readRecordedValues());
              return body.run(run);
            });
    assertThat(runValues).as("speculative runs").hasSize(1);
    return sequence;
  }

  /** The call guesses {@link #guessed}, and uses {@link #other} if {@link #remote} is not empty. */
  private long startAppend() {
    return startCall(
        run -> {
          run.append(local, "a");
          run.guessedKeys = List.of(guessed);
          boolean wasEmpty = run.append(remote, "b").equals("b");
          run.guessedKeys = List.of();
          return run.append(wasEmpty ? guessed : other, "c");
        });
  }

  private void checkValues(String... expected) {
    TestClient reader = fixture.connect(0, "owner");
    long sequence =
        reader.transact(
            List.of(local, remote, guessed, other),
            run ->
                String.join(",", Stream.of(local, remote, guessed, other).map(run::read).toList()));
    fixture.settle();
    assertThat(reader.getReturned(sequence)).isEqualTo(String.join(",", expected));
  }

  /** Holds the messages of the origin's transactions, but not those that spread the policy. */
  private void holdOriginMessages() {
    fixture.holdMessages(
        envelope ->
            envelope.source() == ORIGIN && !(envelope.message() instanceof LinkMessage.Access));
  }

  @Test
  void nameThatChangesAfterTheSpeculativeRunReplacesTheGuess() {
    holdOriginMessages();
    long sequence = startAppend();
    fixture.connect(2).append("x", remote);
    fixture.settle();
    fixture.releaseMessages();

    assertThat(client.getReturned(sequence)).isEqualTo("c");
    assertThat(runValues).hasSizeGreaterThan(2).containsOnly(runValues.get(0));
    checkValues("a", "xb", "", "c");
  }

  static Stream<Arguments> listFailovers() {
    return IntStream.range(0, 4)
        .boxed()
        .flatMap(shard -> IntStream.range(0, 8).mapToObj(count -> Arguments.of(shard, count)));
  }

  @ParameterizedTest
  @MethodSource("listFailovers")
  void callTakesEffectOnceThroughAFailover(int shard, int commitCount) {
    long sequence = startAppend();
    for (int count = 0; count < commitCount; count++) {
      fixture.shards.forEach(TestShard::commit);
      while (!fixture.messagesInFlight.isEmpty()) {
        fixture.deliverMessage(fixture.messagesInFlight.removeFirst());
      }
    }
    fixture.failOver(shard);
    client.sendMessage(new ClientMessage.InstallBundle(ORIGIN, CODE));
    client.reconnect();
    fixture.advanceTime(Duration.ofSeconds(2));

    assertThat(client.getReturned(sequence)).isEqualTo("c");
    checkValues("a", "b", "c", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void callThatUsesAForbiddenGuessIsDenied(boolean isRevokedFirst) {
    long sequence = startWithRevocation(isRevokedFirst);

    assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.FORBIDDEN);
    checkValues("", "", "", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void forbiddenGuessDeniesNoCallThatDoesNotUseIt(boolean isRevokedFirst) {
    fixture.connect(2).append("x", remote);
    fixture.settle();
    long sequence = startWithRevocation(isRevokedFirst);

    assertThat(client.getReturned(sequence)).isEqualTo("c");
    checkValues("a", "xb", "", "c");
  }

  /** Revokes the permissions on {@link #guessed} before or after the speculative run. */
  private long startWithRevocation(boolean isRevokedFirst) {
    if (isRevokedFirst) {
      setPermissions(PRINCIPAL, 0);
    }
    holdOriginMessages();
    long sequence = startAppend();
    if (!isRevokedFirst) {
      setPermissions(PRINCIPAL, 0);
    }
    fixture.releaseMessages();
    return sequence;
  }

  @Test
  void guessOnAShardThatIsDownStopsNoCallThatDoesNotUseIt() {
    fixture.connect(2).append("x", remote);
    fixture.settle();
    fixture.shards.get(TARGET_SHARD).isDown = true;
    long sequence = startAppend();
    fixture.advanceTime(Duration.ofSeconds(5));

    assertThat(client.getReturned(sequence)).isEqualTo("c");
    fixture.failOver(TARGET_SHARD);
    fixture.advanceTime(Duration.ofSeconds(2));
    checkValues("a", "xb", "", "c");
  }

  @Test
  void guessOfAFullChannelStopsNoCallThatDoesNotUseIt() {
    ObjectName channel = fixture.createName("channel", TARGET_SHARD);
    TestClient producer = fixture.connect(TARGET_SHARD);
    producer.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    producer.put(channel, "x");
    fixture.settle();
    long sequence =
        startCall(
            run -> {
              run.guessedChannels = List.of(channel);
              return run.append(local, "a") + run.append(remote, "b");
            });
    fixture.settle();

    assertThat(client.getReturned(sequence)).isEqualTo("ab");
    checkValues("a", "b", "", "");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void outcomeOfTheSpeculativeRunIsDiscarded(boolean isFailure) {
    long sequence =
        startCall(
            run -> {
              if (runValues.size() > 1) {
                return run.append(remote, "b");
              }
              return isFailure ? run.fail(FailureKind.FUNCTION_REJECTED) : run.append(local, "a");
            });
    fixture.settle();

    assertThat(client.getReturned(sequence)).isEqualTo("b");
    checkValues("", "b", "", "");
  }
}
