package lockstep.peers;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.RunResources;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.report.BenchmarkResult;
import lockstep.benchmark.usage.RunUsage;
import lockstep.benchmark.usage.RunUsageMeter;
import lockstep.benchmark.usage.ThreadUsage;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.Row;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** The client process of one run of a peer. It prints the JSON of {@code lockstep bench}. */
public final class PeerRunner {
  /** A few callers alone would leave the servers' code uncompiled. */
  private static final int WARMUP_IN_FLIGHT_COUNT = 64;

  private final RunSettings settings;
  private final LoadSettings load;
  private final Servers servers;
  private final ComparedSystem peer;
  private final LatencyRecorder latencies;
  private final RunUsageMeter meter;
  private long successCount;

  private PeerRunner(PeerKind kind, RunSettings settings, RunResources resources) throws Exception {
    this.settings = settings;
    load = settings.createLoadSettings();
    servers = new Servers(resources, settings);
    peer = kind.createPeer(servers, settings);
    meter = new RunUsageMeter(servers::getProcessTrees, () -> List.of(ProcessHandle.current()));
    latencies = new LatencyRecorder(load.durationMicros());
  }

  /** The arguments are the name of a {@link PeerKind}, and {@link RunSettings} as JSON. */
  public static void main(String[] arguments) {
    PrintWriter log = new PrintWriter(System.err, true, UTF_8);
    RunSettings settings = new Gson().fromJson(arguments[1], RunSettings.class);
    int exitCode = 1;
    try (RunResources resources = new RunResources(log)) {
      BenchmarkResult result =
          new PeerRunner(PeerKind.valueOf(arguments[0]), settings, resources).run();
      System.out.println(result.formatJson(false));
      exitCode = result.isAuditClean() ? 0 : 1;
    } catch (Exception e) {
      log.println("the run failed: " + e.toString().replace('\n', ' '));
    }
    // The peers' clients have threads that would keep the JVM running.
    System.exit(exitCode);
  }

  private BenchmarkResult run() throws Exception {
    peer.start();
    RunClock clock = new RunClock(RunClock.readEpochMicros() + load.warmupMicros());
    CompletableFuture<RunUsage> usage = new CompletableFuture<>();
    List<Threads.Task> tasks =
        List.of(
            unused -> generateLoad(clock),
            unused -> usage.complete(meter.measure(clock, load.durationMicros())),
            unused -> injectFault(clock));
    Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));
    return new BenchmarkResult(
        settings.row().toString(),
        Map.of("seed", Long.toString(settings.seed())),
        latencies.summarize(),
        List.of(),
        List.of(),
        usage.get(),
        ThreadUsage.UNKNOWN,
        Map.of(),
        peer.audit(successCount));
  }

  private void generateLoad(RunClock clock) throws InterruptedException, ExecutionException {
    if (settings.row() == Row.LATENCY) {
      runClosedLoop(clock, WARMUP_IN_FLIGHT_COUNT, -load.warmupMicros() / 4);
    }
    runClosedLoop(clock, load.inFlightCount(), load.durationMicros());
  }

  private void runClosedLoop(RunClock clock, int callerCount, long endMicros)
      throws InterruptedException, ExecutionException {
    LoadGenerator generator =
        new LoadGenerator(
            clock,
            0,
            1,
            (caller, index) -> peer.startOperation((int) caller, index),
            (startMicros, completedMicros) -> latencies.record(startMicros, completedMicros, 0));
    generator.runClosedLoop(callerCount, endMicros);
    successCount += generator.getSuccessCount();
  }

  private void injectFault(RunClock clock) throws IOException, InterruptedException {
    if (!settings.row().hasFault()) {
      return;
    }
    clock.sleepUntil(RunClock.toMicros(Row.FAULT_TIME_S));
    meter.saveCounters();
    int leader = peer.findLeader();
    if (settings.row() == Row.FAILOVER) {
      servers.killNode(leader);
    } else {
      servers.freezeNode(leader);
      peer.disconnectNode(leader);
    }
  }
}
