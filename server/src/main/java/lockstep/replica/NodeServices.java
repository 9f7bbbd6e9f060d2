package lockstep.replica;

import java.util.Map;
import java.util.concurrent.Executor;
import lockstep.cluster.RoutingTable;
import lockstep.memory.MemoryBudget;
import lockstep.peer.PeerDirectory;
import lockstep.peer.RestartProver;
import lockstep.raft.EntryId;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.SnapshotStore;
import lockstep.storage.UnchosenFiles;
import lockstep.storage.WriteAheadLog;
import lockstep.time.Timeouts;

/**
 * The thread-safe parts of a node that its replicas use.
 *
 * @param logCacheBytes memory per replica for committed entries that a follower still needs
 * @param largeLoadExecutor loads the states that need much memory, one at a time
 * @param quarantinedCommits by shard, the last committed entry in the quarantine that the node
 *     started with
 */
public record NodeServices(
    PeerDirectory directory,
    RestartProver prover,
    RoutingTable routes,
    WriteAheadLog wal,
    SnapshotStore snapshots,
    UnchosenFiles unchosenFiles,
    StateMachineFactory stateMachineFactory,
    Timeouts timeouts,
    int logCacheBytes,
    MemoryBudget memory,
    Executor largeLoadExecutor,
    Map<Integer, EntryId> quarantinedCommits) {}
