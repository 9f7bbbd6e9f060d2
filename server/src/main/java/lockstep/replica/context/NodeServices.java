package lockstep.replica.context;

import java.util.Map;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.cluster.TransferBudget;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.memory.EvictionTable;
import lockstep.memory.LoadScheduler;
import lockstep.memory.MemoryBudget;
import lockstep.peer.ClusterClock;
import lockstep.peer.PeerDirectory;
import lockstep.peer.RestartProver;
import lockstep.peer.ShardReachability;
import lockstep.raft.EntryId;
import lockstep.resource.WriteAdmission;
import lockstep.shard.StateMachineFactory;
import lockstep.shard.routing.KeyTable;
import lockstep.storage.SegmentStore;
import lockstep.storage.SnapshotStore;
import lockstep.storage.UnchosenFiles;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;

/**
 * The thread-safe parts of a node that all its loops use.
 *
 * @param routePublisher announces the route of a shard that this node leads or has led
 * @param quarantinedCommits by shard, the last committed entry in the quarantine that the node
 *     started with
 */
public record NodeServices(
    NodeOptions options,
    NodeEnvironment environment,
    NodeLifecycle lifecycle,
    PeerDirectory directory,
    RestartProver prover,
    RoutingTable routes,
    ShardReachability reachability,
    Consumer<Route> routePublisher,
    KeyTable keyTable,
    WriteAheadLog wal,
    SnapshotStore snapshots,
    SegmentStore segments,
    UnchosenFiles unchosenFiles,
    WriteAdmission admission,
    EvictionTable evictions,
    ClusterClock clock,
    TransferBudget transferBudget,
    TransferBudget catchUpBudget,
    LoadScheduler loads,
    Map<Integer, EntryId> quarantinedCommits) {

  public Timeouts timeouts() {
    return options.timeouts();
  }

  /** Runs {@code action} on the background pool, through {@link NodeLifecycle#execute}. */
  public void runInBackground(NodeLifecycle.IoAction action) {
    lifecycle.execute(environment.backgroundExecutor(), action);
  }

  public MemoryBudget memory() {
    return environment.memory();
  }

  public StateMachineFactory stateMachineFactory() {
    return environment.stateMachineFactory();
  }
}
