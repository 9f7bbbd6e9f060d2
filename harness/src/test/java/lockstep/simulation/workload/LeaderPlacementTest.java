package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;

class LeaderPlacementTest {
  private static final int BUSY_SHARD = 0;
  private static final int IDLE_SHARD = 3;

  private final ScriptedNodes nodes = new ScriptedNodes(3, 32);
  private final Client client = nodes.connectClient();

  @Test
  void onlyIdleShardsReturnToARestartedServer() {
    nodes.scheduler.runFor(40 * SECOND);
    SimulatedServer preferred = nodes.getLeader(BUSY_SHARD);
    assertThat(nodes.getLeader(IDLE_SHARD)).isEqualTo(preferred);

    preferred.startOutage(false);
    readBusyShard(2 * SECOND);
    SimulatedServer successor = nodes.getLeader(BUSY_SHARD);
    preferred.endOutage();
    readBusyShard(3 * SECOND);
    // The planner reads the member order, and resumes 5 s after the restart.
    assertThat(nodes.getStatus(successor).routes().get(BUSY_SHARD).replicas())
        .startsWith(successor.getOptions().nodeId());
    readBusyShard(20 * SECOND);

    assertThat(nodes.getLeader(BUSY_SHARD)).isEqualTo(successor);
    assertThat(nodes.getLeader(IDLE_SHARD)).isEqualTo(preferred);
  }

  @Test
  void busyShardStaysWithASuccessorThatIsNotPreferred() {
    nodes.scheduler.runFor(40 * SECOND);
    SimulatedServer preferred = nodes.getLeader(BUSY_SHARD);
    preferred.startOutage(false);
    readBusyShard(2 * SECOND);
    preferred.endOutage();
    readBusyShard(6 * SECOND);

    // The restarted server has settled, but is not warm, so the third server is the successor.
    SimulatedServer stopping = nodes.getLeader(BUSY_SHARD);
    stopping.startShutdown();
    readBusyShard(3 * SECOND);
    assertThat(nodes.getLeader(BUSY_SHARD)).isNotIn(preferred, stopping);
  }

  /** Sends 1,000 reads a second. */
  private void readBusyShard(long durationNanos) {
    for (long elapsedNanos = 0; elapsedNanos < durationNanos; elapsedNanos += MILLISECOND) {
      var unused = client.readCount(BUSY_SHARD);
      nodes.scheduler.runFor(MILLISECOND);
    }
  }
}
