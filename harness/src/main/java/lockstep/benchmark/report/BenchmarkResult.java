package lockstep.benchmark.report;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.Map;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.Measurements;
import lockstep.benchmark.measurement.PhaseSummary;
import lockstep.benchmark.measurement.RecoveryTimes;
import lockstep.benchmark.usage.RunUsage;
import lockstep.benchmark.usage.ThreadUsage;
import lockstep.benchmark.workload.Violations;

/**
 * Everything that a run reports.
 *
 * @param settings the effective options, by name
 * @param figures further figures, by their JSON names
 * @param audit {@link Violations#NONE} or a description of the violations
 */
public record BenchmarkResult(
    String workload,
    Map<String, String> settings,
    Measurements measurements,
    List<PhaseSummary> phases,
    List<Event> events,
    RunUsage usage,
    ThreadUsage threads,
    Map<String, Number> figures,
    String audit) {
  public static final Gson GSON =
      new GsonBuilder()
          .setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES)
          .disableHtmlEscaping()
          .create();

  /** A fault or a recovery, {@code timeS} seconds into the measured interval. */
  public record Event(double timeS, String description) {}

  public boolean isAuditClean() {
    return audit.equals(Violations.NONE);
  }

  String describeCluster() {
    return "servers: %s, shards: %s".formatted(settings.get("nodes"), settings.get("shards"));
  }

  /** Returns one line, which ends with the main figures. */
  public String formatJson(boolean includesSeries) {
    JsonObject json = new JsonObject();
    json.addProperty("workload", workload);
    json.add("settings", GSON.toJsonTree(settings));
    if (includesSeries) {
      json.add("series", GSON.toJsonTree(measurements.series()));
    }
    json.add("threads", GSON.toJsonTree(threads.listJsonRows()));
    json.add("phases", GSON.toJsonTree(phases));
    json.add("windows", GSON.toJsonTree(measurements.windows()));
    json.add("events", formatEvents());
    IntervalSummary total = measurements.total();
    usage.computeFigures(total.operationCount()).forEach(json::addProperty);
    figures.forEach(json::addProperty);
    json.addProperty("operation_count", total.operationCount());
    json.addProperty("late_count", total.lateCount());
    json.addProperty("longest_gap_ms", measurements.longestGapMs());
    json.addProperty("worst_window_p99_ms", findWorstWindowP99Ms());
    json.addProperty("throughput", total.throughput());
    json.addProperty("p50_ms", total.p50Ms());
    json.addProperty("p99_ms", total.p99Ms());
    json.addProperty("p999_ms", total.p999Ms());
    json.addProperty("max_ms", total.maxMs());
    json.addProperty("audit", audit);
    return GSON.toJson(json);
  }

  /** Requires an event: the latency before the first one defines what is calm. */
  RecoveryTimes createRecoveryTimes() {
    return new RecoveryTimes(measurements.series(), events.get(0).timeS());
  }

  private JsonArray formatEvents() {
    JsonArray array = new JsonArray();
    for (Event event : events) {
      RecoveryTimes recovery = createRecoveryTimes();
      JsonObject json = GSON.toJsonTree(event).getAsJsonObject();
      json.addProperty("calm_p99_ms", recovery.getCalmP99Ms());
      recovery
          .findRecoveryS(event.timeS())
          .ifPresent(time -> json.addProperty("calm_after_s", time));
      array.add(json);
    }
    return array;
  }

  private double findWorstWindowP99Ms() {
    return measurements.windows().stream().mapToDouble(IntervalSummary::p99Ms).max().orElse(0);
  }
}
