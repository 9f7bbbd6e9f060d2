package lockstep.replica;

import lockstep.raft.RaftReplica;

/**
 * Saves a replica's commit index, which entry records state only with a lag. A restart learns from
 * it which entries the replica must have, and must never give up.
 */
final class CommitRecorder {
  private final ShardHost host;
  private final RaftReplica raft;
  private final ReplicaContext context;
  private long savedIndex;
  private long lastIndexAtTick;

  CommitRecorder(ShardHost host, RaftReplica raft, ReplicaContext context) {
    this.host = host;
    this.raft = raft;
    this.context = context;
  }

  /** Saves a new commit index once the log has not grown for a tick. */
  void handleTick() {
    long lastIndex = raft.getLog().getLastIndex();
    if (lastIndex == lastIndexAtTick && raft.getCommitIndex() > savedIndex) {
      saveCommit();
    }
    lastIndexAtTick = lastIndex;
  }

  void saveCommit() {
    savedIndex = raft.getCommitIndex();
    context.save(host, new WalRecord.Commit(host.getShard(), raft.getLog().getEntryId(savedIndex)));
  }
}
