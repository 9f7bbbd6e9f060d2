package lockstep.fault.scenario;

import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import lockstep.admin.client.ClusterStatus;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.fault.client.Activity;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Report;
import lockstep.fault.run.ScenarioRun;
import lockstep.fault.run.ScenarioSettings;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.shard.ShardStatistics;

/**
 * Client processes start, and are killed with requests in flight. Sessions, retained results, live
 * heap and disk use must not grow from the middle third of the run to its last third.
 *
 * <p>The peaks of sessions, results and disk use may grow by 25%, and the live heap by 10%, plus a
 * small allowance. All sessions must then expire. A run below 30 minutes uses a session timeout of
 * a tenth of its duration. It needs the JDK's {@code jcmd}.
 */
public final class ChurnScenario implements Scenario {
  private static final int DEFAULT_SESSION_TIMEOUT_SECONDS = 180;
  private static final int CLIENTS_PER_PROCESS = 8;
  private static final int SAMPLE_COUNT = 30;
  private static final double MAX_GROWTH_FACTOR = 1.25;
  private static final double MAX_HEAP_GROWTH_FACTOR = 1.1;
  private static final long MIB = 1 << 20;

  /** Heap and disk are those of the server that has the most. */
  private record Sample(long sessionCount, long resultCount, long heapMib, long diskMib) {}

  private final List<Sample> samples = new CopyOnWriteArrayList<>();
  private int killedClientCount;

  @Override
  public void execute(ScenarioRun run) throws Exception {
    ScenarioSettings settings = run.getSettings();
    int durationSeconds = settings.selectDurationSeconds(45, 1800);
    int sessionTimeoutSeconds =
        Math.max(5, Math.min(DEFAULT_SESSION_TIMEOUT_SECONDS, durationSeconds / 10));
    LocalClusterOptions options =
        run.createClusterOptions(3)
            .setProperty("session-timeout-ms", Integer.toString(sessionTimeoutSeconds * 1000));
    if (!settings.isFull()) {
      // A short run must also turn the WAL over.
      options.setProperty("min-wal-size", "4MiB").setProperty("wal-segment-size", "1MiB");
    }
    LocalCluster cluster = run.startCluster(options);
    Keys atoms = run.createKeys(Keys.ofAtoms(0, settings.selectSize(10_000, 2_000_000)));
    Activity load =
        new Activity.Load(
            Math.max(1, settings.selectRate(400, 1000) / CLIENTS_PER_PROCESS),
            List.of(
                OperationKind.SWAP,
                OperationKind.SWAP,
                OperationKind.READ,
                OperationKind.TRANSACTION),
            List.of(atoms, atoms));
    RunClock clock = new RunClock(RunClock.readEpochMicros());
    long durationMicros = RunClock.toMicros(durationSeconds);
    List<Threads.Task> tasks =
        List.of(
            index -> replaceClients(run, load, clock, durationMicros),
            index -> takeSamples(run, cluster, clock, durationMicros));
    Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));

    Report report = run.getReport();
    report.addFigure("%,d clients killed in %,d s", killedClientCount, durationSeconds);
    // A sample catches a random number of requests in flight, and of sessions about to expire.
    int processSessionCount = CLIENTS_PER_PROCESS * Keys.SHARD_COUNT;
    checkLevel(report, "sessions", Sample::sessionCount, MAX_GROWTH_FACTOR, processSessionCount);
    checkLevel(
        report, "retained results", Sample::resultCount, MAX_GROWTH_FACTOR, processSessionCount);
    checkLevel(report, "live heap MiB", Sample::heapMib, MAX_HEAP_GROWTH_FACTOR, 8);
    checkLevel(report, "disk MiB", Sample::diskMib, MAX_GROWTH_FACTOR, 8);
    Thread.sleep(TimeUnit.SECONDS.toMillis(sessionTimeoutSeconds));
    run.awaitZeroCount(
        "the expiry of all sessions", shard -> shard.sessionCount() + shard.retainedResultCount());
    report.addFigure("no session or result left");
    run.finishAndCheck();
  }

  private void replaceClients(ScenarioRun run, Activity load, RunClock clock, long durationMicros)
      throws IOException, InterruptedException {
    long lifetimeMillis = run.getSettings().selectSize(2000, 15_000);
    ClientProcess process = run.startProcess(false);
    while (clock.readMicros() < durationMicros) {
      for (int index = 0; index < CLIENTS_PER_PROCESS; index++) {
        process.startClient(load);
      }
      ClientProcess successor = run.startProcess(false);
      Thread.sleep(lifetimeMillis);
      process.kill();
      killedClientCount += CLIENTS_PER_PROCESS;
      process = successor;
    }
  }

  private void takeSamples(
      ScenarioRun run, LocalCluster cluster, RunClock clock, long durationMicros)
      throws IOException, InterruptedException {
    int sampleCount = run.getSettings().selectSize(SAMPLE_COUNT / 2, SAMPLE_COUNT);
    for (int index = 1; index <= sampleCount; index++) {
      clock.sleepUntil(durationMicros * index / sampleCount);
      ClusterStatus status =
          cluster
              .getAdmin()
              .awaitStatus("all leaders", Duration.ofMinutes(1), ClusterStatus::hasAllLeaders);
      long heapBytes = 0;
      long diskBytes = 0;
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        heapBytes = Math.max(heapBytes, measureLiveHeap(cluster.getProcessId(nodeId)));
        diskBytes = Math.max(diskBytes, measureDirectory(cluster.getDataDirectory(nodeId)));
      }
      Sample sample =
          new Sample(
              ScenarioRun.sumOverShards(status, ShardStatistics::sessionCount),
              ScenarioRun.sumOverShards(status, ShardStatistics::retainedResultCount),
              heapBytes / MIB,
              diskBytes / MIB);
      samples.add(sample);
      run.getReport().logProgress("%s", sample);
    }
  }

  /**
   * Runs a full collection, which on a large heap also causes elections. The histogram's last line
   * is {@code Total INSTANCES BYTES}.
   */
  private static long measureLiveHeap(long processId) throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(jcmd, "-J-XX:TieredStopAtLevel=1", "" + processId, "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    try (BufferedReader output = process.inputReader()) {
      String lastLine = output.lines().reduce("", (previous, next) -> next);
      if (!lastLine.startsWith("Total")) {
        throw new IOException("jcmd failed on process " + processId + ": " + lastLine);
      }
      return Long.parseLong(lastLine.substring(lastLine.lastIndexOf(' ') + 1));
    }
  }

  private static long measureDirectory(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.mapToLong(file -> file.toFile().length()).sum();
    }
  }

  private void checkLevel(
      Report report, String name, ToLongFunction<Sample> getValue, double factor, long allowance) {
    int third = samples.size() / 3;
    long middlePeak =
        samples.subList(third, 2 * third).stream().mapToLong(getValue).max().orElseThrow();
    long lastPeak =
        samples.subList(2 * third, samples.size()).stream().mapToLong(getValue).max().orElseThrow();
    report.addFigure("peak %s %,d then %,d", name, middlePeak, lastPeak);
    report.checkCondition(lastPeak <= middlePeak * factor + allowance, "%s grew", name);
  }
}
