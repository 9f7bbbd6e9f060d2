package lockstep.peers;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import lockstep.local.Processes;
import lockstep.peers.run.Row;

/** Runs one benchmark process, prints a line about it, and extracts its figure. */
final class RunProcess {
  /** The time allowed for starting, loading and auditing. */
  private static final int OVERHEAD_TIMEOUT_SECONDS = 240;

  private static final int STOP_TIMEOUT_SECONDS = 30;

  private final Path directory;
  private final PrintWriter output;

  RunProcess(Path directory, PrintWriter output) {
    this.directory = directory;
    this.output = output;
  }

  /** Returns empty if the process fails, its audit fails, or it completes no operation. */
  Optional<Summary.Run> measure(
      String label, List<String> command, Row.Metric metric, double loadSeconds)
      throws IOException, InterruptedException {
    Path resultFile = directory.resolve(label.replace(' ', '-') + ".json");
    Path logFile = directory.resolve(label.replace(' ', '-') + ".log");
    long startNanos = System.nanoTime();
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(resultFile.toFile())
            .redirectError(logFile.toFile())
            .start();
    Thread stopper = new Thread(() -> stopProcess(process));
    Runtime.getRuntime().addShutdownHook(stopper);
    boolean hasFinished =
        process.waitFor((long) loadSeconds + OVERHEAD_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    stopProcess(process);
    Runtime.getRuntime().removeShutdownHook(stopper);
    String prefix =
        "%s (%d s): "
            .formatted(label, TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
    String json = readLastLine(resultFile);
    if (!json.startsWith("{")) {
      output.println(
          prefix + (hasFinished ? "FAILED: " : "TIMED OUT after: ") + readLastLine(logFile));
      return Optional.empty();
    }
    JsonObject result = JsonParser.parseString(json).getAsJsonObject();
    output.println(prefix + describeResult(result));
    return process.exitValue() == 0 && result.get("operation_count").getAsLong() > 0
        ? Optional.of(
            new Summary.Run(
                result.get(metric.getJsonField()).getAsDouble(),
                result.get("server_cpu_us_per_operation").getAsDouble(),
                result.get("client_cpu_us_per_operation").getAsDouble()))
        : Optional.empty();
  }

  /** SIGTERM lets the process stop its servers and delete their files. */
  private static void stopProcess(Process process) {
    process.destroy();
    try {
      process.waitFor(STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException interrupt) {
      Thread.currentThread().interrupt();
    }
    Processes.killProcess(process);
  }

  private static String readLastLine(Path file) throws IOException {
    List<String> lines = Files.readAllLines(file);
    return lines.isEmpty() ? "" : lines.get(lines.size() - 1);
  }

  private static double getFigure(JsonObject result, String name) {
    return result.has(name) ? result.get(name).getAsDouble() : Double.NaN;
  }

  private static String describeResult(JsonObject result) {
    return String.format(
        Locale.ROOT,
        "%.0f/s, p50 %.2f p99 %.1f gap %d ms, cores %.1f+%.1f, CPU us/op %.1f+%.1f, steal %.1f%%, audit %s",
        result.get("throughput").getAsDouble(),
        result.get("p50_ms").getAsDouble(),
        result.get("p99_ms").getAsDouble(),
        result.get("longest_gap_ms").getAsInt(),
        getFigure(result, "server_busy_cores"),
        getFigure(result, "client_busy_cores"),
        getFigure(result, "server_cpu_us_per_operation"),
        getFigure(result, "client_cpu_us_per_operation"),
        getFigure(result, "steal_percent"),
        result.get("audit").getAsString());
  }
}
