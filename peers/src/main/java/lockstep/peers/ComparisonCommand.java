package lockstep.peers;

import com.google.gson.Gson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import lockstep.benchmark.RunResources;
import lockstep.peers.run.Row;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code bin/peers}: runs Lockstep and its peers alternately, each on a new cluster. */
@Command(
    name = "peers",
    description = "Compare Lockstep with other systems on the same cores.",
    sortOptions = false)
public final class ComparisonCommand implements Callable<Integer> {
  private static final List<String> CLIENT_JVM_OPTIONS = List.of("-Xms4g", "-XX:+UseParallelGC");

  @Mixin final ComparisonOptions options = new ComparisonOptions();

  @Option(
      names = {"-h", "--help"},
      usageHelp = true,
      description = "Show this help.")
  boolean isHelpRequested;

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  @Spec
  CommandSpec spec;

  private final Summary summary = new Summary();
  private boolean hasFailure;

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  static CommandLine createCommandLine() {
    return new CommandLine(new ComparisonCommand()).setCaseInsensitiveEnumValuesAllowed(true);
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    try {
      options.validate();
    } catch (IllegalArgumentException e) {
      throw new ParameterException(spec.commandLine(), e.getMessage(), e);
    }
    PrintWriter output = spec.commandLine().getOut();
    try (RunResources resources = new RunResources(output)) {
      RunProcess process =
          new RunProcess(
              resources.createDirectory(options.workDirectory, options.keepsFiles), output);
      for (int round = 1; round <= options.roundCount; round++) {
        for (Row row : options.rows) {
          runRow(process, round, row);
        }
      }
    }
    output.printf("%n%s", summary.format());
    return hasFailure ? ExitCode.SOFTWARE : ExitCode.OK;
  }

  private void runRow(RunProcess process, int round, Row row)
      throws IOException, InterruptedException {
    long seed = ThreadLocalRandom.current().nextLong(1L << 48);
    List<PeerKind> peers = options.selectPeers(row);
    if (!options.skipsLockstep && !peers.isEmpty()) {
      RunSettings settings = options.createRunSettings(row, seed, false);
      runSystem(process, round, Summary.LOCKSTEP, settings, createLockstepCommand(settings));
    }
    for (PeerKind peer : peers) {
      RunSettings settings =
          options.createRunSettings(row, seed, peer.isNats() || peer.isPostgres());
      List<String> command = new ArrayList<>(List.of("taskset", "-c", options.clientCores));
      command.addAll(
          Servers.createJavaCommand(
              CLIENT_JVM_OPTIONS,
              Servers.getClassPath(),
              PeerRunner.class,
              peer.name(),
              new Gson().toJson(settings)));
      runSystem(process, round, peer.toString(), settings, command);
    }
  }

  private void runSystem(
      RunProcess process, int round, String system, RunSettings settings, List<String> command)
      throws IOException, InterruptedException {
    Row row = settings.row();
    Optional<Summary.Run> run =
        process.measure(
            round + " " + row + " " + system,
            command,
            row.getMetric(),
            settings.warmupS() + settings.durationS());
    summary.addRun(row, system, run);
    hasFailure |= run.isEmpty();
  }

  private List<String> createLockstepCommand(RunSettings settings) {
    List<String> command =
        new ArrayList<>(
            List.of("taskset", "-c", options.clientCores, options.lockstepProgram, "bench"));
    command.addAll(settings.row().getBenchArguments());
    command.addAll(
        List.of(
            "--json",
            "--in-flight=" + settings.inFlightCount(),
            "--warmup-s=" + settings.warmupS(),
            "--duration-s=" + settings.durationS(),
            "--seed=" + settings.seed(),
            "--server-cores=" + String.join("/", settings.serverCores()),
            "--work-dir=" + settings.workDirectory()));
    if (settings.row() == Row.DISPATCH) {
      command.add("--scale=" + settings.scale());
    }
    if (settings.keepsFiles()) {
      command.add("--keep-files");
    }
    command.addAll(options.lockstepOptions);
    return command;
  }
}
