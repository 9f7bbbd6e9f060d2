package lockstep.fault.run;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import lockstep.admin.client.ClusterStatus;
import lockstep.benchmark.RunResources;
import lockstep.checker.HistoryChecker;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.ChannelEmptied;
import lockstep.checker.HistoryEvent.Quiesced;
import lockstep.checker.WatchSkipRule;
import lockstep.fault.client.Activity;
import lockstep.fault.client.ClientCommand;
import lockstep.fault.client.Keys;
import lockstep.fault.relay.Relay;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import lockstep.shard.ShardStatistics;
import org.jspecify.annotations.Nullable;

/** The cluster and the client processes of one run of a scenario, and the checks that end it. */
public final class ScenarioRun {
  private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(3);

  /** A killed client's state lasts up to twice as long, and must end before a wait for it does. */
  private static final Duration SHORT_SESSION_TIMEOUT = RECOVERY_TIMEOUT.dividedBy(3);

  private final ScenarioSettings settings;
  private final Report report;
  private final Path directory;
  private final RunResources resources;
  private final List<ClientProcess> processes = new ArrayList<>();
  private final List<Keys> createdKeys = new ArrayList<>();
  private final AtomicInteger lastClientId = new AtomicInteger();
  private @Nullable LocalCluster cluster;
  private @Nullable ClientProcess stableProcess;

  /** A history that has passed the checkers. */
  public record CheckedHistory(List<HistoryEvent> events, Operations operations) {}

  public ScenarioRun(
      ScenarioSettings settings, Report report, Path directory, RunResources resources) {
    this.settings = settings;
    this.report = report;
    this.directory = directory;
    this.resources = resources;
  }

  public ScenarioSettings getSettings() {
    return settings;
  }

  public Report getReport() {
    return report;
  }

  public Path getDirectory() {
    return directory;
  }

  /** Closes {@code resource} at the end of the run. */
  public <T extends AutoCloseable> T addResource(T resource) {
    return resources.add(resource);
  }

