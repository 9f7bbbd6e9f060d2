package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Names that a transaction only predicts or guesses affect nothing but its latency. */
class WrongPredictionTest {
  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient client = fixture.connect(0);
  private final ObjectName localKey = fixture.createName("local", 0);
  private final ObjectName remoteKey = fixture.createName("remote", 1);
  private final ObjectName lostKey = fixture.createName("lost", 2);
  private final ObjectName stuckKey = fixture.createName("stuck", 1);
  private final ObjectName channel = fixture.createName("alerts", 1);

  private List<ObjectName> createNames(String prefix, int count) {
    return IntStream.range(0, count)
        .mapToObj(index -> fixture.createName(prefix + index, 1 + index % 2))
        .toList();
  }

  private TestClient fillChannel() {
    TestClient owner = fixture.connect(1);
    owner.call(
        new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)));
    owner.put(channel, "first");
    fixture.settle();
    return owner;
  }

  private void loseShardThatHoldsStuckKey() {
    fixture.holdMessages(envelope -> envelope.message() instanceof LinkMessage.Granted);
    fixture.connect(2).append("x", lostKey, stuckKey);
    fixture.settle();
    fixture.shards.get(2).isDown = true;
    fixture.takeHeldMessages();
  }

  @Test
  void guessedPutDoesNotWaitForFullChannel() {
    fillChannel();
    long sequence =
        client.transact(
            List.of(localKey),
            List.of(),
            List.of(channel),
            run -> {
              run.guessedChannels = List.of(channel);
              return run.append(remoteKey, "a");
            });
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void unusedKeysOfLostShardDelayNothing(boolean failsFast) {
    loseShardThatHoldsStuckKey();
    client.failsFast = failsFast;
    for (ObjectName unused : List.of(lostKey, stuckKey)) {
      client.transact(List.of(localKey, unused, remoteKey), run -> run.append(remoteKey, "a"));
      client.transact(
          List.of(localKey),
          run -> {
            run.guessedKeys = List.of(unused);
            return run.append(remoteKey, "a");
          });
    }
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(remoteKey)).isEqualTo("aaaa");
  }

  @Test
  void transactionThatNeedsUnavailableKeyParksUntilTheShardReturns() {
    loseShardThatHoldsStuckKey();
    client.append("a", localKey, lostKey, remoteKey);
    client.append("a", localKey, stuckKey, remoteKey);
    fixture.advanceTime(Duration.ofSeconds(1));
    int runCount = fixture.evaluator.runCount;
    fixture.advanceTime(Duration.ofSeconds(5));
    assertThat(fixture.evaluator.runCount).isEqualTo(runCount);
    assertThat(client.results).isEmpty();

    fixture.failOver(2);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(fixture.readValue(remoteKey)).isEqualTo("aa");
  }

  @Test
  void parkedTransactionIgnoresUnusedKeyWhoseShardIsLostMeanwhile() {
    TestClient owner = fillChannel();
    long sequence =
        client.transact(
            List.of(localKey, lostKey),
            List.of(),
            List.of(channel),
            run -> "" + run.put(channel, "second"));
    fixture.settle();
    fixture.shards.get(2).isDown = true;
    fixture.failOver(1);
    owner.reconnect();
    owner.demand(channel, 2);
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.getReturned(sequence)).isEqualTo("true");
  }

  @Test
  void onlyUsedObjectsCountTowardTheLimitInBytes() {
    List<ObjectName> depots = createNames("depot", 20);
    String value = "x".repeat(Limits.MAX_TRANSACTION_BYTES / 15);
    depots.forEach(
        depot -> client.transact(List.of(depot), run -> run.write(depot, value).substring(0, 1)));
    fixture.settle();
    for (int usedCount : List.of(2, 14, 17)) {
      long sequence =
          client.transact(
              Stream.concat(Stream.of(localKey), depots.stream()).toList(),
              run -> {
                run.read(localKey);
                run.guessedKeys = depots;
                return ""
                    + depots.stream()
                        .limit(usedCount)
                        .filter(depot -> run.read(depot).equals(value))
                        .count();
              });
      fixture.advanceTime(Duration.ofSeconds(1));
      if (usedCount < 15) {
        assertThat(client.getReturned(sequence)).isEqualTo("" + usedCount);
      } else {
        assertThat(client.getFailure(sequence)).isEqualTo(FailureKind.LIMIT_EXCEEDED);
      }
    }
    fixture.checkQuiescence();
  }

  @Test
  void onlyUsedKeysCountTowardTheLimitOnKeys() {
    List<ObjectName> links = createNames("link", 30);
    List<List<ObjectName>> guesses =
        IntStream.range(0, 30).mapToObj(index -> createNames("guess" + index + "-", 500)).toList();
    long sequence =
        client.transact(
            List.of(localKey),
            run -> {
              for (int index = 0; index < links.size(); index++) {
                run.guessedKeys = guesses.get(index);
                run.read(links.get(index));
              }
              return "end";
            });
    fixture.advanceTime(Duration.ofSeconds(1));
    assertThat(client.getReturned(sequence)).isEqualTo("end");
    fixture.checkQuiescence();
  }
}
