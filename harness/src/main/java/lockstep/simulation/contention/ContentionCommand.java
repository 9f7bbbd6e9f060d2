package lockstep.simulation.contention;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;

import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import lockstep.checker.ViolationException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code lockstep simulate contention}. */
@Command(
    name = "contention",
    description = "Measure the latency of transactions on skewed keys, in virtual time.",
    showDefaultValues = true)
public final class ContentionCommand implements Callable<Integer> {
  private static final long DRAIN_TIMEOUT = 2 * SECOND;

  /** Exceeds the longest delay of a postponed task. */
  private static final long RECOVERY_TIMEOUT = 40 * SECOND;

  @SuppressWarnings("NullAway.Init")
  @Spec
  CommandSpec spec;

  @Option(names = "--pattern", description = "One of: ${COMPLETION-CANDIDATES}.")
  KeyPattern pattern = KeyPattern.DISPATCH;

  @Option(
      names = "--rates",
      paramLabel = "N",
      split = ",",
      defaultValue = "3000,30000,30000,30000,30000",
      description = "Transactions to submit in each virtual second.")
  List<Integer> rates = List.of();

  @Option(names = "--commit-ms", paramLabel = "MS", description = "Approximate time of a commit.")
  double commitMillis = 5;

  @Option(
      names = "--hop-ms",
      paramLabel = "MS",
      description = "In place of --commit-ms: the exact time of a packet, with an instant disk.")
  @Nullable Double hopMillis;

  @Option(
      names = "--input-cpu-us",
      paramLabel = "US",
      description = "CPU time of each message that a leader handles.")
  double inputCpuMicros;

  @Option(
      names = "--cycle-us",
      paramLabel = "US",
      description = "Least time between the cycles of a server, which load causes on a real one.")
  int cycleMicros;

