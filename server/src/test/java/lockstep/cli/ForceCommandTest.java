package lockstep.cli;

import static java.util.Objects.requireNonNull;
import static lockstep.cli.CommandOutcome.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Polling;
import lockstep.client.LockstepClient;
import lockstep.local.FreeAddresses;
import lockstep.local.LocalCluster;
import lockstep.recovery.BackupFile;
import lockstep.recovery.ForcedRecovery;
import lockstep.testing.TestCluster;
import lockstep.transport.Address;
import lockstep.transport.ConnectionHandler;
import lockstep.transport.EventLoop;
import lockstep.transport.NettyNetwork;
import lockstep.transport.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(180)
class ForceCommandTest {
  private static final Duration PLAN_TIMEOUT = Duration.ofSeconds(60);

  private static CommandOutcome runForce(LocalCluster cluster, String... options) {
    return runCommand(
        Stream.concat(Stream.of("force", "--servers", cluster.getServerList()), Stream.of(options))
            .toArray());
  }

  /** Returns the dry run's output, once the servers have given up on every missing leader. */
  private static String awaitPlan(LocalCluster cluster) throws IOException {
    AtomicReference<String> plan = new AtomicReference<>("");
    Polling.waitUntil(
        "a complete plan",
        PLAN_TIMEOUT,
        () -> {
          String output = runForce(cluster, "--dry-run").requireOutput();
          boolean isStable = output.equals(plan.getAndSet(output));
          return isStable && output.contains("SHARD") && !output.contains("left alone")
              ? null
              : output;
        });
    return requireNonNull(plan.get());
  }

  private static TestCluster startCluster(int nodeCount, int replicaCount) throws IOException {
    return TestCluster.start(
        options -> options.setNodeCount(nodeCount).setReplicaCount(replicaCount).setShardCount(4));
  }

  @Test
  void connectedClientContinuesAndReturningReplicasAreReplaced() throws IOException {
    try (TestCluster cluster = startCluster(3, 3);
        SampleClient client = new SampleClient(cluster)) {
      client.call("write-data!");
      client.call("create-counters!", 3);
      assertThat(runForce(cluster, "--accept-data-loss").requireOutput())
          .contains("nothing to force");
      runForce(cluster).assertFailure(2, "either --dry-run or --accept-data-loss");
      ClusterStatus before = cluster.awaitHealthy();
      cluster.kill(0);
      client.call("increment-counters!");
      client.call("increment-counters!");
      cluster.kill(1);
      cluster.kill(2);
      cluster.restart(0);

      assertThat(awaitPlan(cluster))
          .contains("1,2", "the replica on node 0", "Acknowledged writes", "atomicity");
      assertThat(cluster.getStatus().countShardsWithLeader()).isZero();
      assertThat(runForce(cluster, "--accept-data-loss").requireOutput())
          .contains("forced 4 shards");
      // The client has seen log indexes that node 0 never had.
      assertThat(client.call("read-counters", 3)).isEqualTo(List.of(0L, 0L, 0L));
      cluster.restart(0);
      // Its files could also be a rollback from a time when the other nodes had rejoined.
      RolledBackDiskTest.awaitStatusText(cluster, "4 shards wait for nodes [1, 2]");
      RolledBackDiskTest.forceLeader(cluster);
      try (SampleClient second = new SampleClient(cluster)) {
        second.call("increment-counters!");
      }

      cluster.restart(1);
      cluster.restart(2);
      assertThat(cluster.awaitHealthy().descriptor()).isEqualTo(before.descriptor());
      assertThat(RolledBackDiskTest.listUnchosenFiles(cluster, 1)).hasSize(4);
      cluster.kill(0);
      assertThat(client.call("read-counters", 3)).isEqualTo(List.of(1L, 1L, 1L));
      client.call("check-objects");
      SampleClient.checkData(cluster);
    }
  }

