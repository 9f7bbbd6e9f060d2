package lockstep.node.core;

import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;
import lockstep.admin.NodeRelease;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.cluster.TransferBudget;
import lockstep.control.ControlPlane;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.exchange.InboundSession;
import lockstep.memory.EvictionTable;
import lockstep.memory.LoadScheduler;
import lockstep.network.NetworkLoop;
import lockstep.peer.ClusterClock;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlSession;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.peer.PeerHello.Boot;
import lockstep.peer.PeerPositions;
import lockstep.peer.RestartProver;
import lockstep.peer.ShardReachability;
import lockstep.raft.EntryId;
import lockstep.replica.ShardLoops;
import lockstep.replica.context.NodeServices;
import lockstep.replica.wal.RecoveredShard;
import lockstep.replica.wal.SeedSnapshot;
import lockstep.resource.DiskThresholds;
import lockstep.resource.WriteAdmission;
import lockstep.shard.routing.KeyTable;
import lockstep.storage.NodeStorage;
import lockstep.transport.Connection;
import lockstep.transport.MessageSender;

/** Wires the parts of a node that exist once it belongs to a cluster. */
public final class ClusterNode {
  private final NodeServices services;
  private final NetworkLoop networkLoop;
  private final ShardLoops shards;
  private final ControlPlane control;
  private final PeerPositions positions = new PeerPositions();
  private final Map<Integer, Integer> clientCountsByVersion = new ConcurrentSkipListMap<>();

  ClusterNode(
      NodeOptions options,
      NodeEnvironment environment,
      NodeStorage storage,
      RestartProver prover,
      NodeLifecycle lifecycle,
      ClusterDescriptor descriptor,
      Consumer<ClusterDescriptor> onDescriptor,
      Map<Integer, EntryId> quarantinedCommits) {
    Boot boot =
        new Boot(
            options.nodeId(),
            storage.getIncarnation(),
            storage.getBootCounter(),
            storage.getBootId());
    PeerDirectory directory =
        new PeerDirectory(options.clusterName(), options.versions().newest(), boot, descriptor);
    RoutingTable routes = new RoutingTable(descriptor);
    WriteAdmission admission =
        new WriteAdmission(
            DiskThresholds.fromReserve(options.limits().diskReserveBytes()),
            storage.getWal(),
            options.walSegmentBytes(),
            descriptor.shardCount(),
            environment.fileSystemFreeBytes().getAsLong());
    services =
        new NodeServices(
            options,
            environment,
            lifecycle,
            directory,
            prover,
            routes,
            new ShardReachability(directory, routes),
            route -> getControl().publishRoute(route),
            new KeyTable(report -> getControl().publishKeys(report)),
            storage.getWal(),
            storage.getSnapshots(),
            storage.getSegments(),
            storage.getUnchosenFiles(),
            admission,
            new EvictionTable(options.timeouts(), shard -> routes.getRoute(shard).term()),
            new ClusterClock(),
            new TransferBudget(environment.controlLoop().nanoTime()),
            TransferBudget.createForCatchUp(environment.controlLoop().nanoTime()),
            new LoadScheduler(
                environment.backgroundExecutor(),
                environment.coreCount(),
                options.limits().maxStateBytes()),
            quarantinedCommits);
    networkLoop =
        new NetworkLoop(services, positions, shard -> getShards().getOwner(shard).getIndex());
    shards = new ShardLoops(services, networkLoop.getExchange());
    control = new ControlPlane(shards, networkLoop, storage, services, onDescriptor);
  }

  public void start(List<RecoveredShard> recovered) {
    for (int shard = 0; shard < recovered.size(); shard++) {
      Route route = SeedSnapshot.findEpochRoute(shard, recovered.get(shard));
      if (route != null) {
        services.routes().update(route);
        networkLoop.handleRoute(shard);
      }
    }
    shards.start(recovered);
    services.environment().controlLoop().execute(control::handleTick);
    networkLoop.start();
  }

  public NodeServices getServices() {
    return services;
  }

  public ShardLoops getShards() {
    return shards;
  }

  public NetworkLoop getNetworkLoop() {
    return networkLoop;
  }

  public ControlPlane getControl() {
    return control;
  }

  /** Counts a client connection that opens (1) or closes (-1), by the client's newest version. */
  public void countClient(int version, int change) {
    clientCountsByVersion.merge(version, change, Integer::sum);
  }

  /** Thread-safe. */
  public List<NodeRelease.ClientCount> listClientCounts() {
    return clientCountsByVersion.entrySet().stream()
        .filter(entry -> entry.getValue() > 0)
        .map(entry -> new NodeRelease.ClientCount(entry.getKey(), entry.getValue()))
        .toList();
  }

  public InboundSession openControlSession(Connection connection, PeerHello hello) {
    MessageSender<ControlMessage> sender =
        new MessageSender<>(services.environment().controlLoop(), connection, ControlMessage.CODEC);
    return new ControlSession(sender, hello, positions, services.directory(), control);
  }
}
