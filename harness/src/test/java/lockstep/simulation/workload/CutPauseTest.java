package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

/** The timeout of a cut's pause, in virtual time. */
class CutPauseTest {
  private static final int SHARD_COUNT = 6;

  @Test
  void leaderResumesWhenTheDriverFreezesInThePause() {
    ScriptedNodes nodes = new ScriptedNodes(3, SHARD_COUNT);
    nodes.scheduler.runFor(5 * SECOND);
    SimulatedServer driver = nodes.getLeader(0);
    int shard =
        IntStream.range(1, SHARD_COUNT)
            .filter(index -> !driver.isLeading(index))
            .findFirst()
            .orElseThrow();
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(shard));
    nodes.scheduler.runFor(SECOND);

    CompletableFuture<Long> cutId = nodes.connectClient().openSnapshot();
    assertThat(
            nodes.scheduler.runUntil(
                () -> nodes.cluster.getLeaderActivity().hasPaused(shard), SECOND))
        .isTrue();
    driver.getProcess().pause();
    CompletableFuture<Long> count = client.increment(shard);

    nodes.scheduler.runFor(40 * MILLISECOND);
    assertThat(count).as("a write in the pause").isNotDone();
    nodes.scheduler.runFor(60 * MILLISECOND);
    assertThat(count).as("a write after the timeout of the pause").isCompletedWithValue(2L);
    assertThat(cutId).isNotDone();
    // The next leader of shard 0 takes the cut.
    nodes.awaitResult(cutId);
  }
}
