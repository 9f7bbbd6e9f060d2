package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import lockstep.admin.NodeRelease;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.Problem;
import lockstep.admin.client.StatusReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "status",
    description = "Print the state of a cluster's nodes and shards.",
    footerHeading = "%nKeys of --json:%n",
    footer = {
      "healthy: every replica is a caught-up voter, no key is stuck, no block of a topic is known to be damaged, and no node is stopping, stalled on its disk, or short of disk or heap.",
      "cluster_id, version: the id is fixed at the creation; upgrades raise the version.",
      "problems[]: is_outage (some requests fail), description, next_step, command (or null). Outages come first.",
      "nodes[]: id, address, zone, up, refusal (why a running node gave no status, or null), draining, shortage (disk, heap or null), replica_count, leader_count, wal_bytes, release (name, versions, promised_version, client_counts).",
      "stuck_keys[]: names that a transaction of an unreachable shard holds, up to 100 per shard.",
      "shards[]: id, leader (or null), replicas, healthy, term, and the leader's counts (or null): session_count, retained_result_count, object_count, state_bytes, buffered_value_count, held_delivery_count, pending_transaction_count, adopted_key_count (keys that have moved to it), move_count (moves of its own keys)."
    })
final class StatusCommand extends AdminCommand {
  private static final String NODE_FORMAT = "%-5s %-22s %-12s %-14s %8s %7s %8s  %s%n";
  private static final String SHARD_FORMAT = "%-6s %-7s %-16s %-8s %10s %9s%n";

  private static final int MAX_LISTED_STUCK_KEYS = 20;

  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Option(names = "--all", description = "List every shard, not only the unhealthy ones.")
  boolean listsAllShards;

  @Option(
      names = "--wait-healthy-s",
      paramLabel = "SECONDS",
      description =
          "Wait until the cluster is healthy and balanced, and every node that is not draining is up, or fail after this time.")
  @Nullable Long waitSeconds;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ClusterStatus status =
        waitSeconds == null
            ? admin.getStatus()
            : admin.awaitStatus(
                "a healthy cluster that has all its nodes, accepts writes and has no replicas to move",
                Duration.ofSeconds(waitSeconds),
                current ->
                    current.hasAllActiveNodes()
                        && current.isHealthy()
                        && current.acceptsWrites()
                        && current.isBalanced());
    StatusReport report =
        StatusReport.create(
            status,
            "--servers " + serverList + (credentialFile == null ? "" : " --tls " + credentialFile));
    if (isJson) {
      output.println(formatJson(report));
      return;
    }
    output.printf("%s: %s%n%n", report.healthy() ? "healthy" : "UNHEALTHY", status.formatSummary());
    output.printf(
        NODE_FORMAT,
        "NODE",
        "ADDRESS",
        "ZONE",
        "STATE",
        "REPLICAS",
        "LEADERS",
        "WAL MiB",
        "RELEASE");
    for (StatusReport.Node node : report.nodes()) {
      Long walBytes = node.walBytes();
      NodeRelease release = node.release();
      output.printf(
          NODE_FORMAT,
          node.id(),
          node.address(),
          node.zone(),
          (node.refusal() != null ? "NO STATUS" : node.up() ? "up" : "DOWN")
              + (node.draining() ? ", draining" : ""),
          node.replicaCount(),
          node.leaderCount(),
          walBytes == null ? "-" : Long.toString(walBytes >> 20),
          release == null ? "-" : TerminalText.escapeControls(release.name()));
    }
    printVersions(report, output);
    printPools(report, output);
    printProblems(report, output);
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

  private static void printVersions(StatusReport report, PrintWriter output) {
    List<NodeRelease> releases =
        report.nodes().stream().map(StatusReport.Node::release).filter(Objects::nonNull).toList();
    output.printf("%nThe cluster has version %d.", report.version());
    Map<Integer, Integer> connectionCounts = new TreeMap<>();
    releases.stream()
        .flatMap(release -> release.clientCounts().stream())
        .forEach(
            clients ->
                connectionCounts.merge(clients.version(), clients.connectionCount(), Integer::sum));
    connectionCounts.forEach(
        (version, count) ->
            output.printf(" Client connections of version %d: %d.", version, count));
    output.println();
    if (releases.size() == report.nodes().size()
        && releases.stream().allMatch(release -> release.versions().newest() > report.version())) {
      output.println("Every server is upgraded. `lockstep upgrade finalize` raises the version.");
    }
  }

  private static void printPools(StatusReport report, PrintWriter output) {
    for (StatusReport.Shard shard : report.shards()) {
      Long keyCount = shard.adoptedKeyCount();
      if (keyCount != null && keyCount > 0) {
        output.printf("Keys that have moved to shard %d: %d.%n", shard.id(), keyCount);
      }
    }
  }

  private static void printProblems(StatusReport report, PrintWriter output) {
    for (Problem problem : report.problems()) {
      output.printf(
          "%n%s%n%s%n", TerminalText.escapeControls(problem.description()), problem.nextStep());
      if (problem.command() != null) {
        output.println("  " + problem.command());
      }
    }
    List<String> keys = report.stuckKeys();
    if (!keys.isEmpty()) {
      output.printf("%nSTUCK KEYS, which wait for another shard%n");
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
