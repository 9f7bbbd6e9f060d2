package lockstep.simulation.contention;

import static java.util.Objects.requireNonNull;
import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SplittableRandom;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.checker.SequencingChecker;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.environment.NodeOptions;
import lockstep.protocol.ObjectName;
import lockstep.shard.ShardOptions;
import lockstep.shard.ShardStatistics;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/**
 * Open-loop load on production servers and clients in virtual time. Unless inputs are charged CPU
 * time, computation takes none, and the latencies show what the protocol alone costs.
 */
final class ContentionRun {
  /** The size of the cluster and of its load. */
  record Size(
      int serverCount, int shardCount, int clientCount, int maxInFlightCount, int concurrency) {}

  /** The delays of the hardware, in nanoseconds. {@code inputCpu} is per message to a leader. */
  record Delays(long minHop, long maxHop, long maxSync, long inputCpu, long cycle) {
    /** A round trip averages two thirds of {@code commitNanos}, and a sync the rest. */
    static Delays createForCommit(long commitNanos, long inputCpu, long cycle) {
      long maxHop = commitNanos * 6 / 10;
      return new Delays(maxHop / 8, maxHop, commitNanos / 4, inputCpu, cycle);
    }

    /** Only the network takes time, so a latency counts sequential hops. */
    static Delays createForHop(long hopNanos, long inputCpu, long cycle) {
      return new Delays(hopNanos, hopNanos + 1, 20 * MICROSECOND, inputCpu, cycle);
    }
  }

  /** The tasks that were submitted in one virtual second, with latencies in microseconds. */
  record Window(
      long submittedCount,
      long pendingCount,
      Histogram latencies,
      Map<Cost, SortedMap<String, Long>> counts) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final TaskDriver driver;
  private final CostMeter meter;
  private final Size size;
  private final SimulatedCluster cluster;

  /** The transactions that wait until fewer than {@link Size#maxInFlightCount} are in flight. */
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();

  private final int initialTermCount;
  private @Nullable StatusRound placement;
  private @Nullable ShardOutage outage;
  private boolean isStalled;
  private long submittedCount;
  private long completedCount;

  ContentionRun(long seed, KeyPattern pattern, Delays delays, Size size, boolean isChecked) {
    this.size = size;
    scheduler = new Scheduler(seed, null);
    random = new SplittableRandom(seed);
    ClusterProfile profile =
        new ClusterProfile(
            size.serverCount(),
            3,
            size.shardCount(),
            1,
            8 << 20,
            32 << 20,
            16 << 20,
            NodeOptions.DEFAULT_MAX_DIRECT_CLIENTS,
            NodeOptions.DEFAULT_REPLACEMENT_DELAY,
            ShardOptions.DEFAULTS,
            delays.maxHop(),
            4 << 20,
            delays.maxSync(),
            10 * MICROSECOND);
    SimulatedNetwork network =
        new SimulatedNetwork(
            scheduler, delays.minHop(), delays.maxHop(), profile.socketBufferBytes());
    meter =
        new CostMeter(
            new ShardStateMachineFactory(ShardOptions.DEFAULTS, new CounterEvaluator()),
            () -> chargeCpuTime(delays.inputCpu()));
    cluster =
        new SimulatedCluster(
            scheduler,
            network,
            profile,
            30 * SECOND,
            new SimulatedCluster.CustomMachines(meter, isChecked));
    List<ClientCore> clients = new ArrayList<>();
    cluster.createCluster();
    cluster.getServers().forEach(server -> server.setCycleNanos(delays.cycle()));
    for (int index = 0; index < size.clientCount(); index++) {
      String name = "client" + index;
      SimulatedProcess process = new SimulatedProcess(scheduler, name, 10 * MICROSECOND);
      ClientCore client =
          new ClientCore(
              process.createLoop(),
              network.attachProcess(network.addHost(name), process),
              cluster.getAddresses(),
              random.split());
      var unused = client.connect(ClientCore.NO_TIMEOUT);
      clients.add(client);
    }
    driver = new TaskDriver(scheduler, random, pattern, clients, size.concurrency());
    driver.createChannels();
    scheduler.runFor(500 * MILLISECOND);
    initialTermCount = cluster.getLeaderActivity().getTermCount();
  }

  private void chargeCpuTime(long nanos) {
    if (nanos > 0) {
      for (SimulatedServer server : cluster.getServers()) {
        SimulatedProcess process = server.getProcess();
        if (process != null && process.isRunningTask()) {
          process.useCpu(nanos);
        }
      }
    }
  }

