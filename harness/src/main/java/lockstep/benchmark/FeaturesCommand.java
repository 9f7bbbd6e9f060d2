package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import lockstep.benchmark.feature.Feature;
import lockstep.benchmark.feature.FeatureResult;
import lockstep.benchmark.feature.FeatureTimer;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.report.BenchmarkResult;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.local.LocalCluster;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bin/lockstep bench features}. */
@Command(name = "features", description = "Time every feature briefly, through each API.")
final class FeaturesCommand implements Callable<Integer> {
  /** Set by bin/lockstep to its own path. */
  private static final String LAUNCHER_PROPERTY = "lockstep.launcher";

  @Mixin final ClusterOptions clusterOptions = new ClusterOptions();

  @Option(names = "--only", paramLabel = "REGEX", description = "Rows whose FEATURE/API matches.")
  Pattern filter = Pattern.compile("");

  @Option(names = "--duration-s", paramLabel = "S", description = "Per row (default 0.8).")
  double durationSeconds = 0.8;

  @Option(names = "--warmup-s", paramLabel = "S", description = "Per row (default 0.4).")
  double warmupSeconds = 0.4;

  @Option(
      names = "--jit-warmup-s",
      paramLabel = "S",
      description = "Mixed load before the first row (default 15).")
  double jitWarmupSeconds = 15;

  @Option(
      names = "--scale",
      paramLabel = "X",
      description = "Multiplies the numbers of objects, functions and buffered values.")
  double scale = 1;

  @Option(names = "--json", description = "Print each row as a JSON object.")
  boolean isJson;

  @Option(names = "--work-dir", paramLabel = "DIR", description = "Parent of the temporary files.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() {
    BenchCommand.validateUsage(spec, this::validateOptions);
    PrintWriter log = spec.commandLine().getErr();
    try (RunResources resources = new RunResources(log)) {
      Path directory = resources.createDirectory(workDirectory, false);
      LocalCluster cluster = clusterOptions.startClusterUnlessGiven(directory, resources, log);
      clusterOptions.pinClients();
      ClusterAccess access = clusterOptions.getAccess(cluster);
      List<Feature> features =
          listFeatures("list-features", access).stream()
              .filter(feature -> filter.matcher(feature.getLabel()).find())
              .toList();
      if (features.isEmpty()) {
        log.println("--only " + filter + " matches no row; a label looks like deref/blocking");
        return ExitCode.USAGE;
      }
      warmUpCompilers(listFeatures("list-warm-up-features", access));
      return printRows(features, ClusterOptions.getProcesses(cluster));
    } catch (Exception e) {
      log.println("bench features failed: " + WorkloadCommand.describeFailure(e));
      return ExitCode.SOFTWARE;
    }
  }

  private void validateOptions() {
    clusterOptions.validate();
    requireOption(durationSeconds >= 0.1, "--duration-s must be at least 0.1");
    requireOption(warmupSeconds >= 0, "--warmup-s must not be negative");
    requireOption(jitWarmupSeconds >= 0, "--jit-warmup-s must not be negative");
    requireOption(scale > 0, "--scale must be positive");
  }

  @SuppressWarnings("unchecked")
  private List<Feature> listFeatures(String functionName, ClusterAccess access) {
    return (List<Feature>)
        ClojureApi.loadFunction("lockstep.benchmark.features", functionName)
            .invoke(access, scale, System.getProperty(LAUNCHER_PROPERTY));
  }

  private void warmUpCompilers(List<Feature> features) throws Exception {
    long micros = RunClock.toMicros(jitWarmupSeconds / features.size());
    if (micros > 0) {
      for (Feature feature : features) {
        new FeatureTimer(0, micros, List.of()).measure(feature);
      }
    }
  }

  private int printRows(List<Feature> features, List<ProcessHandle> servers) {
    FeatureTimer timer =
        new FeatureTimer(
            RunClock.toMicros(warmupSeconds), RunClock.toMicros(durationSeconds), servers);
    PrintWriter output = spec.commandLine().getOut();
    if (!isJson) {
      output.println(FeatureResult.HEADER);
    }
    int exitCode = ExitCode.OK;
    for (Feature feature : features) {
      try {
        FeatureResult result = timer.measure(feature);
        output.println(isJson ? BenchmarkResult.GSON.toJson(result) : result.formatRow());
      } catch (Exception e) {
        spec.commandLine()
            .getErr()
            .println(feature.getLabel() + " failed: " + WorkloadCommand.describeFailure(e));
        exitCode = ExitCode.SOFTWARE;
      }
    }
    return exitCode;
  }
}
