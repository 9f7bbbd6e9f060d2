package lockstep.admin.client;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.List;
import lockstep.admin.AdminReply.NodeStatus;
import lockstep.admin.NodeHealth;
import lockstep.shard.topic.DamagedBlock;

/**
 * Finds the blocks of topics that no running server can supply. A replica that finds a damaged
 * block asks each other one for it, so all of them soon report it if none has it.
 */
public final class LostBlocks {
  private LostBlocks() {}

  /** Returns the blocks that each running voter of a shard with a leader reports, oldest first. */
  public static List<DamagedBlock> findBlocks(ClusterStatus status) {
    return status.nodeStatuses().values().stream()
        .flatMap(node -> listDamagedBlocks(node).stream())
        .distinct()
        .filter(block -> isLost(status, block))
        .sorted(
            Comparator.comparingInt(DamagedBlock::shard).thenComparingLong(DamagedBlock::segmentId))
        .toList();
  }

  /** Returns whether any node reports {@code block} as damaged. */
  public static boolean isReported(ClusterStatus status, DamagedBlock block) {
    return status.nodeStatuses().values().stream()
        .anyMatch(node -> listDamagedBlocks(node).contains(block));
  }

  private static boolean isLost(ClusterStatus status, DamagedBlock block) {
    Integer leaderId = status.shards().get(block.shard()).leader();
    NodeStatus leader = leaderId == null ? null : status.nodeStatuses().get(leaderId);
    return leader != null
        && leader.replicas().stream()
            .filter(replica -> replica.shard() == block.shard())
            .flatMap(replica -> replica.members().stream())
            .filter(member -> member.isVoter() && status.isNodeUp(member.nodeId()))
            .map(member -> requireNonNull(status.nodeStatuses().get(member.nodeId())))
            .allMatch(voter -> listDamagedBlocks(voter).contains(block));
  }

  private static List<DamagedBlock> listDamagedBlocks(NodeStatus node) {
    NodeHealth health = node.health();
    return health == null ? List.of() : health.topics().damagedBlocks();
  }
}
