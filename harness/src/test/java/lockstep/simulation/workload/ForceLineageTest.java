package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.client.ClusterAdmin;
import lockstep.recovery.ForcedRecovery;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A forced history replaces another only if it descends from it, or was named against it. */
class ForceLineageTest {
  private final ScriptedNodes nodes =
      new ScriptedNodes(
          3,
          3,
          1,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          ShardOptions.DEFAULTS,
          /* isChecked= */ false);
  private final List<SimulatedServer> servers = nodes.cluster.getServers();

  @BeforeEach
  void writeOnceAndStopAllServers() {
    nodes.writeIncrements(0, 1);
    stopServers(0, 1, 2);
  }

  /** The earlier history has the higher epoch. */
  @ParameterizedTest
  @CsvSource({"0, 11", "1, 4"})
  void shardStopsIfTheEarlierHistoryHadAFurtherForce(int namedNodeId, long expectedCount)
      throws IOException {
    forceTwiceOnNodeZero();
    forceAndWrite(3, 1);
    stopServers(1);
    startServers(0, 1, 2);

    assertOperatorChooses(namedNodeId, expectedCount);
    assertThat(listUnchosenReplicas(1 - namedNodeId)).hasSize(1);
  }

  @Test
  void returningServerWithAHigherEpochDoesNotReplaceAServingGroup() throws IOException {
    forceTwiceOnNodeZero();
    forceAndWrite(3, 1);
    startServers(2);
    Client client = nodes.connectClient();
    nodes.separate(client.host, servers.subList(1, 3));
    CompletableFuture<Long> read = client.readCount(0);
    servers.get(0).endOutage();

    nodes.assertUnanswered(read);
    assertOperatorChooses(1, 4);
    assertThat(listUnchosenReplicas(0)).hasSize(1);
  }

  /** The second command keeps the original group, whose epoch is 0. */
  @ParameterizedTest
  @CsvSource({"0, 11", "1, 4"})
  void shardStopsIfTheOtherForceOnlyEndedAWait(int namedNodeId, long expectedCount)
      throws IOException {
    forceAndWrite(10, 0);
    stopServers(0);
    forceAndWrite(3, 1, 2);
    startServers(0);

    assertOperatorChooses(namedNodeId, expectedCount);
  }

  @Test
  void shardStopsIfTwoForcesHaveOneEpochAndOneTime() {
    for (int nodeId = 0; nodeId < 2; nodeId++) {
      startServers(nodeId);
      nodes.cluster.forceShards(servers.get(nodeId), /* epoch= */ 1);
      nodes.writeIncrements(0, 1 + nodeId);
      stopServers(nodeId);
    }
    startServers(0, 1, 2);

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThat(List.of(0, 1)).allMatch(nodeId -> getRole(nodeId) == ReplicaRole.DIVERGED);
  }

  /** Node 1 returns with the first of three generations. It saves each replica that it loses. */
  @ParameterizedTest
  @CsvSource({"false, 1", "true, 2"})
  void ancestorIsReplacedWithoutAnOperator(boolean isFirstForceFull, int expectedFileCount)
      throws IOException {
    if (isFirstForceFull) {
      forceAndWrite(1, 0);
      startServers(1);
    } else {
      forceAndWrite(1, 0, 1);
    }
    stopServers(0, 1);
    forceTwiceOnNodeZero();
    startServers(0, 1, 2);

    nodes.awaitHealthy();
    assertThat(readCount()).isEqualTo(12);
    assertThat(listUnchosenReplicas(1)).hasSize(expectedFileCount);
  }

  /** Node 0 has a history in link epoch 1, and the others reach link epoch 2 without it. */
  @Test
  void replicaOfAnotherEndedWaitStaysDiverged() throws IOException {
    SimulatedDisk.Image image = servers.get(1).getDisk().captureImage();
    forceAndWrite(10, 0, 1);
    stopServers(0, 1);
    servers.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
    forceAndWrite(1, 1, 2);
    stopServers(1, 2);
    forceAndWrite(2, 1, 2);
    startServers(0);

    assertThat(readCount()).isEqualTo(4);
    assertThat(getRole(0)).isEqualTo(ReplicaRole.DIVERGED);
    assertThat(listUnchosenReplicas(0)).isEmpty();
  }

  @Test
  void quarantineOfAnotherForceWithTheSameEpochIsKept() throws IOException {
    forceAndWrite(10, 0);
    stopServers(0);
    replaceDiskByCopy(0);
    forceAndWrite(20, 1);
    startServers(2);
    startServers(0);

    nodes.awaitHealthy();
    assertThat(readCount()).isEqualTo(21);
    assertThat(listFiles(0, "unchosen-")).isNotEmpty();
  }

  @ParameterizedTest
  @CsvSource({"0, 11", "1, 4"})
  void operatorChoosesBetweenQuarantinesWithDifferentEpochs(int namedNodeId, long expectedCount)
      throws IOException {
    forceTwiceOnNodeZero();
    forceAndWrite(3, 1);
    stopServers(1);
    replaceDiskByCopy(0);
    replaceDiskByCopy(1);
    startServers(0, 1, 2);

    assertOperatorChooses(namedNodeId, expectedCount);
    assertThat(listFiles(1 - namedNodeId, "unchosen-")).isNotEmpty();
  }

