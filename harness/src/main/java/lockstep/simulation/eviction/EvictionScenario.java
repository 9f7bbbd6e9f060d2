package lockstep.simulation.eviction;

import static java.util.Objects.requireNonNull;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import lockstep.checker.EvictionChecker;
import lockstep.cluster.TopicSpace;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicSettings;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.wire.FormatVersion;

/**
 * Keeps the topics of a cluster at their disk budget, and deletes some of them, while one server at
 * a time is stopped, is paused or has a wrong wall clock. {@link EvictionChecker} judges the logs.
 */
public final class EvictionScenario {
  private static final long BUDGET_BYTES = 192 << 10;

  /** Above what a put adds, which a deposed leader may count although it never commits. */
  private static final long UNCOMMITTED_BYTES = 4 << 10;

  /** An offer ages at its leader's node, and then at the receiver. */
  private static final int MAX_OFFER_AGE_TIMEOUT_COUNT = 6;

  private static final int ROUND_COUNT = 5;
  private static final int PUTS_PER_ROUND = 150;

  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final TopicClient client;
  private final List<TopicName> topics = new ArrayList<>();
  private int topicCount;

  private EvictionScenario(
      Scheduler scheduler, SimulatedNetwork network, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new TopicClient(scheduler, network, cluster);
  }

  /** Runs on {@code cluster}, whose servers have not started. */
  public static void runScenario(
      Scheduler scheduler, SimulatedNetwork network, SimulatedCluster cluster) {
    cluster.getServers().forEach(server -> server.setMaxTopicBytes(BUDGET_BYTES));
    cluster.createCluster();
    cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
    new EvictionScenario(scheduler, network, cluster).runRounds();
  }

  private void runRounds() {
    long failureNanos = cluster.getProfile().shardOptions().timeouts().getFailureNanos();
    for (int count = 0; count < 3; count++) {
      addTopic();
    }
    putValues();
    for (int round = 0; round < ROUND_COUNT; round++) {
      Runnable endFault = startFault(scheduler.drawElement(cluster.getServers()));
      if (scheduler.drawBoolean(0.3)) {
        client.deleteTopic(topics.remove(0));
        addTopic();
      }
      putValues();
      endFault.run();
      cluster.waitForStatus("the fault has ended", StatusRound::isHealthy);
      // Until the next ping, the peers still count a corrected clock as wrong.
      scheduler.runFor(failureNanos);
    }
    long evictionBytes = TopicSpace.computeEvictionBytes(BUDGET_BYTES);
    cluster.waitForStatus(
        "the excess over the budget has been evicted",
        status ->
            status.isHealthy()
                && status.nodes().stream()
                    .map(node -> node.health())
                    .allMatch(
                        health ->
                            health != null && health.topics().retainedBytes() <= evictionBytes));
    StatusRound status =
        cluster.waitForStatus(
            "all replicas are current",
            round ->
                round.isHealthy()
                    && round.areReplicasCurrent()
                    && cluster.areReplicasStillCurrent(round));
    EvictionChecker.checkLogs(
        cluster.findTimedLogs(status),
        evictionBytes - UNCOMMITTED_BYTES,
        MAX_OFFER_AGE_TIMEOUT_COUNT * failureNanos);
  }

  private void addTopic() {
    topics.add(
        client.createTopic(
            "history" + topicCount++,
            scheduler.getRandom().nextInt(1, 5),
            TopicSettings.DEFAULT_RETENTION_MILLIS));
  }

  /** The first topic gets most values, and the last one few. */
  private void putValues() {
    SplittableRandom random = scheduler.getRandom();
    for (int count = 0; count < PUTS_PER_ROUND; count++) {
      TopicName topic = topics.get(random.nextInt(1 + random.nextInt(topics.size())));
      var unused = client.putValue(topic, random.nextInt(200, 1000));
      scheduler.runFor(cluster.getProfile().scaleDuration(random.nextLong(10 * MILLISECOND)));
    }
  }

  /** Returns what ends the fault. */
  private Runnable startFault(SimulatedServer server) {
    SimulatedProcess process = requireNonNull(server.getProcess());
    int kind = scheduler.getRandom().nextInt(3);
    scheduler.trace("fault: kind", kind, "of the eviction scenario on", server);
    if (kind == 0) {
      server.startOutage(/* isPowerLoss= */ scheduler.drawBoolean(0.5));
      return server::endOutage;
    } else if (kind == 1) {
      process.pause();
      return process::resume;
    }
    long offsetMillis = Duration.ofDays(scheduler.drawLogUniform(2, 400)).toMillis();
    process.setWallClockOffset(scheduler.drawBoolean(0.5) ? offsetMillis : -offsetMillis);
    return () -> process.setWallClockOffset(0);
  }
}
