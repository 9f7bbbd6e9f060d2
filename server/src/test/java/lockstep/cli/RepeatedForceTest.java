package lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.client.Polling;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Two forced recoveries that reach no common server, and so choose the same epoch. */
@Timeout(180)
class RepeatedForceTest {
  private static void forceAndIncrement(TestCluster cluster, int incrementCount)
      throws IOException {
    RolledBackDiskTest.forceLeader(cluster);
    try (SampleClient client = new SampleClient(cluster)) {
      for (int count = 0; count < incrementCount; count++) {
        client.call("increment-counters!");
      }
    }
  }

  @ParameterizedTest
  @CsvSource({"0, 20", "1, 1"})
  void shardStopsUntilTheOperatorNamesOneRecovery(int nodeId, long expectedCount)
      throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(3).setShardCount(1))) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
      }
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      RolledBackDiskTest.awaitStatusText(cluster, "no majority");
      forceAndIncrement(cluster, 10);
      // A further election gives the earlier recovery the higher term.
      cluster.kill(0);
      cluster.restart(0);
      forceAndIncrement(cluster, 10);
      cluster.kill(0);
      cluster.restart(1);
      forceAndIncrement(cluster, 1);

      cluster.restart(0);
      cluster.restart(2);
      RolledBackDiskTest.awaitStatusText(cluster, "Node 0 has committed writes of shards [0]");
      RolledBackDiskTest.awaitStatusText(cluster, "Node 1 has committed writes of shards [0]");
      String servers = cluster.getServerList();
      Polling.waitUntil(
          "a refusal",
          Duration.ofSeconds(60),
          () -> {
            CommandOutcome outcome =
                CommandOutcome.runCommand("force", "--servers", servers, "--accept-data-loss");
            return outcome.errors().contains("shard 0 has different histories")
                ? null
                : outcome.toString();
          });
      CommandOutcome.runCommand(
              "force", "--servers", servers, "--accept-data-loss", "--from-node", nodeId)
          .requireOutput();
      cluster.awaitHealthy();
      assertThat(RolledBackDiskTest.listUnchosenFiles(cluster, 1 - nodeId)).hasSize(1);
      cluster.kill(nodeId);
      try (SampleClient client = new SampleClient(cluster)) {
        assertThat(client.call("read-counters", 1)).isEqualTo(List.of(expectedCount));
      }
    }
  }

  @Test
  void originalGroupRestartsAfterItHasAcceptedTheLossOfARecovery() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(3).setShardCount(1));
        SampleClient client = new SampleClient(cluster)) {
      client.call("create-counters!", 3);
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      RolledBackDiskTest.awaitStatusText(cluster, "no majority");
      RolledBackDiskTest.forceLeader(cluster);
      client.call("increment-counters!");
      cluster.kill(0);
      cluster.restart(1);
      cluster.restart(2);
      // The client's receipt stops the shard, and accepting that loss moves its term to epoch 1.
      CompletableFuture<Object> counters;
      do {
        counters = CompletableFuture.supplyAsync(() -> client.call("read-counters", 1));
        while (!counters.isDone()) {
          CommandOutcome outcome =
              CommandOutcome.runCommand(
                  "force", "--servers", cluster.getServerList(), "--accept-data-loss");
          // The first command only ends the wait for node 0, and may see the receipt take effect.
          if (!outcome.errors().contains("stopped again")) {
            outcome.requireOutput();
          }
        }
      } while (counters.isCompletedExceptionally());
      assertThat(counters.join()).isEqualTo(List.of(0L));

      cluster.kill(1);
      // Until node 2 steps down, force finds nothing to do.
      RolledBackDiskTest.awaitStatusText(cluster, "no majority");
      cluster.restart(1);
      RolledBackDiskTest.forceLeader(cluster);
      client.call("increment-counters!");
      assertThat(client.call("read-counters", 1)).isEqualTo(List.of(1L));
    }
  }

  @Test
  void clientOfTheEarlierRecoveryContinuesOnTheLater() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(options -> options.setNodeCount(3).setShardCount(1));
        SampleClient client = new SampleClient(cluster)) {
      client.call("create-counters!", 3);
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      RolledBackDiskTest.awaitStatusText(cluster, "no majority");
      RolledBackDiskTest.forceLeader(cluster);
      for (int count = 0; count < 10; count++) {
        client.call("increment-counters!");
      }
      cluster.kill(0);
      cluster.restart(1);
      RolledBackDiskTest.forceLeader(cluster);
      client.call("increment-counters!");
      assertThat(client.call("read-counters", 1)).isEqualTo(List.of(1L));
    }
  }
}
