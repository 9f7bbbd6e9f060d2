package lockstep.node;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import lockstep.cluster.ClusterDescriptor;
import lockstep.cluster.Placement;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.memory.SerialExecutor;
import lockstep.peer.ControlMessage;
import lockstep.peer.ControlSession;
import lockstep.peer.PeerDirectory;
import lockstep.peer.PeerHello;
import lockstep.peer.PeerHello.Boot;
import lockstep.peer.PeerPositions;
import lockstep.peer.RestartProver;
import lockstep.raft.EntryId;
import lockstep.replica.NodeServices;
import lockstep.replica.RecoveredShard;
import lockstep.replica.SeedSnapshot;
import lockstep.replica.ShardHost;
import lockstep.storage.NodeStorage;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.transport.MessageSender;
import lockstep.wire.MalformedDataException;

/** The parts of a node that exist once it belongs to a cluster. */
final class ClusterNode implements ShardLoops {
  private final EventLoop controlLoop;
  private final NodeLifecycle lifecycle;
  private final NodeServices services;
  private final NetworkLoop networkLoop;
  private final ControlPlane control;
  private final PeerPositions positions = new PeerPositions();
  private final List<ShardLoop> loops = new ArrayList<>();
  private final List<ShardHost> hosts = new ArrayList<>();
  private final ShardLoop[] owners;

  ClusterNode(
      NodeOptions options,
      NodeEnvironment environment,
      NodeStorage storage,
      RestartProver prover,
      NodeLifecycle lifecycle,
      ClusterDescriptor descriptor,
      Map<Integer, EntryId> quarantinedCommits) {
    this.controlLoop = environment.controlLoop();
    this.lifecycle = lifecycle;

    Boot boot =
        new Boot(
            options.nodeId(),
            storage.getIncarnation(),
            storage.getBootCounter(),
            storage.getBootId());
    services =
        new NodeServices(
            new PeerDirectory(options.clusterName(), boot, descriptor),
            prover,
            new RoutingTable(descriptor),
            storage.getWal(),
            storage.getSnapshots(),
            storage.getUnchosenFiles(),
            environment.stateMachineFactory(),
            options.timeouts(),
            options.logCacheBytes(),
            environment.memory(),
            new SerialExecutor(environment.backgroundExecutor()),
            quarantinedCommits);

    networkLoop =
        new NetworkLoop(
            options,
            environment,
            services,
            lifecycle,
            positions,
            shard -> getOwner(shard).getIndex(),
            shard -> getControl().isShardReachable(shard));
    owners = new ShardLoop[descriptor.shardCount()];
    control = new ControlPlane(options, environment, this, storage, services);
    for (int index = 0; index < environment.shardLoops().size(); index++) {
      loops.add(new ShardLoop(index, environment, this, services));
    }
    for (int shard = 0; shard < descriptor.shardCount(); shard++) {
      owners[shard] =
          loops.get(Placement.getLoopIndex(descriptor, shard, environment.shardLoops().size()));
      hosts.add(new ShardHost(shard, owners[shard]));
      owners[shard].getHosts().add(hosts.get(shard));
    }
  }

  /** Queues the start of every loop's shards, ahead of any other task for them. */
  void start(List<RecoveredShard> recovered) {
    for (int shard = 0; shard < recovered.size(); shard++) {
      Route route = SeedSnapshot.findEpochRoute(shard, recovered.get(shard));
      if (route != null) {
        services.routes().update(route);
        networkLoop.handleRoute(shard);
      }
    }
    executeOnAll(
        loop -> {
          loop.getHosts().forEach(host -> host.start(recovered.get(host.getShard())));
          loop.handleTick();
        });
    controlLoop.execute(control::handleTick);
    networkLoop.start();
  }

  NodeLifecycle getLifecycle() {
    return lifecycle;
  }

  NodeServices getServices() {
    return services;
  }

  NetworkLoop getNetworkLoop() {
    return networkLoop;
  }

  ControlPlane getControl() {
    return control;
  }

  @Override
  public List<ShardLoop> getLoops() {
    return loops;
  }

  @Override
  public List<ShardHost> getHosts() {
    return hosts;
  }

  @Override
  public ShardLoop getOwner(int shard) {
    if (shard < 0 || shard >= owners.length) {
      throw new MalformedDataException("shard " + shard + " is not in 0.." + (owners.length - 1));
    }
    return owners[shard];
  }

  InboundSession openControlSession(Connection connection, PeerHello hello) {
    MessageSender<ControlMessage> sender =
        new MessageSender<>(controlLoop, connection, ControlMessage.CODEC);
    ControlSession session =
        new ControlSession(sender, hello.boot(), positions, services.directory(), control);
    return session::handleFrame;
  }
}