  @Test
  void continuesFromQuarantineThatIsAheadOfTheRunningReplica() throws IOException {
    try (TestCluster cluster = startCluster(3, 3)) {
      cluster.awaitHealthy();
      cluster.kill(0);
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("write-data!");
      }
      for (int nodeId : List.of(1, 2)) {
        cluster.kill(nodeId);
        Directories.replaceByCopy(cluster.getDataDirectory(nodeId));
      }
      Files.writeString(cluster.getDataDirectory(2).resolve("node.meta"), "damaged");
      for (int nodeId = 0; nodeId < 3; nodeId++) {
        cluster.restart(nodeId);
      }
      assertThat(awaitPlan(cluster)).contains("the quarantine on").doesNotContain("the replica on");
      runForce(cluster, "--accept-data-loss").requireOutput();
      cluster.awaitHealthy();
      Path saved = RolledBackDiskTest.listUnchosenFiles(cluster, 0).get(0);
      assertThat(BackupFile.verify(saved).shardCount()).isEqualTo(4);
      SampleClient.checkData(cluster);
    }
  }

  @Test
  void shardWithoutSurvivorNeedsConsentAndRejoinsTheOthers() throws IOException {
    try (TestCluster cluster =
        TestCluster.start(options -> options.setReplicaCount(1).setShardCount(3))) {
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
        client.call("increment-counters!");
      }
      cluster.kill(1);
      assertThat(awaitPlan(cluster)).contains("no copy survives", "Every atom, ref and channel");
      assertThat(runForce(cluster, "--accept-data-loss").errors()).contains("--allow-empty");
      assertThat(cluster.getStatus().hasAllLeaders()).isFalse();
      runForce(cluster, "--accept-data-loss", "--allow-empty").requireOutput();
      try (SampleClient client = new SampleClient(cluster)) {
        client.call("create-counters!", 3);
        client.call("increment-counters!");
        assertThat(client.call("read-counters", 3)).isEqualTo(List.of(2L, 1L, 2L));
      }
    }
  }

  @Test
  void planNamesTheKeyOfAWorkingShardThatALostPoolHas() throws IOException {
    try (TestCluster cluster =
            TestCluster.start(options -> options.setReplicaCount(1).setShardCount(3));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      ClusterStatus status = cluster.awaitHealthy();
      List<String> names =
          IntStream.range(0, 100)
              .mapToObj(index -> "balance/" + index + "/")
              .filter(name -> status.locateObject(name).id() == 1)
              .toList();
      client.atom(names.get(0)).create(1L);
      client.atom(names.get(1)).create(1L);
      runCommand("move-key", names.get(0), 0, "--servers", cluster.getServerList()).requireOutput();
      runCommand("move-key", names.get(1), 2, "--servers", cluster.getServerList()).requireOutput();
      cluster.kill(requireNonNull(status.shards().get(0).leader()));

      assertThat(awaitPlan(cluster))
          .containsPattern("1 +0 +its shard's older copy +" + names.get(0))
          .doesNotContain(names.get(1));
    }
  }

  /** Returns a network in which connections to {@code hiddenAddress} are refused. */
  private static Network createNetworkWithout(Address hiddenAddress) throws IOException {
    Address unusedAddress = FreeAddresses.reserveAddress();
    Network network = new NettyNetwork();
    return new Network() {
      @Override
      public void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler) {
        network.connect(
            address.equals(hiddenAddress) ? unusedAddress : address, lane, loop, handler);
      }

      @Override
      public Closeable listen(Address address, Acceptor acceptor) throws IOException {
        return network.listen(address, acceptor);
      }
    };
  }

  /** That node may have the latest copy. */
  @Test
  void refusesWhileOnlyItsPeersReachANode() throws IOException {
    try (TestCluster cluster = startCluster(5, 5);
        ClusterAdmin admin =
            new ClusterAdmin(
                cluster.getAddresses(), createNetworkWithout(cluster.getAddresses().get(1)))) {
      cluster.awaitHealthy();
      for (int nodeId = 2; nodeId < 5; nodeId++) {
        cluster.kill(nodeId);
      }
      awaitPlan(cluster);
      admin.awaitStatus(
          "node 0 to reach node 1",
          PLAN_TIMEOUT,
          status -> status.findPeersThatReach(1).equals(List.of(0)));
      assertThatThrownBy(() -> ForcedRecovery.plan(admin, List.of()).close())
          .hasMessageContaining("node 1 answers nodes [0], but not this command");

      cluster.kill(1);
      admin.awaitStatus(
          "node 0 to lose node 1", PLAN_TIMEOUT, status -> status.findPeersThatReach(1).isEmpty());
      try (ForcedRecovery recovery = ForcedRecovery.plan(admin, List.of())) {
        assertThat(recovery.getSteps()).hasSize(4);
      }
    }
  }

  @Test
  void plansAtOnceAfterAServerHasStarted() throws IOException {
    try (TestCluster cluster = startCluster(3, 3)) {
      cluster.awaitHealthy();
      cluster.kill(1);
      cluster.kill(2);
      cluster.restart(0);
      assertThat(runForce(cluster, "--dry-run").requireOutput())
          .contains("CONTINUES FROM")
          .doesNotContain("left alone");
    }
  }
}
