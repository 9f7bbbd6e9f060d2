package lockstep.admin;

import java.util.List;
import lockstep.shard.inspection.TopicSummary;
import lockstep.shard.topic.DamagedBlock;

/**
 * The topics of one node.
 *
 * @param retainedBytes the size of the segments of its replicas, which counts against the budget
 * @param unacknowledgedBytes about the part of that which the budget cannot delete
 * @param damagedBlocks the blocks that it is fetching again
 * @param ledTopics the partitions on the shards that it leads
 */
public record TopicHealth(
    long retainedBytes,
    long unacknowledgedBytes,
    long budgetBytes,
    List<DamagedBlock> damagedBlocks,
    List<TopicSummary> ledTopics) {
  public static final TopicHealth NONE = new TopicHealth(0, 0, 0, List.of(), List.of());

  /** Returns whether the segments take over 80% of the budget, of which eviction keeps 85%. */
  public boolean isAtBudget() {
    return retainedBytes > budgetBytes / 5 * 4;
  }

  /** Returns whether the values that subscriptions still need take over half of the budget. */
  public boolean isBudgetAtRisk() {
    return unacknowledgedBytes > budgetBytes / 2;
  }
}
