package lockstep.benchmark;

import static lockstep.benchmark.BenchCommand.requireOption;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.dispatch.DispatchWorkload;
import lockstep.benchmark.floor.NetworkFloor;
import lockstep.benchmark.operation.BacklogWorkload;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Workload;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code bench dispatch}. */
@Command(name = "dispatch", description = "Run the dispatch job (default rate 30,000/s).")
final class DispatchCommand extends WorkloadCommand {
  private static final int DEFAULT_RATE = 30_000;
  private static final int MAX_TASK_COUNT = 1_000_000_000;

  /** The default concurrency sustains the rate while handlers wait this long for the cluster. */
  private static final int HANDLER_ALLOWANCE_MILLIS = 400;

  private static final int MIN_DEFAULT_CONCURRENCY = 4;

  @Option(
      names = "--mode",
      description =
          "transaction (default); async, which uses futures instead of a thread per task; or steps, which uses separate idempotent writes.")
  DispatchSettings.Mode mode = DispatchSettings.Mode.TRANSACTION;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Data size; 1 (default) is 2,000,000 atoms and 50,000 refs.")
  double scale = 1;

  @Option(
      names = "--in-flight",
      paramLabel = "N",
      description =
          "Unacknowledged tasks, closed loop: finds the highest sustained rate. One machine, no worker faults.")
  @Nullable Integer inFlightCount;

  @Option(names = "--channels", paramLabel = "N", description = "Task channels (default 1).")
  int channelCount = 1;

  @Option(
      names = "--channel-exponent",
      paramLabel = "S",
      description = "Channels are chosen by Zipf(S); 0 is uniform (default 0.99).")
  double channelExponent = DispatchSettings.Mix.DEFAULT.channelExponent();

  @Option(
      names = "--counted-share",
      paramLabel = "F",
      description = "Fraction of the tasks that swap the counter (default 2/3).")
  double countedShare = DispatchSettings.Mix.DEFAULT.countedShare();

  @Option(names = "--buffer", paramLabel = "N", description = "Channel size (default 1,000,000).")
  int bufferSize = 1_000_000;

  @Option(
      names = "--clients",
      paramLabel = "N",
      description = "A quarter are producers, the rest workers (default 16).")
  int clientCount = 16;

  @Option(
      names = "--worker-processes",
      paramLabel = "N",
      description = "Processes for the worker clients, on each machine (default 4).")
  int workerProcessCount = 4;

  @Option(
      names = "--concurrency",
      paramLabel = "N",
      description =
          "Tasks that a consumer handles at once (default: enough for the rate at a latency of 400 ms plus --handler-ms, or for --in-flight).")
  @Nullable Integer concurrency;

  @Option(
      names = "--snapshot-interval-s",
      paramLabel = "T",
      description = "Take a snapshot this often, scan all objects, and audit the depots' total.")
  @Nullable Double snapshotIntervalSeconds;

  @Option(
      names = "--handler-ms",
      paramLabel = "T",
      description = "Sleep in each task, not counted as latency (default 0).")
  int handlerMillis;

  @Option(
      names = "--publish",
      description =
          "captured or computed: each transaction puts an event with such a key on a topic, whose subscription is stopped until the audit.")
  DispatchSettings.@Nullable EventKey eventKey;

  @Option(
      names = "--backlog-mib",
      paramLabel = "N",
      description = "Also publish this much on a topic with a stopped subscription, and catch up.")
  @Nullable Integer backlogMib;

  @Option(names = "--plant", description = "duplicate or loss: a defect that must fail the audit.")
  DispatchSettings.@Nullable Defect plantedDefect;

  @Option(
      names = "--worker-jvm-option",
      paramLabel = "OPTION",
      description =
          "Repeatable; replaces the defaults: the parallel collector, and 2 carriers of virtual threads.")
  List<String> workerJvmOptions = new ArrayList<>();

  @Option(
      names = "--floor",
      description = "Measure the network floor on this machine first, and report the ratio to it.")
  boolean measuresLocalFloor;

  @Option(
      names = "--floor-servers",
      paramLabel = "HOST:PORT,...",
      description = "The same with a `bench floor-server` on each server's machine.")
  @Nullable String floorServers;

