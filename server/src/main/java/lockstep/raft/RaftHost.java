package lockstep.raft;

import java.util.List;
import java.util.function.Consumer;

/**
 * The I/O of a {@link RaftReplica}. No method calls back into the replica before it returns. Each
 * {@code save} method buffers a record and returns its position in the write-ahead log.
 */
public interface RaftHost {
  long nanoTime();

  /** Returns a random number from 0 to {@code bound}, exclusive. */
  long nextRandom(long bound);

  void send(ReplicaAddress target, RaftMessage message);

  /**
   * Sends {@code message} once every record that has been saved by now is durable, whatever the
   * replica does meanwhile. Later messages may overtake it.
   */
  void sendAfterSync(ReplicaAddress target, RaftMessage message);

  /** Returns the verdict of the node's failure detector, which may be wrong. */
  boolean isNodeAlive(int nodeId);

  /**
   * Returns whether a long call has blocked this node or {@code nodeId} after {@code startNanos}.
   */
  boolean wasBlockedSince(int nodeId, long startNanos);

  /** Returns false while this replica could not serve as leader; it then starts no election. */
  boolean isReadyToLead();

  /** Saves the current term and the replica that was voted for in it, 0 for none. */
  long saveVote(long term, long votedFor);

  /** Saves {@code entry}, which replaces any entries from {@code index} on. */
  long saveEntry(long index, LogEntry entry, long commitIndex);

  /** Saves that the log is empty and continues after {@code prefix}. */
  long saveReset(LogPrefix prefix);

  /** Reads saved entries. {@code consumer} gets a prefix of them, which may be empty. */
  void loadEntries(long[] positions, Consumer<List<LogEntry>> consumer);

  TransferHost getTransferHost();

  /** Asks for {@link RaftReplica#installSnapshot} with the snapshot of {@code nodeId}. */
  void fetchSnapshot(int nodeId);

  /** Reports that the entries from {@code firstRemovedIndex} on were discarded. */
  void handleTruncation(long firstRemovedIndex);
}
