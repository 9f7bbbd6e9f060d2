package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.LostBlocks;
import lockstep.recovery.LostBlockRecovery;
import lockstep.shard.topic.DamagedBlock;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "drop-lost-blocks",
    sortOptions = false,
    description = {
      "Delete the values of topics whose blocks are damaged on every running replica.",
      "A subscription that needs those values then throws :lockstep/lagged."
    })
final class DropLostBlocksCommand extends AdminCommand {
  /** Before version 5, the servers delete the files after their next snapshots. */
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
    for (int shard : blocks.stream().map(DamagedBlock::shard).distinct().toList()) {
      List<String> losses = LostBlockRecovery.dropLostBlocks(admin, status, shard, isDryRun);
      List<Integer> absentNodeIds =
          status.shards().get(shard).replicas().stream()
              .filter(nodeId -> !status.isNodeUp(nodeId))
              .toList();
      if (losses.isEmpty()) {
        output.printf("shard %d loses no value, because other copies have its blocks%n", shard);
      }
      for (String loss : losses) {
        output.printf(
            "%s %s on shard %d%s%n",
            isDryRun ? "would delete" : "deleted",
            TerminalText.escapeControls(loss),
            shard,
            absentNodeIds.isEmpty() ? "" : "; stopped nodes " + absentNodeIds + " may have them");
      }
    }
    output.flush();
    if (!isDryRun) {
      admin.awaitStatus(
          "the replacement of the damaged blocks",
          DELETION_TIMEOUT,
          current -> blocks.stream().noneMatch(block -> LostBlocks.isReported(current, block)));
    }
  }
}
