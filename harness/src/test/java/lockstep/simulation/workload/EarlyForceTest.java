package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import lockstep.admin.client.ClusterAdmin;
import lockstep.recovery.ForcedRecovery;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * One follower is down, and the other restarts after a power loss, shortly before {@code force}.
 */
class EarlyForceTest {
  private final ScriptedNodes nodes = new ScriptedNodes(3, 1);

  @Test
  void forceAfterTheElectionTimeoutResumesTheShard() throws IOException {
    assertThat(isServingAfterForce(10 * SECOND)).isTrue();
  }

  @Test
  @ExpectedToFail(
      value = "force trusts a leader that has not yet noticed the loss of its majority",
      withExceptions = UnmetExpectation.class)
  void forceJustAfterTheLossResumesTheShard() throws IOException {
    boolean isServing = isServingAfterForce(50 * MILLISECOND);
    checkExpectation(() -> assertThat(isServing).as("serves after force").isTrue());
  }

  private boolean isServingAfterForce(long delay) throws IOException {
    List<SimulatedServer> followers = nodes.getPeers(nodes.getLeader(0));
    nodes.scheduler.runFor(SECOND);
    followers.get(0).startOutage(/* isPowerLoss= */ false);
    nodes.scheduler.runFor(5 * SECOND);
    followers.get(1).startOutage(/* isPowerLoss= */ true);
    followers.get(1).endOutage();
    nodes.scheduler.runFor(delay);
    try (ClusterAdmin admin = nodes.startAdmin();
        ForcedRecovery recovery = ForcedRecovery.plan(admin, List.of())) {
      recovery.execute();
    }
    CompletableFuture<Long> write = nodes.connectClient().increment(0);
    return nodes.scheduler.runUntil(write::isDone, 30 * SECOND);
  }
}
