package lockstep.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.cluster.NodeCondition.Health;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final int LOOP_COUNT = 4;
  private static final int SHARD_COUNT = 64;

  private final List<Route> routes = new ArrayList<>();
  private final List<NodeCondition> nodes = new ArrayList<>();
  private final List<Double> loads = new ArrayList<>(Collections.nCopies(SHARD_COUNT, 0.0));
  private int addedReplicaCount;

  private void createCluster(int nodeCount, int zoneCount) {
    IntStream.range(0, nodeCount).forEach(node -> addNode("zone-" + node % zoneCount));
    List<Founder> founders =
        nodes.stream().map(node -> new Founder(node.nodeId(), 1, node.zone())).toList();
    ClusterDescriptor descriptor = new ClusterDescriptor(1, SHARD_COUNT, 3, founders, List.of());
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      routes.add(new Route(shard, 1, 0, 0, Placement.getInitialMembership(descriptor, shard)));
    }
  }

  private void addNode(String zone) {
    nodes.add(new NodeCondition(nodes.size(), zone, Health.HEALTHY, 1));
  }

  private void setHealth(int nodeId, Health health) {
    nodes.set(nodeId, new NodeCondition(nodeId, nodes.get(nodeId).zone(), health, 1));
  }

  private void setMembership(int shard, Membership membership) {
    routes.set(shard, new Route(shard, 1, 0, 0, membership));
  }

  private void applyChange(PlacementChange change) {
    Membership membership = change.expected();
    Member member = membership.findMemberOnNode(change.nodeId());
    addedReplicaCount += change.kind() == PlacementChange.Kind.ADD_REPLICA ? 1 : 0;
    setMembership(
        change.shard(),
        switch (change.kind()) {
          case ADD_REPLICA -> membership.withLearner(change.nodeId(), 1);
          case REMOVE_REPLICA -> membership.withoutMember(member);
          case PREFER_LEADER -> membership.withPreferredLeader(member);
        });
  }

  /** Promotes one learner per round, so that moves overlap. */
  private boolean promoteLearner() {
    for (Route route : routes) {
      for (Member member : route.membership().members()) {
        if (!member.isVoter()) {
          setMembership(route.shard(), route.membership().withPromotion(member));
          return true;
        }
      }
    }
    return false;
  }

  private @Nullable PlacementChange planLeaderChange() {
    return LeaderPlanner.planChange(nodes, routes, loads, shard -> shard % LOOP_COUNT);
  }

  private void runUntilSettled() {
    for (int round = 0; round < 2000; round++) {
      List<PlacementChange> changes = ReplicaPlanner.planChanges(3, nodes, routes, loads);
      changes.forEach(this::applyChange);
      assertThat(routes).allMatch(route -> route.membership().getVoters().size() >= 3);
      if (!promoteLearner() && changes.isEmpty()) {
        PlacementChange change = planLeaderChange();
        if (change == null) {
          return;
        }
        applyChange(change);
      }
    }
    throw new AssertionError("the plan does not converge");
  }

  private Map<Integer, Long> countReplicas() {
    return routes.stream()
        .flatMap(route -> route.membership().members().stream())
        .collect(groupingBy(Member::nodeId, counting()));
  }

  private Map<Integer, Long> countLeaders() {
    return routes.stream()
        .collect(groupingBy(route -> route.membership().members().get(0).nodeId(), counting()));
  }

  @Test
  void leavesANewClusterAlone() {
    createCluster(3, 3);
    assertThat(ReplicaPlanner.planChanges(3, nodes, routes, loads)).isEmpty();
    assertThat(planLeaderChange()).isNull();
  }

  @Test
  void growsAndShrinksToEqualShares() {
    createCluster(3, 1);
    IntStream.range(0, 4).forEach(node -> addNode("zone-0"));
    runUntilSettled();
    assertThat(countReplicas().values()).hasSize(7).allMatch(count -> count == 27 || count == 28);
    assertThat(countLeaders().values()).hasSize(7).allMatch(count -> count >= 8 && count <= 11);
    assertThat(addedReplicaCount).isLessThanOrEqualTo(120);

    setHealth(0, Health.LEAVING);
    setHealth(4, Health.LEAVING);
    runUntilSettled();
    assertThat(countReplicas()).containsOnlyKeys(1, 2, 3, 5, 6);
    assertThat(countReplicas().values()).allMatch(count -> count == 38 || count == 39);
  }

  @Test
  void growsWithoutMovingABusyShard() {
    createCluster(5, 1);
    Collections.fill(loads, 2000.0);
    loads.set(0, 50_000.0);
    List<Member> members = routes.get(0).membership().members();
    addNode("zone-0");
    addNode("zone-0");
    runUntilSettled();
    assertThat(countReplicas().values()).hasSize(7).allMatch(count -> count == 27 || count == 28);
    assertThat(routes.get(0).membership().members()).isEqualTo(members);
  }

  @Test
  void growsWithoutGivingAColdNodeALeader() {
    createCluster(3, 1);
    Collections.fill(loads, 2000.0);
    IntStream.range(3, 7)
        .forEach(node -> nodes.add(new NodeCondition(node, "zone-0", Health.HEALTHY, 0)));
    runUntilSettled();
    assertThat(countReplicas().values()).hasSize(7).allMatch(count -> count == 27 || count == 28);
    assertThat(countLeaders()).containsOnlyKeys(0, 1, 2);
  }

  @Test
  void spreadsEachShardOverNewZones() {
    createCluster(3, 1);
    addNode("zone-1");
    addNode("zone-2");
    runUntilSettled();
    assertThat(countReplicas()).containsEntry(3, 64L).containsEntry(4, 64L);
  }

  @Test
  void movesNothingWhileANodeIsBrieflyDown() {
    createCluster(4, 4);
    addNode("zone-4");
    setHealth(1, Health.UNSTABLE);
    assertThat(ReplicaPlanner.planChanges(3, nodes, routes, loads)).isEmpty();
    assertThat(planLeaderChange()).isNull();
  }

  @Test
  void keepsTheReplicasOfALostNodeIfNoOtherNodeCanTakeThem() {
    createCluster(3, 3);
    setHealth(2, Health.LEAVING);
    assertThat(ReplicaPlanner.planChanges(3, nodes, routes, loads)).isEmpty();
  }

  @Test
  void relievesOnlyTheLoopOfABusyShardWhileItsFirstLeaderIsDown() {
    createCluster(5, 5);
    setHealth(0, Health.DOWN);
    assertThat(planLeaderChange()).isNull();

    Collections.fill(loads, 2000.0);
    loads.set(0, 100_000.0);
    runUntilSettled();
    List<Integer> leaders =
        routes.stream()
            .map(route -> route.membership().getVoters())
            .map(voters -> voters.get(voters.get(0).nodeId() == 0 ? 1 : 0).nodeId())
            .toList();
    List<Integer> neighbors =
        IntStream.range(1, SHARD_COUNT)
            .filter(shard -> leaders.get(shard).equals(leaders.get(0)))
            .boxed()
            .toList();
    assertThat(neighbors).hasSizeGreaterThan(8).noneMatch(shard -> shard % LOOP_COUNT == 0);
    assertThat(addedReplicaCount).isZero();
  }

  @Test
  void relievesTheLeaderOfABusyShard() {
    createCluster(3, 3);
    Collections.fill(loads, 2000.0);
    loads.set(0, 100_000.0);
    runUntilSettled();
    int busyNode = routes.get(0).membership().members().get(0).nodeId();
    assertThat(countLeaders().get(busyNode)).isLessThan(8);
  }

  @Test
  void keepsCapacityFreeOnTheSuccessorOfADominantShard() {
    createCluster(5, 5);
    Collections.fill(loads, 2000.0);
    loads.set(5, 45_000.0);
    runUntilSettled();
    List<Member> voters = routes.get(5).membership().getVoters();
    assertThat(voters.get(0).nodeId()).isZero();
    assertThat(countLeaders().get(voters.get(1).nodeId())).isBetween(1L, 9L);
    assertThat(countLeaders().get(voters.get(2).nodeId())).isGreaterThan(14);
  }

  @Test
  void keepsNoCapacityFreeInASmallCluster() {
    createCluster(3, 3);
    Collections.fill(loads, 2000.0);
    loads.set(0, 45_000.0);
    runUntilSettled();
    assertThat(countLeaders().get(1)).isGreaterThan(20);
    assertThat(countLeaders().get(2)).isGreaterThan(20);
  }

  @Test
  void relievesABusyLoopOfANodeWithAnAverageLoad() {
    createCluster(4, 4);
    Collections.fill(loads, 2000.0);
    // Shards go round the nodes and the loops alike, so each node leads on one loop only.
    runUntilSettled();
    assertThat(
            routes.stream()
                .collect(
                    groupingBy(
                        route ->
                            List.of(
                                route.membership().members().get(0).nodeId(),
                                route.shard() % LOOP_COUNT),
                        counting()))
                .values())
        .allMatch(count -> count <= 7);
  }

  @Test
  void relievesTheLoopOfABusyShardFirst() {
    createCluster(5, 5);
    Collections.fill(loads, 2000.0);
    loads.set(10, 100_000.0);
    for (int count = 0; count < 2; count++) {
      PlacementChange change = Objects.requireNonNull(planLeaderChange());
      assertThat(change.shard() % LOOP_COUNT).isEqualTo(10 % LOOP_COUNT);
      applyChange(change);
    }
  }

  @Test
  void leavesTheBusiestShardWithItsLeader() {
    createCluster(5, 5);
    moveLeadersOff(1);
    Collections.fill(loads, 4000.0);
    loads.set(0, 30_000.0);
    runUntilSettled();
    assertThat(routes.get(0).membership().members().get(0).nodeId()).isZero();
    assertThat(countLeaders().get(1)).isGreaterThan(8);
  }

  @Test
  void givesAColdNodeOnlyItsFractionOfTheLoad() {
    createCluster(5, 5);
    moveLeadersOff(1);
    Collections.fill(loads, 4000.0);
    nodes.set(1, new NodeCondition(1, nodes.get(1).zone(), Health.HEALTHY, 0.25));
    runUntilSettled();
    assertThat(countLeaders().get(1)).isEqualTo(3);

    setHealth(1, Health.HEALTHY);
    runUntilSettled();
    assertThat(countLeaders().get(1)).isGreaterThan(8);
  }

  @Test
  void movesLightShardsFirst() {
    createCluster(5, 5);
    moveLeadersOff(1);
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      loads.set(shard, shard / LOOP_COUNT % 2 == 0 ? 8000.0 : 2000.0);
    }
    assertThat(loads.get(Objects.requireNonNull(planLeaderChange()).shard())).isEqualTo(2000);
  }

  @Test
  void givesAColdNodeNoHeavyShard() {
    createCluster(5, 5);
    moveLeadersOff(1);
    for (Route route : routes) {
      loads.set(route.shard(), route.shard() < SHARD_COUNT / 3 ? 8000.0 : 2000.0);
    }
    nodes.set(1, new NodeCondition(1, nodes.get(1).zone(), Health.HEALTHY, 0.99));
    runUntilSettled();
    assertThat(routes)
        .filteredOn(route -> route.membership().members().get(0).nodeId() == 1)
        .isNotEmpty()
        .allMatch(route -> loads.get(route.shard()) == 2000);
  }

  private void moveLeadersOff(int nodeId) {
    for (Route route : List.copyOf(routes)) {
      List<Member> members = route.membership().members();
      if (members.get(0).nodeId() == nodeId) {
        setMembership(route.shard(), route.membership().withPreferredLeader(members.get(1)));
      }
    }
  }
}
