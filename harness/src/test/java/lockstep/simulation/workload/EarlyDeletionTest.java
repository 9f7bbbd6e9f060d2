package lockstep.simulation.workload;

import static java.util.Objects.requireNonNull;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import lockstep.cluster.ClusterDescriptor;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicRequest;
import lockstep.protocol.TopicSettings;
import lockstep.shard.ShardOptions;
import lockstep.shard.topic.TopicLayout;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.eviction.TopicClient;
import lockstep.wire.FormatVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Values stay for their retention unless a disk needs their space, also before `finalize`. */
class EarlyDeletionTest {
  private static final int SHARD_COUNT = 4;
  private static final long DAY_MILLIS = TopicSettings.DEFAULT_RETENTION_MILLIS;

  /** A value takes one block of 8 KiB. */
  private static final int VALUE_BYTES = 8100;

  /** The budget is 4 MiB. */
  private static final int BUDGET_VALUE_COUNT = 512;

  private static final long BUDGET_BYTES = 8192L * BUDGET_VALUE_COUNT;

  private final ScriptedNodes nodes =
      new ScriptedNodes(
          3,
          3,
          SHARD_COUNT,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          new ShardOptions(
              ShardOptions.DEFAULTS.timeouts(),
              ShardOptions.DEFAULTS.maxBatchSize(),
              new TopicLayout(4096, 4096, 32 << 10, 1 << 20)));
  private final TopicClient client = nodes.connectTopicClient();

  private void startServers(Consumer<SimulatedServer> configure) {
    nodes.cluster.getServers().forEach(configure);
    nodes.cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
  }

  private void startWithMaxTopicSize() {
    startServers(server -> server.setMaxTopicBytes(BUDGET_BYTES));
  }

  private void startWithSmallDisks(long stateBytes) {
    startServers(
        server ->
            server.setDiskCapacity(
                server.getOptions().limits().diskReserveBytes()
                    + 2 * ScriptedNodes.MIN_WAL_BYTES
                    + stateBytes
                    + BUDGET_BYTES * 5 / 4));
  }

  private static int countValuesOf(int budgetPercent) {
    return BUDGET_VALUE_COUNT * budgetPercent / 100;
  }

  private TopicName createTopic(String name, int valueCount) {
    TopicName topic = client.createTopic(name, SHARD_COUNT, DAY_MILLIS);
    putValues(topic, valueCount);
    return topic;
  }

  private void putValues(TopicName topic, int count) {
    for (int index = 0; index < count; index++) {
      assertThat(client.putValue(topic, VALUE_BYTES)).as("put %d is accepted", index).isTrue();
      nodes.scheduler.runFor(20 * MILLISECOND);
    }
  }

  private int countValues(TopicName topic) {
    nodes.scheduler.runFor(5 * SECOND);
    return client.countValues(topic, TopicRequest.EARLIEST);
  }

  private SimulatedProcess getLeaderProcess() {
    return requireNonNull(nodes.getLeader(0).getProcess());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyTheOldestValuesGoAndOnlyTheExcess(boolean hasSmallDisks) {
    if (hasSmallDisks) {
      startWithSmallDisks(0);
    } else {
      startWithMaxTopicSize();
    }
    TopicName bulk = createTopic("bulk", countValuesOf(70));
    TopicName audit = createTopic("audit", 8);
    putValues(bulk, countValuesOf(50));

    assertThat(countValues(audit)).isEqualTo(8);
    long budgetBytes =
        requireNonNull(nodes.getStatus(nodes.getLeader(0)).health()).topics().budgetBytes();
    assertThat(100.0 * 8192 * (8 + countValues(bulk)) / budgetBytes).isBetween(80.0, 85.0);
  }

  /** A server of the previous release reports neither its budget nor the values of its shards. */
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void evictionContinuesDuringARollingUpgrade(int smallestNodeId) {
    startWithMaxTopicSize();
    for (SimulatedServer server : nodes.cluster.getServers()) {
      int nodeId = server.getOptions().nodeId();
      server.startOutage(/* isPowerLoss= */ false);
      server.setMaxTopicBytes(nodeId == smallestNodeId ? BUDGET_BYTES : 4 * BUDGET_BYTES);
      server.setNewestVersion(
          nodeId == 2 ? FormatVersion.SUPPORTED.oldest() : FormatVersion.SUPPORTED.newest());
      server.endOutage();
    }
    nodes.scheduler.runFor(60 * SECOND);
    TopicName topic = createTopic("events", countValuesOf(200));

    assertThat(countValues(topic)).isBetween(countValuesOf(75), countValuesOf(85));
  }

  @Test
  void restartThatLoadsItsReplicasSlowlyDeletesNothing() {
    startWithSmallDisks(0);
    TopicName topic = createTopic("events", countValuesOf(75));
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      nodes.writeIncrements(shard, 100);
    }
    for (int index = 0; index < 12; index++) {
      SimulatedServer server = nodes.cluster.getServers().get(index % 3);
      server.startCleanOutage();
      server.getDisk().setExtraDelay(40 * MILLISECOND);
      server.endOutage();
      nodes.scheduler.runFor(3 * SECOND);
      server.getDisk().setExtraDelay(0);
      nodes.awaitHealthy();
    }

    assertThat(countValues(topic)).isEqualTo(countValuesOf(75));
  }

