package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.io.PrintWriter;
import java.nio.file.Files;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.floor.NetworkFloor;
import lockstep.benchmark.report.BenchmarkResult;
import lockstep.benchmark.report.HtmlReport;
import lockstep.benchmark.report.TextReport;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** A subcommand of {@code bench}: validates the options, runs a workload and prints its result. */
abstract class WorkloadCommand implements Callable<Integer> {
  private static final Set<String> UNSET_VALUES = Set.of("null", "false", "[]", "{}");

  @Mixin final RunOptions run = new RunOptions();
  @Mixin final ClusterOptions cluster = new ClusterOptions();
  @Mixin final FaultOptions faults = new FaultOptions();

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  /** Validates the workload's own options, and returns its load. */
  abstract LoadSettings createLoadSettings();

  abstract Workload createWorkload(RunContext context);

  NetworkFloor.@Nullable Result measureFloor(RunContext context) throws Exception {
    return null;
  }

  int getWorkerProcessCount() {
    return 0;
  }

  @Override
  public Integer call() {
    LoadSettings load = validateOptions();
    PrintWriter log = spec.commandLine().getErr();
    try {
      Optional<BenchmarkResult> result =
          new BenchmarkRunner(run, cluster, faults, log)
              .runWorkload(
                  spec.name(), describeSettings(), load, this::createWorkload, this::measureFloor);
      if (result.isEmpty()) {
        log.println("sent this machine's records to machine 0, which prints the result");
        return ExitCode.OK;
      }
      printResult(result.get());
      if (run.reportFile != null) {
        Files.writeString(run.reportFile, HtmlReport.format(result.get()));
      }
      return result.get().isAuditClean() ? ExitCode.OK : ExitCode.SOFTWARE;
    } catch (Exception e) {
      log.println("bench " + spec.name() + " failed: " + describeFailure(e));
      return ExitCode.SOFTWARE;
    }
  }

  private LoadSettings validateOptions() {
    try {
      LoadSettings load = createLoadSettings();
      cluster.validate();
      faults.validate(run, cluster, getWorkerProcessCount());
      requireOption(
          run.machineCount == 1 || cluster.servers != null, "--machine-count needs --servers");
      return load;
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
  }

  private Map<String, String> describeSettings() {
    Map<String, String> settings = new TreeMap<>();
    for (OptionSpec option : spec.options()) {
      String value = String.valueOf(option.<Object>getValue());
      if (!UNSET_VALUES.contains(value)) {
        settings.put(option.longestName().substring("--".length()), value);
      }
    }
    return settings;
  }

  private void printResult(BenchmarkResult result) {
    PrintWriter output = spec.commandLine().getOut();
    (run.isJson ? spec.commandLine().getErr() : output).printf("%n%s", TextReport.format(result));
    if (run.isJson) {
      output.println(result.formatJson(run.includesSeries));
    }
  }

  static String describeFailure(Throwable failure) {
    Throwable cause = failure.getCause();
    boolean isWrapper = cause != null && cause.toString().equals(failure.getMessage());
    if (cause != null && isWrapper) {
      return describeFailure(cause);
    }
    return failure instanceof ExecutionException ? "" + failure.getMessage() : failure.toString();
  }
}
