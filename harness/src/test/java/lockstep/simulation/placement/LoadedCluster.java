package lockstep.simulation.placement;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.client.core.ClientCore;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.environment.NodeOptions;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.TransactionInput;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.ObjectKind;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ShardRoute;
import lockstep.protocol.StoredObject;
import lockstep.shard.ShardOptions;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.wire.Codec;

/**
 * Five production servers under an open-loop load, in virtual time. A call costs CPU time, and
 * several times as much in a process that has run few, as in a JVM that is still compiling.
 */
final class LoadedCluster {
  static final int SHARD_COUNT = 20;
  static final int BUSY_SHARD = 3;

  private static final int CLIENT_COUNT = 4;
  private static final int KEYS_PER_SHARD = 200;
  private static final int VALUE_BYTES = 1000;
  private static final long CALL_INTERVAL = 2 * MILLISECOND;
  private static final long CALL_CPU_TIME = 3 * MILLISECOND;
  private static final double BUSY_SHARD_SHARE = 0.25;
  private static final double COLD_COST_FACTOR = 3;
  private static final double WARM_UP_CALL_COUNT = 300;
  private static final long INTERPRETED_CALL_CPU_TIME = 90 * MILLISECOND;
  private static final Codec<ObjectName> KEY_CODEC = Codec.of(ObjectName.class);

  final Scheduler scheduler;
  final SimulatedCluster cluster;
  private final List<ClientCore> clients = new ArrayList<>();
  private final List<List<ObjectName>> keysByShard = new ArrayList<>();
  private final Map<SimulatedProcess, Integer> callCounts = new HashMap<>();
  private final Map<Long, Long> startTimesById = new HashMap<>();
  private final Map<SimulatedProcess, Long> compilationEndTimes = new HashMap<>();
  private long compilationDuration;
  private long callCount;
  private long maxLatency;

