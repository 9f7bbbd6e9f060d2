package lockstep.memory;

import org.jspecify.annotations.Nullable;

/**
 * The topics of node {@code nodeId} have nearly used up their disk budget, so it keeps no deleted
 * files. A leader of version 4 also evicts values because of it.
 *
 * @param isFull whether they have used it up, so that its shards refuse puts on topics
 * @param laggingSubscription describes the one with the largest backlog there, if there is any
 */
public record TopicPressure(int nodeId, boolean isFull, @Nullable String laggingSubscription) {
  /** Returns the stricter of the two. */
  public TopicPressure combineWith(TopicPressure other) {
    return isFull ? this : other;
  }

  /** Returns why a put on {@code topic}, a noun phrase, is refused. */
  public String describeRefusal(String topic) {
    return "cannot put on %s: topics have used up their disk budget on node %d%s"
        .formatted(
            topic,
            nodeId,
            laggingSubscription == null
                ? "; add disk space, or raise max-topic-size"
                : ", where "
                    + laggingSubscription
                    + " lags the most; run its consumers, seek! it to :latest, or unsubscribe it");
  }
}
