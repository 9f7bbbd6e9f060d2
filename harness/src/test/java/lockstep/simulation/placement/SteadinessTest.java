package lockstep.simulation.placement;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.simulation.placement.LoadedCluster.BUSY_SHARD;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Predicate;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.cluster.ClusterDescriptor.NodeState;
import lockstep.node.PendingStop;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** No call may take a second, whatever happens to one server. */
class SteadinessTest {
  private final LoadedCluster load = new LoadedCluster(/* seed= */ 1);
  private final Scheduler scheduler = load.scheduler;
  private final SimulatedServer busyServer = load.getLeader(BUSY_SHARD);

  @AfterEach
  void checkLatency() {
    assertThat(load.takeMaxLatency()).isLessThan(SECOND);
  }

  @Test
  void movesNoLeaderInACalmClusterOrAfterABriefPause() {
    long termCount = load.countTerms();
    scheduler.runFor(10 * SECOND);
    busyServer.getProcess().pause();
    scheduler.runFor(150 * MILLISECOND);
    busyServer.getProcess().resume();
    scheduler.runFor(20 * SECOND);
    assertThat(load.countTerms()).isEqualTo(termCount);
  }

  /** The busy shard's loop is close to overload, so its other shards may leave, once. */
  @Test
  void movesNoOtherLeaderOnNoisyHosts() {
    long termCount = load.countTerms();
    long leaderCount = load.countLeaders(busyServer);
    load.cluster.getServers().forEach(server -> stealCpu(server.getProcess()));
    scheduler.runFor(60 * SECOND);
    assertThat(load.getLeader(BUSY_SHARD)).isEqualTo(busyServer);
    assertThat(load.countTerms() - termCount)
        .isEqualTo(leaderCount - load.countLeaders(busyServer));
  }

  @Test
  void evacuatesAServerThatSharesItsCpuAndReturnsLeadersLater() {
    busyServer.getProcess().setCpuShare(0.2);
    scheduler.runFor(2 * SECOND);
    assertThat(load.countLeaders(busyServer)).isZero();

    busyServer.getProcess().setCpuShare(1);
    scheduler.runFor(20 * SECOND);
    assertThat(load.countLeaders(busyServer)).isGreaterThan(1);
  }

  @Test
  void evacuatesAServerUnderACpuQuota() {
    throttle(busyServer.getProcess());
    scheduler.runFor(2 * SECOND);
    assertThat(load.countLeaders(busyServer)).isZero();
    scheduler.runFor(15 * SECOND);
    assertThat(load.countLeaders(busyServer)).isZero();
  }

  /** A record waits for half of a simulated sync on average, a third above the detector's limit. */
  @Test
  void evacuatesAServerWithASlowDisk() {
    busyServer.getDisk().setFixedDelay(67 * MILLISECOND);
    scheduler.runFor(1200 * MILLISECOND);
    assertThat(load.countLeaders(busyServer)).isZero();
  }

  /** Fast syncs between the slow ones must not reset the detector. Most seeds need under 2 s. */
  @Test
  void evacuatesAServerWithAnErraticDisk() {
    busyServer.getDisk().setExtraDelay(100 * MILLISECOND);
    scheduler.runFor(3 * SECOND);
    assertThat(load.countLeaders(busyServer)).isZero();
  }

  @Test
  void movesNoLeaderIfAllDisksAreSlow() {
    long termCount = load.countTerms();
    for (int step = 1; step <= 10; step++) {
      for (SimulatedServer server : load.cluster.getServers()) {
        server.getDisk().setExtraDelay(step * 6L * MILLISECOND);
      }
      scheduler.runFor(SECOND);
    }
    assertThat(load.countTerms()).isEqualTo(termCount);
  }

  @Test
  void rebuildsAnEmptyServer() {
    busyServer.startOutage(false);
    busyServer.getDisk().erase();
    busyServer.recordDamage();
    scheduler.runFor(SECOND);
    busyServer.endOutage();
    long startTime = scheduler.getTime();
    load.awaitRedundancy();
    assertThat(scheduler.getTime() - startTime).isLessThan(5 * SECOND);
    scheduler.runFor(15 * SECOND);
    assertThat(load.countLeaders(busyServer)).isGreaterThan(1);
    assertThat(load.getLeader(BUSY_SHARD)).isNotEqualTo(busyServer);
  }

  @Test
  void warmsARestartedServerInShortTurns() {
    load.setCompilationDuration(6 * SECOND);
    busyServer.startOutage(false);
    scheduler.runFor(SECOND);
    busyServer.endOutage();
    scheduler.runFor(40 * SECOND);
    assertThat(load.countLeaders(busyServer)).isGreaterThan(1);
  }

