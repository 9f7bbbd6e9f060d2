package lockstep.node;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import lockstep.memory.MemoryBudget;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.Disk;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;

/**
 * Every source of time, concurrency, randomness and I/O of a {@link Node}. A server passes threads,
 * sockets and files; the simulator passes seeded models of them.
 *
 * @param controlLoop runs failure detection and administration, and never a shipped function
 * @param shardLoops run the replicas, and the connections of peers and of the first clients
 * @param clientLoops run the connections of the other clients; may be empty
 * @param clientLoopThreshold the number of client connections from which new ones go to {@code
 *     clientLoops}
 * @param walExecutor one thread, which writes and syncs the WAL
 * @param backgroundExecutor runs the other blocking work, on any number of threads
 * @param freeDiskBytes a recent reading of the space that the data directory may still use; never
 *     blocks
 * @param random used on one thread at a time
 */
public record NodeEnvironment(
    EventLoop controlLoop,
    List<EventLoop> shardLoops,
    List<EventLoop> clientLoops,
    int clientLoopThreshold,
    Executor walExecutor,
    Executor backgroundExecutor,
    Network network,
    Disk disk,
    LongSupplier freeDiskBytes,
    MemoryBudget memory,
    RandomGenerator random,
    StateMachineFactory stateMachineFactory,
    Supervisor supervisor) {

  /** Returns the shard loops followed by the client loops. */
  List<EventLoop> getWorkerLoops() {
    return Stream.concat(shardLoops.stream(), clientLoops.stream()).toList();
  }

  /**
   * Owns the node's threads. Either call may come from any of them; the node then does nothing
   * more. A task that throws has violated an invariant, and must be treated like {@link #halt}.
   */
  public interface Supervisor {
    /** Stops all threads and connections, and starts a new node on the same disk. */
    void restart(String reason);

    /** Stops the process, because of a failed write or sync. */
    void halt(Throwable cause);
  }
}
