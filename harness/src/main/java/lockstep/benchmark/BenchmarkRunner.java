package lockstep.benchmark;

import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import lockstep.benchmark.floor.NetworkFloor;
import lockstep.benchmark.measurement.BurstFigures;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.report.BenchmarkResult;
import lockstep.benchmark.usage.RunUsage;
import lockstep.benchmark.usage.RunUsageMeter;
import lockstep.benchmark.usage.ThreadMeter;
import lockstep.benchmark.usage.ThreadUsage;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Machines;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Workload;
import lockstep.local.LocalCluster;
import org.jspecify.annotations.Nullable;

/** Takes one machine through a run: cluster, data, load, faults and audit. */
final class BenchmarkRunner {
  /** Lets the load's threads start before the first operation is due. */
  private static final long START_DELAY_MICROS = 100_000;

  /** The settings in which the machines of one run may differ. */
  private static final Set<String> MACHINE_SETTINGS =
      Set.of(
          "servers",
          "floor-servers",
          "credential",
          "machine-index",
          "client-cores",
          "worker-jvm-option",
          "kill-worker-at",
          "freeze-worker-at",
          "recover-after-s",
          "json",
          "series",
          "report",
          "work-dir",
          "keep-files");

  /** Measures the network floor before the workload starts; null if the run has none. */
  interface FloorMeasurement {
    NetworkFloor.@Nullable Result measure(RunContext context) throws Exception;
  }

  private final RunOptions run;
  private final ClusterOptions clusterOptions;
  private final FaultOptions faults;
  private final PrintWriter log;
  private @Nullable LocalCluster cluster;

  BenchmarkRunner(
      RunOptions run, ClusterOptions clusterOptions, FaultOptions faults, PrintWriter log) {
    this.run = run;
    this.clusterOptions = clusterOptions;
    this.faults = faults;
    this.log = log;
  }

  /** Returns the result on machine 0, and empty on the others. */
  Optional<BenchmarkResult> runWorkload(
      String name,
      Map<String, String> settings,
      LoadSettings load,
      Function<RunContext, Workload> createWorkload,
      FloorMeasurement floorMeasurement)
      throws Exception {
    try (RunResources resources = new RunResources(log)) {
      try {
        RunContext context = createContext(name, settings, load, resources);
        NetworkFloor.Result floor = floorMeasurement.measure(context);
        return measure(
            name, settings, context, floor, resources.add(createWorkload.apply(context)));
      } finally {
        requireNoServerFailure();
      }
    }
  }

  /** A server that exits by itself fails the run, and is the cause of any other failure. */
  private void requireNoServerFailure() throws IOException {
    for (int node = 0; cluster != null && node < cluster.getNodeCount(); node++) {
      cluster.requireNoFailure(node);
    }
  }

  private Optional<BenchmarkResult> measure(
      String name,
      Map<String, String> settings,
      RunContext context,
      NetworkFloor.@Nullable Result floor,
      Workload workload)
      throws Exception {
    LoadSettings load = context.load();
    Map<String, String> clusterSize =
        cluster == null && run.machineIndex == 0
            ? ClusterSize.describe(context.access())
            : Map.of();
    workload.prepare();
    context.machines().exchange("prepared", true);

    RunClock clock =
        new RunClock(RunClock.readEpochMicros() + START_DELAY_MICROS + load.warmupMicros());
    List<ProcessHandle> clients = new ArrayList<>(workload.getWorkerProcesses());
    clients.add(ProcessHandle.current());
    RunUsageMeter meter =
        new RunUsageMeter(() -> ClusterOptions.getProcesses(cluster), () -> clients);
    CompletableFuture<RunUsage> ownUsage = new CompletableFuture<>();
    ThreadMeter threadMeter = new ThreadMeter(() -> clusterOptions.listServersAndProxy(cluster));
    CompletableFuture<ThreadUsage> threads = new CompletableFuture<>();
    FaultTimeline timeline = new FaultTimeline(clock, meter, log);
    TimedFaultInjector injector = new TimedFaultInjector(faults, cluster, workload, timeline);
    runConcurrently(
        new ProgressPrinter(clock, load, workload),
        List.of(
            threadIndex -> workload.run(clock),
            threadIndex -> ownUsage.complete(meter.measure(clock, load.durationMicros())),
            threadIndex -> threads.complete(threadMeter.measure(clock, load.durationMicros())),
            threadIndex -> injector.run(load)));
    RunUsage usage = sumOverMachines(context.machines(), ownUsage.get());

    Path recordFile = context.directory().resolve("records");
    try (OutputStream output = Files.newOutputStream(recordFile)) {
      workload.writeRecords(output);
    }
    if (run.machineIndex != 0) {
      context.machines().sendFile(recordFile);
      return Optional.empty();
    }
    Workload.Outcome outcome = workload.evaluate(context.machines().receiveFiles(recordFile));
    Map<String, String> effectiveSettings = new LinkedHashMap<>(settings);
    effectiveSettings.put("seed", Long.toString(context.seed()));
    effectiveSettings.putAll(clusterSize);
    Map<String, Number> figures = new LinkedHashMap<>(injector.getFigures());
    if (load.burst() != null) {
      figures.putAll(
          BurstFigures.compute(outcome.measurements().series(), load.burst(), load.rate()));
    }
    if (floor != null) {
      figures.putAll(floor.computeFigures(outcome.measurements().total().p99Ms()));
    }
    figures.putAll(outcome.counts());
    return Optional.of(
        new BenchmarkResult(
            name,
            effectiveSettings,
            outcome.measurements(),
            outcome.phases(),
            timeline.getEvents(),
            usage,
            threads.get(),
            figures,
            outcome.audit()));
  }

  private static RunUsage sumOverMachines(Machines machines, RunUsage ownUsage)
      throws InterruptedException, TimeoutException {
    return machines.exchangeRecord("usage", ownUsage, RunUsage.class).stream()
        .reduce(RunUsage::add)
        .orElseThrow();
  }

  private RunContext createContext(
      String name, Map<String, String> settings, LoadSettings load, RunResources resources)
      throws Exception {
    Path directory = resources.createDirectory(run.workDirectory, run.keepsFiles);
    cluster = clusterOptions.startClusterUnlessGiven(directory, resources, log);
    ClusterAccess access = clusterOptions.getAccess(cluster);
    clusterOptions.pinClients();
    String runId =
        Objects.requireNonNullElse(run.runId, UUID.randomUUID().toString().substring(0, 8));
    Machines machines =
        resources.add(new Machines(access, run.prefix, runId, run.machineIndex, run.machineCount));
    Map<String, String> sharedSettings = new TreeMap<>(settings);
    sharedSettings.keySet().removeAll(MACHINE_SETTINGS);
    List<String> commands = machines.exchange("settings", name + " " + sharedSettings);
    if (commands.stream().distinct().count() > 1) {
      throw new IllegalArgumentException(
          "the machines of run "
              + runId
              + " have different options:\n"
              + String.join("\n", commands));
    }
    long proposedSeed =
        run.seed != null ? run.seed : ThreadLocalRandom.current().nextLong(1L << 48);
    long seed = machines.exchange("seed", proposedSeed).get(0);
    return new RunContext(access, run.prefix, seed, load, machines, directory, log);
  }

  private void runConcurrently(ProgressPrinter printer, List<Threads.Task> tasks) throws Exception {
    Thread progress = new Thread(() -> printer.printProgress(log), "benchmark-progress");
    progress.start();
    try {
      Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));
    } finally {
      progress.interrupt();
    }
  }
}
