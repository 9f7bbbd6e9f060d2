package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.AdminReply.ReplicaStatus;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.UpgradeAdmin;
import lockstep.client.core.ClientCore;
import lockstep.client.core.CutHandler;
import lockstep.client.core.ReadHandler;
import lockstep.client.core.TakeHandler;
import lockstep.client.core.TakerEpoch;
import lockstep.client.core.WatchHandler;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.environment.NodeOptions;
import lockstep.peer.DataConnections;
import lockstep.protocol.Call;
import lockstep.protocol.ChannelBuffer;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.protocol.TimeToLive;
import lockstep.recovery.ForcedRecovery;
import lockstep.shard.ShardOptions;
import lockstep.shard.machine.ShardStateMachineFactory;
import lockstep.simulation.cluster.ClusterProfile;
import lockstep.simulation.cluster.CommandProcess;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.environment.Host;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedNetwork;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.eviction.TopicClient;
import lockstep.transport.Address;
import lockstep.transport.ConnectionHandler;
import lockstep.wire.FormatVersion;

/** Whole production nodes in virtual time, with no random fault. */
final class ScriptedNodes {
  static final int WAL_SEGMENT_BYTES = 64 << 10;
  static final int MIN_WAL_BYTES = 256 << 10;
  private static final long TIMEOUT = 30 * SECOND;

  final Scheduler scheduler = new Scheduler(1, null);
  final SimulatedCluster cluster;
  private final SimulatedNetwork network =
      new SimulatedNetwork(scheduler, 200 * MICROSECOND, 256 << 10);
  private int clientCount;
  private long lastOperationId;

  ScriptedNodes(int nodeCount, int shardCount) {
    this(nodeCount, nodeCount, shardCount, Duration.ofHours(1));
  }

  ScriptedNodes(int nodeCount, int replicaCount, int shardCount, Duration replacementDelay) {
    this(
        nodeCount, replicaCount, shardCount, replacementDelay, SimulatedCluster.DEFAULT_HEAP_BYTES);
  }

  ScriptedNodes(
      int nodeCount, int replicaCount, int shardCount, Duration replacementDelay, long heapBytes) {
    this(nodeCount, replicaCount, shardCount, replacementDelay, heapBytes, ShardOptions.DEFAULTS);
  }

  ScriptedNodes(
      int nodeCount,
      int replicaCount,
      int shardCount,
      Duration replacementDelay,
      long heapBytes,
      ShardOptions shardOptions) {
    this(
        nodeCount,
        replicaCount,
        shardCount,
        replacementDelay,
        heapBytes,
        shardOptions,
        /* isChecked= */ true);
  }

  /** Only unchecked replicas allow a forced epoch, which changes their state without an entry. */
  ScriptedNodes(
      int nodeCount,
      int replicaCount,
      int shardCount,
      Duration replacementDelay,
      long heapBytes,
      ShardOptions shardOptions,
      boolean isChecked) {
    ClusterProfile profile =
        new ClusterProfile(
            nodeCount,
            replicaCount,
            shardCount,
            /* maxLoopCount= */ 1,
            WAL_SEGMENT_BYTES,
            MIN_WAL_BYTES,
            /* logCacheBytes= */ 16 << 10,
            NodeOptions.DEFAULT_MAX_DIRECT_CLIENTS,
            replacementDelay,
            shardOptions,
            /* maxNetworkLatency= */ 200 * MICROSECOND,
            /* socketBufferBytes= */ 256 << 10,
            /* maxSyncLatency= */ MILLISECOND,
            /* maxWakeUpDelay= */ 20 * MICROSECOND);
    SimulatedCluster.CustomMachines machines =
        isChecked
            ? null
            : new SimulatedCluster.CustomMachines(
                new ShardStateMachineFactory(
                    shardOptions, new ProgramEvaluator(scheduler, Runnable::run)),
                /* isChecked= */ false);
    cluster = new SimulatedCluster(scheduler, network, profile, TIMEOUT, machines, heapBytes);
    cluster.createCluster();
  }

