package lockstep.environment;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;
import lockstep.evaluation.StalledCalls;
import lockstep.memory.MemoryBudget;
import lockstep.shard.StateMachineFactory;
import lockstep.storage.Disk;
import lockstep.storage.MarkerStore;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;

/**
 * Every source of time, concurrency, randomness and I/O of a {@code Node}. A server passes threads,
 * sockets and files; the simulator passes seeded models of them.
 *
 * @param controlLoop runs failure detection and administration, and never a shipped function
 * @param networkLoop runs the connections of clients and peers, and never a shipped function
 * @param shardLoops run the replicas
 * @param coreCount how many of those loops can run at one time
 * @param walExecutor a serial executor, which writes and syncs the WAL
 * @param backgroundExecutor runs the other blocking work, on any number of threads
 * @param freeDiskBytes a recent reading of the space that the data directory may still use; never
 *     blocks
 * @param fileSystemFreeBytes the same without regard to the quota
 * @param random used on one thread at a time
 */
public record NodeEnvironment(
    EventLoop controlLoop,
    EventLoop networkLoop,
    List<EventLoop> shardLoops,
    int coreCount,
    Executor walExecutor,
    Executor backgroundExecutor,
    Network network,
    Disk disk,
    MarkerStore markers,
    LongSupplier freeDiskBytes,
    LongSupplier fileSystemFreeBytes,
    MemoryBudget memory,
    RandomGenerator random,
    StateMachineFactory stateMachineFactory,
    StalledCalls stalledCalls,
    Supervisor supervisor) {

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
