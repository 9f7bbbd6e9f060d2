package lockstep.raft;

/** The source or the target of a {@link RaftMessage}. */
public record ReplicaAddress(int nodeId, long replicaId) {}
