package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import lockstep.admin.Survivor;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.recovery.ForcedRecovery;
import lockstep.recovery.RecoveryLosses;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "force",
    sortOptions = false,
    description = {
      "Recover the shards that have lost a majority of their replicas for good, or that wait after a restart for a server that will not return.",
      "It is final, and can lose acknowledged writes. If the servers can come back, start them instead."
    })
final class ForceCommand extends AdminCommand {
  private static final String KEY_FORMAT = "%-6s %-5s %-23s %s%n";
  private static final String LOSS_WARNING =
      """
      What may be lost on these shards:
        - Acknowledged writes, puts and acks that the chosen copy lacks. The choice is final.
        - The atomicity of cross-shard transactions among them: their other parts stay applied.
        - All sessions. Requests in progress get an unknown outcome, and held values are delivered again.
      """;

  @Option(names = "--dry-run", description = "Print the plan and what may be lost; change nothing.")
  boolean isDryRun;

  @Option(names = "--accept-data-loss", description = "Carry out the plan.")
  boolean acceptsDataLoss;

  @Option(
      names = "--allow-empty",
      description = "Also restart, without any data, the shards of which no copy survives.")
  boolean allowsEmptyShards;

  @Option(
      names = "--from-node",
      split = ",",
      paramLabel = "NODE_ID",
      description =
          "Where copies have different histories, continue from the first of these nodes that has one.")
  List<Integer> historyNodeIds = new ArrayList<>();

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    if (isDryRun == acceptsDataLoss) {
      throw new IllegalArgumentException("specify either --dry-run or --accept-data-loss");
    }
    try (ForcedRecovery recovery = ForcedRecovery.plan(admin, historyNodeIds)) {
      List<ForcedRecovery.Step> steps = recovery.getSteps();
      long emptyCount = steps.stream().filter(step -> step.source() == null).count();
      int waitingCount = recovery.getWaitingShards().size();
      printPlan(recovery, emptyCount, output);
      output.flush();
      if (isDryRun || (steps.isEmpty() && waitingCount == 0)) {
        return;
      }
      if (emptyCount > 0 && !allowsEmptyShards) {
        throw new IOException(
            "nothing was changed, because no copy of %d shards survives: restore a backup, or add --allow-empty"
                .formatted(emptyCount));
      }
      recovery.execute();
      if (waitingCount > 0) {
        output.printf("resumed %d shards without their absent replicas%n", waitingCount);
      }
      if (!steps.isEmpty()) {
        output.printf(
            "forced %d shards; each has one replica until `lockstep status` reports healthy%n",
            steps.size());
      }
    }
  }

  private static void printPlan(ForcedRecovery recovery, long emptyCount, PrintWriter output) {
    ClusterStatus status = recovery.getStatus();
    List<ForcedRecovery.Step> steps = recovery.getSteps();
    List<ClusterStatus.Shard> waitingShards = recovery.getWaitingShards();
    output.println(status.formatSummary());
    long skippedCount =
        status.shards().size()
            - status.countShardsWithLeader()
            - steps.size()
            - waitingShards.size();
    if (skippedCount > 0) {
      output.printf(
          "%d shards without a leader are left alone: they have a majority, or a server saw their"
              + " leader moments ago. If they stay so, repeat the command.%n",
          skippedCount);
    }
    long outdatedCount = waitingShards.stream().filter(status::isOutdated).count();
    if (outdatedCount > 0) {
      output.printf(
          "%n%d shards continue without acknowledged writes that their disks have lost.%n",
          outdatedCount);
    }
    if (waitingShards.size() > outdatedCount) {
      output.printf(
          "%n%d shards have a majority, and continue without nodes %s. They lose acknowledged writes%n"
              + "only if a remaining disk was rolled back or damaged.%n",
          waitingShards.size() - outdatedCount,
          waitingShards.stream()
              .flatMap(shard -> status.findAwaitedNodeIds(shard).stream())
              .distinct()
              .sorted()
              .toList());
    } else if (steps.isEmpty() && outdatedCount == 0) {
      output.println("nothing to force");
    }
    if (!steps.isEmpty()) {
      printSteps(steps, emptyCount, output);
    }
    printLosses(recovery.getLosses(), output);
  }

  private static void printLosses(RecoveryLosses losses, PrintWriter output) {
    if (!losses.getTopicLosses().isEmpty()) {
      output.printf(
          "%nNo copy has these values intact. The subscriptions that need them will lag:%n");
      losses
          .getTopicLosses()
          .forEach(loss -> output.println("  - " + TerminalText.escapeControls(loss)));
    }
    if (!losses.getKeyLosses().isEmpty()) {
      output.printf("%nThese keys have moved, and lose writes even if their own shard works:%n");
      output.printf(KEY_FORMAT, "SHARD", "POOL", "CONTINUES FROM", "KEY");
    }
    for (RecoveryLosses.KeyLoss loss : losses.getKeyLosses()) {
      output.printf(
          KEY_FORMAT,
          loss.home(),
          loss.pool(),
          loss.isReverted() ? "its shard's older copy" : "the pool's chosen copy",
          TerminalText.escapeControls(loss.key().toString()));
    }
    if (!losses.getUninspectedShards().isEmpty()) {
      output.printf(
          "%nThe topics and moved keys of shards %s were not fully checked, because copies are"
              + " loading, or on servers of an earlier release.%n",
          losses.getUninspectedShards());
    }
  }

  private static void printSteps(
      List<ForcedRecovery.Step> steps, long emptyCount, PrintWriter output) {
    output.printf("%n%-6s %-12s %s%n", "SHARD", "LOST NODES", "CONTINUES FROM");
    for (ForcedRecovery.Step step : steps) {
      String lostNodes =
          step.lostNodeIds().stream().map(String::valueOf).collect(Collectors.joining(","));
      Survivor source = step.source();
      output.printf(
          "%-6d %-12s %s%n",
          step.shard(),
          lostNodes,
          source == null ? "nothing: no copy survives" : source.formatDescription());
    }
    output.println();
    output.print(LOSS_WARNING);
    if (emptyCount > 0) {
      output.printf("  - Every atom, ref and channel of the %d shards with no copy.%n", emptyCount);
    }
  }
}
