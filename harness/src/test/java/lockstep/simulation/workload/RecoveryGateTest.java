package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts while a voter is absent, with and without a disk that was rolled back in place. */
class RecoveryGateTest {
  private static final int WRITE_COUNT = 20;

  /** Why a server misses the writes. */
  enum Exclusion {
    OUTAGE,
    PAUSE,
    PARTITION,
    RESET_AND_PARTITION
  }

  private static Runnable excludeServer(
      ScriptedNodes nodes, SimulatedServer server, Exclusion exclusion) {
    return switch (exclusion) {
      case OUTAGE -> {
        server.startOutage(false);
        yield server::endOutage;
      }
      case PAUSE -> {
        server.getProcess().pause();
        yield server.getProcess()::resume;
      }
      case PARTITION -> nodes.separate(server.getHost(), nodes.getPeers(server));
      case RESET_AND_PARTITION -> {
        nodes.cluster.getServers().stream()
            .flatMap(any -> any.getHost().getSockets().stream())
            .forEach(socket -> socket.reset(/* isPeerNotified= */ false));
        yield nodes.separate(server.getHost(), nodes.getPeers(server));
      }
    };
  }

  /**
   * Commits writes on a bare majority, stops it, and restarts {@code rolledBack} without them.
   * Returns the servers that have the writes, which stay stopped.
   */
  private static List<SimulatedServer> rollBackWrites(
      ScriptedNodes nodes, SimulatedServer rolledBack, Exclusion exclusion) {
    return rollBackWrites(nodes, rolledBack, exclusion, () -> {});
  }

  private static List<SimulatedServer> rollBackWrites(
      ScriptedNodes nodes,
      SimulatedServer rolledBack,
      Exclusion exclusion,
      Runnable afterExclusion) {
    List<SimulatedServer> peers = nodes.getPeers(rolledBack);
    List<SimulatedServer> holders = peers.subList(0, peers.size() / 2);
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = rolledBack.getDisk().captureImage();
    List<Runnable> returnActions =
        peers.subList(holders.size(), peers.size()).stream()
            .map(server -> excludeServer(nodes, server, exclusion))
            .toList();
    afterExclusion.run();
    nodes.scheduler.runFor(3 * SECOND);
    Client writer = nodes.connectClient();
    for (int count = 0; count < WRITE_COUNT; count++) {
      nodes.awaitResult(writer.increment(0));
    }
    nodes.separate(writer.host, nodes.cluster.getServers());
    holders.forEach(server -> server.startOutage(true));
    rolledBack.startOutage(true);
    rolledBack.getDisk().restoreImage(image, /* isInPlace= */ true);
    rolledBack.endOutage();
    returnActions.forEach(Runnable::run);
    return holders;
  }

