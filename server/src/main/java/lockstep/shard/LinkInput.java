package lockstep.shard;

/** A message that the leader of shard {@code source} has sent. */
public record LinkInput(int source, LinkMessage message) {}
