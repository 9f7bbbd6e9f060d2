package lockstep.shard;

import java.util.List;
import lockstep.shard.cut.CutCommand;
import lockstep.shard.link.LinkPosition;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * A step of a cut, between the leader of shard 0, which drives it, and another leader. None is
 * repeated: after a loss the driver starts a new cut. Only {@link Captured} waits for a commit.
 */
public sealed interface CutMessage {
  /** What the driver receives. */
  sealed interface Answer extends CutMessage {
    long cutId();
  }

  /**
   * Asks for {@link Ready}, so that no leader pauses while another is down or slow.
   *
   * @param principals those of the waiting callers, for which the leader may evict other cuts
   */
  @Tag(0)
  record Probe(long cutId, List<String> principals) implements CutMessage {}

  /** The leader has reserved memory for the cut. */
  @Tag(1)
  record Ready(long cutId) implements Answer {}

  /** Makes the leader hold its inputs for at most {@code timeoutNanos}. */
  @Tag(2)
  record Pause(long cutId, long timeoutNanos) implements CutMessage {}

  /**
   * The leader holds its inputs.
   *
   * @param pauseId differs for each pause, also if {@link Pause} is duplicated
   * @param sentCounts by target shard, for the links with commands in their outboxes
   */
  @Tag(3)
  record Paused(long cutId, long pauseId, List<LinkPosition> sentCounts) implements Answer {}

  /** Ends the pause. If that has not timed out, the leader first logs {@code capture}. */
  @Tag(4)
  record Resume(long pauseId, CutCommand.@Nullable Capture capture) implements CutMessage {}

  /** The shard's part of the cut is complete, and has committed. */
  @Tag(5)
  record Captured(long cutId) implements Answer {}

  /** The cut has failed. {@code excess} names a limit, or is null if a retry may succeed. */
  @Tag(6)
  record Refused(long cutId, @Nullable String excess) implements Answer {}

  /** Frees a cut that has failed, or lost a part. Shard 0 forwards it to the other shards. */
  @Tag(7)
  record Drop(long cutId) implements CutMessage {}
}
