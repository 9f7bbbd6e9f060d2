package lockstep.raft;

/**
 * One replica of a shard.
 *
 * @param replicaId never reused within the shard, so a replica that forgot its votes cannot return
 * @param incarnation the data directory of {@code nodeId} that holds the replica
 */
public record Member(long replicaId, int nodeId, long incarnation, boolean isVoter) {
  public ReplicaAddress getAddress() {
    return new ReplicaAddress(nodeId, replicaId);
  }
}
