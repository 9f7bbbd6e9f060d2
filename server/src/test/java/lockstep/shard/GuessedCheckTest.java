package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.protocol.Call;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.Test;

/** A run on shard 1 reads keys in a branch whose {@code held?} it has guessed. */
class GuessedCheckTest {
  private static final Result.Failed REPORT =
      new Result.Failed(FailureKind.DELIVERY_REVOKED, "unmatched check");

  private final ShardFixture fixture = new ShardFixture(3);
  private final TestClient client = fixture.connect(1);

  private Result readInGuessedBranch(List<ObjectName> keys) {
    Call call =
        fixture.evaluator.createCall(
            null,
            run -> {
              run.checkReport = REPORT;
              keys.forEach(run::read);
              return "all keys were read";
            });
    long sequence =
        client.send(
            new Operation.Transact(call, List.of(), List.of(), List.of()).withPredictedKeys());
    fixture.advanceTime(Duration.ofSeconds(3));
    return client.results.get(sequence);
  }

  @Test
  void availableKeyIsAcquired() {
    assertThat(readInGuessedBranch(List.of(fixture.createName("key", 0))))
        .isInstanceOf(Result.Returned.class);
  }

  @Test
  void checkIsReportedIfAKeyIsOnALostShard() {
    fixture.shards.get(0).isDown = true;
    assertThat(readInGuessedBranch(List.of(fixture.createName("key", 0)))).isEqualTo(REPORT);
  }

  @Test
  void checkIsReportedIfAKeyIsStuck() {
    ObjectName stuckKey = fixture.createName("stuck", 2);
    fixture.holdMessages(
        envelope -> envelope.source() == 0 && envelope.hasCommand(LinkCommand.Decision.class));
    fixture.connect(0).append("a", fixture.createName("lost", 0), stuckKey);
    fixture.settle();
    fixture.shards.get(0).isDown = true;
    assertThat(readInGuessedBranch(List.of(stuckKey))).isEqualTo(REPORT);
  }

  @Test
  void checkIsReportedIfTheValuesAreTooLarge() {
    String value = "x".repeat(Limits.MAX_TRANSACTION_BYTES / 8);
    List<ObjectName> keys =
        IntStream.range(0, 15)
            .mapToObj(index -> fixture.createName("key" + index, index % 3))
            .toList();
    for (ObjectName key : keys) {
      client.transact(List.of(key), run -> run.write(key, value).substring(0, 1));
      fixture.settle();
      assertThat(fixture.readValue(key).length()).isEqualTo(value.length());
    }
    assertThat(readInGuessedBranch(keys)).isEqualTo(REPORT);
  }
}
