package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.time.Timeouts;
import org.junit.jupiter.api.Test;

/** Single interleavings that involve Raft, storage, the state machine and a client together. */
class NodeRecoveryTest {
  @Test
  void deposedLeaderAnswersNoReadFromItsOldState() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client reader = nodes.connectClient();
    assertThat(nodes.awaitResult(reader.readCount(0))).isZero();
    SimulatedServer leader = nodes.getLeader(0);
    nodes.separate(leader.getHost(), nodes.getPeers(leader));
    Runnable reconnectReader = nodes.separate(reader.host, nodes.getPeers(leader));
    // The pause keeps the leader from noticing that it has lost its majority.
    leader.getProcess().pause();
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);

    CompletableFuture<Long> read = reader.readCount(0);
    nodes.scheduler.runFor(MILLISECOND);
    leader.getProcess().resume();
    nodes.assertUnanswered(read);
    reconnectReader.run();
    assertThat(nodes.awaitResult(read)).isEqualTo(1);
  }

  @Test
  void uncommittedResultIsNotReturnedToAResendAndIsDiscarded() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    Runnable reconnectLeader = nodes.separate(leader.getHost(), nodes.getPeers(leader));
    Runnable reconnectClient = nodes.separate(client.host, nodes.getPeers(leader));
    CompletableFuture<Long> speculative = client.increment(0);
    nodes.scheduler.runFor(10 * MILLISECOND);
    List.copyOf(client.host.getSockets()).forEach(socket -> socket.reset(true));
    nodes.assertUnanswered(speculative);
    ReplicaStatus deposed = nodes.getReplicaStatus(leader, 0);
    assertThat(deposed.appliedIndex()).isGreaterThan(deposed.commitIndex());

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(2);
    reconnectLeader.run();
    reconnectClient.run();
    assertThat(nodes.awaitResult(speculative)).isEqualTo(3);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  /** A server that restores a snapshot of entries that never committed fails the test. */
  @Test
  void snapshotOfUncommittedEntriesIsNeverPublished() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer leader = nodes.getLeader(0);
    Runnable reconnectLeader = nodes.separate(leader.getHost(), nodes.getPeers(leader));
    nodes.separate(client.host, nodes.getPeers(leader));
    // These fill the WAL's budget before the leader steps down, so it captures a snapshot.
    for (int index = 0; index < 100; index++) {
      var unused = client.increment(0);
      nodes.scheduler.runFor(2 * MILLISECOND);
    }
    nodes.scheduler.runFor(5 * SECOND);
    nodes.separate(client.host, List.of(leader));
    Client otherClient = nodes.connectClient();
    for (long count = 2; count <= 150; count++) {
      assertThat(nodes.awaitResult(otherClient.increment(0))).isEqualTo(count);
    }

    reconnectLeader.run();
    nodes.awaitHealthy();
    leader.startOutage(false);
    leader.endOutage();
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void replicaThatLostItsDiskDoesNotCompleteAMajorityOfFive() {
    ScriptedNodes nodes = new ScriptedNodes(5, 1);
    SimulatedServer leader = nodes.getLeader(0);
    List<SimulatedServer> peers = nodes.getPeers(leader);
    List<SimulatedServer> lagging = peers.subList(0, 2);
    List<SimulatedServer> holders = List.of(leader, peers.get(2));
    SimulatedServer erased = peers.get(3);
    lagging.forEach(server -> server.startOutage(false));
    nodes.awaitResult(nodes.connectClient().increment(0));
    holders.forEach(server -> server.startOutage(false));
    erased.startOutage(false);
    erased.recordDamage();
    erased.getDisk().erase();
    erased.endOutage();
    lagging.forEach(SimulatedServer::endOutage);

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    holders.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(read)).isEqualTo(1);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void replicaThatLostItsDiskDoesNotVoteTwiceInOneTerm() {
    ScriptedNodes nodes = new ScriptedNodes(5, 1);
    SimulatedServer oldLeader = nodes.getLeader(0);
    List<SimulatedServer> peers = nodes.getPeers(oldLeader);
    List<SimulatedServer> minority = List.of(oldLeader, peers.get(0));
    List<SimulatedServer> majority = peers.subList(1, 4);
    long oldTerm = nodes.getReplicaStatus(oldLeader, 0).term();
    List<Runnable> reconnections = new ArrayList<>();
    minority.forEach(
        server -> reconnections.add(nodes.separate(server.getHost(), majority.subList(0, 2))));
    SimulatedServer voter = majority.get(2);
    Runnable reconnectVoter = nodes.separate(voter.getHost(), minority);
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
    nodes.scheduler.runFor(5 * SECOND);
    assertThat(nodes.getReplicaStatus(voter, 0).term()).isEqualTo(oldTerm + 1);

    // The voter forgets its vote and joins the minority, whose next election has the same term.
    voter.startOutage(false);
    voter.recordDamage();
    voter.getDisk().erase();
    reconnections.add(nodes.separate(voter.getHost(), majority.subList(0, 2)));
    reconnectVoter.run();
    voter.endOutage();
    CompletableFuture<Long> increment = nodes.connectClient().increment(0);
    nodes.assertUnanswered(increment);
    for (SimulatedServer server : minority) {
      assertThat(nodes.getReplicaStatus(server, 0).term()).isEqualTo(oldTerm);
    }

    reconnections.forEach(Runnable::run);
    assertThat(nodes.awaitResult(increment)).isEqualTo(2);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void reloadOfATruncatedReplicaLeavesTheOtherShardsOfItsLoopRunning() {
    ScriptedNodes nodes = new ScriptedNodes(3, 2);
    Client isolatedClient = nodes.connectClient();
    nodes.awaitResult(isolatedClient.increment(0));
    SimulatedServer deposed = nodes.getLeader(0);
    Runnable reconnect = nodes.separate(deposed.getHost(), nodes.getPeers(deposed));
    nodes.separate(isolatedClient.host, nodes.getPeers(deposed));
    var unused = isolatedClient.increment(0);
    nodes.scheduler.runFor(5 * SECOND);
    nodes.separate(isolatedClient.host, List.of(deposed));
    Client client = nodes.connectClient();
    assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2);

    Runnable startReload = deposed.holdBackgroundTasks();
    reconnect.run();
    nodes.scheduler.runFor(3 * SECOND);
    // Every majority now includes the server that is reloading shard 0.
    SimulatedServer stopped = nodes.getPeers(deposed).get(0);
    stopped.startOutage(false);
    assertThat(nodes.awaitResult(client.increment(1))).isEqualTo(1);
    assertThat(nodes.getReplicaStatus(deposed, 0).statistics()).as("the state of shard 0").isNull();

    startReload.run();
    stopped.endOutage();
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void leaderStopsWhenAClientHasSeenAnIndexBeyondItsLog() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    nodes.scheduler.runFor(SECOND);
    List<SimulatedDisk.Image> images =
        servers.stream().map(server -> server.getDisk().captureImage()).toList();
    Client client = nodes.connectClient();
    for (int count = 0; count < 10; count++) {
      nodes.awaitResult(client.increment(0));
    }
    // No peer's memory and no host marker survives, so only the client can expose the rollback.
    servers.forEach(server -> server.startOutage(false));
    servers.forEach(SimulatedServer::rebootMachine);
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).getDisk().restoreImage(images.get(index), /* isInPlace= */ true);
    }
    servers.forEach(SimulatedServer::endOutage);

    nodes.assertUnanswered(client.readCount(0));
    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThat(servers).noneMatch(server -> server.isLeading(0));
  }

  @Test
  void observerThatAnswersLateStillExposesARollback() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    SimulatedServer observer = nodes.getLeader(0);
    SimulatedServer rolledBack = nodes.getPeers(observer).get(0);
    SimulatedServer third = nodes.getPeers(observer).get(1);
    long incarnation = nodes.getStatus(rolledBack).incarnation();
    third.startOutage(false);
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = rolledBack.getDisk().captureImage();
    nodes.awaitResult(nodes.connectClient().increment(0));
    rolledBack.startOutage(false);
    rolledBack.rebootMachine();
    rolledBack.recordDamage();
    rolledBack.getDisk().restoreImage(image, /* isInPlace= */ true);
    third.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    // The third server would relay across a single cut link.
    Runnable reconnectObserver = nodes.separate(observer.getHost(), List.of(rolledBack, third));
    rolledBack.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    assertThat(nodes.getStatus(rolledBack).incarnation()).isEqualTo(incarnation);

    reconnectObserver.run();
    nodes.scheduler.runFor(5 * SECOND);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
    assertThat(nodes.getStatus(rolledBack).incarnation()).isNotEqualTo(incarnation);
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(1);
  }

  /** A status request fails the test if a server has discarded its data directory. */
  @Test
  void clusterResumesAfterAPowerLossOnAllServersOnceAllAreBack() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    List<SimulatedServer> servers = nodes.cluster.getServers();
    for (int round = 0; round < 30; round++) {
      assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2 * round + 1);
      CompletableFuture<Long> interrupted = client.increment(0);
      nodes.scheduler.runFor(round * MILLISECOND / 20);
      servers.forEach(server -> server.startOutage(/* isPowerLoss= */ true));
      SimulatedServer absent = servers.get(round % servers.size());
      nodes.getPeers(absent).forEach(SimulatedServer::endOutage);
      nodes.scheduler.runFor(round * 100L * MILLISECOND);
      absent.endOutage();
      assertThat(nodes.awaitResult(interrupted)).isEqualTo(2 * round + 2);
      nodes.awaitHealthy();
    }
  }

  @Test
  void leaderWithAStalledDiskHandsOver() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    SimulatedServer leader = nodes.getLeader(0);
    leader.getDisk().setExtraDelay(60 * SECOND);
    for (long count = 1; count <= 20; count++) {
      assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(count);
      nodes.scheduler.runFor(100 * MILLISECOND);
    }
    assertThat(nodes.getReplicaStatus(leader, 0).role()).isEqualTo(ReplicaRole.FOLLOWER);
  }

  @Test
  void serversWhoseDisksAreAllSlowDoNotPassAShardAround() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    Client client = nodes.connectClient();
    nodes.scheduler.runFor(10 * SECOND);
    SimulatedServer leader = nodes.getLeader(0);
    long term = nodes.getReplicaStatus(leader, 0).term();
    nodes.cluster.getServers().forEach(server -> server.getDisk().setExtraDelay(SECOND));
    for (long count = 1; count <= 100; count++) {
      assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(count);
    }
    // Each server can be healthy when the first stalls are noticed.
    assertThat(nodes.getReplicaStatus(leader, 0).term()).isLessThanOrEqualTo(term + 2);
  }

  @Test
  void neitherAnIdleShardNorADeadFollowerPinsTheWal() {
    ScriptedNodes nodes = new ScriptedNodes(3, 2);
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(1));
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer dead = nodes.getPeers(leader).get(0);
    dead.startOutage(false);
    // Each write takes a page of 4 KiB, so these are many times the budget.
    int writeCount = 1000;
    for (int index = 0; index < writeCount; index++) {
      nodes.awaitResult(client.increment(0));
      nodes.scheduler.runFor(10 * MILLISECOND);
    }
    assertThat(nodes.getStatus(leader).walBytes())
        .isLessThan(2 * ScriptedNodes.MIN_WAL_BYTES + 2 * ScriptedNodes.WAL_SEGMENT_BYTES);

    dead.endOutage();
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
    assertThat(nodes.awaitResult(client.readCount(0))).isEqualTo(writeCount);
    assertThat(nodes.awaitResult(client.readCount(1))).isEqualTo(1);
  }

  @Test
  void heartbeatsKeepASessionWithoutLogEntries() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    nodes.awaitResult(nodes.connectClient().increment(0));
    nodes.scheduler.runFor(10 * SECOND);
    SimulatedServer leader = nodes.getLeader(0);
    NodeStatus before = nodes.getStatus(leader);
    nodes.scheduler.runFor(400 * SECOND);
    NodeStatus after = nodes.getStatus(leader);
    assertThat(after.replicas().get(0).statistics().sessionCount()).isEqualTo(1);
    assertThat(after.replicas().get(0).lastIndex()).isEqualTo(before.replicas().get(0).lastIndex());
    assertThat(after.walBytes()).isEqualTo(before.walBytes());
  }

  @Test
  void idleShardsShareTimersAndFrames() {
    // With a frame or a timer of its own, each heartbeat would cause several events.
    long heartbeatsPerShard = 2L * (10 * SECOND / Timeouts.DEFAULTS.getFailureNanos());
    long eventCount = countIdleEvents(384);
    assertThat(eventCount - countIdleEvents(1)).isLessThan(384 * heartbeatsPerShard / 2);
    // At 128 shards nearly every tick sends a frame to each peer, and further shards share those.
    assertThat(eventCount - countIdleEvents(128)).isLessThan(256 * heartbeatsPerShard / 4);
  }

  /** Measures the first interval in which no leader moves. */
  private static long countIdleEvents(int shardCount) {
    ScriptedNodes nodes = new ScriptedNodes(3, shardCount);
    SimulatedServer server = nodes.cluster.getServers().get(0);
    nodes.scheduler.runFor(10 * SECOND);
    for (int interval = 0; interval < 10; interval++) {
      var routes = nodes.getStatus(server).routes();
      long startCount = nodes.scheduler.getEventCount();
      nodes.scheduler.runFor(10 * SECOND);
      long eventCount = nodes.scheduler.getEventCount() - startCount;
      if (nodes.getStatus(server).routes().equals(routes)) {
        return eventCount;
      }
    }
    throw new AssertionError("the leaders of an idle cluster still move after 100 s");
  }
}