  /** A client whose operations count the writes of one key per shard, and have no timeout. */
  final class Client {
    final Host host;
    private final ClientCore core;

    Client(Host host) {
      this.host = host;
      clientCount++;
      SimulatedProcess process = new SimulatedProcess(scheduler, host.toString(), 20 * MICROSECOND);
      core =
          new ClientCore(
              process.createLoop(),
              network.attachProcess(host, process),
              cluster.getAddresses(),
              new SplittableRandom(clientCount));
      var unused = core.connect(ClientCore.NO_TIMEOUT);
    }

    /** Returns the list to which a new watch adds each count that it reports as a change. */
    List<Long> watchCount(int shard) {
      List<Long> counts = new ArrayList<>();
      watchObject(
          getKeyName(shard),
          value -> counts.add(Program.Value.CODEC.decode(value).version().number()),
          () -> {
            throw new AssertionError("the key of shard " + shard + " is absent");
          });
      return counts;
    }

    private void watchObject(ObjectName name, Consumer<byte[]> onChange, Runnable onAbsent) {
      core.watch(
          name,
          ClientCore.NO_TIMEOUT,
          new WatchHandler() {
            @Override
            public void handleStart(long version, byte[] value) {}

            @Override
            public void handleChange(long version, byte[] oldValue, byte[] newValue) {
              onChange.accept(newValue);
            }

            @Override
            public void handleAbsent() {
              onAbsent.run();
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              throw new AssertionError(failure);
            }
          });
    }

    /** Returns the count after the increment. */
    CompletableFuture<Long> increment(int shard) {
      return increment(shard, 0);
    }

    CompletableFuture<Long> increment(int shard, int paddingBytes) {
      return increment(new Key(shard, getKeyName(shard), null), paddingBytes);
    }

    CompletableFuture<Long> increment(Key key, int paddingBytes) {
      return incrementKeys(List.of(key), paddingBytes);
    }

    /** Increments one key on each shard in one transaction, and returns the lowest count. */
    CompletableFuture<Long> incrementAllShards(String prefix) {
      return incrementKeys(
          IntStream.range(0, cluster.getProfile().shardCount())
              .mapToObj(shard -> new Key(shard, findName(prefix, shard), null))
              .toList(),
          0);
    }

    CompletableFuture<Long> incrementKeys(List<Key> keys, int paddingBytes) {
      Program program =
          new Program(
              ++lastOperationId,
              keys.stream()
                  .<Program.Step>map(key -> new Program.Write(key, Program.ValidatorChange.KEEP))
                  .toList(),
              paddingBytes);
      Call call = new Call(null, Program.CODEC.encode(program));
      CompletableFuture<Long> count = new CompletableFuture<>();
      core.submit(
          new Operation.Transact(call, keys.stream().map(Key::name).toList(), List.of(), List.of()),
          null,
          ClientCore.NO_TIMEOUT,
          new ResultHandler() {
            @Override
            public void handleResult(Result result) {
              Program.Output output =
                  Program.Output.CODEC.decode(((Result.Returned) result).value());
              count.complete(
                  output.accesses().stream()
                      .mapToLong(access -> access.version().number() + 1)
                      .min()
                      .orElseThrow());
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              count.completeExceptionally(new AssertionError(failure));
            }
          });
      return count;
    }

    /** Returns a future that completes when a watch reports the expiry of a new object. */
    CompletableFuture<Void> createExpiringObject(long ttlMillis) {
      ObjectName name = ObjectName.of("expiring");
      Program.Step step =
          new Program.SetTtl(name, new TimeToLive(ttlMillis), /* isCreation= */ true);
      Call call =
          new Call(null, Program.CODEC.encode(new Program(++lastOperationId, List.of(step), 0)));
      core.submit(
          new Operation.Transact(call, List.of(name), List.of(), List.of()),
          null,
          ClientCore.NO_TIMEOUT,
          ResultHandler.onCompletion(() -> {}));
      scheduler.runFor(50 * MILLISECOND);
      CompletableFuture<Void> expiry = new CompletableFuture<>();
      watchObject(name, value -> {}, () -> expiry.complete(null));
      return expiry;
    }

