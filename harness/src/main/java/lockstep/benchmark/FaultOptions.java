package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The faults to inject. Times are seconds into the measured interval. */
final class FaultOptions {
  @Option(names = "--kill-server-at", paramLabel = "T", split = ",", description = "Send SIGKILL.")
  List<Double> serverKillTimes = new ArrayList<>();

  @Option(
      names = "--freeze-server-at",
      paramLabel = "T",
      split = ",",
      description = "Send SIGSTOP.")
  List<Double> serverFreezeTimes = new ArrayList<>();

  @Option(names = "--kill-worker-at", paramLabel = "T", split = ",", description = "Dispatch only.")
  List<Double> workerKillTimes = new ArrayList<>();

  @Option(
      names = "--freeze-worker-at",
      paramLabel = "T",
      split = ",",
      description = "Dispatch only.")
  List<Double> workerFreezeTimes = new ArrayList<>();

  @Option(
      names = "--reconnect-at",
      paramLabel = "T",
      split = ",",
      description = "Close every connection of every client.")
  List<Double> reconnectTimes = new ArrayList<>();

  @Option(
      names = "--target-server",
      paramLabel = "ID",
      description = "The server to fault (default: the leader of the busiest object).")
  @Nullable Integer targetServer;

  @Option(
      names = "--recover-after-s",
      paramLabel = "T",
      description = "Restart a killed server, or resume a frozen process (default: never).")
  @Nullable Double recoverAfterS;

  void validate(RunOptions run, ClusterOptions cluster, int workerProcessCount) {
    requireOption(
        Stream.of(
                serverKillTimes,
                serverFreezeTimes,
                workerKillTimes,
                workerFreezeTimes,
                reconnectTimes)
            .flatMap(List::stream)
            .allMatch(time -> time >= 0 && time < run.durationS),
        "the time of a fault must be at least 0 and less than --duration-s");
    requireOption(
        cluster.servers == null || (serverKillTimes.isEmpty() && serverFreezeTimes.isEmpty()),
        "--kill-server-at and --freeze-server-at cannot be used with --servers");
    int workerFaultCount = workerKillTimes.size() + workerFreezeTimes.size();
    requireOption(
        workerFaultCount == 0 || workerFaultCount < workerProcessCount,
        "each worker fault needs its own dispatch worker process, and one more must remain");
    requireOption(
        targetServer == null || (targetServer >= 0 && targetServer < cluster.nodeCount),
        "--target-server must be at least 0 and less than --nodes");
    requireOption(
        recoverAfterS == null || recoverAfterS >= 0, "--recover-after-s must not be negative");
  }
}
