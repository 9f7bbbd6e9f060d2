package lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static lockstep.cli.TerminalText.escapeControls;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Locale;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.RankingReport;
import lockstep.admin.client.ShardAdmin;
import lockstep.protocol.ObjectName;
import lockstep.protocol.StoredObject;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "inspect",
    description =
        "List objects, print a value, or show a channel, the largest backlogs, the topics, the busiest keys or the stuck keys.",
    synopsisSubcommandLabel = "SUBJECT",
    subcommands = {
      InspectCommand.ListObjects.class,
      InspectCommand.PrintValue.class,
      InspectChannelCommand.class,
      InspectCommand.ListBacklogs.class,
      InspectTopicsCommand.class,
      InspectCommand.ListBusiest.class,
      InspectCommand.ListStuck.class
    })
final class InspectCommand {
  private static void requireValidLimit(int limit) {
    if (limit < 1 || limit > ShardQuery.MAX_LIMIT) {
      throw new IllegalArgumentException(
          "--limit " + limit + " is not in 1.." + ShardQuery.MAX_LIMIT);
    }
  }

  abstract static class Subject extends AdminCommand {
    @Option(names = "--json", description = "Print one JSON object.")
    boolean isJson;
  }

  @Command(name = "list", description = "List atoms, refs and channels by name.")
  static final class ListObjects extends Subject {
    private record Entry(String name, String kind, long byteCount) {}

    private record Listing(List<Entry> objects, long matchCount) {}

    @Parameters(paramLabel = "PREFIX", arity = "0..1", description = "Start of the names.")
    String prefix = "";

    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      requireValidLimit(limit);
      ShardAdmin.Reports reports =
          new ShardAdmin(admin)
              .inspectAllShards(new ShardQuery.ListObjects(prefix.getBytes(UTF_8), limit));
      ShardReport.ObjectList list = ShardReport.ObjectList.merge(reports.reports(), limit);
      Listing listing =
          new Listing(
              list.objects().stream()
                  .map(
                      object ->
                          new Entry(
                              object.name().toString(),
                              object.kind().name().toLowerCase(Locale.ROOT),
                              object.byteCount()))
                  .toList(),
              list.matchCount());
      if (isJson) {
        output.println(formatJson(listing));
      } else {
        output.printf("%-8s %10s  %s%n", "KIND", "BYTES", "NAME");
        listing
            .objects()
            .forEach(
                entry ->
                    output.printf(
                        "%-8s %10d  %s%n",
                        entry.kind(), entry.byteCount(), escapeControls(entry.name())));
        if (listing.matchCount() > limit) {
          output.printf(
              "and %d more; raise --limit or lengthen the prefix%n", listing.matchCount() - limit);
        }
      }
      output.flush();
      reports.requireComplete();
    }
  }

  @Command(
      name = "value",
      description = {
        "Print the value of an atom or a ref.",
        "No application code is loaded, so a view of a sorted collection that needs such code is shown as a subseq form. --json adds the kind, size and metadata."
      })
  static final class PrintValue extends Subject {
    /** {@code value} and {@code metadata} are as Clojure prints them. */
    private record Description(
        String name,
        String kind,
        long byteCount,
        boolean hasValidator,
        @Nullable String metadata,
        String value) {}

    @Parameters(paramLabel = "NAME", description = "Name of an atom or a ref.")
    String name = "";

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      StoredObject object = new ShardAdmin(admin).findObject(name);
      if (object == null) {
        throw new IOException(
            "there is no atom or ref "
                + escapeControls(name)
                + "; `lockstep inspect list` lists the names");
      }
      String value = ValuePrinter.formatValue(object.value());
      byte[] metadata = object.metadata();
      output.println(
          isJson
              ? formatJson(
                  new Description(
                      name,
                      object.kind().name().toLowerCase(Locale.ROOT),
                      object.value().length,
                      object.validator() != null,
                      metadata == null ? null : ValuePrinter.formatValue(metadata),
                      value))
              : escapeControls(value));
    }
  }

  @Command(
      name = "backlog",
      description = "List the channels with the most buffered, delayed and unacknowledged values.")
  static final class ListBacklogs extends Subject {
    private static final String ROW_FORMAT = "%10s %10s %14s %7s %9s  %s%n";

    private record Backlogs(List<RankingReport.ChannelRow> channels) {}

    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 20;

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      requireValidLimit(limit);
      ShardAdmin.Reports reports =
          new ShardAdmin(admin).inspectAllShards(new ShardQuery.Rank(limit));
      Backlogs backlogs = new Backlogs(RankingReport.create(reports.reports(), limit).channels());
      if (isJson) {
        output.println(formatJson(backlogs));
      } else {
        output.printf(
            ROW_FORMAT, "BUFFERED", "DELAYED", "UNACKNOWLEDGED", "TAKERS", "OLDEST", "NAME");
        for (RankingReport.ChannelRow row : backlogs.channels()) {
          output.printf(
              ROW_FORMAT,
              row.bufferedCount(),
              row.delayedCount(),
              row.heldCount(),
              row.takerCount(),
              row.bufferedCount() == 0 ? "-" : row.oldestAgeMs() / 1000 + " s",
              escapeControls(row.name()));
        }
      }
      output.flush();
      reports.requireComplete();
    }
  }

  @Command(
      name = "busiest",
      description = {
        "List the names with the most requests in the last 10 s, from a sample.",
        "The sample is 1 request in 32. A transaction counts for the keys that it used and the channels that it put on."
      })
  static final class ListBusiest extends Subject {
    private record Ranking(List<RankingReport.KeyRow> keys) {}

    @Option(names = "--limit", paramLabel = "N", description = "Default: ${DEFAULT-VALUE}.")
    int limit = 20;

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      requireValidLimit(limit);
      ShardAdmin.Reports reports = new ShardAdmin(admin).inspectAllShards(new ShardQuery.Rank(0));
      List<RankingReport.KeyRow> keys = RankingReport.create(reports.reports(), limit).keys();
      if (isJson) {
        output.println(formatJson(new Ranking(keys)));
      } else {
        output.printf("%10s  %s%n", "REQUESTS/S", "NAME");
        keys.forEach(
            key ->
                output.printf("%10.0f  %s%n", key.requestsPerSecond(), escapeControls(key.name())));
      }
      output.flush();
      reports.requireComplete();
    }
  }

  @Command(
      name = "stuck",
      description = "List the keys that a transaction of an unreachable shard holds.")
  static final class ListStuck extends Subject {
    private record StuckKeys(List<String> keys) {}

    @Override
    void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
      List<String> keys =
          admin.getStatus().findStuckKeys().stream().map(ObjectName::toString).toList();
      if (isJson) {
        output.println(formatJson(new StuckKeys(keys)));
      } else {
        keys.forEach(key -> output.println(escapeControls(key)));
      }
    }
  }
}
