package lockstep.raft;

import org.jspecify.annotations.Nullable;

/**
 * Decides when and how fast a leader sends what a lagging replica lacks. No method calls back into
 * the replica before it returns.
 */
public interface TransferHost {
  /**
   * A replica that needs the entries from {@code nextIndex} on.
   *
   * @param redundancy the number of voters that are current
   * @param isUrgent whether the shard cannot commit without the replica
   */
  record Request(int nodeId, long nextIndex, int redundancy, boolean isUrgent) {}

  /** The replica fetches a snapshot if it lacks {@code snapshotIndex}, and then gets entries. */
  record Plan(long snapshotIndex) {
    public static final Plan ENTRIES_ONLY = new Plan(0);
  }

  /** Returns null while the replica must wait. {@link #finishTransfer} must follow either way. */
  @Nullable Plan planTransfer(Request request);

  void finishTransfer(int nodeId);

  /** Reports {@code bytes} that were sent, and calls {@code onAllowed} when more may follow. */
  void paceTransfer(int nodeId, long bytes, Runnable onAllowed);
}
