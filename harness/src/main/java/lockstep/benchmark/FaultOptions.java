package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The faults to inject. Times are seconds into the measured interval. */
final class FaultOptions {
  private static final int DEFAULT_REPLICA_COUNT = 3;

  @Option(names = "--kill-server-at", paramLabel = "T", split = ",", description = "Send SIGKILL.")
  List<Double> serverKillTimes = new ArrayList<>();

  @Option(
      names = "--freeze-server-at",
      paramLabel = "T",
      split = ",",
      description = "Send SIGSTOP.")
  List<Double> serverFreezeTimes = new ArrayList<>();

  @Option(
      names = "--slow-server-at",
      paramLabel = "T",
      split = ",",
      description = "Starve a server of CPU.")
  List<Double> serverSlowTimes = new ArrayList<>();

  @Option(
      names = "--slow-share",
      paramLabel = "F",
      description = "Fraction of every 100 ms in which a slowed server runs (default 0.2).")
  double slowShare = 0.2;

  @Option(
      names = "--rebuild-server-at",
      paramLabel = "T",
      split = ",",
      description = "Kill a server, and start it with an empty disk.")
  List<Double> serverRebuildTimes = new ArrayList<>();

  @Option(
      names = "--rolling-restart-at",
      paramLabel = "T",
      split = ",",
      description = "Restart each server in turn, whenever the cluster is healthy.")
  List<Double> rollingRestartTimes = new ArrayList<>();

  @Option(
      names = "--restart-all-at",
      paramLabel = "T",
      split = ",",
      description = "Send SIGKILL to all servers, and start them at once.")
  List<Double> totalRestartTimes = new ArrayList<>();

  @Option(
      names = "--lose-majority-at",
      paramLabel = "T",
      description =
          "Kill the two servers that share the fewest shards, but neither the first channel's nor the counter's. Dispatch only. Needs --recover-after-s, which should be below the 30 s lifetime of a parcel.")
  @Nullable Double majorityLossTime;

  @Option(
      names = "--lose-pool",
      description = "Make --lose-majority-at include the pool that has the most moved keys.")
  boolean losesPool;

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
      description =
          "Close every connection of every client, which keeps its sessions and reconnects.")
  List<Double> reconnectTimes = new ArrayList<>();

  @Option(
      names = "--target-server",
      paramLabel = "TARGET",
      description =
          "A node id; for dispatch also channel or counter, meaning its leader"
              + " (default: the leader of the busiest object).")
  @Nullable String targetServer;

  @Option(
      names = "--recover-after-s",
      paramLabel = "T",
      description =
          "Restart a killed server, or resume a frozen or slowed process (default: never).")
  @Nullable Double recoverAfterS;

  @Nullable Integer findTargetNodeId() {
    return targetServer != null && targetServer.matches("\\d{1,9}")
        ? Integer.valueOf(targetServer)
        : null;
  }

  boolean targetsCounter() {
    return "counter".equalsIgnoreCase(targetServer);
  }

  void validate(RunOptions run, ClusterOptions cluster, int workerProcessCount) {
    List<Double> serverTimes =
        Stream.of(
                serverKillTimes,
                serverFreezeTimes,
                serverSlowTimes,
                serverRebuildTimes,
                rollingRestartTimes,
                totalRestartTimes,
                Stream.ofNullable(majorityLossTime).toList())
            .flatMap(List::stream)
            .toList();
    requireOption(
        Stream.of(serverTimes, workerKillTimes, workerFreezeTimes, reconnectTimes)
            .flatMap(List::stream)
            .allMatch(time -> time >= 0 && time < run.durationS),
        "the time of a fault must be at least 0 and less than --duration-s");
    requireOption(
        cluster.servers == null || serverTimes.isEmpty(),
        "a fault of a server cannot be used with --servers");
    requireOption(slowShare > 0 && slowShare < 1, "--slow-share must be above 0 and below 1");
    boolean isDispatch = workerProcessCount > 0;
    requireOption(
        majorityLossTime == null
            || (isDispatch
                && cluster.nodeCount > DEFAULT_REPLICA_COUNT
                && recoverAfterS != null
                && majorityLossTime + recoverAfterS + 1 <= run.durationS),
        "--lose-majority-at needs dispatch, at least 4 --nodes, and a --recover-after-s that ends"
            + " at least 1 s before --duration-s");
    requireOption(!losesPool || majorityLossTime != null, "--lose-pool needs --lose-majority-at");
    int workerFaultCount = workerKillTimes.size() + workerFreezeTimes.size();
    requireOption(
        workerFaultCount == 0 || workerFaultCount < workerProcessCount,
        "each worker fault needs its own dispatch worker process, and one more must remain");
    Integer targetNodeId = findTargetNodeId();
    requireOption(
        targetServer == null
            || (targetNodeId != null && targetNodeId < cluster.nodeCount)
            || (isDispatch && (targetsCounter() || targetServer.equalsIgnoreCase("channel"))),
        "--target-server must be a node id below --nodes; for dispatch also channel or counter");
    requireOption(
        recoverAfterS == null || recoverAfterS >= 0, "--recover-after-s must not be negative");
  }
}