    /** Puts a value on a new channel of {@code shard}, and takes it without acknowledging it. */
    CompletableFuture<TakerEpoch> holdValue(int shard) {
      ObjectName channel = findName("channel" + ++lastOperationId + "/", shard);
      for (Operation operation :
          List.of(
              new Operation.CreateChannel(channel, new ChannelBuffer(ChannelBuffer.Kind.FIXED, 1)),
              new Operation.Put(channel, new byte[1]))) {
        core.submit(operation, null, ClientCore.NO_TIMEOUT, ResultHandler.onCompletion(() -> {}));
      }
      CompletableFuture<TakerEpoch> epoch = new CompletableFuture<>();
      core.take(
          channel,
          new TakeHandler() {
            @Override
            public void handleDelivery(DeliveredValue delivery, TakerEpoch takerEpoch) {
              epoch.complete(takerEpoch);
            }

            @Override
            public void handleDrained() {
              throw new AssertionError(channel + " is closed");
            }

            @Override
            public void handleEmpty() {
              throw new AssertionError("the take from " + channel + " was cancelled");
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              throw new AssertionError(failure);
            }
          });
      return epoch;
    }

    /** Returns the id of the snapshot's cut. */
    CompletableFuture<Long> openSnapshot() {
      CompletableFuture<Long> result = new CompletableFuture<>();
      core.openSnapshot(
          ++lastOperationId,
          /* ttlMillis= */ 60_000,
          ClientCore.NO_TIMEOUT,
          new CutHandler() {
            @Override
            public void handleCut(long cutId) {
              result.complete(cutId);
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              result.completeExceptionally(new AssertionError(failure));
            }
          });
      return result;
    }

    CompletableFuture<Long> readCount(int shard) {
      return readCount(getKeyName(shard), /* cutId= */ 0);
    }

    /** Reads from the snapshot of {@code cutId}, or the present count if that is 0. */
    CompletableFuture<Long> readCount(ObjectName name, long cutId) {
      CompletableFuture<Long> count = new CompletableFuture<>();
      core.read(
          name,
          cutId,
          ClientCore.NO_TIMEOUT,
          new ReadHandler() {
            @Override
            public void handleObject(StoredObject object) {
              count.complete(
                  object == null
                      ? 0
                      : Program.Value.CODEC.decode(object.value()).version().number());
            }

            @Override
            public void handleFailure(RequestFailure failure) {
              count.completeExceptionally(new AssertionError(failure));
            }
          });
      return count;
    }
  }

  TopicClient connectTopicClient() {
    return new TopicClient(scheduler, network, cluster);
  }

  Client connectClient() {
    return connectClient(network.addHost("client" + clientCount));
  }

  /** Connects a further client from {@code host}. */
  Client connectClient(Host host) {
    return new Client(host);
  }

  /** Connects a new host to {@code server} on a client's lane. */
  void openConnection(SimulatedServer server, ConnectionHandler handler) {
    openConnection(server, DataConnections.LANE, handler);
  }

  void openConnection(SimulatedServer server, int lane, ConnectionHandler handler) {
    Host host = network.addHost("client" + clientCount++);
    SimulatedProcess process = new SimulatedProcess(scheduler, host.toString(), 20 * MICROSECOND);
    Address address = cluster.getAddresses().get(server.getOptions().nodeId());
    network.attachProcess(host, process).connect(address, lane, process.createLoop(), handler);
  }

  ObjectName getKeyName(int shard) {
    return findName("key", shard);
  }

