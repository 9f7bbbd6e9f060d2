package lockstep.shard.cut;

import java.util.List;
import lockstep.shard.link.LinkPosition;
import lockstep.wire.Tag;

/** A change of a {@link CutTable}. */
public sealed interface CutCommand {
  /**
   * Captures the objects for cut {@code cutId}.
   *
   * @param sentCounts by source shard, the commands that it had sent to this one at the cut
   */
  @Tag(0)
  record Capture(long cutId, List<Holder> holders, List<LinkPosition> sentCounts)
      implements CutCommand {}

  /** Ends the hold of {@code holderId} on each cut, and drops the cuts that have no other. */
  @Tag(1)
  record Release(long holderId) implements CutCommand {}

  /** Drops a cut, whatever its holders. */
  @Tag(2)
  record Drop(long cutId) implements CutCommand {}

  /** One open snapshot of a client, which lasts for at most {@code ttlMillis}. */
  record Holder(long id, long ttlMillis, String principal) {}
}
