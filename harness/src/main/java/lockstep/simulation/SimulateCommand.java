package lockstep.simulation;

import java.io.PrintWriter;
import java.util.NavigableMap;
import java.util.concurrent.Callable;
import lockstep.simulation.contention.ContentionCommand;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code lockstep simulate}. */
@Command(
    name = "simulate",
    description = "Run servers and clients in the deterministic simulator, under faults.",
    subcommands = ContentionCommand.class,
    showDefaultValues = true)
public final class SimulateCommand implements Callable<Integer> {
  private static final String LOG_LEVEL_PROPERTY = "org.slf4j.simpleLogger.defaultLogLevel";

  @SuppressWarnings("NullAway.Init")
  @Spec
  CommandSpec spec;

  @Option(names = "--seeds", paramLabel = "N", description = "Number of seeds to run.")
  long seedCount = 1000;

  @Option(
      names = "--first-seed",
      paramLabel = "S",
      description =
          "The first seed. Seeds from "
              + Simulation.FIRST_SMALL_LIMITS_SEED
              + " on have small limits.")
  long firstSeed = 1;

  @Option(names = "--threads", paramLabel = "T", description = "Seeds to run in parallel.")
  int threadCount = Runtime.getRuntime().availableProcessors();

  @Option(names = "--max-failures", paramLabel = "N", description = "Stop after N failed seeds.")
  int maxFailureCount = 10;

  @Option(
      names = "--trace",
      description = "Run only the first seed, and print its faults, messages and history.")
  boolean isTracing;

  @Override
  public Integer call() throws InterruptedException {
    if (seedCount < 1 || threadCount < 1 || maxFailureCount < 1) {
      throw new ParameterException(
          spec.commandLine(), "--seeds, --threads and --max-failures must be at least 1");
    }
    System.getProperties().putIfAbsent(LOG_LEVEL_PROPERTY, isTracing ? "debug" : "off");
    PrintWriter output = spec.commandLine().getOut();
    SeedRunner runner =
        new SeedRunner(threadCount, maxFailureCount, isTracing ? output::println : null);
    NavigableMap<Long, Throwable> failures =
        runner.runSeeds(firstSeed, isTracing ? 1 : seedCount, spec.commandLine().getErr()::println);
    failures.forEach(
        (seed, failure) -> {
          output.println("seed " + seed + " failed: " + failure.getMessage());
          if (isTracing) {
            failure.printStackTrace(output);
          }
        });
    if (!failures.isEmpty() && !isTracing) {
      output.println("replay with: simulate --trace --first-seed " + failures.firstKey());
    }
    if (!runner.getSeedCountsByLimit().isEmpty()) {
      output.println("seeds that reached each limit: " + runner.getSeedCountsByLimit());
    }
    output.println(runner.formatTotals());
    return failures.isEmpty() ? 0 : 1;
  }
}
