package lockstep.cli;

import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import lockstep.admin.client.ClusterAdmin;
import lockstep.local.FileTrees;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class NodeCommandTest {
  @Test
  void addRefusesTheIdOfARunningNodeAlsoFromASeedAddress() throws IOException {
    try (TestCluster cluster = TestCluster.start()) {
      cluster.kill(2);
      FileTrees.deleteRecursively(cluster.getDataDirectory(2));
      Path file = cluster.getConfigurationFile(2);
      Files.writeString(file, Files.readString(file).replaceAll("node-id *= *2", "node-id=1"));
      cluster.restart(2);

      runCommand("node", "add", cluster.getAddresses().get(2), "--servers", cluster.getServerList())
          .assertFailure(1, "node 1 is running at " + cluster.getAddresses().get(1));
    }
  }

  @Test
  void clusterOfOneServerReachesThreeReplicasAsNodesAreAdded() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(1).setShardCount(2))) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("write-data!");
      }
      assertThat(waitForHealthyStatus(cluster)).contains("only 1 replica");

      cluster.addServer();
      assertThat(waitForHealthyStatus(cluster)).contains("only 2 replicas");
      assertThat(cluster.getStatus().shards()).allMatch(shard -> shard.replicas().size() == 2);

      cluster.addServer();
      assertThat(waitForHealthyStatus(cluster)).doesNotContain("only");
      assertThat(cluster.getStatus().shards()).allMatch(shard -> shard.replicas().size() == 3);
      runCommand("node", "drain", 2, "--servers", cluster.getServerList())
          .assertFailure(1, "2 nodes would remain for 3 replicas");

      cluster.kill(0);
      FileTrees.deleteRecursively(cluster.getDataDirectory(0));
      cluster.restart(0);
      SampleClient.checkData(cluster);
    }
  }

  @Test
  void onlyServerCanBeReplacedByAnother() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setNodeCount(1).setShardCount(2))) {
      cluster.addServer();
      waitForHealthyStatus(cluster);
      runCommand("node", "remove", 0, "--servers", cluster.getServerList()).requireOutput();
      cluster.kill(0);

      assertThat(waitForHealthyStatus(cluster)).contains("only 1 replica");
      runCommand("node", "drain", 1, "--servers", cluster.getServerList())
          .assertFailure(1, "0 nodes would remain");
    }
  }

  @Test
  void statusWarnsOfAFixedReplicaCountBelowThree() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setReplicaCount(1).setShardCount(3))) {
      assertThat(waitForHealthyStatus(cluster)).contains("only 1 replica", "--replicas 3");
    }
  }

  private static String waitForHealthyStatus(TestCluster cluster) {
    return runCommand("status", "--servers", cluster.getServerList(), "--wait-healthy-s", 120)
        .requireOutput();
  }

  @Test
  void addThatFailsLeavesNoNodeBehind() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1));
        TestCluster other =
            TestCluster.start(
                options ->
                    options
                        .setNodeCount(2)
                        .setReplicaCount(1)
                        .setProperty("cluster-name", "other"))) {
      other.kill(0);
      other.kill(1);
      FileTrees.deleteRecursively(other.getDataDirectory(1));
      other.restart(1);

      runCommand("node", "add", other.getAddresses().get(1), "--servers", cluster.getServerList())
          .assertFailure(1, "cluster-name");
      assertThat(cluster.getStatus().descriptor().getCurrentNodes()).hasSize(1);
    }
  }

  @Test
  void addChangesTheAddressOfASingleServer() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      Address address = new Address("localhost", cluster.getAddresses().get(0).port());
      runCommand("node", "add", address, "--servers", cluster.getServerList()).requireOutput();

      assertThat(cluster.getStatus().descriptor().findNode(0).address()).isEqualTo(address);
    }
  }

  @Test
  void statusIsCurrentAlthoughItsSeedHasAnOldNodeList() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(
                options -> options.setNodeCount(2).setReplicaCount(1).setShardCount(1));
        ClusterAdmin admin = new ClusterAdmin(List.of(cluster.getAddresses().get(1)))) {
      runCommand("node", "remove", 1, "--servers", cluster.getServerList()).requireOutput();
      cluster.addServer();

      assertThat(admin.getStatus().nodeStatuses()).containsOnlyKeys(0, 2);
    }
  }

  @Test
  void statusNamesTheCurrentReplicasAfterAFullStop() throws IOException {
    try (TestCluster cluster = TestCluster.start(options -> options.setShardCount(1))) {
      cluster.addServer();
      runCommand("node", "remove", 0, "--servers", cluster.getServerList()).requireOutput();
      for (int nodeId = 0; nodeId < 4; nodeId++) {
        cluster.kill(nodeId);
      }
      cluster.restart(1);
      cluster.restart(2);

      assertThat(cluster.getStatus().shards().get(0).replicas()).containsExactly(1, 2, 3);
    }
  }
}