  ObjectName findName(String prefix, int shard) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> ObjectName.of(prefix + index))
        .filter(name -> name.getShard(cluster.getProfile().shardCount()) == shard)
        .findFirst()
        .orElseThrow();
  }

  long awaitResult(CompletableFuture<Long> result) {
    assertThat(scheduler.runUntil(result::isDone, TIMEOUT)).as("an answer").isTrue();
    return result.join();
  }

  /** Commits {@code count} increments. Each takes a WAL page of 4 KiB, and at least 10 ms. */
  void writeIncrements(int shard, int count) {
    Client writer = connectClient();
    for (int index = 0; index < count; index++) {
      awaitResult(writer.increment(shard));
      scheduler.runFor(10 * MILLISECOND);
    }
    // A connected client could prove to the shard that these writes are lost.
    separate(writer.host, cluster.getServers());
  }

  /** Runs for much longer than any timeout of elections and recovery. */
  void assertUnanswered(CompletableFuture<Long> result) {
    scheduler.runFor(10 * SECOND);
    assertThat(result).isNotDone();
  }

  /** Runs the production {@code force} once the servers have noticed their failed peers. */
  void runForce(Integer... historyNodeIds) throws IOException {
    scheduler.runFor(5 * SECOND);
    try (ClusterAdmin admin = startAdmin();
        ForcedRecovery recovery = ForcedRecovery.plan(admin, List.of(historyNodeIds))) {
      recovery.execute();
    }
  }

  /** Restarts the servers with the newest release, and raises the cluster to its version. */
  void upgradeCluster() throws IOException {
    cluster.restartWithRelease(FormatVersion.SUPPORTED.newest());
    try (ClusterAdmin admin = startAdmin()) {
      UpgradeAdmin.finalizeUpgrade(admin);
    }
    scheduler.runFor(SECOND);
  }

  ClusterAdmin startAdmin() {
    return startAdmin(10 * TIMEOUT);
  }

  ClusterAdmin startAdmin(long maxDuration) {
    List<Address> seeds =
        cluster.getServers().stream().map(server -> server.getOptions().listenAddress()).toList();
    return CommandProcess.startAdmin(scheduler, network, seeds, maxDuration);
  }

  StatusRound awaitHealthy() {
    return cluster.waitForStatus(
        "all replicas are current", status -> status.isHealthy() && status.areReplicasCurrent());
  }

  NodeStatus getStatus(SimulatedServer server) {
    return cluster.waitForStatus("any status", status -> true).nodes().stream()
        .filter(node -> node.nodeId() == server.getOptions().nodeId())
        .findFirst()
        .orElseThrow();
  }

  ReplicaStatus getReplicaStatus(SimulatedServer server, int shard) {
    return getStatus(server).replicas().stream()
        .filter(replica -> replica.shard() == shard)
        .findFirst()
        .orElseThrow();
  }

  SimulatedServer getLeader(int shard) {
    return cluster.getServers().stream()
        .filter(server -> server.isLeading(shard))
        .findFirst()
        .orElseThrow();
  }

  List<SimulatedServer> getPeers(SimulatedServer server) {
    return cluster.getServers().stream().filter(peer -> !peer.equals(server)).toList();
  }

  /** As {@link #separate}, but a firewall resets the open connections and refuses new ones. */
  Runnable rejectConnections(Host host, List<SimulatedServer> servers) {
    Runnable reconnect = separate(host, servers);
    host.setRejectsBlockedConnections(true);
    host.getSockets().forEach(socket -> socket.reset(/* isPeerNotified= */ false));
    return () -> {
      host.setRejectsBlockedConnections(false);
      reconnect.run();
    };
  }

  /** Drops the packets between {@code host} and {@code servers}, and returns what ends that. */
  Runnable separate(Host host, List<SimulatedServer> servers) {
    for (SimulatedServer server : servers) {
      network.blockPath(host, server.getHost());
      network.blockPath(server.getHost(), host);
    }
    return () -> {
      for (SimulatedServer server : servers) {
        network.unblockPath(host, server.getHost());
        network.unblockPath(server.getHost(), host);
      }
    };
  }
}
