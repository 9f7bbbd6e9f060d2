package lockstep.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import lockstep.cluster.ClusterDescriptor.Founder;
import lockstep.cluster.NodeCapacity.ReplicaSize;
import lockstep.cluster.NodeCondition.Health;
import lockstep.cluster.NodeLoad.LoopLoad;
import lockstep.cluster.NodeLoad.ShardLoad;
import lockstep.raft.Member;
import lockstep.raft.Membership;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlannerTest {
  private static final int LOOP_COUNT = 4;
  private static final int SHARD_COUNT = 64;
  private static final long SHARD_BYTES = 1000;

  private final List<Route> routes = new ArrayList<>();
  private final List<NodeCondition> nodes = new ArrayList<>();
  private final List<Double> loads = new ArrayList<>(Collections.nCopies(SHARD_COUNT, 0.0));
  private final Set<Integer> slowNodeIds = new HashSet<>();
  private final Set<Integer> laggingNodeIds = new HashSet<>();
  private final Map<Integer, Long> leadingNanosByNode = new HashMap<>();
  private final List<Long> shardBytes =
      new ArrayList<>(Collections.nCopies(SHARD_COUNT, SHARD_BYTES));
  private final MoveBudget budget = new MoveBudget();
  private long maxStateBytes = 1L << 30;
  private long spareDiskBytes = 1L << 30;
  private int addedReplicaCount;
  private int transferCount;
  private int coreCount = LOOP_COUNT;
  private int replicaCount = 3;

  private void createCluster(int nodeCount, int zoneCount) {
    IntStream.range(0, nodeCount).forEach(node -> addNode("zone-" + node % zoneCount));
    List<Founder> founders =
        nodes.stream().map(node -> new Founder(node.nodeId(), 1, node.zone())).toList();
    ClusterDescriptor descriptor =
        new ClusterDescriptor(
            1, SHARD_COUNT, replicaCount, founders, List.of(), FormatVersion.SUPPORTED.newest());
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      Membership membership = Placement.getInitialMembership(descriptor, shard);
      routes.add(new Route(shard, 1, 0, membership.members().get(0).nodeId(), membership));
    }
  }

  private void addNode(String zone) {
    nodes.add(
        new NodeCondition(nodes.size(), zone, Health.HEALTHY, /* hasResourcePressure= */ false));
  }

  private void setHealth(int nodeId, Health health) {
    nodes.set(
        nodeId,
        new NodeCondition(
            nodeId, nodes.get(nodeId).zone(), health, /* hasResourcePressure= */ false));
  }

  private void setMembership(int shard, Membership membership) {
    routes.set(shard, new Route(shard, 1, 0, getLeader(shard), membership));
  }

  private int getLeader(int shard) {
    return Objects.requireNonNull(routes.get(shard).leader());
  }

  private void setLeader(int shard, int nodeId) {
    routes.set(shard, new Route(shard, 1, 0, nodeId, routes.get(shard).membership()));
  }

  private void applyChange(PlacementChange change) {
    int shard = change.shard();
    Membership membership = change.expected();
    if (change.kind() == PlacementChange.Kind.ADD_REPLICA) {
      addedReplicaCount++;
      setMembership(shard, membership.withLearner(change.nodeId(), 1));
    } else if (change.kind() == PlacementChange.Kind.TRANSFER_LEADERSHIP) {
      transferCount++;
      setLeader(shard, change.nodeId());
    } else {
      Membership remaining = membership.withoutMember(membership.findMemberOnNode(change.nodeId()));
      if (getLeader(shard) == change.nodeId()) {
        setLeader(shard, remaining.members().get(0).nodeId());
      } else {
        setMembership(shard, remaining);
      }
    }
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

  private LeaderPlanner createLeaderPlanner() {
    List<LoopLoad> loops = Collections.nCopies(LOOP_COUNT, new LoopLoad(0));
    return new LeaderPlanner(
        nodes.stream()
            .filter(node -> node.health() != Health.DOWN)
            .map(
                node ->
                    new LeaderPlanner.Candidate(
                        node.nodeId(),
                        node.health(),
                        new NodeLoad(
                            leadingNanosByNode.getOrDefault(node.nodeId(), Long.MAX_VALUE),
                            0,
                            slowNodeIds.contains(node.nodeId()),
                            coreCount,
                            loops,
                            List.of(),
                            NodeCapacity.UNKNOWN)))
            .toList(),
        routes,
        IntStream.range(0, SHARD_COUNT)
            .mapToObj(shard -> new ShardLoad(shard, loads.get(shard), List.copyOf(laggingNodeIds)))
            .toList(),
        (shard, loopCount) -> shard / nodes.size() % loopCount);
  }

  private void runLeaderRounds(int roundCount) {
    for (int round = 0; round < roundCount; round++) {
      LeaderPlanner.Move move = createLeaderPlanner().findBestMove();
      if (budget.tryMove(move)) {
        applyChange(move.change());
      }
    }
  }

  private List<PlacementChange> planChanges() {
    Map<Integer, NodeCapacity> capacities = new HashMap<>();
    for (NodeCondition node : nodes) {
      // A learner has received nothing yet.
      List<ReplicaSize> sizes =
          routes.stream()
              .filter(
                  route ->
                      route.membership().getVoters().stream()
                          .anyMatch(voter -> voter.nodeId() == node.nodeId()))
              .map(Route::shard)
              .map(shard -> new ReplicaSize(shard, shardBytes.get(shard), shardBytes.get(shard), 0))
              .toList();
      capacities.put(
          node.nodeId(),
          new NodeCapacity(maxStateBytes, maxStateBytes * 3 / 2, spareDiskBytes, sizes));
    }
    return ReplicaPlanner.planChanges(replicaCount, nodes, routes, loads, capacities, Map.of());
  }

  private void runUntilSettled() {
    for (int round = 0; round < 2000; round++) {
      List<PlacementChange> changes = planChanges();
      changes.forEach(this::applyChange);
      assertThat(routes).allMatch(route -> route.membership().getVoters().size() >= 3);
      if (!promoteLearner() && changes.isEmpty()) {
        runLeaderRounds(300);
        int settledCount = transferCount;
        runLeaderRounds(100);
        assertThat(transferCount).isEqualTo(settledCount);
        return;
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
    return routes.stream().collect(groupingBy(route -> getLeader(route.shard()), counting()));
  }

  @Test
  void leavesANewClusterAlone() {
    createCluster(3, 3);
    assertThat(planChanges()).isEmpty();
    runLeaderRounds(100);
    assertThat(transferCount).isZero();
  }

  @Test
  void removesNoReplicaDuringABurstThatOvercommitsEveryNode() {
    createCluster(3, 3);
    long limitBytes = SHARD_COUNT * SHARD_BYTES;
    Map<Integer, NodeCapacity> capacities = new HashMap<>();
    for (NodeCondition node : nodes) {
      // A leader applies the entries that its followers have not received.
      List<ReplicaSize> sizes =
          routes.stream()
              .map(
                  route ->
                      new ReplicaSize(
                          route.shard(), (route.isLedBy(node.nodeId()) ? 1400 : 1100), 0, 0))
              .toList();
      capacities.put(
          node.nodeId(), new NodeCapacity(limitBytes, 2 * limitBytes, spareDiskBytes, sizes));
    }
    assertThat(ReplicaPlanner.planChanges(3, nodes, routes, loads, capacities, Map.of())).isEmpty();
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

  @ParameterizedTest
  @CsvSource({"1, 9", "1, 10", "3, 9", "3, 10"})
  void newNodeTakesALargeReplicaFromEachNodeWithAShortage(int zoneCount, int shardStride) {
    createCluster(3, zoneCount);
    maxStateBytes = 6_000_000;
    List<Integer> largeShards =
        IntStream.range(0, 6).mapToObj(index -> 5 + index * shardStride).toList();
    for (int shard : largeShards) {
      shardBytes.set(shard, 1_000_000L);
      loads.set(shard, 0.01);
    }
    nodes.replaceAll(
        node ->
            new NodeCondition(
                node.nodeId(), node.zone(), node.health(), /* hasResourcePressure= */ true));
    addNode(zoneCount == 1 ? "zone-0" : "zone-3");
    runUntilSettled();
    for (NodeCondition node : nodes) {
      assertThat(largeShards)
          .anyMatch(
              shard -> routes.get(shard).membership().findMemberOnNode(node.nodeId()) == null);
    }
    assertThat(countReplicas().values()).containsOnly(48L);
  }

  @Test
  void growsWithoutMovingABusyShard() {
    createCluster(5, 1);
    Collections.fill(loads, 0.02);
    loads.set(0, 0.5);
    List<Member> members = routes.get(0).membership().members();
    addNode("zone-0");
    addNode("zone-0");
    runUntilSettled();
    assertThat(countReplicas().values()).hasSize(7).allMatch(count -> count == 27 || count == 28);
    assertThat(routes.get(0).membership().members()).isEqualTo(members);
  }

  @Test
  void growsWithoutGivingALaggingNodeALeader() {
    createCluster(3, 1);
    IntStream.range(3, 7).forEach(node -> addNode("zone-0"));
    laggingNodeIds.addAll(List.of(3, 4, 5, 6));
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

  private boolean hasZoneWithMajority(Route route) {
    return route.membership().members().stream()
        .collect(groupingBy(member -> nodes.get(member.nodeId()).zone(), counting()))
        .values()
        .stream()
        .anyMatch(count -> 2 * count > replicaCount);
  }

  /** {@code status} sees the lost servers as down, and the planning server as leaving. */
  @ParameterizedTest
  @EnumSource(names = {"DOWN", "LEAVING"})
  void spreadsOverARebuiltZoneWhileItsLostServersAreListed(Health lostHealth) {
    createCluster(6, 3);
    List.of(2, 5).forEach(nodeId -> setHealth(nodeId, Health.LEAVING));
    runUntilSettled();
    assertThat(routes).allMatch(this::hasZoneWithMajority);

    List.of(2, 5).forEach(nodeId -> setHealth(nodeId, lostHealth));
    addNode("zone-3");
    addNode("zone-3");
    runUntilSettled();
    assertThat(routes).noneMatch(this::hasZoneWithMajority);
    assertThat(countReplicas()).containsEntry(6, 32L).containsEntry(7, 32L);
  }

  @Test
  void givesNoZoneThreeOfFiveReplicas() {
    replicaCount = 5;
    createCluster(12, 1);
    List.of("zone-1", "zone-1", "zone-2").forEach(this::addNode);
    runUntilSettled();
    assertThat(routes).noneMatch(this::hasZoneWithMajority);
  }

  @Test
  void spreadsOverZonesButEvensNoCountsWhileANodeWithReplicasIsDown() {
    createCluster(4, 2);
    addNode("zone-0");
    setHealth(0, Health.DOWN);
    assertThat(planChanges()).isEmpty();
    addNode("zone-2");
    assertThat(planChanges()).isNotEmpty().allMatch(change -> change.nodeId() == 5);
  }

  @Test
  void movesNothingWhileANodeIsBrieflyDown() {
    createCluster(4, 4);
    addNode("zone-4");
    setHealth(1, Health.UNSTABLE);
    assertThat(planChanges()).isEmpty();
  }

  @Test
  void keepsTheReplicasOfALostNodeIfNoOtherNodeCanTakeThem() {
    createCluster(3, 3);
    setHealth(2, Health.LEAVING);
    assertThat(planChanges()).isEmpty();
  }

  @Test
  void relievesTheLoopOfABusyShardFirstAndLeavesTheShardWithItsLeader() {
    createCluster(5, 5);
    Collections.fill(loads, 0.03);
    loads.set(10, 0.8);
    int shard = createLeaderPlanner().findBestMove().change().shard();
    assertThat(shard / 5 % LOOP_COUNT).isEqualTo(10 / 5);

    runUntilSettled();
    assertThat(getLeader(10)).isZero();
    assertThat(routes)
        .filteredOn(route -> route.isLedBy(0) && route.shard() / 5 % LOOP_COUNT == 10 / 5)
        .hasSize(1);
  }

  @Test
  void relievesANodeWhoseLoopsTogetherOverloadItsCores() {
    createCluster(4, 4);
    coreCount = 2;
    IntStream.range(0, SHARD_COUNT)
        .forEach(shard -> loads.set(shard, getLeader(shard) == 0 ? 0.1 : 0.01));
    runUntilSettled();
    double load =
        routes.stream()
            .filter(route -> route.isLedBy(0))
            .mapToDouble(route -> loads.get(route.shard()))
            .sum();
    assertThat(load / coreCount).isLessThan(0.61);
  }

  @Test
  void ignoresNoiseAndBriefPeaks() {
    createCluster(5, 5);
    Random random = new Random(1);
    for (int round = 0; round < 1000; round++) {
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        loads.set(shard, random.nextDouble(0.02, 0.04));
      }
      loads.set(7, round % 40 < 8 ? 1.0 : 0.03);
      runLeaderRounds(1);
    }
    assertThat(transferCount).isZero();
  }

  @Test
  void ignoresHostsWhoseSpeedVariesByAFactorOfTwo() {
    createCluster(5, 5);
    Random random = new Random(1);
    for (int period = 0; period < 50; period++) {
      double[] costFactors = random.doubles(5, 1, 2).toArray();
      for (int shard = 0; shard < SHARD_COUNT; shard++) {
        loads.set(shard, 0.07 * costFactors[getLeader(shard)]);
      }
      runLeaderRounds(40);
    }
    assertThat(transferCount).isZero();
  }

  @Test
  void loadsAnEmptyNodeAtTheRateOfTheBudget() {
    createCluster(5, 5);
    evacuateNode(1);
    Collections.fill(loads, 0.045);
    runLeaderRounds(24);
    assertThat(countLeaders().get(1)).isEqualTo(3);

    runUntilSettled();
    assertThat(countLeaders().get(1)).isGreaterThan(9);
  }

  @Test
  void givesAColdNodeOneShardUntilItIsWarm() {
    createCluster(5, 5);
    evacuateNode(1);
    leadingNanosByNode.put(1, 0L);
    runLeaderRounds(100);
    assertThat(countLeaders().get(1)).isEqualTo(1);

    leadingNanosByNode.clear();
    runUntilSettled();
    assertThat(countLeaders().get(1)).isGreaterThan(9);
  }

  @Test
  void givesAnEmptyNodeItsLightestShardFirst() {
    createCluster(3, 3);
    evacuateNode(1);
    Collections.fill(loads, 0.02);
    loads.set(7, 0.01);
    loads.set(8, 0.01);
    assertThat(createLeaderPlanner().findBestMove().utilization()).isEqualTo(0.01);
  }

  @Test
  void spreadsTheShardsOfASlowNodeAndReturnsNone() {
    createCluster(5, 5);
    Collections.fill(loads, 0.03);
    slowNodeIds.add(1);
    evacuateNode(1);
    assertThat(countLeaders()).containsOnlyKeys(0, 2, 3, 4);
    assertThat(countLeaders().values()).allMatch(count -> count >= 15 && count <= 17);
    runUntilSettled();
    assertThat(countLeaders()).doesNotContainKey(1);
  }

  @Test
  void evacuatesTheBusiestShardToTheJvmThatHasLedLongest() {
    createCluster(3, 3);
    evacuateNode(1);
    loads.set(0, 0.6);
    leadingNanosByNode.put(1, 10_000_000_000L);
    evacuateNode(0);
    assertThat(getLeader(0)).isEqualTo(2);
    assertThat(countLeaders().get(1)).isGreaterThan(20);
  }

  @Test
  void evacuatesToASlowNodeOnlyIfAllowed() {
    createCluster(3, 3);
    slowNodeIds.addAll(List.of(1, 2));
    assertThat(createLeaderPlanner().planEvacuation(0, load -> !load.isSlow())).isEmpty();
    assertThat(createLeaderPlanner().planEvacuation(0, load -> true)).hasSize(22);
  }

  private void evacuateNode(int nodeId) {
    createLeaderPlanner().planEvacuation(nodeId, load -> !load.isSlow()).forEach(this::applyChange);
  }

  @Test
  void repairsAShardWhoseLearnerHasStalled() {
    createCluster(3, 1);
    addNode("zone-0");
    addNode("zone-0");
    setMembership(0, routes.get(0).membership().withLearner(3, 1));
    setHealth(2, Health.LEAVING);
    setHealth(3, Health.DOWN);

    assertThat(planChanges())
        .contains(
            new PlacementChange(
                0, routes.get(0).membership(), PlacementChange.Kind.REMOVE_REPLICA, 3));
  }

  @Test
  void rebuildsOnlyAsManyReplicasAsFitInTheHeap() {
    createCluster(4, 1);
    maxStateBytes = 54 * SHARD_BYTES;
    setHealth(3, Health.LEAVING);
    runUntilSettled();
    assertThat(countReplicas()).isEqualTo(Map.of(0, 50L, 1, 50L, 2, 50L, 3, 42L));

    addNode("zone-0");
    runUntilSettled();
    assertThat(countReplicas()).containsOnlyKeys(0, 1, 2, 4);
  }

  @Test
  void rebuildsNothingOnANodeWithoutDiskForItsSnapshots() {
    createCluster(3, 1);
    addNode("zone-0");
    setHealth(2, Health.LEAVING);
    spareDiskBytes = 2 * SHARD_BYTES;
    assertThat(planChanges()).isEmpty();

    spareDiskBytes = 3 * SHARD_BYTES + 1;
    assertThat(planChanges()).hasSize(1);
  }

  @Test
  void movesForBalanceLeaveRoomForGrowth() {
    createCluster(3, 1);
    addNode("zone-0");
    maxStateBytes = 8 * SHARD_BYTES + 1;
    runUntilSettled();
    assertThat(countReplicas()).containsEntry(3, 7L);
  }

  @Test
  void cancelsAMoveThatNoLongerFits() {
    createCluster(3, 1);
    addNode("zone-0");
    setMembership(0, routes.get(0).membership().withLearner(3, 1));
    maxStateBytes = SHARD_BYTES / 2;

    assertThat(planChanges())
        .containsExactly(
            new PlacementChange(
                0, routes.get(0).membership(), PlacementChange.Kind.REMOVE_REPLICA, 3));
  }
}
