package lockstep.shard.link;

/** The first {@code commandCount} commands of the link to {@code shard}. */
public record LinkPosition(int shard, long commandCount) {}
