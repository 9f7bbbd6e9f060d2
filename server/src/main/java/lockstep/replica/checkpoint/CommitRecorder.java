package lockstep.replica.checkpoint;

import lockstep.raft.RaftReplica;
import lockstep.replica.context.ReplicaContext;
import lockstep.replica.wal.WalRecord;

/**
 * Saves a replica's commit index, which entry records state only with a lag. A restart learns from
 * it which entries the replica must have, and must never give up.
 */
public final class CommitRecorder {
  private final int shard;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private long savedIndex;
  private long lastIndexAtTick;

  public CommitRecorder(int shard, RaftReplica raft, ReplicaContext context) {
    this.shard = shard;
    this.raft = raft;
    this.context = context;
  }

  /** Saves a new commit index once the log has not grown for a tick. */
  public void handleTick() {
    long lastIndex = raft.getLog().getLastIndex();
    if (lastIndex == lastIndexAtTick && raft.getCommitIndex() > savedIndex) {
      saveCommit();
    }
    lastIndexAtTick = lastIndex;
  }

  public void saveCommit() {
    savedIndex = raft.getCommitIndex();
    context.getBatch().addRecord(new WalRecord.Commit(shard, raft.getLog().getEntryId(savedIndex)));
  }
}
