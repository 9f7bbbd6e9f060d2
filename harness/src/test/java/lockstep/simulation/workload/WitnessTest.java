package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.peer.DataConnections;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** When a running peer may vouch for a restarted server, while the third server is down. */
class WitnessTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 1);
  private final SimulatedServer restarted = nodes.getLeader(0);
  private final SimulatedServer holder = nodes.getPeers(restarted).get(0);
  private final SimulatedServer witness = nodes.getPeers(restarted).get(1);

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
    nodes.separate(writer.host, List.of(holder, witness));
    nodes.awaitResult(writer.increment(0));
    nodes.scheduler.runFor(SECOND);
    return writer;
  }

  @Test
  void rollbackOfTheLastWriteBeforeAnExitIsDetected() {
    Client writer = connectWriter();
    Runnable reconnect = nodes.separate(witness.getHost(), List.of(restarted, holder));
    for (int count = 0; count < 5; count++) {
      nodes.awaitResult(writer.increment(0));
    }
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    long writeCount = nodes.awaitResult(writer.increment(0));
    nodes.separate(writer.host, List.of(restarted));
    resetDataConnections(witness);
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
    Runnable reconnect = nodes.separate(witness.getHost(), List.of(restarted, holder));
    holder.getProcess().resume();
    CompletableFuture<Long> write = writer.increment(0);
    nodes.scheduler.runUntil(write::isDone, 150 * MILLISECOND);
    nodes.separate(writer.host, List.of(restarted));
    rollBack(image, /* isPowerLoss= */ true);
    witness.getHost().getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ false));
    reconnect.run();

    assertWritesSurvive(write.getNow(1L));
  }

  @Test
  void witnessThatMayHaveMissedAWholeBootDoesNotVouch() {
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.separate(witness.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    resetDataConnections(witness);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @Test
  void firewallThatRejectsIsNotTakenForAnExit() {
    nodes.scheduler.runFor(SECOND);
    holder.getProcess().pause();
    nodes.scheduler.runFor(SECOND);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    Runnable reconnect = nodes.rejectConnections(witness.getHost(), List.of(restarted, holder));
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
    Runnable reconnect = nodes.rejectConnections(witness.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @Test
  void firewallThatRejectsDoesNotHideAWholeBootAfterAPauseOfTheWitness() {
    nodes.scheduler.runFor(SECOND);
    witness.getProcess().pause();
    nodes.scheduler.runFor(3 * SECOND);
    witness.getProcess().resume();

    firewallThatRejectsDoesNotHideAWholeBoot();
  }

  /** The witness receives the same packets as if the holder had lost power. */
  @Test
  @ExpectedToFail(
      value =
          "a shard serves an earlier state if a firewall that rejects hides a whole boot of a server while its peer is already silent, and a rollback undoes that boot",
      withExceptions = AssertionError.class)
  void firewallThatRejectsDoesNotHideAWholeBootWithASilentPeer() {
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    SimulatedDisk.Image image = restarted.getDisk().captureImage();
    nodes.separate(witness.getHost(), List.of(holder));
    nodes.scheduler.runFor(10 * SECOND);
    Runnable reconnect = nodes.rejectConnections(witness.getHost(), List.of(restarted, holder));
    restarted.endOutage();
    nodes.writeIncrements(0, 20);
    rollBack(image, /* isPowerLoss= */ false);
    reconnect.run();

    assertWritesSurvive(20);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2 * MILLISECOND, 20 * MILLISECOND, 300 * MILLISECOND})
  void witnessVouchesAfterStartsThatFailed(long uptime) {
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
  void witnessVouchesForAProcessThatHungBeforeItWasKilled(int hangSeconds) {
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
  void witnessVouchesIfTheThirdServerCrashedDuringItsPause(int pauseMillis) {
    nodes.scheduler.runFor(SECOND);
    witness.getProcess().pause();
    nodes.scheduler.runFor(pauseMillis * MILLISECOND);
    holder.startOutage(false);
    witness.getProcess().resume();
    nodes.scheduler.runFor(10 * SECOND);
    restarted.startOutage(false);
    nodes.scheduler.runFor(6 * SECOND);
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void witnessVouchesAfterARebootIfTheThirdIsKnownToHaveBeenStopped() {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(false);

    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(false);
    nodes.scheduler.runFor(SECOND);
    Runnable reconnect = nodes.separate(witness.getHost(), List.of(restarted));
    nodes.scheduler.runFor(60 * SECOND);
    reconnect.run();
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  @ExpectedToFail(
      value = "a server that loses power while another is down waits for that one, or for `force`",
      withExceptions = AssertionError.class)
  void majorityResumesAfterAPowerLossWhileTheThirdServerIsDown() {
    nodes.scheduler.runFor(SECOND);
    holder.startOutage(true);
    nodes.scheduler.runFor(SECOND);
    restarted.startOutage(true);
    nodes.scheduler.runFor(60 * SECOND);
    restarted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }
}
