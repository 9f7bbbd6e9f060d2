package lockstep.simulation.workload;

import static java.util.stream.Collectors.partitioningBy;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.peer.DataConnections;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.junitpioneer.jupiter.cartesian.CartesianTest;
import org.junitpioneer.jupiter.cartesian.CartesianTest.Values;

/** When a restarted server may continue with one peer, while the third server is down. */
class RestartProofTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 1);
  private final SimulatedServer restarted = nodes.getLeader(0);
  private final SimulatedServer holder = nodes.getPeers(restarted).get(0);
  private final SimulatedServer observer = nodes.getPeers(restarted).get(1);

  /** Requires that no read sees fewer than {@code writeCount} writes. */
  private void assertWritesSurvive(long writeCount) {
    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.scheduler.runFor(10 * SECOND);
    holder.endOutage();
    assertThat(nodes.awaitResult(read)).isGreaterThanOrEqualTo(writeCount);
  }

  private void rollBack(SimulatedDisk.Image image, boolean isPowerLoss) {
    holder.startOutage(true);
    restarted.startOutage(isPowerLoss);
    restarted.recordDamage();
    restarted.getDisk().restoreImage(image, /* isInPlace= */ true);
    restarted.endOutage();
  }

  private Client connectWriter() {
    Client writer = nodes.connectClient();
    nodes.separate(writer.host, List.of(holder, observer));
    nodes.awaitResult(writer.increment(0));
    nodes.scheduler.runFor(SECOND);
    return writer;
  }

  @Test
  void rollbackOfTheLastWriteBeforeAnExitIsDetected() {
    Client writer = connectWriter();
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted, holder));
    for (int count = 0; count < 5; count++) {
      nodes.awaitResult(writer.increment(0));
    }
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    long writeCount = nodes.awaitResult(writer.increment(0));
    nodes.separate(writer.host, List.of(restarted));
    resetDataConnections(observer);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(writeCount);
  }

  private static void resetDataConnections(SimulatedServer server) {
    server.getHost().getSockets().stream()
        .filter(socket -> socket.getLane() == DataConnections.LANE)
        .forEach(socket -> socket.reset(/* isPeerNotified= */ false));
  }

  @Test
  void rollbackOfWritesWithAPeerThatHadJustReturnedIsDetected() {
    Client writer = connectWriter();
    holder.getProcess().pause();
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted, holder));
    holder.getProcess().resume();
    CompletableFuture<Long> write = writer.increment(0);
    nodes.scheduler.runUntil(write::isDone, 150 * MILLISECOND);
    nodes.separate(writer.host, List.of(restarted));
    rollBack(image, /* isPowerLoss= */ true);
    observer.getHost().getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ false));
    reconnect.run();

    assertWritesSurvive(write.getNow(1L));
  }

  @Test
  void rollbackOfAWholeBootIsDetected() {
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    resetDataConnections(observer);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @Test
  void rollbackBehindAFirewallIsDetected() {
    nodes.scheduler.runFor(SECOND);
    holder.getProcess().pause();
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    Runnable reconnect = nodes.rejectConnections(observer.getHost(), List.of(restarted, holder));
    holder.getProcess().resume();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ true);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @Test
  void firewallThatRejectsDoesNotHideAWholeBoot() {
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.rejectConnections(observer.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @Test
  void firewallThatRejectsDoesNotHideAWholeBootAfterAPauseOfTheObserver() {
    nodes.scheduler.runFor(SECOND);
    observer.getProcess().pause();
    nodes.scheduler.runFor(3 * SECOND);
    observer.getProcess().resume();

    firewallThatRejectsDoesNotHideAWholeBoot();
  }

  /** The observer receives the same packets as if the holder had lost power. */
  @Test
  void firewallThatRejectsDoesNotHideAWholeBootWithASilentPeer() {
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.separate(observer.getHost(), List.of(holder));
    nodes.scheduler.runFor(10 * SECOND);
    Runnable reconnect = nodes.rejectConnections(observer.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * MILLISECOND, 20 * MILLISECOND, 300 * MILLISECOND})
  void resumesAfterStartsThatFailed(long uptime) {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(true);
    for (int count = 0; count < 20; count++) {
      restarted.startOutage(false);
      nodes.scheduler.runFor(SECOND);
      restarted.endOutage();
      nodes.scheduler.runFor(uptime);
    }
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5, 6, 60})
  void resumesAfterAProcessThatHungIsKilled(int hangSeconds) {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(true);
    restarted.getProcess().pause();
    nodes.scheduler.runFor(hangSeconds * SECOND);
    restarted.startOutage(false);
    nodes.scheduler.runFor(SECOND);
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 2100, 2500, 3000, 3400, 5000})
  void resumesIfTheThirdServerCrashedDuringAPauseOfTheObserver(int pauseMillis) {
    nodes.scheduler.runFor(SECOND);
    observer.getProcess().pause();
    nodes.scheduler.runFor(pauseMillis * MILLISECOND);
    holder.startOutage(false);
    observer.getProcess().resume();
    nodes.scheduler.runFor(10 * SECOND);
    restarted.startOutage(false);
    nodes.scheduler.runFor(6 * SECOND);
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void resumesAfterItsHostWasUnreachable() {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(false);

    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted));
    nodes.scheduler.runFor(60 * SECOND);
    reconnect.run();
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  /** The observer cannot exclude a run with the third server, which a rollback has undone. */
  @Test
  void waitsForTheThirdServerAfterAPowerLoss() {
    stopHolder();
    restarted.startOutage(true);
    restarted.endOutage();

    assertWaitsForHolder("neither a host marker nor a stop token");
  }

  @Test
  @ExpectedToFail(
      value = "a power loss cannot be told from a rollback of the disk",
      withExceptions = UnmetExpectation.class)
  void intactMajorityResumesAfterAPowerLoss() {
    stopHolder();
    restarted.startOutage(true);
    restarted.endOutage();

    assertResumesWithoutHolder();
  }

  @Test
  @ExpectedToFail(
      value = "servers that restart together cannot confirm each other's proofs",
      withExceptions = UnmetExpectation.class)
  void intactMajorityResumesAfterCrashingTogether() {
    crashBothRunningServers();

    assertResumesWithoutHolder();
  }

  private void assertResumesWithoutHolder() {
    CompletableFuture<Long> write = nodes.connectClient().increment(0);
    boolean isAnswered = nodes.scheduler.runUntil(write::isDone, 30 * SECOND);
    holder.endOutage();
    assertThat(nodes.awaitResult(write)).isEqualTo(1);
    checkExpectation(() -> assertThat(isAnswered).as("answered by two servers").isTrue());
  }

  private void stopHolder() {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(true);
    nodes.scheduler.runFor(SECOND);
  }

  private void assertResumes(long expectedCount) {
    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(expectedCount);
  }

  private void assertWaitsForHolder(String expectedReason) {
    CompletableFuture<Long> write = nodes.connectClient().increment(0);
    nodes.assertUnanswered(write);
    assertThat(nodes.getReplicaStatus(restarted, 0).awaitedNodeIds())
        .containsExactly(holder.getOptions().nodeId());
    assertThat(nodes.getStatus(restarted).health().missingProofReason()).contains(expectedReason);
    holder.endOutage();
    assertThat(nodes.awaitResult(write)).isEqualTo(1);
  }

  @Test
  void resumesAfterEachCleanStopOnAnyMachine() {
    stopHolder();
    long count = 0;
    for (int machineIndex : new int[] {0, 1, 2, 0, 0, 1}) {
      restarted.startCleanOutage();
      restarted.moveToMachine(machineIndex);
      restarted.endOutage();
      assertResumes(++count);
      nodes.scheduler.runFor(SECOND);
    }
  }

  @Test
  void resumesAfterAPlannedRebootAndStartsThatFailed() {
    stopHolder();
    restarted.startCleanOutage();
    restarted.rebootMachine();
    for (long uptime = 0; uptime < 5 * MILLISECOND; uptime += MILLISECOND / 4) {
      restarted.endOutage();
      nodes.scheduler.runFor(uptime);
      restarted.startOutage(false);
    }
    restarted.endOutage();

    assertResumes(1);
  }

  private void crashBothRunningServers() {
    stopHolder();
    restarted.startOutage(false);
    observer.startOutage(false);
    restarted.endOutage();
    observer.endOutage();
  }

  @Test
  void twoServersThatCrashTogetherWaitForTheThird() {
    crashBothRunningServers();

    assertWaitsForHolder("did not know its host id");
  }

  @Test
  void twoServersThatCrashInTurnResume() {
    stopHolder();
    long count = 0;
    for (SimulatedServer server : List.of(restarted, observer, restarted)) {
      server.startOutage(false);
      server.endOutage();
      assertResumes(++count);
      nodes.scheduler.runFor(SECOND);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatFailsDuringAPlannedRestartIsAwaitedOnlyAfterAReboot(boolean isRebooted) {
    nodes.scheduler.runFor(SECOND);
    restarted.startCleanOutage();
    holder.startOutage(true);
    if (isRebooted) {
      restarted.rebootMachine();
    }
    restarted.endOutage();

    if (isRebooted) {
      assertWaitsForHolder("which ran when it stopped");
    } else {
      assertResumes(1);
    }
  }

  @Test
  void serverThatIsStillWaitingDoesNotProveItself() {
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    observer.startOutage(false);
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ true);
    observer.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    restarted.startOutage(false);
    restarted.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    restarted.startCleanOutage();
    restarted.rebootMachine();
    restarted.endOutage();

    assertWritesSurvive(20);
  }

  /**
   * The image is of a stopped server. It runs on machine 1, and returns to {@code
   * lastMachineIndex}: with the marker of the image, of the undone run, or with none.
   */
  @CartesianTest
  void rollbackOfARunOnAnotherMachineIsDetected(
      @Values(booleans = {false, true}) boolean isStopClean,
      @Values(strings = {"none", "holder", "observer"}) String absentAtStop,
      @Values(booleans = {false, true}) boolean isStartObserved,
      @Values(ints = {0, 1, 2}) int lastMachineIndex) {
    nodes.scheduler.runFor(SECOND);
    List<SimulatedServer> absentServers =
        Map.of(
                "none",
                List.<SimulatedServer>of(),
                "holder",
                List.of(holder),
                "observer",
                List.of(observer))
            .get(absentAtStop);
    absentServers.forEach(server -> server.startOutage(false));
    nodes.scheduler.runFor(SECOND);
    if (isStopClean) {
      restarted.startCleanOutage();
    } else {
      restarted.startOutage(false);
    }
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    absentServers.forEach(SimulatedServer::endOutage);
    nodes.scheduler.runFor(5 * SECOND);
    restarted.moveToMachine(1);
    restarted.endOutage();
    if (isStartObserved) {
      nodes.scheduler.runFor(5 * SECOND);
    }
    // A crash erases the host ids and the positions that the observer has seen.
    observer.startOutage(false);
    Client writer = nodes.connectClient();
    CompletableFuture<Long> write = writer.increment(0);
    nodes.scheduler.runFor(10 * SECOND);
    assertThat(write.isDone())
        .isEqualTo(isStartObserved || (isStopClean && absentAtStop.equals("observer")));
    nodes.separate(writer.host, nodes.cluster.getServers());
    restarted.startOutage(false);
    restarted.moveToMachine(lastMachineIndex);
    rollBack(image, /* isPowerLoss= */ false);
    restarted.endOutage();
    observer.endOutage();

    assertWritesSurvive(write.getNow(0L));
  }

  /**
   * Neither the observer nor machine 0 has a trace of the forced run, so their state is that of
   * {@link #twoServersThatCrashTogetherWaitForTheThird}.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void serverThatForceGaveUpConfirmsNoOldDisk(boolean isRebooted) {
    nodes.scheduler.runFor(SECOND);
    observer.startOutage(false);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    restarted.moveToMachine(1);
    restarted.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    nodes.cluster.skipAbsentVoters();
    nodes.writeIncrements(0, 20);
    restarted.startOutage(false);
    restarted.moveToMachine(0);
    rollBack(image, /* isPowerLoss= */ false);
    restarted.endOutage();
    if (isRebooted) {
      observer.rebootMachine();
    }
    observer.endOutage();

    CompletableFuture<Long> read = nodes.connectClient().readCount(0);
    nodes.assertUnanswered(read);
    holder.endOutage();
    assertThat(nodes.awaitResult(read)).isEqualTo(20);
  }

  /** A running observer would keep the host ids from before the command. */
  @Test
  void forceRefusesUntilAServerThatIsCutOffFromItsPeersHasStopped() throws IOException {
    nodes.scheduler.runFor(SECOND);
    nodes.separate(observer.getHost(), List.of(restarted, holder));
    restarted.startOutage(true);
    restarted.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    assertThatThrownBy(nodes::runForce).hasMessageContaining("is running, but does not answer");

    observer.startOutage(false);
    nodes.runForce();
    assertResumes(1);
  }

  /** The observer stores the host id after the first answer, which must not count later. */
  @Test
  void peerThatLackedTheHostIdConfirmsNoLaterStart() {
    crashBothRunningServers();
    nodes.scheduler.runFor(5 * SECOND);
    restarted.startOutage(false);
    restarted.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    restarted.startCleanOutage();
    restarted.rebootMachine();
    restarted.endOutage();

    assertWaitsForHolder("stop token that lists a shard");
  }

  /** Only the shards that need the confirmation of the other restarted server wait. */
  @Test
  void restartOfAServerWithoutTheShardKeepsTheProof() {
    ScriptedNodes four = new ScriptedNodes(4, 3, 1, Duration.ofHours(1));
    SimulatedServer leader = four.getLeader(0);
    four.scheduler.runFor(SECOND);
    List<Integer> memberIds =
        four.getReplicaStatus(leader, 0).members().stream().map(MemberStatus::nodeId).toList();
    Map<Boolean, List<SimulatedServer>> peersByMembership =
        four.getPeers(leader).stream()
            .collect(partitioningBy(peer -> memberIds.contains(peer.getOptions().nodeId())));
    List<SimulatedServer> crashed = List.of(leader, peersByMembership.get(false).get(0));
    peersByMembership.get(true).get(0).startOutage(true);
    crashed.forEach(server -> server.startOutage(false));
    crashed.forEach(SimulatedServer::endOutage);

    assertThat(four.awaitResult(four.connectClient().increment(0))).isEqualTo(1);
  }

  /** The reboot erases the observer's host id, before the two meet again. */
  @Test
  void crashDuringThePlannedRebootOfTheOnlyPeerWaits() {
    stopHolder();
    observer.startCleanOutage();
    observer.rebootMachine();
    restarted.startOutage(false);
    observer.endOutage();
    restarted.endOutage();

    assertWaitsForHolder("did not know its host id");
  }

  /** Returns an image with a stop token whose only holder, the observer, has since confirmed it. */
  private SimulatedDisk.Image copyAndUseStopToken() {
    stopHolder();
    restarted.startCleanOutage();
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    restarted.rebootMachine();
    restarted.endOutage();
    holder.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    return image;
  }

  @Test
  void secondCopyOfAStopTokenIsRefusedByItsOnlyHolder() {
    SimulatedDisk.Image image = copyAndUseStopToken();
    // The observer forgets the positions of that run, and is verified without meeting it again.
    Runnable reconnectRestarted = nodes.separate(restarted.getHost(), List.of(holder, observer));
    observer.startOutage(false);
    observer.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    Runnable reconnectObserver = nodes.separate(observer.getHost(), List.of(holder, restarted));
    reconnectRestarted.run();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ true);
    reconnectObserver.run();

    assertWritesSurvive(20);
  }

  @Test
  void stopTokenIsNotConfirmedByAPeerThatIsNoHolder() {
    assertRunBehindTheObserverSurvives(/* lastMachineIndex= */ 2);
  }

  @Test
  void markerOfAStoppedServerIsNotConfirmedByAPeerThatIsNoHolder() {
    assertRunBehindTheObserverSurvives(/* lastMachineIndex= */ 0);
  }

  /** The observer keeps running, so it stores the host id of the image throughout. */
  private void assertRunBehindTheObserverSurvives(int lastMachineIndex) {
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(restarted, holder));
    nodes.scheduler.runFor(5 * SECOND);
    restarted.startCleanOutage();
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    restarted.moveToMachine(1);
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    restarted.startOutage(false);
    restarted.moveToMachine(lastMachineIndex);
    rollBack(image, /* isPowerLoss= */ false);
    restarted.endOutage();
    reconnect.run();

    assertWritesSurvive(20);
  }

  /** Only the host id tells the copies apart, once other boots have displaced the first one's. */
  @Test
  void secondCopyOfAStopTokenIsRefusedByAHolderThatHasForgottenTheFirstBoot() {
    SimulatedDisk.Image image = copyAndUseStopToken();
    Runnable reconnect = nodes.separate(observer.getHost(), List.of(holder, restarted));
    nodes.writeIncrements(0, 20);
    holder.startOutage(true);
    restarted.startOutage(true);
    restarted.recordDamage();
    observer.getHost().getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ false));
    reconnect.run();
    for (int count = 0; count < 10; count++) {
      restarted.getDisk().erase();
      restarted.endOutage();
      nodes.scheduler.runFor(SECOND);
      restarted.startOutage(true);
    }
    restarted.getDisk().restoreImage(image, /* isInPlace= */ true);
    restarted.endOutage();

    assertWritesSurvive(20);
  }

  @Test
  void repairedDiskIsKeptOnTheMachineOfTheRunThatItLost() {
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    List<SimulatedServer> servers = nodes.cluster.getServers();
    servers.forEach(server -> server.startOutage(false));
    restarted.getDisk().restoreImage(image, /* isInPlace= */ true);
    restarted.moveToMachine(1);
    servers.forEach(SimulatedServer::endOutage);
    nodes.awaitHealthy();
    long incarnation = restarted.getIncarnation();
    stopHolder();
    restarted.startCleanOutage();
    restarted.moveToMachine(0);
    restarted.endOutage();

    assertResumes(21);
    assertThat(nodes.getStatus(restarted).incarnation()).isEqualTo(incarnation);
  }

  /** Both of them could be rolled back, which five replicas must tolerate. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void fiveReplicasWithTwoDownResumeAfterOneRestartButNotAfterTwoAtOnce(int restartCount) {
    ScriptedNodes five = new ScriptedNodes(5, 1);
    List<SimulatedServer> servers = five.cluster.getServers();
    five.scheduler.runFor(SECOND);
    servers.subList(3, 5).forEach(server -> server.startOutage(true));
    five.scheduler.runFor(SECOND);
    servers.subList(0, restartCount).forEach(server -> server.startOutage(false));
    servers.subList(0, restartCount).forEach(SimulatedServer::endOutage);

    CompletableFuture<Long> write = five.connectClient().increment(0);
    if (restartCount == 2) {
      five.assertUnanswered(write);
      servers.get(3).endOutage();
      servers.get(4).endOutage();
    }
    assertThat(five.awaitResult(write)).isEqualTo(1);
  }
}