  @ParameterizedTest
  @CsvSource({
    "3, 0, OUTAGE",
    "3, 1, OUTAGE",
    "3, 2, OUTAGE",
    "3, 0, PAUSE",
    "3, 1, PARTITION",
    "3, 2, RESET_AND_PARTITION",
    "5, 0, OUTAGE",
    "5, 3, PAUSE",
    "5, 4, PARTITION"
  })
  void rolledBackReplicaWaitsForTheHoldersOfItsWrites(
      int nodeCount, int rolledBackNodeId, Exclusion exclusion) {
    ScriptedNodes nodes = new ScriptedNodes(nodeCount, 1);
    SimulatedServer rolledBack = nodes.cluster.getServers().get(rolledBackNodeId);
    List<SimulatedServer> holders = rollBackWrites(nodes, rolledBack, exclusion);

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    assertThat(nodes.getReplicaStatus(rolledBack, 0).awaitedNodeIds())
        .isEqualTo(holders.stream().map(server -> server.getOptions().nodeId()).toList());

    holders.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(read)).isEqualTo(WRITE_COUNT);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @ParameterizedTest
  @EnumSource(Exclusion.class)
  void secondRestartDoesNotMakeARolledBackReplicaTrusted(Exclusion exclusion) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer rolledBack = nodes.getLeader(0);
    List<SimulatedServer> holders = rollBackWrites(nodes, rolledBack, exclusion);
    nodes.scheduler.runFor(10 * SECOND);
    rolledBack.startOutage(false);
    rolledBack.endOutage();

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    holders.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(read)).isEqualTo(WRITE_COUNT);
  }

  @ParameterizedTest
  @EnumSource(Exclusion.class)
  void rollbackIsDetectedIfTheHolderReturnedWhileThePeerWasAway(Exclusion exclusion) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    Runnable reconnectHolder =
        nodes.separate(servers.get(1).getHost(), nodes.getPeers(servers.get(1)));
    List<SimulatedServer> holders =
        rollBackWrites(nodes, servers.get(0), exclusion, reconnectHolder);

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    holders.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(read)).isEqualTo(WRITE_COUNT);
  }

  /** A loaded machine can take seconds to end a process, or to schedule the peer. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restartResumesIfThePeerSeesTheExitLate(int pausedNodeId) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    nodes.scheduler.runFor(SECOND);
    Runnable resume = excludeServer(nodes, servers.get(pausedNodeId), Exclusion.PAUSE);
    nodes.scheduler.runFor(SECOND);
    servers.subList(1, 3).forEach(server -> server.startOutage(false));
    resume.run();
    nodes.scheduler.runFor(5 * SECOND);
    servers.get(1).endOutage();
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void votersDoNotWaitForEntriesThatOnlyALearnerHas() {
    for (long delay = MILLISECOND; delay < 400 * MILLISECOND; delay += 1 + delay / 4) {
      ScriptedNodes nodes = new ScriptedNodes(5, 1);
      Client client = nodes.connectClient();
      nodes.awaitResult(client.increment(0));
      SimulatedServer leader = nodes.getLeader(0);
      List<SimulatedServer> followers = nodes.getPeers(leader);
      eraseDisk(followers.get(0));
      nodes.scheduler.runFor(delay);
      Runnable reconnect = nodes.separate(leader.getHost(), followers.subList(1, 4));
      CompletableFuture<Long> interrupted = client.increment(0);
      nodes.scheduler.runFor(20 * MILLISECOND);
      followers.forEach(server -> server.startOutage(true));
      eraseDisk(leader);
      reconnect.run();
      followers.forEach(SimulatedServer::endOutage);
      assertThat(nodes.awaitResult(interrupted)).as("after %d ns", delay).isEqualTo(2);
    }
  }

  private static void eraseDisk(SimulatedServer server) {
    server.startOutage(true);
    server.recordDamage();
    server.getDisk().erase();
    server.endOutage();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedReplicaIsKeptIfItHasWritesThatForceLost(boolean isRolledBack) {
    ScriptedNodes nodes = new ScriptedNodes(4, 3, 1, Duration.ofSeconds(10));
    List<SimulatedServer> servers = nodes.cluster.getServers();
    List<SimulatedServer> voters =
        nodes.awaitHealthy().getNodeIds(0).stream().map(servers::get).toList();
    SimulatedServer holder = voters.get(0);
    SimulatedDisk.Image image = voters.get(1).getDisk().captureImage();
    voters.get(2).startOutage(false);
    Client writer = nodes.connectClient();
    for (int count = 0; count < WRITE_COUNT; count++) {
      nodes.awaitResult(writer.increment(0));
    }
    nodes.separate(writer.host, servers);
    servers.stream()
        .filter(server -> !server.equals(voters.get(2)))
        .forEach(server -> server.startOutage(true));
    if (isRolledBack) {
      voters.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
      nodes.cluster.forgetCommittedLogs();
    }
    nodes.getPeers(holder).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(nodes.getReplicaStatus(nodes.getLeader(0), 0).members())
        .noneMatch(member -> member.nodeId() == holder.getOptions().nodeId());

    if (isRolledBack) {
      nodes.cluster.forgetCommittedLogs();
    }
    holder.endOutage();
    nodes.scheduler.runFor(2 * SECOND);
    assertThat(nodes.getStatus(holder).replicas()).isEmpty();
    assertThat(nodes.getStatus(holder).health().unchosenFileCount())
        .isEqualTo(isRolledBack ? 1 : 0);
  }

  /** A lagging peer that has not restarted is verified, so it can start an election. */
  @ParameterizedTest
  @EnumSource(names = {"OUTAGE", "PARTITION"})
  void holderThatReturnsBrieflyLosesNoWrite(Exclusion exclusion) {
    for (long uptime = 10 * MILLISECOND; uptime < SECOND; uptime += uptime / 3) {
      ScriptedNodes nodes = new ScriptedNodes(3, 1);
      SimulatedServer holder = rollBackWrites(nodes, nodes.getLeader(0), exclusion).get(0);
      CompletableFuture<Long> read = nodes.connectClient().readCount(0);
      holder.endOutage();
      nodes.scheduler.runFor(uptime);
      holder.startOutage(false);
      nodes.scheduler.runFor(10 * SECOND);
      holder.endOutage();
      assertThat(nodes.awaitResult(read)).as("after %d ns", uptime).isEqualTo(WRITE_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsResumeWhileAVoterIsDead(boolean isReboot) {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    Client client = nodes.connectClient();
    servers.get(2).startOutage(isReboot);
    for (int count = 1; count <= 6; count++) {
      nodes.scheduler.runFor(SECOND);
      if (isReboot) {
        servers.get(count % 2).startCleanOutage();
        servers.get(count % 2).rebootMachine();
      } else {
        servers.get(count % 2).startOutage(false);
      }
      servers.get(count % 2).endOutage();
      assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(count);
    }
  }

  @Test
  void oneOfTwoProcessesThatCrashTogetherResumes() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    nodes.scheduler.runFor(SECOND);
    List<SimulatedServer> crashed = nodes.cluster.getServers().subList(0, 2);
    crashed.forEach(server -> server.startOutage(false));
    nodes.scheduler.runFor(5 * SECOND);
    crashed.get(0).endOutage();
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void replicaJoinsAWorkingMajorityOfFiveWithoutAProof() {
    ScriptedNodes nodes = new ScriptedNodes(5, 1);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    nodes.scheduler.runFor(SECOND);
    servers.subList(0, 2).forEach(server -> server.startOutage(true));
    nodes.scheduler.runFor(SECOND);
    servers.get(0).endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    servers.get(2).startOutage(true);
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void majorityResumesWithoutTheRestOnceTheRiskIsAccepted() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    List<SimulatedServer> servers = nodes.cluster.getServers();
    for (int round = 0; round < 30; round++) {
      assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2 * round + 1);
      CompletableFuture<Long> interrupted = client.increment(0);
      nodes.scheduler.runFor(round * MILLISECOND / 20);
      SimulatedServer absent = servers.get(round % servers.size());
      servers.forEach(server -> server.startOutage(/* isPowerLoss= */ true));
      long absentIndex = readLastIndexAlone(nodes, absent);
      nodes.getPeers(absent).forEach(SimulatedServer::endOutage);
      nodes.scheduler.runFor(3 * SECOND);
      assertThat(servers).noneMatch(server -> server.isLeading(0));
      long survivingIndex =
          nodes.getPeers(absent).stream()
              .mapToLong(server -> nodes.getReplicaStatus(server, 0).lastIndex())
              .max()
              .orElseThrow();
      nodes.cluster.skipAbsentVoters();
      assertThat(nodes.awaitResult(interrupted)).isEqualTo(2 * round + 2);
      absent.getDisk().deleteFiles("unchosen-");
      absent.endOutage();
      nodes.scheduler.runFor(2 * SECOND);
      if (nodes.getStatus(absent).health().unchosenFileCount() > 0) {
        // An entry that only this server has could also be a write that a rollback has lost.
        assertThat(absentIndex).isGreaterThan(survivingIndex);
      }
      nodes.awaitHealthy();
    }
  }

  /** Runs {@code server}, whose peers are down, just to read the end of its log. */
  private static long readLastIndexAlone(ScriptedNodes nodes, SimulatedServer server) {
    server.endOutage();
    nodes.scheduler.runFor(SECOND);
    long lastIndex = nodes.getReplicaStatus(server, 0).lastIndex();
    server.startOutage(/* isPowerLoss= */ true);
    return lastIndex;
  }
}
