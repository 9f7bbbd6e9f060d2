package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.nio.file.Files;
import java.nio.file.Path;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Schedule;
import lockstep.benchmark.workload.LoadSettings;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for load, machines and output that every workload has. */
final class RunOptions {
  private static final int MAX_DURATION_S = 86_400;
  private static final int MAX_RATE = 10_000_000;

  @Option(names = "--rate", paramLabel = "R", description = "Operations per second, open loop.")
  @Nullable Double rate;

  @Option(names = "--duration-s", paramLabel = "T", description = "Measured time (default 30).")
  double durationS = 30;

  @Option(names = "--warmup-s", paramLabel = "T", description = "Unmeasured time (default 20).")
  double warmupS = 20;

  @Option(names = "--burst-at", paramLabel = "T", description = "Raise the rate at this second.")
  @Nullable Double burstAtS;

  @Option(names = "--burst-s", paramLabel = "T", description = "Burst duration (default 20).")
  double burstS = 20;

  @Option(names = "--burst-factor", paramLabel = "F", description = "Rate multiplier (default 2).")
  double burstFactor = 2;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the load (default: random).")
  @Nullable Long seed;

  @Option(
      names = "--prefix",
      description = "Start of every object name; such objects are overwritten (default bench/).")
  String prefix = "bench/";

  @Option(
      names = "--machine-count",
      paramLabel = "N",
      description = "Machines that share the load.")
  int machineCount = 1;

  @Option(names = "--machine-index", paramLabel = "I", description = "This machine, from 0.")
  int machineIndex;

  @Option(
      names = "--run-id",
      paramLabel = "ID",
      description = "A new name, the same on each machine.")
  @Nullable String runId;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean isJson;

  @Option(names = "--series", description = "Include the figures per 200 ms in the JSON.")
  boolean includesSeries;

  @Option(names = "--report", paramLabel = "FILE", description = "Write an HTML page with plots.")
  @Nullable Path reportFile;

  @Option(names = "--work-dir", paramLabel = "DIR", description = "Parent of the temporary files.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-files", description = "Keep the temporary files, with the server logs.")
  boolean keepsFiles;

  /** Validates the options. {@code defaultRate} is 0 for a closed loop. */
  LoadSettings createLoadSettings(double defaultRate, int inFlightCount, int clientCount) {
    requireOption(
        rate == null || (rate >= 1 && rate <= MAX_RATE), "--rate must be 1 to " + MAX_RATE);
    requireOption(
        durationS >= 1 && durationS <= MAX_DURATION_S,
        "--duration-s must be 1 to " + MAX_DURATION_S);
    requireOption(
        warmupS >= 0 && warmupS <= MAX_DURATION_S, "--warmup-s must be 0 to " + MAX_DURATION_S);
    requireOption(
        machineIndex >= 0 && machineIndex < machineCount,
        "--machine-index must be at least 0 and less than --machine-count");
    requireOption(machineCount == 1 || runId != null, "--machine-count needs --run-id");
    requireOption(clientCount >= machineCount, "--clients must be at least 1 per machine");
    requireOption(
        inFlightCount >= machineCount && inFlightCount <= LoadGenerator.MAX_IN_FLIGHT,
        "--in-flight must be at least 1 per machine and at most " + LoadGenerator.MAX_IN_FLIGHT);
    requireOption(!prefix.contains("{"), "--prefix must not contain a {tag}");
    requireOption(
        reportFile == null || Files.isDirectory(reportFile.toAbsolutePath().resolveSibling(".")),
        "the directory of --report " + reportFile + " does not exist");
    double effectiveRate = rate == null ? defaultRate : rate;
    requireOption(burstAtS == null || effectiveRate > 0, "--burst-at needs --rate");
    return new LoadSettings(
        effectiveRate,
        inFlightCount,
        clientCount,
        RunClock.toMicros(warmupS),
        RunClock.toMicros(durationS),
        burstAtS == null ? null : createBurst(burstAtS));
  }

  private Schedule.Burst createBurst(double startS) {
    requireOption(
        startS >= 0 && burstS > 0 && startS + burstS <= durationS,
        "the burst (--burst-at, --burst-s) must lie within --duration-s");
    requireOption(
        burstFactor > 0 && burstFactor <= 100, "--burst-factor must be above 0, up to 100");
    return new Schedule.Burst(
        RunClock.toMicros(startS), RunClock.toMicros(startS + burstS), burstFactor);
  }
}