  @Test
  void outdatedUsageOfAReturningServerDeletesNothing() {
    startWithMaxTopicSize();
    TopicName older = createTopic("older", countValuesOf(10));
    TopicName backlog = createTopic("backlog", countValuesOf(70));
    SimulatedServer returning = nodes.cluster.getServers().get(2);
    returning.startOutage(/* isPowerLoss= */ false);
    client.deleteTopic(backlog);
    TopicName newer = createTopic("newer", countValuesOf(45));
    // It is above its limit until it has caught up.
    returning.setMaxTopicBytes(BUDGET_BYTES * 4 / 5);
    returning.endOutage();
    nodes.awaitHealthy();

    assertThat(countValues(older)).isEqualTo(countValuesOf(10));
    assertThat(countValues(newer)).isEqualTo(countValuesOf(45));
  }

  @Test
  void quarantineGivesWayToTopics() {
    startWithSmallDisks(0);
    TopicName topic = createTopic("events", countValuesOf(70));
    SimulatedServer server = nodes.cluster.getServers().get(2);
    server.startOutage(/* isPowerLoss= */ false);
    server.recordDamage();
    server.getDisk().restoreImage(server.getDisk().captureImage(), /* isInPlace= */ false);
    server.endOutage();
    nodes.scheduler.runFor(20 * SECOND);
    nodes.awaitHealthy();

    assertThat(countValues(topic)).isEqualTo(countValuesOf(70));
  }

  @Test
  void longWriteAheadLogGivesWayToTopics() {
    int valueBytes = 300_000;
    startWithSmallDisks((SHARD_COUNT + 2L) * valueBytes);
    TopicName topic = createTopic("events", countValuesOf(78));
    ScriptedNodes.Client writer = nodes.connectClient();
    SimulatedServer lagging = nodes.cluster.getServers().get(2);
    lagging.getDisk().setExtraDelay(150 * MILLISECOND);
    for (int index = 0; index < 100; index++) {
      nodes.awaitResult(writer.increment(index % SHARD_COUNT, valueBytes));
      nodes.scheduler.runFor(100 * MILLISECOND);
    }
    lagging.getDisk().setExtraDelay(0);

    assertThat(countValues(topic)).isEqualTo(countValuesOf(78));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addedServerGetsOnlyTheReplicasThatItsBudgetTakes(boolean isRepair) {
    startServers(server -> {});
    TopicName topic = createTopic("events", countValuesOf(100));
    SimulatedServer added = nodes.cluster.addServer();
    added.setMaxTopicBytes(BUDGET_BYTES / 2);
    added.endOutage();
    nodes.cluster.setNodeState(added, ClusterDescriptor.NodeState.ACTIVE);
    if (isRepair) {
      nodes.cluster.setNodeState(
          nodes.cluster.getServers().get(2), ClusterDescriptor.NodeState.DRAINING);
    }
    nodes.scheduler.runFor(60 * SECOND);

    assertThat(countValues(topic)).isEqualTo(countValuesOf(100));
    assertThat(nodes.getStatus(added).replicas()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void clockThatIsAheadDeletesNothing(boolean isOtherServerDown) {
    startServers(server -> {});
    TopicName topic = createTopic("events", 40);
    if (isOtherServerDown) {
      nodes.getPeers(nodes.getLeader(0)).get(0).startOutage(/* isPowerLoss= */ false);
      nodes.scheduler.runFor(5 * SECOND);
    }
    getLeaderProcess().setWallClockOffset(2 * DAY_MILLIS);

    assertThat(countValues(topic)).isEqualTo(40);
  }

  @Test
  void clockThatWasAheadBreaksNoLaterSeekOrExpiry() {
    startServers(server -> {});
    TopicName events = client.createTopic("events", SHARD_COUNT, DAY_MILLIS);
    TopicName samples = client.createTopic("samples", SHARD_COUNT, 2000);
    SimulatedProcess process = getLeaderProcess();
    process.setWallClockOffset(365 * DAY_MILLIS);
    putValues(events, 20);
    putValues(samples, 20);
    process.setWallClockOffset(0);
    nodes.scheduler.runFor(SECOND);
    long startMillis = nodes.scheduler.getWallClockMillis();
    putValues(events, 10);

    assertThat(client.countValues(events, startMillis)).isEqualTo(10);
    assertThat(countValues(samples)).isZero();
  }

  @ParameterizedTest
  @ValueSource(longs = {300, 60_000, 2 * 86_400_000})
  void clockThatIsBehindHidesAndDeletesNothing(long lagMillis) {
    startServers(server -> {});
    TopicName topic = client.createTopic("events", SHARD_COUNT, DAY_MILLIS);
    SimulatedProcess process = getLeaderProcess();
    process.setWallClockOffset(-lagMillis);
    long startMillis = nodes.scheduler.getWallClockMillis();
    putValues(topic, 40);
    process.setWallClockOffset(0);
    nodes.scheduler.runFor(SECOND);

    assertThat(client.countValues(topic, startMillis)).isEqualTo(40);
  }
}
