package lockstep.shard.topic;

/** A block that a replica cannot read. It has the same position on every replica. */
public record DamagedBlock(int shard, long segmentId, int position) {}
