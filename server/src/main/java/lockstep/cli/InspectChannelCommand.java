package lockstep.cli;

import static lockstep.cli.TerminalText.escapeControls;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import lockstep.admin.client.ClusterAdmin;
import lockstep.admin.client.ShardAdmin;
import lockstep.protocol.Envelope;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ValueListing;
import lockstep.protocol.ValueState;
import lockstep.shard.channel.ChannelSummary;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code lockstep inspect channel}. */
@Command(
    name = "channel",
    description = "Show a channel's backlog and the sessions that take from it, or its values.")
final class InspectChannelCommand extends InspectCommand.Subject {
  private static final int DEFAULT_LIMIT = 20;
  private static final String HOLDER_FORMAT = "%-10s %-20s %8s %8s  %s%n";
  private static final String VALUE_FORMAT = "%-8s %10s %8s  %-20s %-12s %s%n";

  /** {@code key} and {@code value} are as Clojure prints them. */
  private record Row(
      String state,
      long ageMs,
      int attempts,
      @Nullable String holder,
      @Nullable String key,
      String value) {}

  /** {@code truncatedStates} are those whose listing has ended at its size limit. */
  private record Rows(List<Row> values, List<String> truncatedStates) {}

  @Parameters(paramLabel = "NAME", description = "Name of a channel, or of a topic.")
  String name = "";

  @Option(
      names = "--values",
      description = "List the oldest values of each state, with their ages and holders.")
  boolean listsValues;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "With --values: list this subscription of the topic.")
  @Nullable String subscription;

  @Option(
      names = "--state",
      paramLabel = "STATE",
      description = "With --values: only held, buffered or delayed ones.")
  @Nullable String stateName;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "With --values: values per state (default: " + DEFAULT_LIMIT + ").")
  @Nullable Integer limit;

  @Override
  void execute(ClusterAdmin admin, PrintWriter output) throws IOException {
    if (listsValues) {
      printValues(listValues(admin), output);
    } else if (subscription != null || stateName != null || limit != null) {
      throw new IllegalArgumentException("--subscription, --state and --limit need --values");
    } else {
      printSummary(new ShardAdmin(admin).describeName(name).channel(), output);
    }
  }

  private void printSummary(@Nullable ChannelSummary channel, PrintWriter output)
      throws IOException {
    if (channel == null) {
      throw createNotFoundException();
    } else if (isJson) {
      output.println(formatJson(channel));
      return;
    }
    output.printf(
        "%s, %s buffer of %d: %d buffered, %d delayed, %d unacknowledged, %d puts waiting, %d bytes%n%n",
        channel.isClosed() ? "closed" : "open",
        channel.buffer().kind().name().toLowerCase(Locale.ROOT),
        channel.buffer().size(),
        channel.bufferedCount(),
        channel.delayedCount(),
        channel.heldCount(),
        channel.parkedWriteCount(),
        channel.byteCount());
    output.printf(HOLDER_FORMAT, "SESSION", "HOST", "HOLDS", "DEMAND", "CLIENT");
    for (ChannelSummary.Holder holder : channel.holders()) {
      output.printf(
          HOLDER_FORMAT,
          holder.sessionId(),
          formatCell(holder.host()),
          holder.heldCount(),
          holder.demand(),
          formatCell(holder.clientName()));
    }
  }

  private IOException createNotFoundException() {
    return new IOException(
        subscription == null
            ? "there is no channel %s; `lockstep inspect list` lists the names, and a topic needs --values and --subscription"
                .formatted(escapeControls(name))
            : "there is no subscription %s of a topic %s; `lockstep inspect topics` lists the names"
                .formatted(escapeControls(subscription), escapeControls(name)));
  }

  private Rows listValues(ClusterAdmin admin) throws IOException {
    int maxCount = Objects.requireNonNullElse(limit, DEFAULT_LIMIT);
    ValueListing.requireValidLimit(maxCount);
    List<ValueState> states = selectStates();
    ShardAdmin shards = new ShardAdmin(admin);
    List<ObjectName> sources =
        subscription == null ? List.of(ObjectName.of(name)) : shards.listFeeds(name, subscription);
    List<Row> rows = new ArrayList<>();
    List<String> truncatedStates = new ArrayList<>();
    for (ValueState state : states) {
      ShardAdmin.PeekedValues peeked = shards.peekValues(sources, state, maxCount);
      if (peeked == null) {
        throw createNotFoundException();
      }
      peeked.listing().entries().forEach(entry -> rows.add(createRow(state, entry)));
      if (peeked.isTruncated()) {
        truncatedStates.add(formatState(state));
      }
    }
    return new Rows(rows, truncatedStates);
  }

  private List<ValueState> selectStates() {
    List<ValueState> states =
        List.of(ValueState.values()).stream()
            .filter(state -> stateName == null || state.name().equalsIgnoreCase(stateName))
            .toList();
    if (states.isEmpty()) {
      throw new IllegalArgumentException(
          "--state is held, buffered or delayed, not " + formatCell(stateName));
    }
    return states;
  }

  private static Row createRow(ValueState state, ValueListing.Entry entry) {
    byte[] key = Envelope.parse(entry.value()).orderingKey();
    return new Row(
        formatState(state),
        entry.ageMillis(),
        entry.deliveryCount(),
        entry.holder(),
        key == null ? null : ValuePrinter.formatOrderingKey(key),
        ValuePrinter.formatChannelValue(entry.value()));
  }

  private void printValues(Rows rows, PrintWriter output) {
    if (isJson) {
      output.println(formatJson(rows));
      return;
    }
    output.printf(VALUE_FORMAT, "STATE", "AGE", "ATTEMPTS", "HOLDER", "KEY", "VALUE");
    for (Row row : rows.values()) {
      output.printf(
          VALUE_FORMAT,
          row.state(),
          String.format(Locale.ROOT, "%.1f s", row.ageMs() / 1000.0),
          row.attempts(),
          formatCell(row.holder()),
          formatCell(row.key()),
          formatCell(row.value()));
    }
    for (String state : rows.truncatedStates()) {
      output.printf(
          "The listing of %s values ends after %d MiB%s, so some may be missing.%n",
          state, ValueListing.MAX_BYTES >> 20, subscription == null ? "" : " per partition");
    }
  }

  private static String formatState(ValueState state) {
    return state.name().toLowerCase(Locale.ROOT);
  }

  private static String formatCell(@Nullable String text) {
    return text == null ? "-" : escapeControls(text);
  }
}
