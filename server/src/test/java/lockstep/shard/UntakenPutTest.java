package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction from shard 2 puts on unbuffered channels of shards 0 and 1 that have no taker. */
class UntakenPutTest {
  private static final Duration STEP = Duration.ofMillis(200);

  private final ShardFixture fixture = new ShardFixture(3);
  private final List<TestClient> clients =
      List.of(fixture.connect(0), fixture.connect(1), fixture.connect(2));
  private final TestClient producer = clients.get(2);
  private final List<ObjectName> channels =
      List.of(fixture.createName("first", 0), fixture.createName("second", 1));

  @BeforeEach
  void submitTransaction() {
    fixture.reconnectsDetachedClients = true;
    for (int shard = 0; shard < 2; shard++) {
      clients
          .get(shard)
          .call(
              new Operation.CreateChannel(
                  channels.get(shard), new ChannelBuffer(ChannelBuffer.Kind.UNBUFFERED, 0)));
    }
    producer.transact(
        List.of(),
        List.of(),
        channels,
        run -> run.put(channels.get(0), "a") + " " + run.put(channels.get(1), "a"));
    fixture.advanceTime(STEP);
    fixture.checkReplicas();
  }

  @AfterEach
  void checkCompletion() {
    fixture.checkQuiescence();
    assertThat(producer.unanswered).isEmpty();
  }

  private void takeValue(int shard) {
    assertThat(producer.unanswered).hasSize(1);
    clients.get(shard).demand(channels.get(shard), 1);
    assertThat(clients.get(shard).getDeliveredValues()).containsExactly("a");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void resultFollowsBothTakes(int firstShard) {
    takeValue(firstShard);
    takeValue(1 - firstShard);
    assertThat(producer.unanswered).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void waitSurvivesAFailover(int shard) {
    fixture.failOver(shard);
    clients.get(shard).reconnect();
    takeValue(1 - shard % 2);
    fixture.advanceTime(Duration.ofSeconds(1));
    takeValue(shard % 2);
  }

  @Test
  void deletionEndsTheWait() {
    takeValue(0);
    clients.get(1).call(new Operation.DeleteChannel(channels.get(1)));
    assertThat(producer.unanswered).isEmpty();
  }

  @Test
  void waitingTransactionKeepsNoTurn() {
    takeValue(0);
    TestClient other = clients.get(0);
    other.transact(List.of(), run -> "" + run.put(channels.get(0), "b"));
    fixture.settle();
    other.demand(channels.get(0), 1);
    assertThat(other.getDeliveredValues()).containsExactly("a", "b");
    takeValue(1);
  }

  @Test
  void requeueNeedsNoTaker() {
    takeValue(0);
    takeValue(1);
    TestClient worker = clients.get(0);
    worker.transact(
        List.of(),
        List.of(worker.deliveries.get(0).id()),
        List.of(channels.get(0)),
        run -> {
          run.acknowledge(0);
          return "" + run.put(channels.get(0), "b");
        });
    fixture.settle();
    assertThat(worker.getReturned(worker.lastSequence)).isEqualTo("true");
  }
}
