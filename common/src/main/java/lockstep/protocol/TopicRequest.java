package lockstep.protocol;

import static java.util.Objects.requireNonNullElse;

import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/**
 * What {@link Operation.UseTopic} asks of one {@link TopicName}. A client can repeat it after a
 * failure. The result is {@link Result.Done} unless stated.
 *
 * <p>From version 5 on, a creation or deletion of a {@linkplain TopicName#getCoordinatorName
 * coordinator} includes all its partitions or feeds. One of any other name takes effect only if
 * that makes the name agree with its coordinator.
 */
public sealed interface TopicRequest {
  /** The start of a subscription that gets every retained value. */
  long EARLIEST = 0;

  /** The start of a subscription that gets only later values. */
  long LATEST = Long.MAX_VALUE;

  /**
   * Creates a descriptor unless it exists. A null setting accepts the existing one, or takes the
   * default. Result: {@link Result.TopicOpened}, or {@code FUNCTION_REJECTED} if a setting differs.
   */
  @Tag(0)
  record Open(
      @Nullable Integer partitionCount, @Nullable Long retentionMillis, @Nullable Long maxBytes)
      implements TopicRequest {
    public static final Open DEFAULTS = new Open(null, null, null);

    public Open {
      var unused =
          new TopicSettings(
              requireNonNullElse(partitionCount, 1),
              requireNonNullElse(retentionMillis, 0L),
              requireNonNullElse(maxBytes, 1L));
    }

    /** Returns {@code base} with the settings that this request states. */
    public TopicSettings overrideSettings(TopicSettings base) {
      return new TopicSettings(
          requireNonNullElse(partitionCount, base.partitionCount()),
          requireNonNullElse(retentionMillis, base.retentionMillis()),
          requireNonNullElse(maxBytes, base.maxBytes()));
    }
  }

  /** Creates a partition unless it exists. */
  @Tag(1)
  record CreatePartition(TopicSettings settings) implements TopicRequest {}

  /** Creates a feed unless it exists. It starts as after {@link Seek}. */
  @Tag(2)
  record Subscribe(long startMillis) implements TopicRequest {}

  /**
   * Revokes the deliveries of a feed, and continues with the first value that was put at or after
   * {@code startMillis} since 1970. Its takers are told that its channel was deleted.
   */
  @Tag(3)
  record Seek(long startMillis) implements TopicRequest {}

  /** Removes a partition with its values and feeds, or a feed, if it exists. */
  @Tag(4)
  record Delete() implements TopicRequest {}

  /** Removes a descriptor, unless it is that of a later topic with another partition count. */
  @Tag(5)
  record DeleteDescriptor(int partitionCount) implements TopicRequest {}

  /**
   * Waits until the shard of a coordinator has version 5, which a client can learn of first. It
   * changes nothing. From version 5.
   */
  @Tag(6)
  record AwaitCoordinator() implements TopicRequest {}
}
