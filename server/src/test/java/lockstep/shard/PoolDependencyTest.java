package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A pool does not weaken what the home of a key promises. */
class PoolDependencyTest {
  private static final int POOL = 0;
  private static final int HOME = 1;

  private final ShardFixture fixture = new ShardFixture(2);
  private final TestClient homeClient = fixture.connect(HOME);
  private final ObjectName key = fixture.createName("key", HOME);

  @BeforeEach
  void createKey() {
    homeClient.append("a", key);
    fixture.settle();
  }

  private int countEventsAfterDelayedLink(int writeCount) {
    fixture.requestMove(key, POOL);
    fixture.settle();
    homeClient.call(new Operation.Watch(key));
    fixture.holdMessages(envelope -> envelope.source() == POOL);
    List<TestClient> writers = List.of(fixture.connect(POOL), fixture.connect(POOL));
    for (int index = 0; index < writeCount; index++) {
      String value = "value " + index;
      writers.get(index % 2).transact(List.of(key), run -> run.write(key, value));
    }
    fixture.settle();
    fixture.releaseMessages();
    fixture.advanceTime(Duration.ofSeconds(1));
    return homeClient.findMessages(ServerMessage.WatchEvent.class).size();
  }

  @Test
  void watchOfAMovedKeyGetsEachCommitOfAShortBurst() {
    assertThat(countEventsAfterDelayedLink(1000)).isEqualTo(1000);
  }

  @Test
  @ExpectedToFail(
      value = "a pool stops mirroring at 16,384 commands, far below the limit of a watch",
      withExceptions = AssertionError.class)
  void watchOfAMovedKeyGetsEachCommitOfALongBurst() {
    assertThat(countEventsAfterDelayedLink(20_000)).isEqualTo(20_000);
  }

  private Result writeOnForcedShard(boolean isPoolDown) {
    TestShard home = fixture.shards.get(HOME);
    fixture.shards.get(POOL).isDown = isPoolDown;
    home.forceState(home.copyCommittedState(), 1);
    fixture.failOver(HOME);
    TestClient client = fixture.connect(HOME);
    long sequence = client.append("b", key);
    fixture.advanceTime(Duration.ofSeconds(10));
    return client.results.get(sequence);
  }

  @Test
  void forcedShardServes() {
    assertThat(writeOnForcedShard(false)).isInstanceOf(Result.Returned.class);
  }

  @Test
  @ExpectedToFail(
      value = "a forced shard serves no object until every pool has reported",
      withExceptions = AssertionError.class)
  void forcedShardServesWhileAPoolIsDown() {
    assertThat(writeOnForcedShard(true)).isInstanceOf(Result.Returned.class);
  }
}
