package lockstep.fault.scenario;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterStatus;
import lockstep.admin.client.NodeAdmin;
import lockstep.benchmark.dispatch.DispatchSettings;
import lockstep.benchmark.dispatch.DispatchWorkload;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.workload.ClusterAccess;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Machines;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.benchmark.workload.Workload;
import lockstep.fault.client.Keys;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.local.LocalCluster;

/**
 * Under the dispatch job and the mixed workload, the cluster grows from 3 to 7 servers and shrinks
 * to 5. One server is then destroyed, the others rebuild its replicas, and each is restarted with
 * SIGTERM. The small size has two servers fewer after growing and one fewer after shrinking.
 *
 * <p>The dispatch audit must pass. With {@code --full}, no task may be later than 1 s.
 */
public final class MembershipScenario implements Scenario {
  private static final int INITIAL_NODE_COUNT = 3;
  private static final int REPLACEMENT_DELAY_MILLIS = 15_000;
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
  private static final int MIXED_RATE = 100;
  private static final int CHANNEL_SIZE = 1_000_000;
  private static final int CLIENT_COUNT = 8;

  @Override
  public void execute(ScenarioRun run) throws Exception {
    ScenarioSettings settings = run.getSettings();
    Report report = run.getReport();
    LocalCluster cluster =
        run.startCluster(
            run.createClusterOptions(INITIAL_NODE_COUNT)
                .setProperty("replacement-delay-ms", Integer.toString(REPLACEMENT_DELAY_MILLIS)));
    LoadSettings load =
        new LoadSettings(
            settings.selectRate(100, 30_000),
            1,
            CLIENT_COUNT,
            RunClock.toMicros(settings.selectSize(2, 20)),
            RunClock.toMicros(settings.selectDurationSeconds(60, 240)),
            null);
    Workload dispatch = run.addResource(createDispatchJob(run, cluster.getServerList(), load));
    dispatch.prepare();
    var unused = new MixedWorkload(run, MIXED_RATE);
    RunClock clock = new RunClock(RunClock.readEpochMicros() + load.warmupMicros());
    List<Threads.Task> tasks =
        List.of(
            index -> dispatch.run(clock),
            index -> {
              clock.sleepUntil(0);
              changeMembership(run, cluster, clock);
              report.checkSpeed(
                  clock.readMicros() < load.durationMicros(),
                  "the changes outlasted the dispatch job: raise --duration-s");
            });
    Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));

    Path recordFile = run.getDirectory().resolve("dispatch-records");
    try (OutputStream output = Files.newOutputStream(recordFile)) {
      dispatch.writeRecords(output);
    }
    Workload.Outcome outcome = dispatch.evaluate(List.of(recordFile));
    report.checkCondition(outcome.audit().equals(Violations.NONE), "dispatch: %s", outcome.audit());
    for (IntervalSummary window : outcome.measurements().windows()) {
      report.logProgress("%s", window);
    }
    IntervalSummary total = outcome.measurements().total();
    report.addFigure(
        "%,d tasks at %,.0f/s, p50 %.1f ms, p99 %.1f ms, max %.0f ms",
        total.operationCount(), total.throughput(), total.p50Ms(), total.p99Ms(), total.maxMs());
    report.checkSpeed(total.lateCount() == 0, "%,d tasks were later than 1 s", total.lateCount());
    MixedWorkload.finishAndCheck(run);
  }

  private static Workload createDispatchJob(ScenarioRun run, String servers, LoadSettings load) {
    ScenarioSettings settings = run.getSettings();
    String prefix = "dispatch/";
    ClusterAccess access = new ClusterAccess(servers);
    Machines machines = run.addResource(new Machines(access, prefix, "membership", 0, 1));
    return new DispatchWorkload(
        new RunContext(
            access,
            prefix,
            settings.seed(),
            load,
            machines,
            run.getDirectory(),
            run.getReport().getLog()),
        new DispatchSettings(
            DispatchSettings.Mode.TRANSACTION,
            /* driverCount= */ settings.selectSize(500, 200_000),
            /* parcelCount= */ settings.selectSize(4500, 1_800_000),
            /* depotCount= */ settings.selectSize(200, 50_000),
            /* channelCount= */ 1,
            DispatchSettings.Mix.DEFAULT,
            CHANNEL_SIZE,
            /* workerProcessCount= */ settings.selectSize(1, 2),
            /* concurrency= */ Math.max(4, (int) load.rate() / 50),
            /* handlerMillis= */ 0,
            /* plantedDefect= */ null,
            /* workerJvmOptions= */ List.of()));
  }

  private static void changeMembership(ScenarioRun run, LocalCluster cluster, RunClock clock)
      throws IOException {
    Deque<Integer> nodeIds =
        new ArrayDeque<>(IntStream.range(0, INITIAL_NODE_COUNT).boxed().toList());
    while (nodeIds.size() < run.getSettings().selectSize(5, 7)) {
      nodeIds.add(cluster.addServer());
    }
    run.awaitStatus(
        "balanced replicas", status -> status.isHealthy() && isBalanced(status, nodeIds));
    reportStep(run, clock, "grown to " + nodeIds.size());

    // The founders leave, so the clients lose every address that they were given.
    while (nodeIds.size() > run.getSettings().selectSize(4, 5)) {
      int nodeId = nodeIds.removeFirst();
      new NodeAdmin(cluster.getAdmin()).removeNode(nodeId, DRAIN_TIMEOUT);
      cluster.terminate(nodeId);
    }
    run.awaitHealthy();
    reportStep(run, clock, "shrunk to " + nodeIds.size());

    int destroyed = nodeIds.removeFirst();
    cluster.kill(destroyed);
    new DataDirectory(cluster.getDataDirectory(destroyed)).deleteFiles();
    run.awaitStatus(
        "the replicas of node " + destroyed + " to be rebuilt",
        status -> status.isHealthy() && countReplicas(status, destroyed) == 0);
    reportStep(run, clock, "rebuilt");

    for (int nodeId : nodeIds) {
      cluster.terminate(nodeId);
      cluster.restart(nodeId);
      run.awaitHealthy();
    }
    reportStep(run, clock, "restarted");
  }

  private static void reportStep(ScenarioRun run, RunClock clock, String step) {
    run.getReport().logProgress("%s", step);
    run.getReport().addFigure("%s at %.0f s", step, RunClock.toSeconds(clock.readMicros()));
  }

  private static boolean isBalanced(ClusterStatus status, Deque<Integer> nodeIds) {
    int fairCount = Keys.SHARD_COUNT * status.descriptor().replicaCount() / nodeIds.size();
    return nodeIds.stream().allMatch(nodeId -> countReplicas(status, nodeId) >= fairCount - 1);
  }

  private static long countReplicas(ClusterStatus status, int nodeId) {
    return status.shards().stream().filter(shard -> shard.replicas().contains(nodeId)).count();
  }
}
