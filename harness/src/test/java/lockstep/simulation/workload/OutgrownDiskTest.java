package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import lockstep.environment.ResourceLimits;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * The shards grow while node 2, which has a disk of 2 MiB, is stopped, and shrink after its start.
 */
class OutgrownDiskTest {
  private static final int SHARD_COUNT = 128;

  private final ScriptedNodes nodes = new ScriptedNodes(3, SHARD_COUNT);

  @Test
  void serverCatchesUpIfTheDataFits() {
    assertThat(catchesUpAfterDeletions(/* valueBytes= */ 1000)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "a catch-up fills the disk, and leaves no room to log the deletions",
      withExceptions = UnmetExpectation.class)
  void serverCatchesUpOnceTheDataFitsAgain() {
    boolean hasCaughtUp = catchesUpAfterDeletions(/* valueBytes= */ 30_000);
    checkExpectation(() -> assertThat(hasCaughtUp).as("caught up after 30 s").isTrue());
  }

  private boolean catchesUpAfterDeletions(int valueBytes) {
    SimulatedServer server = nodes.cluster.getServer(2);
    server.startOutage(/* isPowerLoss= */ false);
    ResourceLimits limits = server.getOptions().limits();
    server.setLimits(
        new ResourceLimits(
            /* diskReserveBytes= */ 512 << 10,
            limits.heapBytes(),
            limits.maxStateBytes(),
            limits.maxTopicBytes(),
            limits.maxClientConnections(),
            limits.maxConnectionsPerHost()));
    server.setDiskCapacity(2 << 20);
    Client client = nodes.connectClient();
    writeAllShards(client, valueBytes);
    server.endOutage();
    nodes.scheduler.runFor(12 * SECOND);

    writeAllShards(client, 0);
    for (int seconds = 0; seconds < 30; seconds += 5) {
      nodes.scheduler.runFor(5 * SECOND);
      StatusRound status = nodes.cluster.waitForStatus("any status", any -> true);
      if (status.isHealthy() && status.areReplicasCurrent()) {
        return true;
      }
    }
    server.setDiskCapacity(1L << 40);
    nodes.awaitHealthy();
    return false;
  }

  private void writeAllShards(Client client, int valueBytes) {
    IntStream.range(0, SHARD_COUNT)
        .mapToObj(shard -> client.increment(shard, valueBytes))
        .toList()
        .forEach(nodes::awaitResult);
  }
}