  @Override
  LoadSettings createLoadSettings() {
    LoadSettings load =
        inFlightCount == null
            ? run.createLoadSettings(DEFAULT_RATE, run.machineCount, clientCount)
            : createClosedLoopSettings(inFlightCount);
    requireOption(scale >= 0.0001 && scale <= 100, "--scale must be 0.0001 to 100");
    requireOption(
        channelCount >= 1 && bufferSize >= 1, "--channels and --buffer must be at least 1");
    requireOption(
        mode != DispatchSettings.Mode.ASYNC || (handlerMillis == 0 && plantedDefect == null),
        "--mode async cannot be used with --handler-ms or --plant");
    requireOption(
        channelExponent >= 0 && channelExponent <= 10, "--channel-exponent must be 0 to 10");
    requireOption(countedShare >= 0 && countedShare <= 1, "--counted-share must be 0 to 1");
    requireOption(
        eventKey == null || mode == DispatchSettings.Mode.TRANSACTION,
        "--publish needs --mode transaction");
    requireOption(
        backlogMib == null || (backlogMib >= 1 && run.machineCount == 1),
        "--backlog-mib must be at least 1, and cannot be used with --machine-count");
    requireOption(handlerMillis >= 0, "--handler-ms must not be negative");
    requireOption(concurrency == null || concurrency >= 1, "--concurrency must be at least 1");
    requireOption(
        snapshotIntervalSeconds == null || snapshotIntervalSeconds >= 0,
        "--snapshot-interval-s must not be negative");
    requireOption(workerProcessCount >= 1, "--worker-processes must be at least 1");
    requireOption(
        DispatchSettings.countProducers(clientCount) >= run.machineCount
            && countWorkerClients() >= workerProcessCount * run.machineCount,
        "--clients must provide a producer for each machine and a worker for each worker process");
    requireOption(
        load.createSchedule().getOperationCount() <= MAX_TASK_COUNT,
        "--rate and --duration-s give more than " + MAX_TASK_COUNT + " tasks");
    validateFloorOptions(load);
    run.rate = load.isOpenLoop() ? load.rate() : null;
    if (concurrency == null) {
      double taskCount =
          load.isOpenLoop()
              ? load.rate() * (handlerMillis + HANDLER_ALLOWANCE_MILLIS) / 1000
              : load.inFlightCount();
      concurrency =
          Math.max(MIN_DEFAULT_CONCURRENCY, (int) Math.ceil(taskCount / countWorkerClients()));
    }
    return load;
  }

  private void validateFloorOptions(LoadSettings load) {
    requireOption(
        load.isOpenLoop() || (!measuresLocalFloor && floorServers == null),
        "--floor and --floor-servers cannot be used with --in-flight");
    if (measuresLocalFloor) {
      requireOption(
          cluster.servers == null && floorServers == null,
          "--floor cannot be used with --servers or --floor-servers: use only --floor-servers");
      requireOption(cluster.roundTripMillis == null, "--floor cannot be used with --round-trip-ms");
      FloorServerCommand.requireServerCount(cluster.nodeCount);
    } else if (floorServers != null) {
      FloorServerCommand.parseServers(floorServers);
    }
  }

  @Override
  NetworkFloor.@Nullable Result measureFloor(RunContext context) throws Exception {
    if (!measuresLocalFloor && floorServers == null) {
      return null;
    }
    context.log().println("measuring the network floor");
    NetworkFloor floor =
        new NetworkFloor(
            new NetworkFloor.Job(channelCount, countedShare), context.load(), context.machines());
    return floorServers == null
        ? floor.measureLocally(cluster.nodeCount)
        : floor.measure(FloorServerCommand.parseServers(floorServers));
  }

  private LoadSettings createClosedLoopSettings(int taskCount) {
    requireOption(run.rate == null, "use --rate or --in-flight, not both");
    requireOption(run.machineCount == 1, "--in-flight cannot be used with --machine-count");
    requireOption(
        faults.workerKillTimes.isEmpty() && faults.workerFreezeTimes.isEmpty(),
        "--in-flight cannot be used with --kill-worker-at or --freeze-worker-at");
    return run.createLoadSettings(0, taskCount, clientCount);
  }

  private int countWorkerClients() {
    return clientCount - DispatchSettings.countProducers(clientCount);
  }

  @Override
  Workload createWorkload(RunContext context) {
    Workload dispatch = createDispatch(context);
    return backlogMib == null
        ? dispatch
        : new BacklogWorkload(context, dispatch, (long) backlogMib << 20);
  }

  private Workload createDispatch(RunContext context) {
    return new DispatchWorkload(
            context,
            new DispatchSettings(
                mode,
                (int) Math.round(DispatchSettings.FULL_DRIVER_COUNT * scale),
                (int) Math.round(DispatchSettings.FULL_PARCEL_COUNT * scale),
                (int) Math.round(DispatchSettings.FULL_DEPOT_COUNT * scale),
                channelCount,
                new DispatchSettings.Mix(channelExponent, countedShare, eventKey),
                bufferSize,
                workerProcessCount,
                Objects.requireNonNull(concurrency),
                handlerMillis,
                plantedDefect,
                workerJvmOptions))
        .withSnapshots(snapshotIntervalSeconds);
  }

  @Override
  int getWorkerProcessCount() {
    return workerProcessCount;
  }
}