  /** Returns once the servers are warm, and the leaders have had time to settle. */
  LoadedCluster(long seed) {
    scheduler = new Scheduler(seed, null);
    ClusterProfile profile =
        new ClusterProfile(
            /* nodeCount= */ 5,
            /* replicaCount= */ 3,
            SHARD_COUNT,
            /* maxLoopCount= */ 1,
            /* walSegmentBytes= */ 1 << 20,
            /* minWalBytes= */ 8 << 20,
            /* logCacheBytes= */ 64 << 10,
            NodeOptions.DEFAULT_MAX_DIRECT_CLIENTS,
            /* replacementDelay= */ Duration.ofHours(1),
            ShardOptions.DEFAULTS,
            /* maxNetworkLatency= */ MILLISECOND,
            /* socketBufferBytes= */ 256 << 10,
            /* maxSyncLatency= */ 2 * MILLISECOND,
            /* maxWakeUpDelay= */ 20 * MICROSECOND);
    SimulatedNetwork network =
        new SimulatedNetwork(scheduler, profile.maxNetworkLatency(), profile.socketBufferBytes());
    cluster =
        new SimulatedCluster(
            scheduler,
            network,
            profile,
            30 * SECOND,
            new SimulatedCluster.CustomMachines(
                new ShardStateMachineFactory(ShardOptions.DEFAULTS, new CostlyEvaluator()),
                /* isChecked= */ false));
    cluster.createCluster();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      keysByShard.add(findKeys(shard));
    }
    for (int index = 0; index < CLIENT_COUNT; index++) {
      String name = "client" + index;
      SimulatedProcess process = new SimulatedProcess(scheduler, name, 10 * MICROSECOND);
      ClientCore client =
          new ClientCore(
              process.createLoop(),
              network.attachProcess(network.addHost(name), process),
              cluster.getAddresses(),
              scheduler.getRandom().split());
      var unused = client.connect(ClientCore.NO_TIMEOUT);
      clients.add(client);
    }
    submitCall();
    scheduler.runFor(25 * SECOND);
    takeMaxLatency();
  }

  /** Returns the highest latency since the last call of this method, with unanswered calls. */
  long takeMaxLatency() {
    long latency = maxLatency;
    for (long startTime : startTimesById.values()) {
      latency = Math.max(latency, scheduler.getTime() - startTime);
    }
    maxLatency = 0;
    return latency;
  }

  /** From its first call, a new process cannot keep up with one shard for {@code duration}. */
  void setCompilationDuration(long duration) {
    compilationDuration = duration;
  }

  /** Returns the number of elections and hand-overs so far. */
  long countTerms() {
    return getRoutes().stream().mapToLong(ShardRoute::term).sum();
  }

  long countLeaders(SimulatedServer server) {
    Integer nodeId = server.getOptions().nodeId();
    return getRoutes().stream().filter(route -> nodeId.equals(route.leader())).count();
  }

  SimulatedServer getLeader(int shard) {
    return cluster.getServers().get(Objects.requireNonNull(getRoutes().get(shard).leader()));
  }

  void awaitRedundancy() {
    cluster.waitForStatus("every replica is a current voter", StatusRound::isHealthy);
  }

  private List<ShardRoute> getRoutes() {
    List<NodeStatus> nodes = cluster.waitForStatus("any status", status -> true).nodes();
    assertThat(nodes).isNotEmpty();
    return nodes.get(0).routes();
  }

  private static List<ObjectName> findKeys(int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ObjectName.of("key" + index))
        .filter(name -> name.getShard(SHARD_COUNT) == shard)
        .limit(KEYS_PER_SHARD)
        .toList();
  }

  private void submitCall() {
    ObjectName key =
        scheduler.drawElement(
            scheduler.drawBoolean(BUSY_SHARD_SHARE)
                ? keysByShard.get(BUSY_SHARD)
                : scheduler.drawElement(keysByShard));
    long id = callCount++;
    startTimesById.put(id, scheduler.getTime());
    scheduler
        .drawElement(clients)
        .submit(
            new Operation.Transact(
                new Call(null, KEY_CODEC.encode(key)), List.of(key), List.of(), List.of()),
            null,
            ClientCore.NO_TIMEOUT,
            new ResultHandler() {
              @Override
              public void handleResult(Result result) {
                assertThat(result).isInstanceOf(Result.Returned.class);
                maxLatency = Math.max(maxLatency, scheduler.getTime() - startTimesById.remove(id));
              }

              @Override
              public void handleFailure(RequestFailure failure) {
                scheduler.fail(new AssertionError(failure));
              }
            });
    scheduler.schedule(scheduler.getRandom().nextLong(2 * CALL_INTERVAL), this::submitCall);
  }

  /** Overwrites the key that a call names. */
  private final class CostlyEvaluator implements Evaluator {
    @Override
    public boolean isBundleLoaded(BundleId id) {
      return true;
    }

    @Override
    public void loadBundle(BundleId id, byte[] bundle, Runnable onLoaded) {
      onLoaded.run();
    }

    @Override
    public Evaluation evaluate(Call call, TransactionInput input) {
      for (SimulatedServer server : cluster.getServers()) {
        SimulatedProcess process = server.getProcess();
        if (process != null && process.isRunningTask()) {
          double coldness =
              StrictMath.exp(-callCounts.merge(process, 1, Integer::sum) / WARM_UP_CALL_COUNT);
          process.useCpu((long) (CALL_CPU_TIME * (1 + (COLD_COST_FACTOR - 1) * coldness)));
          compilationEndTimes.putIfAbsent(process, scheduler.getTime() + compilationDuration);
          if (scheduler.getTime() < compilationEndTimes.get(process)) {
            process.useCpu(INTERPRETED_CALL_CPU_TIME);
          }
        }
      }
      ObjectName key = KEY_CODEC.decode(call.payload());
      input.getObject(key);
      byte[] value = new byte[VALUE_BYTES];
      scheduler.getRandom().nextBytes(value);
      StoredObject object = new StoredObject(ObjectKind.REF, value, null, null);
      return new Evaluation.Completed(
          List.of(new Evaluation.Write(key, object)), List.of(), List.of(), new byte[0]);
    }
  }
}
