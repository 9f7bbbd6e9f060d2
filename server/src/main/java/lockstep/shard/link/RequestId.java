package lockstep.shard.link;

/** A client's request, whose session is on shard {@code origin}. */
public record RequestId(int origin, long sessionId, long sequence) {}
