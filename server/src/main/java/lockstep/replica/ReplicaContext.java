package lockstep.replica;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import lockstep.cluster.Route;
import lockstep.cluster.TransferBudget;
import lockstep.memory.ResourcePressure;
import lockstep.metrics.ActivityCounters;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;

/** What the replicas of one event loop share. Unless noted, methods are called on that loop. */
public interface ReplicaContext {
  /** Blocking work. */
  interface IoTask<T> {
    T run() throws IOException;
  }

  /** Blocking work without a result. */
  interface IoAction {
    void run() throws IOException;
  }

  NodeServices getServices();

  /** Returns the time at which the current frame or task started. */
  long nanoTime();

  long nextRandom(long bound);

  /** Runs {@code task} on the loop. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} on the loop, after it has polled its connections again. */
  void executeAfterIo(Runnable task);

  /**
   * Runs {@code task} off the loop, then {@code onResult} on it. If {@code task} finds damage the
   * node restarts as suspect; any other {@link IOException} halts it.
   */
  default <T> void runInBackground(IoTask<T> task, Consumer<T> onResult) {
    runInBackground(getBackgroundExecutor(), task, onResult);
  }

  <T> void runInBackground(Executor executor, IoTask<T> task, Consumer<T> onResult);

  /** Returns the executor of {@link #runInBackground}, for work that needs no reply. */
  Executor getBackgroundExecutor();

  default void runInBackground(IoAction action, Runnable onDone) {
    runInBackground(
        () -> {
          action.run();
          return true;
        },
        (Boolean unused) -> onDone.run());
  }

  default void runInBackground(IoAction action) {
    runInBackground(action, () -> {});
  }

  /**
   * Appends {@code record} to the log and returns its position. {@code host} learns of the sync.
   */
  long save(ShardHost host, WalRecord record);

  /** Returns the size of the records of all loops that were not yet durable at the last tick. */
  long getUnsyncedBytes();

  /** Returns how long a commit on this loop typically takes. */
  long getCommitLatencyNanos();

  /** Calls {@link Leadership#flush} once the loop has handled the inputs that are waiting. */
  void scheduleFlush(Leadership leadership);

  /** Sends {@code message} to any node, this one included; it may be lost. */
  void sendToNode(int nodeId, ReplicaMessage message);

  void sendToClient(int shard, ClientEndpoint client, ServerMessage message);

  /** Announces {@code route} to all nodes and clients. */
  void publishRoute(Route route);

  boolean isShardReachable(int shard);

  /** Returns the shards that must not grow, each with the reason. */
  Map<Integer, ResourcePressure> getResourcePressures();

  /** Returns how long the current message or task has kept the loop. */
  long measureInputNanos();

  /** Runs {@code task} when it is the turn of such tasks among the loop's clients. */
  void executeSlowCall(Runnable task);

  /** Returns whether the node is so near its memory limit that caches should shrink. */
  boolean isHeapLow();

  /** Returns whether the state of {@code shard} must be dropped, or the heap would run out. */
  boolean mustUnload(int shard);

  /** Returns whether the log has grown so fast, for the remaining heap, that inputs must wait. */
  boolean isGrowthPaused(int shard);

  /** Returns whether {@code shard} has logged more than a shortage of disk allows. */
  boolean isLogThrottled(int shard);

  void countLoggedBytes(int shard, int bytes);

  /** Returns whether the disk has stopped syncing, with as many records waiting as it may have. */
  boolean isLogStalled();

  /** Returns whether the file system has room for {@code bytes} of a leader's entries. */
  boolean tryReserveEntryBytes(long bytes, boolean isCommitted);

  /** Returns whether it has room for {@code bytes} at {@code offset} of a fetched snapshot. */
  boolean tryReserveSnapshotBytes(long offset, long bytes);

  ActivityCounters getActivity();

  /** Returns the time that the loop has spent on {@code shard}, up to the last tick. */
  long getBusyNanos(int shard);

  TransferBudget getTransferBudget();

  /**
   * Charges {@code bytes} that were sent to {@code nodeId} to the node's transfer budget, and runs
   * {@code onAllowed} when more may follow.
   */
  void paceTransfer(int nodeId, long bytes, Runnable onAllowed);

  /** Restarts the node without its data, which is missing something that the node once had. */
  void reportSuspectDisk(String reason);
}
