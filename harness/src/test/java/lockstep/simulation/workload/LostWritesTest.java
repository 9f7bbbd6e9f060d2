package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Disks that lack acknowledged writes, and the evidence by which a shard notices that. */
class LostWritesTest {
  private static final int WRITE_COUNT = 20;

  /** Enough writes for every server to delete the start of its WAL. */
  private static final int COMPACTING_WRITE_COUNT = 400;

  private final ScriptedNodes nodes = new ScriptedNodes(3, 2);
  private final List<SimulatedServer> servers = nodes.cluster.getServers();

  @Test
  void rolledBackReplicaWaitsForALearnerThatWasPromotedSince() {
    SimulatedServer leader = nodes.getLeader(0);
    SimulatedServer learner = nodes.getPeers(leader).get(0);
    SimulatedServer lagging = nodes.getPeers(leader).get(1);
    learner.startOutage(false);
    learner.recordDamage();
    learner.getDisk().erase();
    Runnable loadLearner = learner.holdBackgroundTasks();
    learner.endOutage();
    nodes.scheduler.runFor(2 * SECOND);
    assertThat(nodes.getReplicaStatus(learner, 0).role()).isEqualTo(ReplicaRole.LEARNER);
    SimulatedDisk.Image image = leader.getDisk().captureImage();
    lagging.startOutage(true);
    loadLearner.run();
    nodes.writeIncrements(0, WRITE_COUNT);
    learner.startOutage(true);
    leader.startOutage(true);
    leader.getDisk().restoreImage(image, /* isInPlace= */ true);
    leader.endOutage();
    lagging.endOutage();

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    learner.endOutage();
    assertThat(nodes.awaitResult(read)).isEqualTo(WRITE_COUNT);
  }

  @Test
  void replicaWithoutItsSnapshotDoesNotVote() {
    nodes.scheduler.runFor(SECOND);
    servers.get(2).startOutage(false);
    nodes.writeIncrements(0, WRITE_COUNT);
    nodes.writeIncrements(1, COMPACTING_WRITE_COUNT);
    servers.get(0).startOutage(false);
    servers.get(1).startOutage(false);
    long incarnation = deleteSnapshot(servers.get(1));
    servers.forEach(SimulatedServer::endOutage);

    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(WRITE_COUNT);
    nodes.awaitHealthy();
    assertThat(servers.get(1).getIncarnation()).isNotEqualTo(incarnation);
  }

  @Test
  void leaderWhoseSnapshotVanishesIsRebuilt() {
    SimulatedServer lagging = nodes.getPeers(nodes.getLeader(0)).get(0);
    lagging.startOutage(false);
    nodes.writeIncrements(0, WRITE_COUNT);
    nodes.writeIncrements(1, COMPACTING_WRITE_COUNT);
    deleteSnapshot(nodes.getLeader(0));
    lagging.endOutage();

    nodes.cluster.compareReplicas(nodes.awaitHealthy());
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(WRITE_COUNT);
  }

  /** Deletes the snapshot of shard 0, and returns the incarnation that had it. */
  private static long deleteSnapshot(SimulatedServer server) {
    server.recordDamage();
    long incarnation = server.getIncarnation();
    assertThat(server.getDisk().deleteFiles("snapshot-%016x-0".formatted(incarnation))).isTrue();
    return incarnation;
  }

  /**
   * Stops all servers. Only node 0 keeps the writes: node 1 is rolled back, and node 2 missed them.
   */
  private void rollBackWrites(int writeCount) {
    rollBackWrites(writeCount, SECOND);
  }

