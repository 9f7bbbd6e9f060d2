package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import lockstep.protocol.ObjectName;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** All runs of a call get one seed, on whichever shards they take place. */
class RepeatedRunTest {
  private static final int POOL = 0;
  private static final int ORIGIN = 1;
  private static final int COORDINATOR = 2;
  private static final int HOME = 3;

  private final ShardFixture fixture = new ShardFixture(4);
  private final TestClient client = fixture.connect(ORIGIN);
  private final List<Long> seeds = new ArrayList<>();
  private final List<Integer> forwardTargets = new ArrayList<>();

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
          return false;
        });
    long sequence =
        client.transact(
            keys,
            run -> {
              seeds.add(run.readSeed());
              return run.append(movedKey, "b");
            });
    fixture.settle();
    assertThat(client.getReturned(sequence)).isEqualTo("ab");
  }

  @Test
  void seedOfARemoteFirstRunReachesTheNextCoordinator() {
    runCallThatDiscoversAMovedKey(List.of(fixture.createName("first", COORDINATOR)));
    assertThat(forwardTargets).startsWith(COORDINATOR).hasSizeGreaterThan(1);
    assertThat(seeds).hasSizeGreaterThan(1).containsOnly(seeds.get(0));
  }

  @Test
  void seedOfARunAtTheOriginReachesARemoteCoordinator() {
    runCallThatDiscoversAMovedKey(List.of());
    assertThat(forwardTargets).isNotEmpty();
    assertThat(seeds).hasSizeGreaterThan(1).containsOnly(seeds.get(0));
  }
}
