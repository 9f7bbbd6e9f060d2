package lockstep.admin.client;

import static lockstep.admin.AdminReply.ReplicaRole.DIVERGED;
import static lockstep.admin.AdminReply.ReplicaRole.FOLLOWER;
import static lockstep.admin.AdminReply.ReplicaRole.LEADER;
import static lockstep.admin.AdminReply.ReplicaRole.LEARNER;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import lockstep.admin.AdminReply.MemberStatus;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.NodeHealth;
import lockstep.admin.NodeRelease;
import lockstep.admin.TopicHealth;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.Route;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ObjectName;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.shard.ShardStatistics;
import lockstep.transport.Address;
import lockstep.wire.Codec;
import lockstep.wire.FormatVersion;
import lockstep.wire.WireReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StatusReportTest {
  private static final List<Integer> NODE_IDS = List.of(0, 1, 2);
  private static final ClusterDescriptor DESCRIPTOR =
      new ClusterDescriptor(
          1,
          1,
          3,
          NODE_IDS.stream().map(id -> new Founder(id, 1, "zone")).toList(),
          NODE_IDS.stream()
              .map(id -> new NodeDescriptor(id, new Address("127.0.0.1", 7400 + id), "zone"))
              .toList(),
          FormatVersion.SUPPORTED.newest());

  /** {@code roles} has the role of each node in the only shard, or null if the node is down. */
  private static StatusReport createReport(ReplicaRole... roles) {
    return createReport(null, roles);
  }

  private static StatusReport createReport(NodeHealth health, ReplicaRole[] roles) {
    List<MemberStatus> members =
        NODE_IDS.stream().map(id -> new MemberStatus(id, roles[id] != LEARNER, true)).toList();
    List<NodeStatus> answers =
        NODE_IDS.stream()
            .filter(id -> roles[id] != null)
            .map(id -> createStatus(id, roles[id], members, health))
            .toList();
    return StatusReport.create(ClusterStatus.merge(DESCRIPTOR, answers, Map.of()), "--servers S");
  }

  private static NodeStatus createStatus(
      int nodeId, ReplicaRole role, List<MemberStatus> members, NodeHealth health) {
    ShardStatistics statistics =
        Codec.of(ShardStatistics.class).read(new WireReader(new byte[256]));
    Membership membership =
        new Membership(
            members.stream()
                .map(member -> new Member(member.nodeId(), member.nodeId(), 0, member.isVoter()))
                .toList(),
            0);
    return new NodeStatus(
        nodeId,
        1,
        "zone",
        new NodeRelease(
            FormatVersion.getRelease(),
            FormatVersion.SUPPORTED,
            FormatVersion.SUPPORTED.newest(),
            List.of()),
        DESCRIPTOR,
        0,
        List.of(new Route(0, 1, 0, null, membership).toShardRoute()),
        List.of(
            new ReplicaStatus(
                0, role, role == DIVERGED ? 2 : 1, 1, 1, 1, members, List.of(), true, statistics)),
        health);
  }

  @Test
  void learnerIsAProblemButNoOutage() {
    assertThat(createReport(LEADER, FOLLOWER, FOLLOWER).problems()).isEmpty();
    StatusReport report = createReport(LEADER, FOLLOWER, LEARNER);
    assertThat(report.healthy()).isFalse();
    assertThat(report.problems())
        .noneMatch(Problem::isOutage)
        .singleElement()
        .asString()
        .contains("a learner");
  }

  @ParameterizedTest
  @CsvSource({"a a a, 0", "a b c, 0", "a b b, 1"})
  void warnsOfAZoneWithAMajority(String zones, int expectedProblemCount) {
    ClusterDescriptor descriptor =
        DESCRIPTOR.merge(
            DESCRIPTOR.nodes().stream()
                .map(
                    node ->
                        new NodeDescriptor(
                            node.nodeId(),
                            node.address(),
                            zones.split(" ", -1)[node.nodeId()],
                            node.state(),
                            1))
                .toList());
    List<MemberStatus> members =
        NODE_IDS.stream().map(id -> new MemberStatus(id, true, true)).toList();
    List<NodeStatus> answers =
        NODE_IDS.stream()
            .map(id -> createStatus(id, id == 0 ? LEADER : FOLLOWER, members, null))
            .toList();

    StatusReport report =
        StatusReport.create(ClusterStatus.merge(descriptor, answers, Map.of()), "");

    assertThat(report.healthy()).isTrue();
    assertThat(report.problems())
        .hasSize(expectedProblemCount)
        .allMatch(
            problem ->
                problem
                    .description()
                    .startsWith("Zone b has a majority of the replicas of 1 shards"));
  }

  @Test
  void suggestsRecoveryOnlyWithoutAMajorityOfVoters() {
    assertThat(createReport(FOLLOWER, FOLLOWER, null).problems())
        .allMatch(problem -> problem.command() == null)
        .extracting(Problem::description)
        .containsExactly("1 shards are electing a leader.", "Node 2 at 127.0.0.1:7402 is down.");
    Problem problem = createReport(FOLLOWER, LEARNER, null).problems().get(0);
    assertThat(problem.description()).contains("no majority without the replicas of nodes [2]");
    assertThat(problem.command()).isEqualTo("lockstep force --servers S --dry-run");
  }

  @Test
  void divergedReplicaWithAHigherTermHidesNoLeader() {
    StatusReport report = createReport(DIVERGED, LEADER, FOLLOWER);
    assertThat(report.shards().get(0).leader()).isOne();
    assertThat(report.problems()).isNotEmpty().noneMatch(Problem::isOutage);
  }

  @Test
  void divergedReplicaDoesNotCountTowardAMajority() {
    assertThat(createReport(DIVERGED, FOLLOWER, null).problems().get(0).description())
        .contains("no majority without the replicas of nodes [0, 2]");
  }

  private static StatusReport createCaughtUpReport(boolean isDegraded, List<ObjectName> stuckKeys) {
    return createReport(
        new NodeHealth(
            isDegraded,
            true,
            "",
            NODE_IDS,
            isDegraded ? NODE_IDS : List.of(),
            isDegraded ? NODE_IDS : List.of(),
            List.of(),
            0,
            0,
            List.of(),
            1,
            1,
            1,
            1,
            0,
            stuckKeys,
            ActivityCounters.Totals.ZERO,
            TopicHealth.NONE,
            List.of(),
            List.of()),
        new ReplicaRole[] {LEADER, FOLLOWER, FOLLOWER});
  }

  @Test
  void stalledDiskIsAProblem() {
    assertThat(createCaughtUpReport(false, List.of()).healthy()).isTrue();
    StatusReport report = createCaughtUpReport(true, List.of());
    assertThat(report.healthy()).isFalse();
    assertThat(report.problems().get(0).description()).contains("Node 0", "stalled");
  }

  @Test
  void stalledDisksOfAMajorityAreAnOutage() {
    assertThat(createCaughtUpReport(true, List.of()).problems())
        .hasSize(3)
        .allMatch(Problem::isOutage);
  }

  @Test
  void stuckKeyIsAProblemAlthoughAllShardsHaveLeaders() {
    StatusReport report = createCaughtUpReport(false, List.of(ObjectName.of("key")));
    assertThat(report.healthy()).isFalse();
    assertThat(report.problems()).singleElement().asString().contains("1 keys are stuck");
  }

  private static NodeHealth createHealth(List<Integer> liveNodeIds, List<Integer> stalledNodeIds) {
    return new NodeHealth(
        false,
        true,
        "",
        liveNodeIds,
        stalledNodeIds,
        stalledNodeIds,
        List.of(),
        0,
        0,
        List.of(),
        1,
        1,
        1,
        1,
        0,
        List.of(),
        ActivityCounters.Totals.ZERO,
        TopicHealth.NONE,
        List.of(),
        List.of());
  }

  @Test
  void stalledVoterOfAShardWithoutALeaderIsNamed() {
    Problem problem =
        createReport(
                createHealth(List.of(0, 1), List.of(1)),
                new ReplicaRole[] {FOLLOWER, FOLLOWER, null})
            .problems()
            .get(0);
    assertThat(problem.description()).contains("without nodes [1, 2]", "stalled");
    assertThat(problem.command()).isNull();
  }

  @Test
  void suggestsNoRecoveryWhileAPeerReachesTheMissingNodes() {
    assertThat(
            createReport(
                    createHealth(NODE_IDS, List.of()), new ReplicaRole[] {FOLLOWER, null, null})
                .problems())
        .isNotEmpty()
        .allMatch(problem -> problem.command() == null);
  }
}
