package lockstep.shard.inspection;

import java.util.List;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.ChannelSummary;
import lockstep.shard.object.ObjectSummary;
import lockstep.wire.Tag;
import org.jspecify.annotations.Nullable;

/** Answers a {@link ShardQuery}. */
public sealed interface ShardReport {
  /**
   * Answers {@link ShardQuery.ListObjects}. {@code matchCount} includes the objects past the limit.
   */
  @Tag(0)
  record ObjectList(List<ObjectSummary> objects, long matchCount) implements ShardReport {}

  /** Answers {@link ShardQuery.DescribeName}. */
  @Tag(1)
  record Description(@Nullable StoredObject object, @Nullable ChannelSummary channel)
      implements ShardReport {}

  /** Answers {@link ShardQuery.GetKeyRates}, in no order. */
  @Tag(2)
  record KeyRates(List<KeyRate> rates) implements ShardReport {}

  /** An estimate from a sample. */
  record KeyRate(ObjectName name, double requestsPerSecond) {}
}