  /** Cuts the power of the server that leads the channel's shard, for the rest of the run. */
  void stopServer() {
    int shard = ObjectName.of(KeyPattern.CHANNEL_TAG).getShard(size.shardCount());
    cluster.requestStatus(
        status ->
            status.nodes().stream()
                .filter(
                    node ->
                        node.replicas().stream()
                            .anyMatch(
                                replica ->
                                    replica.shard() == shard
                                        && replica.role() == ReplicaRole.LEADER))
                .forEach(node -> cluster.getServers().get(node.nodeId()).startOutage(true)));
  }

  /** Prepares {@link #removeMajority}, which must not wait for a status while the load pauses. */
  void readPlacement() {
    placement = cluster.waitForStatus("the cluster is healthy", StatusRound::isHealthy);
  }

  /** Kills two servers of {@code shard}, until {@link #finishTransactions}. */
  ShardOutage removeMajority(int shard) {
    ShardOutage started =
        new ShardOutage(
            requireNonNull(placement),
            shard,
            Set.of(TaskDriver.TASK_CHANNEL, TaskDriver.COUNTER),
            meter.poolsByKey);
    started.nodeIds.forEach(node -> cluster.getServer(node).startOutage(/* isPowerLoss= */ false));
    outage = started;
    return started;
  }

  /** Returns the number of pools that own a key. */
  long countUsedPools() {
    return meter.poolsByKey.values().stream().distinct().count();
  }

  void replaceHotKeys() {
    driver.replaceHotKeys();
  }

  /**
   * Submits tasks at Poisson times for one second. The latencies fill in later. If {@code
   * isStalled}, the load generator holds all of them until the next second.
   */
  Window runSecond(int rate, boolean isStalled) {
    this.isStalled = isStalled;
    var unused = meter.takeCounts();
    startTransactions();
    Histogram latencies = new Histogram(3);
    long firstCount = submittedCount;
    scheduleSubmission(rate, scheduler.getTime() + SECOND, latencies);
    scheduler.runFor(SECOND);
    return new Window(
        submittedCount - firstCount, getPendingCount(), latencies, meter.takeCounts());
  }

  private void scheduleSubmission(int rate, long endTime, Histogram latencies) {
    long delay = (long) (-StrictMath.log(1 - random.nextDouble()) * SECOND / rate);
    if (scheduler.getTime() + delay < endTime) {
      scheduler.schedule(
          delay,
          () -> {
            submitTransaction(latencies);
            scheduleSubmission(rate, endTime, latencies);
          });
    }
  }

  private long getPendingCount() {
    return submittedCount - completedCount;
  }

  /**
   * Waits up to {@code timeoutNanos} for the backlog; if it drains, checks that no write is lost.
   */
  void finishTransactions(long timeoutNanos) {
    isStalled = false;
    if (outage != null) {
      outage.nodeIds.forEach(node -> cluster.getServer(node).endOutage());
    }
    startTransactions();
    if (scheduler.runUntil(() -> getPendingCount() == 0, timeoutNanos)) {
      driver.checkValues();
    }
  }

  /** Checks the logs of a checked run. A change of leader excuses any abort. */
  void checkLogs() {
    if (getPendingCount() > 0) {
      throw new ViolationException("progress", getPendingCount() + " transactions have not ended");
    }
    SequencingChecker checker =
        cluster.compareReplicas(
            cluster.waitForStatus(
                "all transactions have ended on all replicas",
                status ->
                    status.isHealthy()
                        && status.areReplicasCurrent()
                        && status.sumStatistic(ShardStatistics::pendingTransactionCount) == 0
                        && status.sumStatistic(ShardStatistics::outboxMessageCount) == 0));
    checker.checkCoordinators();
    if (cluster.getLeaderActivity().getTermCount() == initialTermCount) {
      checker.checkNoAborts(
          cluster.getLeaderActivity()::hasMetMovedKey,
          cluster.getLeaderActivity().getRerouteCount());
    }
  }

  private void submitTransaction(Histogram latencies) {
    long startTime = scheduler.getTime();
    submittedCount++;
    TaskDriver.Task task = driver.drawTask();
    ShardOutage tally = outage != null && outage.recordSubmission(task.keys()) ? outage : null;
    backlog.add(
        () ->
            driver.startTask(
                task,
                () -> {
                  if (tally != null) {
                    tally.recordIndependentLatency(scheduler.getTime() - startTime);
                  }
                  completedCount++;
                  startTransactions();
                  latencies.recordValue((scheduler.getTime() - startTime) / MICROSECOND);
                }));
    startTransactions();
  }

  private void startTransactions() {
    while (!isStalled
        && !backlog.isEmpty()
        && getPendingCount() - backlog.size() < size.maxInFlightCount()) {
      backlog.remove().run();
    }
  }
}
