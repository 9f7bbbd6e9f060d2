package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.cluster.ClusterDescriptor;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** Servers that start without their replicas. */
class RebuildTest {
  @Test
  void startOnAnEmptyDirectoryDoesNotRemoveAVoterThatTheMajorityNeeds() {
    ScriptedNodes nodes = new ScriptedNodes(3, 1);
    List<SimulatedServer> followers = nodes.getPeers(nodes.getLeader(0));
    SimulatedServer unmounted = followers.get(0);
    nodes.scheduler.runFor(SECOND);
    followers.get(1).startOutage(true);
    nodes.scheduler.runFor(SECOND);
    unmounted.startOutage(false);
    SimulatedDisk.Image image = unmounted.getDisk().captureImage();
    unmounted.getDisk().erase();
    unmounted.endOutage();
    nodes.scheduler.runFor(10 * SECOND);
    unmounted.startOutage(false);
    unmounted.getDisk().restoreImage(image, /* isInPlace= */ true);
    unmounted.endOutage();

    assertThat(nodes.awaitResult(nodes.connectClient().increment(0))).isEqualTo(1);
  }

  @Test
  void serverOutsideTheFirstPlacementKeepsItsQuarantineUntilItIsRebuilt() {
    ScriptedNodes nodes = new ScriptedNodes(4, 3, 1, Duration.ofHours(1));
    List<SimulatedServer> servers = nodes.cluster.getServers();
    List<Integer> founders = List.copyOf(nodes.awaitHealthy().getNodeIds(0));
    SimulatedServer added =
        servers.stream()
            .filter(server -> !founders.contains(server.getOptions().nodeId()))
            .findFirst()
            .orElseThrow();
    nodes.cluster.setNodeState(servers.get(founders.get(2)), ClusterDescriptor.NodeState.DRAINING);
    nodes.scheduler.runFor(20 * SECOND);
    for (long delay = 0; delay < 200 * MILLISECOND; delay += 10 * MILLISECOND) {
      added.startOutage(false);
      added.recordDamage();
      added.getDisk().restoreImage(added.getDisk().captureImage(), /* isInPlace= */ false);
      nodes.getPeers(added).forEach(peer -> peer.getProcess().pause());
      added.endOutage();
      nodes.scheduler.runFor(delay);
      nodes.getPeers(added).forEach(peer -> peer.getProcess().resume());
      assertThat(
              nodes.scheduler.runUntil(
                  () ->
                      added.getDisk().listFileNames().stream()
                          .noneMatch(name -> name.startsWith("quarantine-")),
                  30 * SECOND))
          .isTrue();

      assertThat(nodes.getStatus(added).replicas())
          .as("routes after %d ns", delay)
          .extracting(ReplicaStatus::role)
          .containsExactly(ReplicaRole.FOLLOWER);
      nodes.awaitHealthy();
    }
  }

  /** Loses node 2, and returns the learner that replaces it, which never finishes its load. */
  private static SimulatedServer startSlowRebuild(ScriptedNodes nodes) {
    List<SimulatedServer> servers = nodes.cluster.getServers();
    servers.subList(3, 5).forEach(SimulatedServer::holdBackgroundTasks);
    servers.get(2).startOutage(true);
    nodes.scheduler.runFor(12 * SECOND);
    return servers.get(findLearnerNodeIds(nodes).get(0));
  }

  private static List<Integer> findLearnerNodeIds(ScriptedNodes nodes) {
    return nodes.getReplicaStatus(nodes.getLeader(0), 0).members().stream()
        .filter(member -> !member.isVoter())
        .map(MemberStatus::nodeId)
        .toList();
  }

  @Test
  void learnerSurvivesAShortPause() {
    ScriptedNodes nodes = new ScriptedNodes(5, 3, 1, Duration.ofSeconds(10));
    SimulatedServer learner = startSlowRebuild(nodes);
    learner.getProcess().pause();
    nodes.scheduler.runFor(400 * MILLISECOND);
    learner.getProcess().resume();
    nodes.scheduler.runFor(10 * SECOND);

    assertThat(findLearnerNodeIds(nodes)).containsExactly(learner.getOptions().nodeId());
  }

  @Test
  void learnerWhoseDiskStaysStalledIsReplaced() {
    ScriptedNodes nodes = new ScriptedNodes(5, 3, 1, Duration.ofSeconds(10));
    SimulatedServer learner = startSlowRebuild(nodes);
    learner.getDisk().setExtraDelay(3600 * SECOND);
    nodes.writeIncrements(0, 1);
    nodes.scheduler.runFor(10 * SECOND);

    assertThat(findLearnerNodeIds(nodes)).hasSize(1).doesNotContain(learner.getOptions().nodeId());
  }

  @Test
  void serverThatIsShortOfDiskDoesNotBlockARebuildElsewhere() {
    ScriptedNodes nodes = new ScriptedNodes(5, 3, 1, Duration.ofSeconds(10));
    assertThat(nodes.awaitHealthy().getNodeIds(0)).containsExactlyInAnyOrder(0, 1, 2);
    nodes.cluster.getServers().get(3).setFreeDiskBytes(1 << 20);
    nodes.cluster.getServers().get(2).startOutage(true);
    nodes.scheduler.runFor(20 * SECOND);

    assertThat(nodes.getReplicaStatus(nodes.getLeader(0), 0).members())
        .extracting(MemberStatus::nodeId)
        .containsExactlyInAnyOrder(0, 1, 4);
  }
}