  /** Both commands choose one link epoch and one range of terms. */
  @ParameterizedTest
  @CsvSource({"0, 11", "1, 6"})
  void forceDoesNotReplaceAnotherEndedWaitWithTheSameTerms(int namedNodeId, long expectedCount)
      throws IOException {
    SimulatedDisk.Image image = servers.get(1).getDisk().captureImage();
    endWaitAndWrite(10, 0, 1);
    servers.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
    endWaitAndWrite(2, 1, 2);
    eraseDisk(2);
    forceAndWrite(3, 1);
    startServers(0, 2);

    assertOperatorChooses(namedNodeId, expectedCount);
  }

  private void endWaitAndWrite(int writeCount, int... nodeIds) {
    startServers(nodeIds);
    nodes.cluster.skipAbsentVoters(/* epoch= */ 1, /* unixSeconds= */ 1000);
    nodes.writeIncrements(0, writeCount);
    stopServers(nodeIds);
  }

  private void eraseDisk(int nodeId) {
    servers.get(nodeId).getDisk().erase();
    servers.get(nodeId).recordDamage();
  }

  /** Node 2 lags behind node 1 in the same history, by a term as well if both have restarted. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void namedHistoryContinuesFromItsLatestCopy(boolean hasLaterTerm) throws IOException {
    nodes.cluster.installRelease(FormatVersion.SUPPORTED.newest());
    forceAndWrite(10, 0);
    stopServers(0);
    eraseDisk(2);
    forceAndWrite(3, 1);
    startServers(2);
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = servers.get(2).getDisk().captureImage();
    if (hasLaterTerm) {
      stopServers(1, 2);
      startServers(1, 2);
    }
    nodes.writeIncrements(0, 2);
    stopServers(1, 2);
    servers.get(2).getDisk().restoreImage(image, /* isInPlace= */ true);
    startServers(0, 1, 2);

    assertOperatorChooses(2, 7);
  }

  @Test
  void repeatedForceWaitsForTheCopyThatAnInterruptedOneIsWriting() throws IOException {
    eraseDisk(1);
    eraseDisk(2);
    startServers(0, 1, 2);
    nodes.scheduler.runFor(5 * SECOND);
    SimulatedServer survivor = servers.get(0);
    Runnable runTasks = survivor.holdBackgroundTasks();
    nodes.cluster.forceShards(survivor, /* epoch= */ 1);
    while (!nodes.getStatus(survivor).replicas().isEmpty()) {
      runTasks.run();
      runTasks = survivor.holdBackgroundTasks();
      nodes.scheduler.runFor(SECOND / 5);
    }
    nodes.scheduler.schedule(SECOND, runTasks);

    try (ClusterAdmin admin = nodes.startAdmin();
        ForcedRecovery recovery = ForcedRecovery.plan(admin, List.of())) {
      assertThat(recovery.getSteps()).isEmpty();
    }
    assertThat(readCount()).isEqualTo(1);
  }

  /** Creates two successive groups, writes ten times, and stops the node. */
  private void forceTwiceOnNodeZero() throws IOException {
    for (int count = 0; count < 2; count++) {
      // A sound sole voter would only wait, and keep its group.
      replaceDiskByCopy(0);
      forceAndWrite(5, 0);
      stopServers(0);
    }
  }

  /** The server then quarantines its files. */
  private void replaceDiskByCopy(int nodeId) {
    SimulatedDisk disk = servers.get(nodeId).getDisk();
    disk.restoreImage(disk.captureImage(), /* isInPlace= */ false);
    servers.get(nodeId).recordDamage();
  }

  private void assertOperatorChooses(int namedNodeId, long expectedCount) throws IOException {
    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThatThrownBy(nodes::runForce).hasMessageContaining("shard 0 has different histories");
    nodes.runForce(namedNodeId);
    nodes.awaitHealthy();
    assertThat(readCount()).isEqualTo(expectedCount);
  }

  private void forceAndWrite(int writeCount, int... nodeIds) throws IOException {
    startServers(nodeIds);
    nodes.runForce();
    nodes.writeIncrements(0, writeCount);
  }

  private void startServers(int... nodeIds) {
    for (int nodeId : nodeIds) {
      servers.get(nodeId).endOutage();
    }
    nodes.scheduler.runFor(10 * SECOND);
  }

  private void stopServers(int... nodeIds) {
    nodes.scheduler.runFor(SECOND);
    for (int nodeId : nodeIds) {
      servers.get(nodeId).startOutage(/* isPowerLoss= */ true);
    }
  }

  private long readCount() {
    return nodes.awaitResult(nodes.connectClient().readCount(0));
  }

  private ReplicaRole getRole(int nodeId) {
    return nodes.getReplicaStatus(servers.get(nodeId), 0).role();
  }

  private List<String> listUnchosenReplicas(int nodeId) {
    return listFiles(nodeId, "unchosen-shard-0-");
  }

  private List<String> listFiles(int nodeId, String prefix) {
    nodes.scheduler.runFor(5 * SECOND);
    return servers.get(nodeId).getDisk().listFileNames().stream()
        .filter(name -> name.startsWith(prefix))
        .toList();
  }
}
