package lockstep.shard.topic;

import lockstep.protocol.TopicSettings;
import lockstep.wire.Tag;

/** What a coordinator asks of a part, which is a partition or a feed. Each is idempotent. */
public sealed interface PartChange {
  /** Counts a partition toward the limit of its shard, which may refuse it. */
  @Tag(0)
  record ReservePartition() implements PartChange {}

  /** Ends the reservation of a partition whose topic was refused. */
  @Tag(1)
  record ReleasePartition() implements PartChange {}

  /**
   * Creates a partition. One that exists keeps its values and takes {@code generation} and those
   * {@code settings} that retain more, because a forced recovery may have lost only its descriptor.
   */
  @Tag(2)
  record CreatePartition(long generation, TopicSettings settings) implements PartChange {}

  /** Removes a partition with its values and feeds. */
  @Tag(3)
  record DeletePartition() implements PartChange {}

  /** Creates a feed unless it exists, if its partition has {@code generation}. */
  @Tag(4)
  record CreateFeed(long generation, long startMillis) implements PartChange {}

  /** Removes a feed, if its partition has {@code generation}. */
  @Tag(5)
  record DeleteFeed(long generation) implements PartChange {}
}
