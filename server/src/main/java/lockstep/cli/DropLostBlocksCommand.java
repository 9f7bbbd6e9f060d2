package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import lockstep.admin.AdminReply;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.LostBlocks;
import lockstep.admin.client.ShardAdmin;
import lockstep.shard.topic.DamagedBlock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "drop-lost-blocks",
    sortOptions = false,
    description = {
      "Delete the files of topics that are damaged on every running replica, with the earlier values of their partitions.",
      "A subscription that needs those values then throws :lockstep/lagged."
    })
final class DropLostBlocksCommand extends AdminCommand {
  /** The servers delete the files after their next snapshots. */
  private static final Duration DELETION_TIMEOUT = Duration.ofMinutes(5);

  @Option(names = "--dry-run", description = "Print what would be deleted; change nothing.")
  boolean isDryRun;

  @Option(names = "--accept-data-loss", description = "Delete it.")
  boolean acceptsDataLoss;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    if (isDryRun == acceptsDataLoss) {
      throw new IllegalArgumentException("specify either --dry-run or --accept-data-loss");
    }
    ClusterStatus status = admin.getStatus();
    List<DamagedBlock> blocks = LostBlocks.findBlocks(status);
    if (blocks.isEmpty()) {
      output.println("no block is known to be damaged on every running replica");
      return;
    }
    ShardAdmin shards = new ShardAdmin(admin);
    for (DamagedBlock block : blocks) {
      if (shards.dropSegment(block.shard(), block.segmentId(), isDryRun)
          instanceof AdminReply.DroppedValues dropped) {
        List<Integer> absentNodeIds =
            status.shards().get(block.shard()).replicas().stream()
                .filter(nodeId -> !status.isNodeUp(nodeId))
                .toList();
        output.printf(
            "%s the oldest %d values of %s, up to segment %d of shard %d%s%n",
            isDryRun ? "would delete" : "deleted",
            dropped.valueCount(),
            dropped.partition(),
            block.segmentId(),
            block.shard(),
            absentNodeIds.isEmpty() ? "" : "; stopped nodes " + absentNodeIds + " may have them");
      }
    }
    output.flush();
    if (!isDryRun) {
      admin.awaitStatus(
          "the deletion of the damaged files",
          DELETION_TIMEOUT,
          current -> blocks.stream().noneMatch(block -> LostBlocks.isReported(current, block)));
    }
  }
}