  public LocalClusterOptions createClusterOptions(int nodeCount) {
    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("cluster"))
            .setNodeCount(nodeCount)
            .setShardCount(Keys.SHARD_COUNT);
    if (!settings.isDirect()) {
      options.setProperty("max-direct-clients", "0");
    }
    // At the small size, compilation would take more CPU time than the load.
    return settings.isFull() ? options : options.addJvmOptions("-XX:TieredStopAtLevel=1");
  }

  public LocalCluster startCluster(LocalClusterOptions options) throws IOException {
    LocalCluster started = addResource(LocalCluster.start(options));
    cluster = started;
    stableProcess = startProcess();
    report.logProgress("started %d servers", started.getNodeCount());
    return started;
  }

  /** Starts a cluster all of whose traffic passes through {@code relay}. */
  public LocalCluster startCluster(int nodeCount, Relay relay) throws IOException {
    return startCluster(createClusterOptions(nodeCount).setAddressMapper(relay::addServer));
  }

  /** As {@link #startCluster(int, Relay)}, for a scenario that kills clients with pending calls. */
  public LocalCluster startClusterWithShortSessions(int nodeCount, Relay relay) throws IOException {
    return startCluster(
        createClusterOptions(nodeCount)
            .setAddressMapper(relay::addServer)
            .setProperty("session-timeout-ms", Long.toString(SHORT_SESSION_TIMEOUT.toMillis())));
  }

  private LocalCluster getCluster() {
    return Objects.requireNonNull(cluster);
  }

  public ClientProcess startProcess() throws IOException {
    return startProcess(settings.isFull());
  }

  /** A process that is not {@code isOptimized} starts with less CPU time, and runs slower. */
  public ClientProcess startProcess(boolean isOptimized) throws IOException {
    Path pathPrefix = directory.resolve("client-" + processes.size());
    ClientProcess process = new ClientProcess(getCluster(), pathPrefix, lastClientId, isOptimized);
    processes.add(addResource(process));
    return process;
  }

  /** Returns a process that suffers no fault. */
  public ClientProcess getStableProcess() {
    return Objects.requireNonNull(stableProcess);
  }

  /** Creates {@code keys}, all of which {@link #finishAndCheck} reads, and returns them. */
  public Keys createKeys(Keys keys) throws IOException {
    getStableProcess().runBatch(new Activity.CreateAll(keys));
    createdKeys.add(keys);
    report.logProgress("created %,d keys", keys.count());
    return keys;
  }

  /** Waits for {@code condition}. Throws at once if a process has exited by itself. */
  public ClusterStatus awaitStatus(String subject, Predicate<ClusterStatus> condition)
      throws IOException {
    ClusterStatus status =
        getCluster()
            .getAdmin()
            .awaitStatus(
                subject,
                RECOVERY_TIMEOUT,
                current -> hasFailedProcess() || condition.test(current));
    requireNoProcessFailure();
    return status;
  }

  public ClusterStatus awaitHealthy() throws IOException {
    return awaitStatus("a healthy cluster", ClusterStatus::isHealthy);
  }

  /** Waits until every shard has a leader, and the sum of {@code count} over the shards is 0. */
  public void awaitZeroCount(String subject, ToLongFunction<ShardStatistics> count)
      throws IOException {
    awaitStatus(subject, status -> status.hasAllLeaders() && sumOverShards(status, count) == 0);
  }

  public void awaitEmptyChannels() throws IOException {
    awaitZeroCount(
        "empty channels",
        shard -> shard.bufferedValueCount() + shard.heldDeliveryCount() + shard.parkedWriteCount());
  }

  /** Skips the shards that have no leader. */
  public static long sumOverShards(ClusterStatus status, ToLongFunction<ShardStatistics> count) {
    return status.shards().stream()
        .map(ClusterStatus.Shard::statistics)
        .filter(Objects::nonNull)
        .mapToLong(count)
        .sum();
  }

  private boolean hasFailedProcess() {
    try {
      requireNoProcessFailure();
      return false;
    } catch (IOException failure) {
      return true;
    }
  }

  /** Throws if a server or a client process has exited by itself. */
  public void requireNoProcessFailure() throws IOException {
    for (int nodeId = 0; cluster != null && nodeId < cluster.getNodeCount(); nodeId++) {
      cluster.requireNoFailure(nodeId);
    }
    for (ClientProcess process : processes) {
      process.requireNoFailure();
    }
  }

  /**
   * Ends the loads, lets the workers empty the channels, reads every key and checks the history.
   * Every operation of a client that was not killed must get an outcome.
   */
  public CheckedHistory finishAndCheck() throws IOException {
    runAction(Activity.Load.class, ClientCommand.Action.STOP);
    awaitHealthy();
    runAction(Activity.Lifecycle.class, ClientCommand.Action.FINISH);
    int resolvedCount = runAction(Activity.Load.class, ClientCommand.Action.FINISH);
    awaitEmptyChannels();
    List<HistoryEvent> events = new ArrayList<>();
    getRunningClients().stream()
        .map(ClientProcess.Client::getActivity)
        .filter(Activity.Work.class::isInstance)
        .forEach(work -> events.add(new ChannelEmptied(((Activity.Work) work).channel())));
    resolvedCount += runAction(Activity.Work.class, ClientCommand.Action.FINISH);
    awaitZeroCount(
        "the end of all transactions",
        shard -> shard.pendingTransactionCount() + shard.outboxMessageCount());
    events.add(new Quiesced(System.nanoTime()));
    runAction(Activity.Watch.class, ClientCommand.Action.FINISH);
    List<ClientProcess.Client> finalReaders = new ArrayList<>();
    for (Keys keys : createdKeys) {
      finalReaders.add(getStableProcess().runBatch(new Activity.ReadAll(keys)));
    }
    requireNoProcessFailure();
    for (ClientProcess process : processes) {
      process.collectEvents(events);
    }
    report.logProgress("checking %,d events", events.size());
    // A watch of these scenarios is never so far behind that it may skip a version.
    HistoryChecker.checkHistory(events, WatchSkipRule.NEVER);
    Operations operations = Operations.fromEvents(events);
    Operations finalReads = operations.selectClients(finalReaders);
    report.checkCondition(
        finalReads.selectCommitted().getCount() == finalReads.getCount(), "a final read failed");
    report.addFigure(
        "%,d operations checked, %,d of them resolved after a timeout",
        operations.getCount(), resolvedCount);
    return new CheckedHistory(events, operations);
  }

  private List<ClientProcess.Client> getRunningClients() {
    return processes.stream().flatMap(process -> process.getRunningClients().stream()).toList();
  }

  /** Runs {@code action} on each client of {@code activityType}, and sums their answers. */
  public int runAction(Class<? extends Activity> activityType, ClientCommand.Action action)
      throws IOException {
    int answerSum = 0;
    for (ClientProcess.Client client : getRunningClients()) {
      if (activityType.isInstance(client.getActivity())) {
        answerSum += client.runAction(action);
      }
    }
    return answerSum;
  }
}
