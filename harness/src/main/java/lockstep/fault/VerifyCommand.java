package lockstep.fault;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import lockstep.benchmark.RunResources;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.fault.scenario.ChurnScenario;
import lockstep.fault.scenario.DiskDamageScenario;
import lockstep.fault.scenario.GatewayFailureScenario;
import lockstep.fault.scenario.HotCounterScenario;
import lockstep.fault.scenario.KillAllScenario;
import lockstep.fault.scenario.LostMajorityScenario;
import lockstep.fault.scenario.LostRepliesScenario;
import lockstep.fault.scenario.MembershipScenario;
import lockstep.fault.scenario.RandomFaultsScenario;
import lockstep.fault.scenario.Scenario;
import lockstep.fault.scenario.WorkerFailureScenario;
import lockstep.local.FileTrees;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code verify}: runs fault scenarios on real processes, and prints one line for each.
 *
 * <p>Clients use the public API, and write each operation to a file before sending it, and its
 * outcome afterwards. A scenario ends by emptying the channels, reading every key and running the
 * history checkers. It also fails if a process exits by itself, or a surviving client cannot
 * resolve an outcome. Cuts come from a TCP relay that holds data back without closing connections.
 * The exit status is 1 if any scenario failed.
 */
@Command(
    name = "verify",
    description = "Run fault scenarios on real processes and check the recorded history.")
public final class VerifyCommand implements Callable<Integer> {
  private static final Map<String, Supplier<Scenario>> SCENARIOS = new LinkedHashMap<>();

  static {
    SCENARIOS.put("hot-counter", HotCounterScenario::new);
    SCENARIOS.put("lost-replies", LostRepliesScenario::new);
    SCENARIOS.put("churn", ChurnScenario::new);
    SCENARIOS.put("worker-failure", WorkerFailureScenario::new);
    SCENARIOS.put("gateway-failure", GatewayFailureScenario::new);
    SCENARIOS.put("lost-majority", LostMajorityScenario::new);
    SCENARIOS.put("disk-damage", DiskDamageScenario::new);
    SCENARIOS.put("kill-all", KillAllScenario::new);
    SCENARIOS.put("random-faults", () -> new RandomFaultsScenario(false));
    SCENARIOS.put("each-fault", () -> new RandomFaultsScenario(true));
    SCENARIOS.put("membership", MembershipScenario::new);
  }

  /** Lists the names for the help text. */
  static final class ScenarioNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return SCENARIOS.keySet().iterator();
    }
  }

  @Parameters(
      paramLabel = "SCENARIO",
      completionCandidates = ScenarioNames.class,
      description = "Any of ${COMPLETION-CANDIDATES}. Default: all.")
  List<String> names = new ArrayList<>();

  @Option(names = "--full", description = "Use the full size, and check the limits on speed too.")
  boolean isFull;

  @Option(names = "--duration-s", paramLabel = "T", description = "Replace a scenario's duration.")
  @Nullable Integer durationSeconds;

  @Option(names = "--rate", paramLabel = "R", description = "Replace its operations per second.")
  @Nullable Integer rate;

  @Option(names = "--seed", paramLabel = "N", description = "Seed of the faults (default: random).")
  long seed = ThreadLocalRandom.current().nextLong(1L << 32);

  @Option(
      names = "--direct",
      description = "Let clients send to the leaders, not through gateways.")
  boolean isDirect;

  @Option(names = "--work-dir", paramLabel = "DIR", description = "Parent of the temporary files.")
  Path workDirectory = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(names = "--keep-files", description = "Keep logs and histories after a success too.")
  boolean keepsFiles;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    for (String name : names) {
      requireOption(
          SCENARIOS.containsKey(name),
          "unknown scenario \"" + name + "\": expected one of " + SCENARIOS.keySet());
    }
    requireOption(
        durationSeconds == null || (durationSeconds >= 1 && durationSeconds <= 86_400),
        "--duration-s must be 1 to 86400");
    requireOption(rate == null || (rate >= 1 && rate <= 1_000_000), "--rate must be 1 to 1000000");
    boolean hasFailed = false;
    for (String name : names.isEmpty() ? SCENARIOS.keySet() : names) {
      Report report = runScenario(name);
      spec.commandLine().getOut().println(report.formatResult());
      hasFailed |= report.hasFailed();
    }
    return hasFailed ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private void requireOption(boolean condition, String message) {
    if (!condition) {
      throw new ParameterException(spec.commandLine(), message);
    }
  }

  private Report runScenario(String name) throws IOException {
    PrintWriter log = spec.commandLine().getErr();
    Report report = new Report(name, isFull, log);
    Path directory =
        Files.createTempDirectory(Files.createDirectories(workDirectory), "lockstep-" + name + "-");
    try (RunResources resources = new RunResources(log)) {
      resources.add(() -> releaseDirectory(directory, report));
      ScenarioSettings settings =
          new ScenarioSettings(isFull, durationSeconds, rate, seed, isDirect);
      try {
        Objects.requireNonNull(SCENARIOS.get(name))
            .get()
            .execute(new ScenarioRun(settings, report, directory, resources));
      } catch (Exception failure) {
        failure.printStackTrace(log);
        report.addFailure(failure.toString());
      }
    }
    return report;
  }

  private void releaseDirectory(Path directory, Report report) throws IOException {
    if (keepsFiles || report.hasFailed()) {
      report.logProgress("kept %s", directory);
    } else {
      FileTrees.deleteRecursively(directory);
    }
  }
}