  @Test
  void logsThatAColdServerReturnsItsShardsBecauseItIsCold() {
    load.setCompilationDuration(6 * SECOND);
    busyServer.startOutage(false);
    scheduler.runFor(SECOND);
    busyServer.endOutage();
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    PrintStream standardError = System.err;
    System.setErr(new PrintStream(log, true, UTF_8));
    try {
      scheduler.runFor(40 * SECOND);
    } finally {
      System.setErr(standardError);
    }
    String toColdServer = "handing over to node " + busyServer.getOptions().nodeId();
    List<String> lines =
        log.toString(UTF_8).lines().filter(line -> line.contains("handing over")).toList();
    assertThat(lines)
        .filteredOn(line -> line.contains(toColdServer))
        .isNotEmpty()
        .allMatch(line -> line.endsWith("that evens out the load"));
    assertThat(lines).anyMatch(line -> line.endsWith("its JVM has not warmed up"));
  }

  @Test
  void busyServerIsNeededUntilARestartedPeerIsWarm() {
    assertThat(busyServer.requestStop().shouldWait()).isFalse();
    restartPeer();
    PendingStop stop = busyServer.requestStop();
    assertThat(stop.shouldWait()).isTrue();
    scheduler.runFor(15 * SECOND);
    assertThat(stop.shouldWait()).isFalse();
  }

  @Test
  void clusterIsNotHealthyWhileAServerWaitsBeforeItsStop() {
    restartPeer();
    load.cluster.waitForStatus("a healthy cluster", StatusRound::isHealthy);
    assertThat(busyServer.requestStop().shouldWait()).isTrue();
    scheduler.runFor(SECOND);

    StatusRound status = load.cluster.waitForStatus("any status", any -> true);
    assertThat(status.nodes())
        .filteredOn(node -> node.health().isDegraded())
        .extracting(NodeStatus::nodeId)
        .containsExactly(busyServer.getOptions().nodeId());
    assertThat(load.getLeader(BUSY_SHARD)).isEqualTo(busyServer);
  }

  @Test
  void serverThatWaitsForAWarmUpDoesNotStopTogetherWithAnother() {
    restartPeer();
    PendingStop stop = busyServer.requestStop();
    assertThat(stop.shouldWait()).isTrue();
    scheduler.runFor(15 * SECOND);
    getPeer(1).startShutdown();
    scheduler.runFor(SECOND);

    assertThat(stop.shouldWait()).isTrue();
    assertThat(busyServer.requestStop().shouldWait()).as("a later request").isFalse();
  }

  @Test
  @ExpectedToFail(
      value = "no agreement orders two stops that start within one heartbeat",
      withExceptions = UnmetExpectation.class)
  void serverThatWaitsForAWarmUpDoesNotStopAtTheSameInstantAsAnother() {
    restartPeer();
    PendingStop stop = busyServer.requestStop();
    assertThat(stop.shouldWait()).isTrue();
    PendingStop otherStop = getPeer(1).requestStop();
    scheduler.runFor(15 * SECOND);

    List<Boolean> waits = List.of(stop.shouldWait(), otherStop.shouldWait());
    checkExpectation(() -> assertThat(waits).as("whether each server waits").contains(true));
  }

  /** Leaves the peer caught up, but cold. */
  private void restartPeer() {
    load.setCompilationDuration(6 * SECOND);
    getPeer(0).startOutage(false);
    scheduler.runFor(SECOND);
    getPeer(0).endOutage();
    scheduler.runFor(10 * SECOND);
  }

  private SimulatedServer getPeer(int index) {
    return load.cluster.getServers().stream()
        .filter(Predicate.not(busyServer::equals))
        .toList()
        .get(index);
  }

  @Test
  void restartsEachServerInTurn() {
    for (SimulatedServer server : load.cluster.getServers()) {
      server.startShutdown();
      scheduler.runFor(SECOND);
      assertThat(load.countLeaders(server)).isZero();
      server.startOutage(false);
      scheduler.runFor(3 * SECOND);
      server.endOutage();
      load.awaitRedundancy();
    }
    scheduler.runFor(10 * SECOND);
  }

  @Test
  void shrinksAndGrows() {
    int nodeId = busyServer.getOptions().nodeId();
    load.cluster.setNodeState(busyServer, NodeState.DRAINING);
    load.cluster.waitForStatus(
        "the server has no replica", status -> status.nodes().get(nodeId).replicas().isEmpty());
    load.cluster.setNodeState(busyServer, NodeState.ACTIVE);
    load.cluster.waitForStatus(
        "the server has its share",
        status -> status.isHealthy() && status.nodes().get(nodeId).replicas().size() == 12);
  }

  /** Takes 5% to 15% of the CPU for seconds at a time, and now and then 60% for 400 ms. */
  private void stealCpu(SimulatedProcess process) {
    boolean isBurst = scheduler.drawBoolean(0.2);
    process.setCpuShare(isBurst ? 0.4 : 0.9);
    scheduler.schedule(
        400 * MILLISECOND, () -> process.setCpuShare(scheduler.getRandom().nextDouble(0.85, 0.95)));
    scheduler.schedule(
        scheduler.getRandom().nextLong(2 * SECOND, 4 * SECOND), () -> stealCpu(process));
  }

  /** Lets {@code process} run for 20 ms of every 100 ms. */
  private void throttle(SimulatedProcess process) {
    process.pause();
    scheduler.schedule(80 * MILLISECOND, process::resume);
    scheduler.schedule(100 * MILLISECOND, () -> throttle(process));
  }
}
