package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.NodeAdmin;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** {@code node add} runs while node 0 has failed. */
class NodeAdditionTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 3);
  private final SimulatedServer failed = nodes.cluster.getServer(0);

  @Test
  void nodeIsAddedWhileAServerIsDown() {
    failed.startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(10 * SECOND);

    assertThat(findFailureOfAddition()).isNull();
  }

  @Test
  @ExpectedToFail(
      value = "the command waits until every server that is up has synced the node list",
      withExceptions = UnmetExpectation.class)
  void nodeIsAddedWhileADiskIsStalled() {
    failed.getDisk().setFixedDelay(3600 * SECOND);
    var unused = failed.holdBackgroundTasks();
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(10 * SECOND);
    // The simulated delay blocks only the storage threads. This blocks a loop that uses the disk.
    failed.getDisk().interruptCall(1, this::blockServer);
    assertThat(nodes.getStatus(failed).health().isDegraded()).isTrue();

    IOException failure = findFailureOfAddition();
    if (failure != null) {
      assertThat(failure).hasMessageContaining("no reply");
    }
    checkExpectation(() -> assertThat(failure).isNull());
  }

  /** The delay holds back what the running task sends after its call. */
  private void blockServer() {
    failed.getProcess().pause();
    failed.getHost().setExtraDelay(Duration.ofDays(365).toNanos());
  }

  private IOException findFailureOfAddition() {
    SimulatedServer added = nodes.cluster.addServer();
    added.endOutage();
    try (ClusterAdmin admin = nodes.startAdmin()) {
      new NodeAdmin(admin).addNode(added.getOptions().listenAddress());
      return null;
    } catch (IOException failure) {
      return failure;
    }
  }
}
