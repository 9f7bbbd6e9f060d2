package lockstep.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.inspection.TopicSummary;
import picocli.CommandLine.Command;

/** {@code lockstep inspect topics}. */
@Command(name = "topics", description = "List the topics, and the lag of each subscription.")
final class InspectTopicsCommand extends InspectCommand.Subject {
  private static final String ROW_FORMAT = "%12s %14s %8s %9s %10s  %s%n";

  private record Topics(List<TopicSummary> topics) {}

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    ShardAdmin.Reports reports =
        new ShardAdmin(admin).inspectAllShards(new ShardQuery.ListTopics());
    List<TopicSummary> topics =
        TopicSummary.merge(
            reports.reports().stream()
                .flatMap(report -> ((ShardReport.Topics) report).topics().stream())
                .toList());
    if (isJson) {
      output.println(formatJson(new Topics(topics)));
    } else if (topics.isEmpty()) {
      output.println("there are no topics");
    } else {
      topics.forEach(topic -> printTopic(topic, output));
    }
    output.flush();
    reports.requireComplete();
  }

  private static void printTopic(TopicSummary topic, PrintWriter output) {
    output.printf(
        "%s: %d of %d partitions, %d values, %d bytes%n",
        TerminalText.escapeControls(topic.name()),
        topic.reportedPartitionCount(),
        topic.partitionCount(),
        topic.valueCount(),
        topic.byteCount());
    output.printf(ROW_FORMAT, "LAG", "BYTES", "HELD", "OLDEST", "MISSED", "SUBSCRIPTION");
    for (TopicSummary.Subscription subscription : topic.subscriptions()) {
      output.printf(
          ROW_FORMAT,
          subscription.lagCount(),
          subscription.lagBytes(),
          subscription.heldCount(),
          subscription.lagCount() == subscription.heldCount()
              ? "-"
              : subscription.oldestAgeMs() / 1000 + " s",
          subscription.missedCount(),
          TerminalText.escapeControls(subscription.name()));
    }
  }
}
