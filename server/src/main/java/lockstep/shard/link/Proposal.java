package lockstep.shard.link;

import org.jspecify.annotations.Nullable;

/**
 * What a coordinator asks of one participant.
 *
 * @param step increases with each proposal of the attempt, and supersedes the earlier ones
 * @param rank the order among waiting attempts, and a lower bound on the position
 * @param footprint the part on the participant; a later step only appends to its lists
 * @param request present if the participant has forwarded the transaction
 */
public record Proposal(
    long attemptId, int step, long rank, Footprint footprint, @Nullable RequestId request) {}
