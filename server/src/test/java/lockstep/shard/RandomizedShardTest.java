package lockstep.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.link.LinkCommand;
import org.junit.jupiter.api.Test;

/**
 * Runs random transactions, reads and channel traffic under moves, message faults, failovers and
 * outages. A value is the list of the operations that wrote it, so the final values give each key's
 * order.
 */
class RandomizedShardTest {
  private static final int SEED_COUNT = Integer.getInteger("lockstep.shard.seeds", 300);

  @Test
  void historiesAreStrictlySerializableAndReplicasAgree() {
    long laterStepCount = 0;
    long forwardCount = 0;
    long returnCount = 0;
    long mirrorCount = 0;
    for (int seed = 0; seed < SEED_COUNT; seed++) {
      RandomWorkload workload = new RandomWorkload(seed);
      try {
        workload.runWithFaults(600);
        workload.healAndDrain();
        workload.checkHistory();
      } catch (RuntimeException | AssertionError e) {
        throw new AssertionError("seed " + seed + " failed", e);
      }
      laterStepCount +=
          workload.fixture.findMessages(LinkMessage.Propose.class).stream()
              .filter(propose -> propose.proposal().step() > 1)
              .count();
      forwardCount += workload.fixture.findMessages(LinkMessage.Forward.class).size();
      returnCount += workload.fixture.countCommands(LinkCommand.Return.class);
      mirrorCount += workload.fixture.countCommands(LinkCommand.Mirror.class);
    }
    assertThat(laterStepCount).isGreaterThan(SEED_COUNT);
    assertThat(returnCount).isGreaterThan(SEED_COUNT);
    assertThat(mirrorCount).isGreaterThan(SEED_COUNT / 2);
    assertThat(forwardCount).isGreaterThan(SEED_COUNT);
  }

  @Test
  void oneSeedReplaysExactly() {
    List<List<Long>> logSizes = new ArrayList<>();
    for (int run = 0; run < 2; run++) {
      RandomWorkload workload = new RandomWorkload(7);
      workload.runWithFaults(3000);
      logSizes.add(workload.fixture.shards.stream().map(shard -> shard.logBytes).toList());
    }
    assertThat(logSizes.get(0)).isEqualTo(logSizes.get(1));
  }

  @Test
  void checkerRejectsStaleRead() {
    ObjectName key = ObjectName.of("key");
    History history = new History();
    history.completeOperation(history.invokeOperation(), Map.of(key, ""), Set.of(key));
    history.completeOperation(history.invokeOperation(), Map.of(key, ""), Set.of());
    assertThatThrownBy(() -> history.check(Map.of(key, "0,"))).hasMessageContaining("cycle");
  }
}
