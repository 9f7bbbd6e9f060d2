package lockstep.shard.topic;

import lockstep.protocol.ObjectName;
import org.jspecify.annotations.Nullable;

/**
 * What the topics of one shard take.
 *
 * @param fileBytes the size of the retained segments
 * @param unacknowledgedBytes about the part of that which a subscription still needs
 * @param laggingFeed the feed with the largest backlog, or null if there is no feed
 * @param lagBytes about the size of that backlog
 */
public record TopicUsage(
    long fileBytes, long unacknowledgedBytes, @Nullable ObjectName laggingFeed, long lagBytes) {
  public static final TopicUsage NONE = new TopicUsage(0, 0, null, 0);
}
