package lockstep.shard.inspection;

import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.wire.Tag;

/** An administrator's question about one shard. It changes nothing. */
public sealed interface ShardQuery {
  int MAX_LIMIT = 100_000;

  /** Asks for the first {@code limit} objects whose name starts with {@code prefix}, by name. */
  @Tag(0)
  record ListObjects(byte[] prefix, int limit) implements ShardQuery {}

  /** Asks for the atom or ref, and the channel, of a name. */
  @Tag(1)
  record DescribeName(ObjectName name) implements ShardQuery {}

  /** Asks for the largest backlogs, and for all names in the sample of recent requests. */
  @Tag(2)
  record Rank(int maxBacklogCount) implements ShardQuery {}

  /** Asks for {@link ShardReport.Topics}. */
  @Tag(210)
  record ListTopics() implements ShardQuery {}

  /** Asks for {@link ShardReport.Access}. */
  @Tag(230)
  record DescribeAccess() implements ShardQuery {}

  /** Asks for {@link ShardReport.Values}. */
  @Tag(240)
  record ListValues(Operation.PeekValues peek) implements ShardQuery {}

  /** Asks for {@link ShardReport.Monitored}. */
  @Tag(241)
  record MeasureMonitored() implements ShardQuery {}
}
