package lockstep.shard;

import java.util.Map;
import lockstep.memory.MemoryBudget;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ServerMessage;
import lockstep.shard.routing.KeyTable;

/**
 * What a {@link ShardLeader} may do to the outside world.
 *
 * <p>Outputs leave in the order of the calls. Each is held until every command applied up to the
 * end of the current input, or up to the next {@link #closeEntry}, has committed and a majority has
 * confirmed the leader since that input arrived. Outputs that are still held when the term ends are
 * dropped.
 */
public interface LeaderContext {
  /** Returns the time of the current input, for timeouts only. */
  long nanoTime();

  /** Returns the Raft term, which no other leader of this shard has. */
  long getTerm();

  /** Returns the version that every node is known to support for good. */
  int getClusterVersion();

  /** Returns the index that the open entry will have. */
  long getOpenEntryIndex();

  /** Proposes the open entry within the current input. No other input runs meanwhile. */
  void closeEntry();

  /** Returns the index of the last entry that was closed. */
  long getLastIndex();

  /** Returns the index of the last entry that is known to have committed. */
  long getCommitIndex();

  /** Returns the index of the last entry that all replicas are known to have synced. */
  long getFullyReplicatedIndex();

  /** Returns the receipt for the entry at {@code index}, which may be the open one. */
  CommitReceipt createReceipt(long index);

  ReceiptStatus checkReceipt(CommitReceipt receipt);

  /** Returns how long a commit typically takes, for hints only. */
  long getCommitLatencyNanos();

  void sendToClient(ClientEndpoint client, ServerMessage message);

  /** Sends {@code message} ahead of the held outputs. It must describe only committed facts. */
  void sendToClientImmediately(ClientEndpoint client, ServerMessage message);

  /**
   * Sends {@code message} to the leader of {@code shard}. Without a fault messages arrive once and
   * in order; with one they can be lost, duplicated, reordered, or come from a deposed leader.
   */
  void sendToShard(int shard, LinkMessage message);

  /**
   * Like {@link #sendToShard}, but ahead of the held outputs. The receiver must not assume that the
   * sender's state will commit, or that the sender still leads.
   */
  void sendToShardImmediately(int shard, LinkMessage message);

  /**
   * Holds all later inputs until the {@link CutMessage.Resume} with {@code pauseId}, which precedes
   * them. After {@code timeoutNanos} the context passes one without a capture.
   */
  void pauseInputs(long pauseId, long timeoutNanos);

  /** Returns false once {@code shard} has had no reachable leader for longer than an election. */
  boolean isShardReachable(int shard);

  /** Returns the shards that must not grow, each with the reason. Normally empty. */
  Map<Integer, ResourcePressure> getResourcePressures();

  /** Returns whether the shard has logged more than disk pressure allows. */
  boolean isLogThrottled();

  MemoryBudget getMemory();

  TopicContext getTopicContext();

  /** Returns the table that all leaders of this server share. */
  KeyTable getKeyTable();

  /** Returns the time that this server has spent on this shard, for hints only. */
  long getBusyNanos();

  /** Returns how long the oldest input has waited that the current one, a tick, has overtaken. */
  long getInputWaitNanos();

  /** Returns whether the current input has kept the thread for so long that it should end. */
  boolean isInputOverdue();

  /** Returns whether the current input has kept the thread for so long that others notice it. */
  boolean isInputSlow();

  /**
   * Like {@link #executeForClient}, in one share for all slow calls that this thread coordinates.
   */
  void executeSlowCall(Runnable task);

  /** Runs {@code task} as an input of its own, unless the term ends first. Thread-safe. */
  void execute(Runnable task);

  /** Like {@link #execute}, after {@code delayNanos}. Not thread-safe. */
  void schedule(long delayNanos, Runnable task);

  /** Like {@link #execute}, through {@link ClientEndpoint#execute}. Not thread-safe. */
  void executeForClient(ClientEndpoint client, Runnable task);
}