  @Option(names = "--servers", paramLabel = "N", description = "Number of servers.")
  int serverCount = 5;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description = "Transactions in flight at which further ones wait in the load generator.")
  int maxInFlightCount = 1_000_000;

  @Option(names = "--shards", paramLabel = "N", description = "Number of shards.")
  int shardCount = 16;

  @Option(names = "--clients", paramLabel = "N", description = "Number of clients.")
  int clientCount = 400;

  @Option(
      names = "--power-loss-at",
      paramLabel = "S",
      description = "Cut the power of the channel's leader as second S begins; 0 is never.")
  int powerLossSecond;

  @Option(
      names = "--lose-majority-at",
      paramLabel = "S",
      description = "Kill two servers of --lost-shard from second S to the last; 0 is never.")
  int majorityLossSecond;

  @Option(names = "--lost-shard", paramLabel = "N", description = "Shard 0 is the first pool.")
  int lostShard;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description = "Tasks that each client handles at once, with --pattern task.")
  int concurrency = 1 << 16;

  @Option(
      names = "--new-keys-at",
      paramLabel = "S",
      description = "Replace the hot keys as second S begins; 0 is never.")
  int newKeysSecond;

  @Option(
      names = "--stall-at",
      paramLabel = "S",
      description = "Send the transactions of second S all at its end; 0 is never.")
  int stallSecond;

  @Option(
      names = "--check-logs",
      description = "Check positions, aborts and coordinators in the logs. Slow at high rates.")
  boolean isChecked;

  @Option(names = "--seed", paramLabel = "S", description = "The seed.")
  long seed = 1;

  @Override
  public Integer call() {
    if (!(commitMillis >= 0.01 && commitMillis <= 50)) {
      throw new ParameterException(spec.commandLine(), "--commit-ms must be from 0.01 to 50");
    }
    if (hopMillis != null && !(hopMillis >= 0.01 && hopMillis <= 25)) {
      throw new ParameterException(spec.commandLine(), "--hop-ms must be from 0.01 to 25");
    }
    if (cycleMicros < 0 || cycleMicros > 10_000) {
      throw new ParameterException(spec.commandLine(), "--cycle-us must be from 0 to 10000");
    }
    if (!(inputCpuMicros >= 0 && inputCpuMicros <= 1000)) {
      throw new ParameterException(spec.commandLine(), "--input-cpu-us must be from 0 to 1000");
    }
    if (isChecked && powerLossSecond > 0) {
      throw new ParameterException(
          spec.commandLine(), "--check-logs needs all servers, so it excludes --power-loss-at");
    }
    if (majorityLossSecond > 0 && (isChecked || lostShard < 0 || lostShard >= shardCount)) {
      throw new ParameterException(
          spec.commandLine(),
          "--lose-majority-at excludes --check-logs, and needs a --lost-shard from 0 to "
              + (shardCount - 1));
    }
    if (serverCount < 3) {
      throw new ParameterException(spec.commandLine(), "--servers must be at least 3");
    }
    if (shardCount < 1
        || clientCount < 1
        || maxInFlightCount < 1
        || concurrency < 1
        || rates.stream().anyMatch(rate -> rate < 1)) {
      throw new ParameterException(
          spec.commandLine(),
          "--shards, --clients, --in-flight, --concurrency and each of --rates must be at least 1");
    }
    System.getProperties().putIfAbsent("org.slf4j.simpleLogger.defaultLogLevel", "off");
    long inputCpuNanos = (long) (inputCpuMicros * MICROSECOND);
    ContentionRun run =
        new ContentionRun(
            seed,
            pattern,
            hopMillis == null
                ? ContentionRun.Delays.createForCommit(
                    (long) (commitMillis * MILLISECOND), inputCpuNanos, cycleMicros * MICROSECOND)
                : ContentionRun.Delays.createForHop(
                    (long) (hopMillis * MILLISECOND), inputCpuNanos, cycleMicros * MICROSECOND),
            new ContentionRun.Size(
                serverCount, shardCount, clientCount, maxInFlightCount, concurrency),
            isChecked);
    List<ContentionRun.Window> windows = new ArrayList<>();
    if (majorityLossSecond > 0) {
      run.readPlacement();
    }
    ShardOutage outage = null;
    for (int rate : rates) {
      if (windows.size() + 1 == majorityLossSecond) {
        outage = run.removeMajority(lostShard);
      }
      if (windows.size() + 1 == powerLossSecond) {
        run.stopServer();
      }
      if (windows.size() + 1 == newKeysSecond) {
        run.replaceHotKeys();
      }
      windows.add(run.runSecond(rate, windows.size() + 1 == stallSecond));
    }
    long usedPoolCount = run.countUsedPools();
    run.finishTransactions(outage == null ? DRAIN_TIMEOUT : RECOVERY_TIMEOUT);
    PrintWriter output = spec.commandLine().getOut();
    try {
      if (isChecked) {
        run.checkLogs();
      }
    } catch (ViolationException violation) {
      output.println("seed " + seed + " failed: " + violation.getMessage());
      return 1;
    }
    printCosts(windows.get(windows.size() - 1), output);
    output.println("Pools with keys: " + usedPoolCount);
    if (outage != null) {
      printOutage(outage, output);
    }
    printLatencies(windows, output);
    return 0;
  }

  private static void printCosts(ContentionRun.Window window, PrintWriter output) {
    double taskCount = Math.max(1, window.submittedCount());
    output.println("Per transaction or task of the last second:");
    window
        .counts()
        .forEach(
            (cost, countsByType) ->
                output.printf(
                    Locale.ROOT,
                    "  %-16s %8.2f  %s%n",
                    cost.label,
                    countsByType.values().stream().mapToLong(Long::longValue).sum() / taskCount,
                    countsByType.entrySet().stream()
                        .filter(type -> type.getValue() >= taskCount / 200)
                        .map(
                            type ->
                                String.format(
                                    Locale.ROOT,
                                    "%s %.2f",
                                    type.getKey(),
                                    type.getValue() / taskCount))
                        .collect(Collectors.joining(", "))));
  }

  private static void printOutage(ShardOutage outage, PrintWriter output) {
    output.printf(
        Locale.ROOT,
        "While shards %s had no majority, in percent:%n  %-16s %8.1f%n  %-16s %8.1f  of the others%n",
        outage.shardIds,
        "needed one",
        100.0
            * outage.dependentCount
            / Math.max(1, outage.dependentCount + outage.independentCount),
        "within 1 s",
        100.0 * outage.timelyCount / Math.max(1, outage.independentCount));
  }

  private static void printLatencies(List<ContentionRun.Window> windows, PrintWriter output) {
    output.println("second  submitted  pending  unfinished   p50 ms   p99 ms   max ms  over 1 s");
    for (int index = 0; index < windows.size(); index++) {
      ContentionRun.Window window = windows.get(index);
      Histogram latencies = window.latencies();
      output.println(
          String.format(
              Locale.ROOT,
              "%6d %10d %8d %11d %8.1f %8.1f %8.1f %9d",
              index + 1,
              window.submittedCount(),
              window.pendingCount(),
              window.submittedCount() - latencies.getTotalCount(),
              latencies.getValueAtPercentile(50) / 1e3,
              latencies.getValueAtPercentile(99) / 1e3,
              latencies.getMaxValue() / 1e3,
              latencies.getCountBetweenValues(1_000_000, Long.MAX_VALUE)));
    }
  }
}
