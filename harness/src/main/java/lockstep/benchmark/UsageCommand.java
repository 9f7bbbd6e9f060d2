package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.report.BenchmarkResult;
import lockstep.benchmark.usage.RunUsage;
import lockstep.benchmark.usage.RunUsageMeter;
import lockstep.benchmark.usage.ThreadMeter;
import lockstep.benchmark.usage.ThreadUsage;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code bench usage}: measures processes that another command started, of any version. */
@Command(name = "usage", description = "Measure the resources of running processes, per operation.")
final class UsageCommand implements Callable<Integer> {
  @Option(names = "--server-pids", paramLabel = "PID", split = ",", description = "The servers.")
  List<Long> serverProcessIds = new ArrayList<>();

  @Option(names = "--client-pids", paramLabel = "PID", split = ",", description = "The clients.")
  List<Long> clientProcessIds = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "R",
      required = true,
      description = "Operations per second of the load that is running.")
  double rate;

  @Option(names = "--duration-s", paramLabel = "T", description = "Measured time (default 10).")
  double durationS = 10;

  @Option(names = "--json", description = "Print the result as one line of JSON.")
  boolean isJson;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    BenchCommand.validateUsage(spec, this::validateOptions);
    RunClock clock = new RunClock(RunClock.readEpochMicros());
    long durationMicros = RunClock.toMicros(durationS);
    FutureTask<ThreadUsage> threads =
        new FutureTask<>(
            () ->
                new ThreadMeter(() -> findProcesses(serverProcessIds))
                    .measure(clock, durationMicros));
    new Thread(threads, "thread-meter").start();
    RunUsage usage =
        new RunUsageMeter(
                () -> findProcesses(serverProcessIds), () -> findProcesses(clientProcessIds))
            .measure(clock, durationMicros);
    long operationCount = Math.round(rate * durationS);
    PrintWriter output = spec.commandLine().getOut();
    Map<String, Object> fields =
        new LinkedHashMap<>(Map.of("threads", threads.get().listJsonRows()));
    fields.putAll(usage.computeFigures(operationCount));
    output.println(
        isJson
            ? BenchmarkResult.GSON.toJson(fields)
            : threads.get().formatTable() + usage.formatTable(operationCount).stripTrailing());
    return ExitCode.OK;
  }

  private void validateOptions() {
    requireOption(rate >= 1, "--rate must be at least 1");
    requireOption(durationS >= 1, "--duration-s must be at least 1");
    List<Long> processIds = new ArrayList<>(serverProcessIds);
    processIds.addAll(clientProcessIds);
    requireOption(!processIds.isEmpty(), "--server-pids or --client-pids is required");
    for (long processId : processIds) {
      requireOption(ProcessHandle.of(processId).isPresent(), "no process has the id " + processId);
    }
  }

  private static List<ProcessHandle> findProcesses(List<Long> processIds) {
    return processIds.stream().map(ProcessHandle::of).flatMap(Optional::stream).toList();
  }
}
