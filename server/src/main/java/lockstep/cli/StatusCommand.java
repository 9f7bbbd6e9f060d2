package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.cluster.Shortage;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "status", description = "Print the state of a cluster's nodes and shards.")
final class StatusCommand extends AdminCommand {
  private static final String NODE_FORMAT = "%-5s %-22s %-12s %-14s %8s %7s %8s%n";
  private static final String SHARD_FORMAT = "%-6s %-7s %-16s %-8s %10s %9s%n";

  private static final int MAX_LISTED_STUCK_KEYS = 20;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Option(names = "--all", description = "List every shard, not only the unhealthy ones.")
  boolean listsAllShards;

  @Option(
      names = "--wait-healthy-s",
      paramLabel = "SECONDS",
      description = "Wait until the cluster is healthy and balanced, or fail after this time.")
  @Nullable Long waitSeconds;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterStatus status =
        waitSeconds == null
            ? admin.getStatus()
            : admin.awaitStatus(
                "a healthy cluster that accepts writes and has no replicas to move",
                Duration.ofSeconds(waitSeconds),
                current -> current.isHealthy() && current.acceptsWrites() && current.isBalanced());
    StatusReport report = StatusReport.create(status);
    if (isJson) {
      output.println(formatJson(report));
      return;
    }
    output.printf("%s: %s%n%n", report.healthy() ? "healthy" : "UNHEALTHY", status.formatSummary());
    output.printf(
        NODE_FORMAT, "NODE", "ADDRESS", "ZONE", "STATE", "REPLICAS", "LEADERS", "WAL MiB");
    for (StatusReport.Node node : report.nodes()) {
      Long walBytes = node.walBytes();
      output.printf(
          NODE_FORMAT,
          node.id(),
          node.address(),
          node.zone(),
          (node.up() ? "up" : "DOWN") + (node.draining() ? ", draining" : ""),
          node.replicaCount(),
          node.leaderCount(),
          walBytes == null ? "-" : Long.toString(walBytes >> 20));
    }
    printWarnings(status, report, output);
    List<StatusReport.Shard> shards =
        report.shards().stream().filter(shard -> listsAllShards || !shard.healthy()).toList();
    if (!shards.isEmpty()) {
      output.println();
      output.printf(SHARD_FORMAT, "SHARD", "LEADER", "REPLICAS", "HEALTHY", "OBJECTS", "SESSIONS");
    }
    for (StatusReport.Shard shard : shards) {
      output.printf(
          SHARD_FORMAT,
          shard.id(),
          Objects.toString(shard.leader(), "none"),
          shard.replicas(),
          shard.healthy() ? "yes" : "NO",
          Objects.toString(shard.objectCount(), "-"),
          Objects.toString(shard.sessionCount(), "-"));
    }
  }

  private void printAwaitedNodes(StatusReport report, PrintWriter output) {
    List<StatusReport.Shard> shards =
        report.shards().stream().filter(shard -> !shard.awaitedNodes().isEmpty()).toList();
    if (!shards.isEmpty()) {
      output.printf(
          "%n%d shards wait for nodes %s, which may have writes that the restarted replicas lack.%n"
              + "Start those servers. If they will never return, accept that risk with:%n"
              + "  lockstep force --servers %s%s --accept-data-loss%n",
          shards.size(),
          shards.stream()
              .flatMap(shard -> shard.awaitedNodes().stream())
              .distinct()
              .sorted()
              .toList(),
          serverList,
          credentialFile == null ? "" : " --tls " + credentialFile);
    }
  }

  private void printWarnings(ClusterStatus status, StatusReport report, PrintWriter output) {
    for (StatusReport.Node node : report.nodes()) {
      Shortage shortage = status.findShortage(node.id());
      if (shortage != null) {
        output.printf(
            "%nNode %d is %s: its shards refuse writes that add data.%n",
            node.id(), shortage.describeResource());
      }
      if (!node.divergedShards().isEmpty()) {
        output.printf(
            "%nNode %d has committed writes that the leaders of shards %s lack. It keeps them until you%n"
                + "choose a history: see \"Diverged replicas\" in docs/recovery.md.%n",
            node.id(), node.divergedShards());
      }
    }
    printAwaitedNodes(report, output);
    List<String> keys = report.stuckKeys();
    if (!keys.isEmpty()) {
      output.printf("%nSTUCK KEYS, which wait for a shard without a leader%n");
      keys.stream()
          .limit(MAX_LISTED_STUCK_KEYS)
          .map(TerminalText::escapeControls)
          .forEach(output::println);
    }
    if (keys.size() > MAX_LISTED_STUCK_KEYS) {
      output.printf(
          "and %d more; see `lockstep inspect stuck`%n", keys.size() - MAX_LISTED_STUCK_KEYS);
    }
  }
}
