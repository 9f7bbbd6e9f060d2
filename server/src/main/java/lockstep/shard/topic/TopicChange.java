package lockstep.shard.topic;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.protocol.TopicName;

/**
 * The creation or deletion of a topic or a subscription, until all its parts have applied it.
 *
 * @param name a descriptor, or the feed of a subscription on partition 0
 * @param step what each part must apply next
 * @param sessionId that of the request, or 0 after a restore with another shard count
 * @param result what the request gets at the end
 */
public record TopicChange(
    ObjectName name,
    int partitionCount,
    PartChange step,
    long sessionId,
    long sequence,
    Result result) {

  public List<ObjectName> listParts() {
    TopicName parsed = requireNonNull(TopicName.parse(name));
    return parsed.kind() == TopicName.Kind.FEED
        ? parsed.listFeeds()
        : TopicName.ofTopic(parsed.topic(), partitionCount).listPartitions();
  }

  public TopicChange withStep(PartChange nextStep, Result nextResult) {
    return new TopicChange(name, partitionCount, nextStep, sessionId, sequence, nextResult);
  }
}
