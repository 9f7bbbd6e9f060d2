package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CompletableFuture;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A snapshot is open while the leadership moves to a follower that has not restarted. */
class SnapshotFailoverTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 1);

  @Test
  void snapshotSurvivesAFailover() {
    assertThat(readAfterFailover(/* isFollowerPaused= */ false)).isCompletedWithValue(1L);
  }

  @Test
  @ExpectedToFail(
      value = "the checkpoint from which a follower catches up has no content of open snapshots",
      withExceptions = UnmetExpectation.class)
  void snapshotSurvivesAFailoverToAFollowerThatWasPaused() {
    CompletableFuture<Long> read = readAfterFailover(/* isFollowerPaused= */ true);
    checkExpectation(() -> assertThat(read).isCompletedWithValue(1L));
  }

  private CompletableFuture<Long> readAfterFailover(boolean isFollowerPaused) {
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer follower = nodes.getPeers(leader).get(0);
    if (isFollowerPaused) {
      follower.getProcess().pause();
    }
    long cutId = nodes.awaitResult(client.openSnapshot());
    nodes.writeIncrements(0, 400);
    if (isFollowerPaused) {
      follower.getProcess().resume();
    }
    nodes.awaitHealthy();
    assertThat(nodes.awaitResult(client.readCount(nodes.getKeyName(0), cutId))).isEqualTo(1);

    nodes.cluster.transferLeadership(leader, 0, follower);
    assertThat(nodes.scheduler.runUntil(() -> follower.isLeading(0), 5 * SECOND)).isTrue();
    CompletableFuture<Long> read = client.readCount(nodes.getKeyName(0), cutId);
    assertThat(nodes.scheduler.runUntil(read::isDone, 5 * SECOND)).isTrue();
    return read;
  }
}