  private void rollBackWrites(int writeCount, long idleDuration) {
    Client writer = nodes.connectClient();
    nodes.awaitResult(writer.increment(0));
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = servers.get(1).getDisk().captureImage();
    servers.get(2).startOutage(false);
    for (int count = 0; count < writeCount; count++) {
      nodes.awaitResult(writer.increment(0));
    }
    nodes.separate(writer.host, servers);
    nodes.scheduler.runFor(idleDuration);
    servers.get(0).startOutage(true);
    servers.get(1).startOutage(true);
    servers.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
    nodes.cluster.forgetCommittedLogs();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, WRITE_COUNT})
  void shardStopsIfOnlyAQuarantineHasItsWrites(int writeCount) {
    rollBackWrites(writeCount);
    SimulatedDisk disk = servers.get(0).getDisk();
    disk.restoreImage(disk.captureImage(), /* isInPlace= */ false);

    assertRestartKeepsQuarantine("quarantine-wal-");
  }

  @ParameterizedTest
  @CsvSource({"manifest, 20", "segment, 100"})
  void shardStopsIfItsWritesFollowTheDamageInAQuarantinedWal(String namePart, int offset) {
    rollBackWrites(WRITE_COUNT);
    SimulatedDisk disk = servers.get(0).getDisk();
    disk.deleteFiles("snapshot-");
    disk.listFileNames().stream()
        .filter(name -> name.contains(namePart))
        .forEach(name -> disk.flipBit(name, offset));

    assertRestartKeepsQuarantine("quarantine-wal-");
  }

  @Test
  void shardStopsIfAQuarantineWithoutAWalHasItsWrites() {
    rollBackWrites(COMPACTING_WRITE_COUNT);
    assertThat(servers.get(0).getDisk().deleteFiles("wal-")).isTrue();

    assertRestartKeepsQuarantine("quarantine-snapshot-");
  }

  private void assertRestartKeepsQuarantine(String fileNamePrefix) {
    servers.get(0).recordDamage();
    servers.forEach(SimulatedServer::endOutage);

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThat(servers.get(0).getDisk().listFileNames())
        .anyMatch(name -> name.startsWith(fileNamePrefix));
  }

  @ParameterizedTest
  @ValueSource(strings = {"manifest", "segment"})
  void shardStopsIfOnlyAQuarantinedSnapshotHasItsWrites(String walFileKind) {
    rollBackWrites(COMPACTING_WRITE_COUNT);
    restartWithoutWalFiles(walFileKind);

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThat(servers.get(0).getDisk().listFileNames())
        .anyMatch(name -> name.startsWith("quarantine-snapshot-"));
  }

  @Test
  void shardStopsIfOnlyADamagedWalHasItsWrites() {
    rollBackWrites(1);
    restartWithoutWalFiles("manifest");

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
  }

  private void restartWithoutWalFiles(String walFileKind) {
    SimulatedServer server = servers.get(0);
    server.recordDamage();
    String prefix = "wal-%016x-%s".formatted(server.getIncarnation(), walFileKind);
    assertThat(server.getDisk().deleteFiles(prefix)).isTrue();
    servers.forEach(SimulatedServer::endOutage);
  }

  /** The disks and hosts are then the same as after a run without the writes. */
  @Test
  void shardServesAnEarlierStateIfAMajorityHasNoTraceOfItsWrites() {
    rollBackWrites(WRITE_COUNT);
    servers.get(0).recordDamage();
    servers.get(0).getDisk().erase();
    servers.forEach(SimulatedServer::endOutage);

    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(1);
  }

  @Test
  void shardStopsIfOnlyAHostMarkerHasATraceOfItsWrites() {
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = servers.get(1).getDisk().captureImage();
    servers.get(2).startOutage(false);
    nodes.writeIncrements(0, WRITE_COUNT);
    for (SimulatedServer server : servers.subList(0, 2)) {
      server.startOutage(false);
      server.recordDamage();
    }
    servers.get(0).getDisk().erase();
    servers.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
    servers.forEach(SimulatedServer::endOutage);

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
  }

  @Test
  void directoryThatReturnsAfterAnEmptyStartIsKeptIfItHasLostWrites() {
    rollBackWrites(WRITE_COUNT);
    SimulatedServer holder = servers.get(0);
    SimulatedDisk.Image image = holder.getDisk().captureImage();
    holder.recordDamage();
    holder.getDisk().erase();
    servers.forEach(SimulatedServer::endOutage);
    nodes.awaitHealthy();

    holder.startOutage(false);
    holder.getDisk().restoreImage(image, /* isInPlace= */ true);
    // The shard keeps appending, at indexes that the holder applies from its own log as it loads.
    Runnable reconnect = nodes.separate(holder.getHost(), nodes.getPeers(holder));
    nodes.cluster.forgetCommittedLogs();
    holder.endOutage();
    while (nodes.getReplicaStatus(holder, 0).statistics() == null) {
      nodes.scheduler.runFor(MILLISECOND);
    }
    nodes.cluster.forgetCommittedLogs();
    reconnect.run();
    nodes.scheduler.runFor(10 * SECOND);

    assertThat(nodes.getReplicaStatus(holder, 0).role()).isEqualTo(ReplicaRole.DIVERGED);
  }

  @ParameterizedTest
  @CsvSource({"0, 400", "1, 0", "20, 400"})
  void replicaThatReturnsAfterForceIsKeptIfItHasLostWrites(
      int lostWriteCount, int laterWriteCount) {
    rollBackWrites(lostWriteCount);
    nodes.getPeers(servers.get(0)).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, 1 + laterWriteCount);
    // The leader must also know the terms before its snapshot after a restart.
    for (SimulatedServer server : nodes.getPeers(servers.get(0))) {
      nodes.scheduler.runFor(5 * SECOND);
      server.startOutage(false);
      server.endOutage();
    }
    nodes.cluster.forgetCommittedLogs();
    servers.get(0).endOutage();
    nodes.scheduler.runFor(10 * SECOND);

    assertRejoined(servers.get(0), lostWriteCount > 0);
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0)))
        .isEqualTo(2 + laterWriteCount);
  }

  private void assertRejoined(SimulatedServer server, boolean hasUnchosenReplica) {
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
    assertThat(server.getDisk().listFileNames())
        .filteredOn(name -> name.startsWith("unchosen-shard-0-"))
        .hasSize(hasUnchosenReplica ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, COMPACTING_WRITE_COUNT})
  void replicaIsKeptIfItsOnlyLostWriteJustPrecededItsStop(int laterWriteCount) {
    rollBackWrites(1, /* idleDuration= */ 0);
    nodes.getPeers(servers.get(0)).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, laterWriteCount);

    servers.get(0).endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    assertRejoined(servers.get(0), /* hasUnchosenReplica= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 25, 50, 100, 200})
  void followerThatRebootsWhileAnUnchosenReplicaLeavesNeedsNoOperator(int delayMillis) {
    SimulatedServer returning = servers.get(0);
    rollBackWrites(1, /* idleDuration= */ 0);
    nodes.getPeers(returning).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, 1);
    SimulatedServer follower = servers.get(nodes.getLeader(0).equals(servers.get(1)) ? 2 : 1);

    returning.endOutage();
    for (int count = 0;
        count < 5000 && nodes.getReplicaStatus(returning, 0).role() != ReplicaRole.DIVERGED;
        count++) {
      nodes.scheduler.runFor(MILLISECOND);
    }
    assertThat(nodes.getReplicaStatus(returning, 0).role()).isEqualTo(ReplicaRole.DIVERGED);
    nodes.scheduler.runFor(delayMillis * MILLISECOND);
    follower.startOutage(/* isPowerLoss= */ false);
    follower.rebootMachine();
    nodes.scheduler.runFor(3 * SECOND);
    follower.endOutage();

    nodes.scheduler.runFor(10 * SECOND);
    assertRejoined(returning, /* hasUnchosenReplica= */ true);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, COMPACTING_WRITE_COUNT})
  void replicaRejoinsIfAnElectionBeforeForceSupersededItsLastEntry(int laterWriteCount) {
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    SimulatedServer absent = nodes.getLeader(0);
    Runnable reconnect = nodes.separate(absent.getHost(), nodes.getPeers(absent));
    var unused = client.increment(0);
    nodes.scheduler.runFor(20 * MILLISECOND);
    nodes.separate(client.host, servers);
    ReplicaStatus isolated = nodes.getReplicaStatus(absent, 0);
    assertThat(isolated.lastIndex()).isGreaterThan(isolated.commitIndex());
    absent.startOutage(true);
    reconnect.run();
    nodes.writeIncrements(0, 1);
    restartPeersWithForce(absent);
    nodes.writeIncrements(0, laterWriteCount);
    absent.endOutage();

    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @Test
  void replicaThatReturnsAfterForceGetsASnapshotFromALeaderThatNeedsItToCommit() {
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(SECOND);
    SimulatedServer absent = servers.get(0);
    absent.getProcess().pause();
    restartPeersWithForce(absent);
    nodes.writeIncrements(0, COMPACTING_WRITE_COUNT);
    nodes.getPeers(absent).stream()
        .filter(server -> server.isLeading(0))
        .forEach(server -> server.startOutage(false));
    absent.getProcess().resume();

    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0)))
        .isEqualTo(1 + COMPACTING_WRITE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, COMPACTING_WRITE_COUNT})
  void divergedReplicaIsKeptIfItTakesPartInALaterForce(int laterWriteCount) {
    rollBackWrites(WRITE_COUNT);
    nodes.getPeers(servers.get(0)).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, laterWriteCount);
    nodes.scheduler.runFor(SECOND);
    nodes.getPeers(servers.get(0)).forEach(server -> server.startOutage(true));
    servers.subList(0, 2).forEach(this::startWithOwnHistory);
    nodes.cluster.skipAbsentVoters();
    nodes.scheduler.runFor(10 * SECOND);
    servers.get(2).endOutage();
    nodes.scheduler.runFor(10 * SECOND);

    assertRejoined(servers.get(0), /* hasUnchosenReplica= */ true);
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0)))
        .isEqualTo(1 + laterWriteCount);
  }

  @Test
  void laterOfTwoForcesWithOneEpochKeepsServing() {
    forceTwiceWithOneEpoch(1000, 1004);

    assertThat(nodes.getReplicaStatus(servers.get(0), 0).role()).isEqualTo(ReplicaRole.DIVERGED);
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(1 + WRITE_COUNT);
  }

  /** The second command selects a lower range of terms, or the same one. */
  @ParameterizedTest
  @ValueSource(longs = {4000, 7996})
  void bothHistoriesAreKeptIfTheLaterForceHasLowerTerms(long secondUnixSeconds) {
    forceTwiceWithOneEpoch(3996, secondUnixSeconds);

    assertThat(nodes.getReplicaStatus(servers.get(0), 0).commitIndex())
        .isGreaterThan(COMPACTING_WRITE_COUNT);
    for (SimulatedServer server : nodes.getPeers(servers.get(0))) {
      ReplicaStatus status = nodes.getReplicaStatus(server, 0);
      assertThat(status.commitIndex()).isBetween((long) WRITE_COUNT, (long) COMPACTING_WRITE_COUNT);
    }
    assertThat(servers)
        .anyMatch(server -> nodes.getReplicaStatus(server, 0).role() == ReplicaRole.DIVERGED);
  }

  @Test
  void laterOfTwoForcesWithOneEpochKeepsServingWithLowerTerms() {
    forceTwiceWithOneEpoch(3996, 4000);

    assertLaterHistoryIsServed(1 + WRITE_COUNT);
  }

  @Test
  void majorityWithLowerTermsKeepsServingAfterRestarts() {
    forceTwiceWithOneEpoch(3996, 4000);
    long commitIndex = nodes.getReplicaStatus(servers.get(0), 0).commitIndex();
    int count = 1 + WRITE_COUNT;
    for (List<Integer> nodeIds :
        List.of(List.of(0), List.of(1), List.of(2), List.of(1, 2), List.of(0, 1, 2))) {
      nodeIds.forEach(nodeId -> servers.get(nodeId).startOutage(false));
      nodes.cluster.forgetCommittedLogs();
      for (int nodeId : nodeIds) {
        startWithOwnHistory(servers.get(nodeId));
      }
      nodes.writeIncrements(0, 1);
      assertLaterHistoryIsServed(++count);
      assertThat(nodes.getReplicaStatus(servers.get(0), 0).commitIndex()).isEqualTo(commitIndex);
    }
  }

  @Test
  @ExpectedToFail(
      value =
          "a shard stops when a paused server returns with the history of an earlier force that a rollback hid",
      withExceptions = AssertionError.class)
  void laterOfTwoForcesKeepsServingIfAnObserverOfTheRollbackResumes() {
    forceTwiceWithPausedObserver(1000, 1004);

    assertLaterHistoryIsServed(1 + WRITE_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"1000, 1004, 0", "3996, 4000, 2"})
  void bothHistoriesAreKeptIfAnObserverOfTheRollbackResumes(
      long firstUnixSeconds, long secondUnixSeconds, int listedNodeId) {
    forceTwiceWithPausedObserver(firstUnixSeconds, secondUnixSeconds);

    nodes.assertUnanswered(nodes.connectClient().readCount(0));
    assertThat(nodes.getReplicaStatus(servers.get(listedNodeId), 0).role())
        .isEqualTo(ReplicaRole.DIVERGED);
    assertThat(nodes.getReplicaStatus(servers.get(0), 0).commitIndex())
        .isGreaterThan(COMPACTING_WRITE_COUNT);
    assertThat(nodes.getReplicaStatus(servers.get(2), 0).commitIndex())
        .isBetween((long) WRITE_COUNT, (long) COMPACTING_WRITE_COUNT);
  }

  /** Node 0 remembers the run that node 1 has lost, so node 1 quarantines its files. */
  private void forceTwiceWithPausedObserver(long firstUnixSeconds, long secondUnixSeconds) {
    createTwoHistories(firstUnixSeconds, secondUnixSeconds, server -> server.getProcess().pause());
    nodes.scheduler.runFor(SECOND);
    nodes.cluster.forgetCommittedLogs();
    servers.get(1).recordDamage();
    servers.get(0).getProcess().resume();
    nodes.scheduler.runFor(10 * SECOND);
  }

  private void assertLaterHistoryIsServed(long expectedCount) {
    assertThat(nodes.awaitResult(nodes.connectClient().readCount(0))).isEqualTo(expectedCount);
    assertThat(nodes.getReplicaStatus(servers.get(0), 0).role()).isEqualTo(ReplicaRole.DIVERGED);
  }

  /** Each history has one running voter, and no file shows which command was the later. */
  @Test
  void shardWaitsForAnOperatorIfTheLaterForceHasLowerTerms() {
    forceTwiceWithOneEpoch(3996, 4000);
    servers.get(0).startOutage(false);
    servers.get(2).startOutage(false);
    startWithOwnHistory(servers.get(0));
    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    assertThat(nodes.getReplicaStatus(servers.get(1), 0).role()).isEqualTo(ReplicaRole.DIVERGED);

    servers.subList(0, 2).forEach(server -> server.startOutage(false));
    servers.get(0).recordDamage();
    servers.get(0).getDisk().erase();
    nodes.cluster.forgetCommittedLogs();
    servers.forEach(SimulatedServer::endOutage);
    assertThat(nodes.awaitResult(read)).isEqualTo(1 + WRITE_COUNT);
    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void majorityWithLowerTermsResumesIfOneOfItWasDownAtTheReturn(
      int absentNodeId, boolean hasReturnedBefore) {
    createTwoHistories(3996, 4000, server -> server.startOutage(true));
    if (hasReturnedBefore) {
      startWithOwnHistory(servers.get(0));
      servers.get(0).startOutage(false);
    }
    servers.get(absentNodeId).startOutage(false);
    startWithOwnHistory(servers.get(0));
    startWithOwnHistory(servers.get(absentNodeId));

    assertLaterHistoryIsServed(1 + WRITE_COUNT);
  }

  /** Restores one snapshot and runs one command on two majorities, until both elect one term. */
  @ParameterizedTest
  @ValueSource(ints = {WRITE_COUNT, COMPACTING_WRITE_COUNT})
  void bothHistoriesAreKeptIfTwoForcesElectTheSameTerm(int laterWriteCount) {
    servers.forEach(server -> server.startOutage(false));
    List<SimulatedDisk.Image> images = captureAllDisks();
    Map<Long, SimulatedDisk.Image> imagesByTerm = new HashMap<>();
    SimulatedServer returning = servers.get(0);
    for (int count = 0; count < 300; count++) {
      long firstTerm = forceAndWrite(servers.subList(0, 2), images);
      servers.subList(0, 2).forEach(server -> server.startOutage(false));
      imagesByTerm.put(firstTerm, returning.getDisk().captureImage());
      SimulatedDisk.Image image = imagesByTerm.get(forceAndWrite(servers.subList(1, 3), images));
      if (image != null) {
        nodes.writeIncrements(0, laterWriteCount);
        returning.rebootMachine();
        returning.getDisk().restoreImage(image, /* isInPlace= */ true);
        startWithOwnHistory(returning);

        assertThat(nodes.getReplicaStatus(returning, 0).role()).isEqualTo(ReplicaRole.DIVERGED);
        assertThat(nodes.awaitResult(nodes.connectClient().readCount(0)))
            .isEqualTo(1 + laterWriteCount);
        return;
      }
      servers.subList(1, 3).forEach(server -> server.startOutage(false));
    }
    throw new IllegalStateException("no term was repeated");
  }

  @Test
  void replicaIsKeptIfItSavedNoCommitSinceAForceWhoseRangeIsRepeated() {
    nodes.scheduler.runFor(SECOND);
    long commitIndex = nodes.getReplicaStatus(servers.get(2), 0).commitIndex();
    servers.forEach(server -> server.startOutage(false));
    List<SimulatedDisk.Image> images = captureAllDisks();
    forceAndWrite(servers.subList(0, 2), images);
    // Node 2 receives all entries since the command at once, and stops before it saves a commit.
    SimulatedServer returning = servers.get(2);
    returning.endOutage();
    nodes.scheduler.runFor(10 * MILLISECOND);
    while (nodes.getReplicaStatus(returning, 0).lastIndex() == commitIndex) {
      nodes.scheduler.runFor(MILLISECOND);
    }
    nodes.scheduler.runFor(10 * MILLISECOND);
    servers.forEach(server -> server.startOutage(false));
    forceAndWrite(servers.subList(0, 2), images);
    skipTermsByRestarts(servers.subList(0, 2));
    startWithOwnHistory(returning);

    ReplicaStatus returned = nodes.getReplicaStatus(returning, 0);
    assertThat(returned.role()).isEqualTo(ReplicaRole.DIVERGED);
    assertThat(returned.commitIndex()).isEqualTo(commitIndex);
  }

  /**
   * Starts {@code majority} from {@code images}, forces it with a constant epoch and time, and
   * writes once. Returns the term of that write.
   */
  private long forceAndWrite(List<SimulatedServer> majority, List<SimulatedDisk.Image> images) {
    nodes.cluster.forgetCommittedLogs();
    for (SimulatedServer server : majority) {
      server.rebootMachine();
      server.getDisk().restoreImage(images.get(servers.indexOf(server)), /* isInPlace= */ true);
      server.endOutage();
    }
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters(1, 1000);
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(SECOND);
    return nodes.getReplicaStatus(nodes.getLeader(0), 0).term();
  }

  private void skipTermsByRestarts(List<SimulatedServer> majority) {
    for (int count = 0; count < 8; count++) {
      nodes.scheduler.runFor(10 * SECOND);
      majority.get(count % 2).startOutage(false);
      majority.get(count % 2).endOutage();
    }
  }

  private void forceTwiceWithOneEpoch(long firstUnixSeconds, long secondUnixSeconds) {
    createTwoHistories(firstUnixSeconds, secondUnixSeconds, server -> server.startOutage(true));
    startWithOwnHistory(servers.get(0));
  }

  /** Forces nodes 0 and 1, rolls node 1 back to before that, and forces nodes 1 and 2. */
  private void createTwoHistories(
      long firstUnixSeconds, long secondUnixSeconds, Consumer<SimulatedServer> stopFirstNode) {
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = servers.get(1).getDisk().captureImage();
    servers.forEach(server -> server.startOutage(true));
    List<SimulatedServer> firstMajority = servers.subList(0, 2);
    firstMajority.forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters(1, firstUnixSeconds);
    // Each restart can skip terms, so the first history uses more of them than the second.
    skipTermsByRestarts(firstMajority);
    nodes.writeIncrements(0, COMPACTING_WRITE_COUNT);
    stopFirstNode.accept(servers.get(0));
    servers.get(1).startOutage(true);
    servers.get(1).getDisk().restoreImage(image, /* isInPlace= */ true);
    nodes.cluster.forgetCommittedLogs();
    nodes.getPeers(servers.get(0)).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters(1, secondUnixSeconds);
    nodes.writeIncrements(0, WRITE_COUNT);
  }

  /** Starts {@code server} without comparing the log that it loads with those of the others. */
  private void startWithOwnHistory(SimulatedServer server) {
    nodes.scheduler.runFor(SECOND);
    nodes.cluster.forgetCommittedLogs();
    server.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
  }

  private void restartPeersWithForce(SimulatedServer absent) {
    nodes.getPeers(absent).forEach(server -> server.startOutage(true));
    nodes.getPeers(absent).forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(3 * SECOND);
    nodes.cluster.skipAbsentVoters();
  }

  @Test
  void soundReplicaRejoinsAfterForceAlthoughItsShardWasIdleThroughACompaction() {
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(SECOND);
    SimulatedServer absent = nodes.getLeader(0);
    absent.startOutage(false);
    nodes.writeIncrements(0, WRITE_COUNT);
    nodes.writeIncrements(1, COMPACTING_WRITE_COUNT);
    restartPeersWithForce(absent);
    nodes.writeIncrements(0, 1);
    absent.endOutage();

    nodes.cluster.compareReplicas(nodes.awaitHealthy());
  }

  private List<SimulatedDisk.Image> captureAllDisks() {
    return servers.stream().map(server -> server.getDisk().captureImage()).toList();
  }

  private void restoreAllDisks(List<SimulatedDisk.Image> images) {
    servers.forEach(server -> server.startOutage(false));
    servers.forEach(SimulatedServer::rebootMachine);
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).getDisk().restoreImage(images.get(index), /* isInPlace= */ true);
    }
    nodes.cluster.forgetCommittedLogs();
  }

  /** Restores a cold snapshot on all servers. Returns a client that has seen the lost writes. */
  private Client rollBackAllDisks(Consumer<Client> beforeRestart) {
    Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    servers.forEach(server -> server.startOutage(false));
    List<SimulatedDisk.Image> images = captureAllDisks();
    servers.forEach(SimulatedServer::endOutage);
    for (int count = 0; count < WRITE_COUNT; count++) {
      nodes.awaitResult(client.increment(0));
    }
    restoreAllDisks(images);
    beforeRestart.accept(client);
    servers.forEach(SimulatedServer::endOutage);
    return client;
  }

  @ParameterizedTest
  @ValueSource(ints = {2 * WRITE_COUNT, COMPACTING_WRITE_COUNT})
  void clientExposesARollbackAfterTheLogHasRegrown(int laterWriteCount) {
    List<Runnable> reconnections = new ArrayList<>();
    Client client =
        rollBackAllDisks(first -> reconnections.add(nodes.separate(first.host, servers)));
    nodes.writeIncrements(0, laterWriteCount);
    reconnections.forEach(Runnable::run);

    CompletableFuture<Long> read = client.readCount(0);
    nodes.assertUnanswered(read);
    assertThat(servers).noneMatch(server -> server.isLeading(0));
    assertThat(nodes.awaitResult(client.increment(1))).isEqualTo(1);
  }

  /** Restores one cold snapshot until the shard repeats a term in which a client has written. */
  @ParameterizedTest
  @ValueSource(ints = {WRITE_COUNT, COMPACTING_WRITE_COUNT})
  void clientExposesARollbackAfterTheLogHasRegrownInTheSameTerm(int laterWriteCount) {
    servers.forEach(server -> server.startOutage(false));
    List<SimulatedDisk.Image> images = captureAllDisks();
    servers.forEach(SimulatedServer::endOutage);
    Map<Long, Client> clientsByTerm = new HashMap<>();
    Map<Long, Runnable> reconnectionsByTerm = new HashMap<>();
    for (int count = 0; count < 300; count++) {
      restoreAllDisks(images);
      servers.forEach(SimulatedServer::endOutage);
      Client client = nodes.connectClient();
      nodes.awaitResult(client.increment(0));
      long term = nodes.getReplicaStatus(nodes.getLeader(0), 0).term();
      Client earlierClient = clientsByTerm.put(term, client);
      if (earlierClient != null) {
        nodes.writeIncrements(0, laterWriteCount);
        if (laterWriteCount == COMPACTING_WRITE_COUNT) {
          // Only the snapshots have the first entry of the term.
          servers.forEach(server -> server.startOutage(false));
          servers.forEach(SimulatedServer::endOutage);
        }
        reconnectionsByTerm.get(term).run();
        nodes.assertUnanswered(earlierClient.readCount(0));
        assertThat(servers)
            .allMatch(server -> nodes.getReplicaStatus(server, 0).role() == ReplicaRole.OUTDATED);
        return;
      }
      reconnectionsByTerm.put(term, nodes.separate(client.host, servers));
    }
    throw new IllegalStateException("no term was repeated");
  }

  @Test
  void shardStaysStoppedWithoutTheClientAndThroughARollingRestart() {
    Client client = rollBackAllDisks(first -> {});
    nodes.assertUnanswered(client.readCount(0));
    nodes.separate(client.host, servers);
    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    for (SimulatedServer server : servers) {
      server.startOutage(false);
      server.endOutage();
      nodes.assertUnanswered(read);
    }
  }

  @Test
  void clientGetsANewSessionOnceForceHasAcceptedTheLossOfItsWrites() {
    Client client = rollBackAllDisks(first -> {});
    nodes.scheduler.runFor(10 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, 5 * WRITE_COUNT);
    nodes.scheduler.runFor(SECOND);

    assertThat(nodes.awaitResult(client.readCount(0))).isEqualTo(1 + 5 * WRITE_COUNT);
    assertThat(nodes.awaitResult(client.increment(0))).isEqualTo(2 + 5 * WRITE_COUNT);
  }

  @Test
  void watcherThatSawLostCommitsGetsTheNewOnes() {
    nodes.writeIncrements(0, 1);
    List<Long> counts = nodes.connectClient().watchCount(0);
    nodes.scheduler.runFor(2 * SECOND);
    List<SimulatedDisk.Image> images =
        servers.stream().map(server -> server.getDisk().captureImage()).toList();
    nodes.writeIncrements(0, 10);
    nodes.scheduler.runFor(SECOND);
    servers.forEach(server -> server.startOutage(true));
    for (int index = 0; index < servers.size(); index++) {
      servers.get(index).getDisk().restoreImage(images.get(index), /* isInPlace= */ true);
    }
    nodes.cluster.forgetCommittedLogs();
    servers.forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(10 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.scheduler.runFor(5 * SECOND);

    nodes.writeIncrements(0, 3);
    nodes.scheduler.runFor(SECOND);
    assertThat(counts).contains(11L).endsWith(2L, 3L, 4L);
  }
}
