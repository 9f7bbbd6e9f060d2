package lockstep.simulation.contention;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import lockstep.admin.AdminReply.ReplicaRole;
import lockstep.checker.SequencingChecker;
import lockstep.client.core.ClientCore;
import lockstep.client.core.RequestFailure;
import lockstep.client.core.ResultHandler;
import lockstep.node.NodeOptions;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.ShardOptions;
import lockstep.shard.ShardStatistics;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.environment.SimulationFailure;
import org.HdrHistogram.Histogram;

/**
 * Open-loop load on production servers and clients in virtual time. Computation takes no time, so
 * the latencies show what the protocol alone costs.
 */
final class ContentionRun {
  /** The size of the cluster and of its load. */
  record Size(int serverCount, int shardCount, int clientCount, int maxInFlightCount) {}

  /** The transactions that were submitted in one virtual second, with latencies in microseconds. */
  record Window(long submittedCount, Histogram latencies) {}

  private final Scheduler scheduler;
  private final SplittableRandom random;
  private final KeyPattern pattern;
  private final Size size;
  private final SimulatedCluster cluster;
  private final List<ClientCore> clients = new ArrayList<>();

  /** The counter values that each key has returned. Each must occur once. */
  private final Map<ObjectName, BitSet> valuesByKey = new HashMap<>();

  /** The transactions that wait until fewer than {@link Size#maxInFlightCount} are in flight. */
  private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();

  private final int initialTermCount;
  private int keyGeneration;
  private long submittedCount;
  private long completedCount;

  ContentionRun(long seed, KeyPattern pattern, long commitNanos, Size size, boolean isChecked) {
    this.size = size;
    this.pattern = pattern;
    scheduler = new Scheduler(seed, null);
    random = new SplittableRandom(seed);
    // A round trip averages two thirds of commitNanos, and waiting for the disk the rest.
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
            commitNanos * 6 / 10,
            4 << 20,
            commitNanos / 4,
            10 * MICROSECOND);
    SimulatedNetwork network =
        new SimulatedNetwork(scheduler, profile.maxNetworkLatency(), profile.socketBufferBytes());
    cluster =
        new SimulatedCluster(
            scheduler,
            network,
            profile,
            30 * SECOND,
            new SimulatedCluster.CustomMachines(
                new ShardStateMachineFactory(ShardOptions.DEFAULTS, new CounterEvaluator()),
                isChecked));
    cluster.createCluster();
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
    scheduler.runFor(500 * MILLISECOND);
    initialTermCount = cluster.getLeaderActivity().getTermCount();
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

  void replaceHotKeys() {
    keyGeneration++;
  }

  /** Submits transactions at Poisson times for one second. The latencies fill in later. */
  Window runSecond(int rate) {
    Histogram latencies = new Histogram(3);
    long firstCount = submittedCount;
    scheduleSubmission(rate, scheduler.getTime() + SECOND, latencies);
    scheduler.runFor(SECOND);
    return new Window(submittedCount - firstCount, latencies);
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

  long getPendingCount() {
    return submittedCount - completedCount;
  }

  /**
   * Waits up to {@code timeoutNanos} for the backlog; if it drains, checks that no write is lost.
   */
  void finishTransactions(long timeoutNanos) {
    if (scheduler.runUntil(() -> getPendingCount() == 0, timeoutNanos)) {
      valuesByKey.forEach(
          (key, values) -> {
            if (values.nextClearBit(1) < values.length()) {
              throw new SimulationFailure(key + " never returned " + values.nextClearBit(1));
            }
          });
    }
  }

  /** Checks the logs of a checked run. Only a change of leader excuses an abort here. */
  void checkLogs() {
    SequencingChecker checker =
        cluster.compareReplicas(
            cluster.waitForStatus(
                "all transactions have ended on all replicas",
                status ->
                    status.isHealthy()
                        && status.areReplicasCurrent()
                        && status.sumStatistic(ShardStatistics::pendingTransactionCount) == 0
                        && status.sumStatistic(ShardStatistics::outboxMessageCount) == 0));
    checker.checkCoordinators(cluster.getLeaderActivity()::isDelegated);
    if (cluster.getLeaderActivity().getTermCount() == initialTermCount) {
      checker.checkNoAborts();
    }
  }

  private void submitTransaction(Histogram latencies) {
    List<ObjectName> keys = pattern.drawKeys(random, submittedCount++, keyGeneration);
    Call call =
        new Call(
            null, CounterEvaluator.Increment.CODEC.encode(new CounterEvaluator.Increment(keys)));
    long startTime = scheduler.getTime();
    ResultHandler handler =
        new ResultHandler() {
          @Override
          public void handleResult(Result result) {
            completedCount++;
            startTransactions();
            latencies.recordValue((scheduler.getTime() - startTime) / MICROSECOND);
            recordValues(keys, (Result.Returned) result);
          }

          @Override
          public void handleFailure(RequestFailure failure) {
            scheduler.fail(new SimulationFailure("a transaction failed: " + failure));
          }
        };
    ClientCore client = clients.get(random.nextInt(clients.size()));
    Operation operation = new Operation.Transact(call, keys, List.of(), List.of());
    backlog.add(() -> client.submit(operation, null, ClientCore.NO_TIMEOUT, handler));
    startTransactions();
  }

  private void startTransactions() {
    while (!backlog.isEmpty() && getPendingCount() - backlog.size() < size.maxInFlightCount()) {
      backlog.remove().run();
    }
  }

  private void recordValues(List<ObjectName> keys, Result.Returned result) {
    List<Long> values = CounterEvaluator.Counts.CODEC.decode(result.value()).values();
    for (int index = 0; index < keys.size(); index++) {
      BitSet seenValues = valuesByKey.computeIfAbsent(keys.get(index), unused -> new BitSet());
      int value = Math.toIntExact(values.get(index));
      if (seenValues.get(value)) {
        scheduler.fail(new SimulationFailure(keys.get(index) + " returned " + value + " twice"));
      }
      seenValues.set(value);
    }
  }
}
