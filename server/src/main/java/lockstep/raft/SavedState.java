package lockstep.raft;

/**
 * The durable state that a replica starts from.
 *
 * @param votedFor the replica voted for in {@code term}, or 0
 * @param commitIndex a lower bound; {@code log} caches every entry above it
 */
public record SavedState(long replicaId, long term, long votedFor, long commitIndex, RaftLog log) {}
