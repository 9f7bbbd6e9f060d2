package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.environment.ResourceLimits;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

class WalBudgetTest {
  private static final int WAL_PAGE_BYTES = 4096;
  private static final int VALUE_BYTES = 4_000_000;

  @Test
  void holdsNoMoreEntriesThanTheHeapCanIndex() {
    int maxEntryCount = 512;
    ScriptedNodes nodes = new ScriptedNodes(1, 1, 2, Duration.ofHours(1));
    // The state alone would allow a WAL of 8 MB.
    nodes.awaitResult(nodes.connectClient().increment(0, VALUE_BYTES));
    SimulatedServer server = nodes.cluster.getServers().get(0);
    server.startOutage(/* isPowerLoss= */ false);
    server.setLimits(
        new ResourceLimits(1 << 20, 256L * maxEntryCount, 64 << 20, Long.MAX_VALUE, 100, 100));
    server.endOutage();
    nodes.writeIncrements(1, 2 * maxEntryCount);

    for (int round = 0; round < 8; round++) {
      nodes.writeIncrements(1, maxEntryCount / 2);
      // Each entry takes one page.
      assertThat(nodes.getStatus(server).walBytes())
          .isLessThan((long) maxEntryCount * WAL_PAGE_BYTES);
    }
  }

  @Test
  void copiedEntriesAreDeletedOnceTheyHaveCommitted() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    nodes.awaitHealthy();
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    List<SimulatedServer> followers = nodes.getPeers(leader);
    followers.forEach(follower -> follower.startOutage(/* isPowerLoss= */ false));
    var largeWrite = client.increment(0, 4 * ScriptedNodes.MIN_WAL_BYTES);
    var smallWrite = client.increment(0);
    nodes.scheduler.runFor(10 * SECOND);

    followers.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(largeWrite)).isEqualTo(2);
    assertThat(nodes.awaitResult(smallWrite)).isEqualTo(3);
    nodes.cluster.waitForStatus("the disks are trimmed", nodes.cluster::areDisksTrimmed);
  }

  @Test
  void unloadedReplicaDoesNotPinTheWal() {
    ScriptedNodes nodes = new ScriptedNodes(1, 2);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0, VALUE_BYTES));
    nodes.scheduler.runFor(3 * SECOND);
    nodes.writeIncrements(1, 2000);
    // This entry follows the shard's snapshot.
    nodes.awaitResult(client.increment(0, VALUE_BYTES));
    nodes.scheduler.runFor(SECOND);
    SimulatedServer server = nodes.cluster.getServers().get(0);
    server.startOutage(/* isPowerLoss= */ false);
    server.setHeapBytes(3_000_000);
    server.endOutage();
    nodes.scheduler.runFor(10 * SECOND);

    nodes.writeIncrements(1, 8000);

    assertThat(nodes.getStatus(server).walBytes()).isLessThan(4L * VALUE_BYTES);
  }

  @Test
  void unloadedReplicaKeepsItsWritesThroughPowerLossesDuringCopies() {
    int largeEntryCount = 3;
    ScriptedNodes nodes = new ScriptedNodes(1, 2);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0, VALUE_BYTES));
    nodes.scheduler.runFor(3 * SECOND);
    SimulatedServer server = nodes.cluster.getServers().get(0);
    Runnable resumeBackgroundTasks = server.holdBackgroundTasks();
    for (int count = 0; count < largeEntryCount; count++) {
      // After a small value, the large one is not logged as a delta.
      nodes.awaitResult(client.increment(0));
      nodes.awaitResult(client.increment(0, VALUE_BYTES));
    }
    nodes.writeIncrements(1, 16_000);
    server.startOutage(/* isPowerLoss= */ false);
    resumeBackgroundTasks.run();
    nodes.separate(client.host, List.of(server));
    server.setHeapBytes(3_000_000);
    server.endOutage();

    for (long uptime = 0; uptime < 400 * MILLISECOND; uptime += 10 * MILLISECOND) {
      nodes.scheduler.runFor(uptime);
      server.startOutage(/* isPowerLoss= */ true);
      server.endOutage();
    }
    // The sessions of the writer expire meanwhile.
    nodes.scheduler.runFor(300 * SECOND);
    assertThat(nodes.getStatus(server).walBytes())
        .isBetween((long) largeEntryCount * VALUE_BYTES, 4L * largeEntryCount * VALUE_BYTES);
    long syncCount = server.getDisk().getLogSyncCount();
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(server.getDisk().getLogSyncCount()).as("syncs while idle").isEqualTo(syncCount);

    server.startOutage(/* isPowerLoss= */ true);
    server.setHeapBytes(SimulatedCluster.DEFAULT_HEAP_BYTES);
    server.endOutage();
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0)))
        .isEqualTo(1 + 2 * largeEntryCount);
  }

  @Test
  void followerThatFallsBehindDoesNotMultiplyTheWalOfASmallState() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    nodes.getPeers(leader).get(0).getDisk().setExtraDelay(1000 * SECOND);
    long peakBytes = 0;
    for (int count = 0; count < 1000; count++) {
      nodes.awaitResult(client.increment(0));
      nodes.scheduler.runFor(50 * MILLISECOND);
      peakBytes = Math.max(peakBytes, nodes.getStatus(leader).walBytes());
    }
    assertThat(peakBytes).isLessThan(3L * ScriptedNodes.MIN_WAL_BYTES);
  }
}
