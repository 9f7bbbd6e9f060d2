package lockstep.benchmark.dispatch;

import clojure.lang.Keyword;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntToLongFunction;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.Machines;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Workload;
import lockstep.client.ClientFaults;
import lockstep.client.LockstepClient;
import lockstep.client.channel.RemoteTopic;
import lockstep.client.channel.TopicOptions;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** The dispatch job: producers in this process, and the example application in worker processes. */
public final class DispatchWorkload implements Workload {
  /** It is stopped until the audit. */
  public static final String EVENT_SUBSCRIPTION = "export";

  private static final int CLOSED_LOOP_THREAD_COUNT = 4;
  private static final int DRAIN_POLL_INTERVAL_MILLIS = 100;

  /** Exceeds the time after which the cluster redelivers the tasks of a silent worker. */
  private static final long REDELIVERY_TIMEOUT_MICROS = 12_000_000;

  /** Exceeds the clients' operation timeout. */
  private static final long DRAIN_TIMEOUT_MICROS = 45_000_000;

  private final RunContext context;
  private final Machines machines;
  private final List<String> channelNames;
  private final WorkerProcesses workers = new WorkerProcesses();
  private final List<Closeable> clients = new ArrayList<>();
  private final List<DispatchProducer> producers = new ArrayList<>();

  /** This machine's count during {@link #run}, and that of all machines after it. */
  private final LongAdder closedConnectionCount = new LongAdder();

  private DispatchPlan plan;
  private IntToLongFunction putTimes;
  private @Nullable Outage outage;
  private @Nullable SnapshotAudit snapshots;

  /** Those of all machines, after {@link #run}. */
  private Histogram putLatencies = new Histogram(LatencyRecorder.SIGNIFICANT_DIGITS);

  /** Each machine's {@link RunClock#originEpochMicros}. */
  private List<Long> clockOrigins = List.of();

  public DispatchWorkload(RunContext context, DispatchSettings settings) {
    this.context = context;
    machines = context.machines();
    plan = new DispatchPlan(context.seed(), settings, context.load());
    putTimes = plan.getSchedule()::getTimeMicros;
    channelNames =
        IntStream.range(0, settings.channelCount())
            .mapToObj(index -> context.createUniqueName("tasks/" + index))
            .toList();
  }

  /** Returns the topic of the run that has the channel {@code channelName}. */
  public static RemoteTopic<Map<Keyword, Object>> openEventTopic(
      LockstepClient client, String channelName) {
    String name = channelName.substring(0, channelName.lastIndexOf('/')) + "/events";
    return client.getChannels().openTopic(name, TopicOptions.DEFAULTS);
  }

  /** Makes machine 0 audit a snapshot every {@code intervalSeconds}, unless that is null. */
  public DispatchWorkload withSnapshots(@Nullable Double intervalSeconds) {
    if (intervalSeconds != null && machines.getIndex() == 0) {
      snapshots =
          new SnapshotAudit(context, plan.getSettings(), RunClock.toMicros(intervalSeconds));
    }
    return this;
  }

  @Override
  public void prepare() throws IOException, InterruptedException, ExecutionException {
    workers.start(context, plan, channelNames);
    int producerCount = DispatchSettings.countProducers(context.load().clientCount());
    clients.addAll(ClojureApi.connectAll(context.access(), machines.getShare(producerCount)));
    for (Closeable client : clients) {
      producers.add(
          (DispatchProducer)
              ClojureApi.loadFunction("lockstep.benchmark.dispatch-producer", "create-producer")
                  .invoke(client, context.prefix(), channelNames, plan.getSettings().bufferSize()));
    }
    loadData();
    workers.awaitReady();
  }

  private void loadData() throws InterruptedException, ExecutionException {
    Bulk<DispatchProducer> bulk = new Bulk<>(producers, context.log());
    DispatchSettings settings = plan.getSettings();
    producers.get(0).resetCounter().get();
    bulk.runShare(machines, "loading depots", settings.depotCount(), DispatchProducer::resetDepot);
    bulk.runShare(
        machines, "loading drivers", settings.driverCount(), DispatchProducer::resetDriver);
    bulk.runShare(
        machines,
        "loading parcels",
        plan.getParcelNameCount(),
        (producer, parcel) -> {
          OptionalInt serial = plan.findSerial(parcel, 0);
          return serial.isPresent()
              ? producer.resetParcel(parcel, serial.getAsInt())
              : producer.deleteParcel(parcel);
        });
  }

  @Override
  public void run(RunClock clock)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    SnapshotAudit audit = snapshots;
    if (audit == null) {
      runTasks(clock);
    } else {
      List<Threads.Task> tasks = List.of(unused -> runTasks(clock), unused -> audit.run(clock));
      Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));
    }
  }

  private void runTasks(RunClock clock)
      throws IOException, InterruptedException, ExecutionException, TimeoutException {
    PutLatencies ownPutLatencies = new PutLatencies();
    LoadGenerator generator =
        new LoadGenerator(
            clock,
            machines.getIndex(),
            machines.getCount(),
            (caller, id) ->
                producers.get((int) (caller % producers.size())).putTask(plan.createTask((int) id)),
            ownPutLatencies);
    if (context.load().isOpenLoop()) {
      generator.runOpenLoop(plan.getSchedule(), context.load().rate());
    } else {
      TaskWindow window =
          new TaskWindow(clock, context.load(), plan.getTaskCount(), this::getCompletedCount);
      generator.runAdmitted(CLOSED_LOOP_THREAD_COUNT, window);
      plan = plan.withTaskCount(window.getTaskCount());
      putTimes = window::getPutMicros;
    }
    clockOrigins = machines.exchange("clock-origin", clock.originEpochMicros());
    awaitDrain(clock);
    workers.stop();
    long ownCount = closedConnectionCount.sumThenReset() + workers.getClosedConnectionCount();
    machines.exchange("closed-connections", ownCount).forEach(closedConnectionCount::add);
    putLatencies = ownPutLatencies.mergeMachines(machines);
  }

  /**
   * Waits until every task is acknowledged, or no more progress can be expected: a killed worker
   * may have committed tasks without recording it. The audit decides whether a task is missing.
   */
  private void awaitDrain(RunClock clock) throws InterruptedException {
    long previousCount = -1;
    long progressMicros = 0;
    while (true) {
      long acknowledgedCount = sumOverMachines("acknowledged", AttemptLog::getAcknowledgedCount);
      long attemptCount = sumOverMachines("attempted", AttemptLog::getUnrefusedCount);
      if (acknowledgedCount != previousCount) {
        previousCount = acknowledgedCount;
        progressMicros = clock.readMicros();
      }
      long timeoutMicros =
          plan.getSettings().handlerMillis() * 1000L
              + (attemptCount >= plan.getTaskCount()
                  ? REDELIVERY_TIMEOUT_MICROS
                  : DRAIN_TIMEOUT_MICROS);
      if (acknowledgedCount >= plan.getTaskCount()
          || clock.readMicros() - progressMicros > timeoutMicros) {
        return;
      }
      Thread.sleep(DRAIN_POLL_INTERVAL_MILLIS);
    }
  }

  private long sumOverMachines(String key, ToLongFunction<AttemptLog> getCount) {
    long ownCount = workers.getLogs().stream().mapToLong(getCount).sum();
    return machines.publish(key, ownCount).stream().mapToLong(Long::longValue).sum();
  }

  @Override
  public void writeRecords(OutputStream output) throws IOException {
    for (AttemptLog log : workers.getLogs()) {
      log.writeTo(output);
    }
  }

  @Override
  public Outcome evaluate(List<Path> recordFiles)
      throws IOException, InterruptedException, ExecutionException {
    DispatchAudit audit = new DispatchAudit(plan);
    for (Path file : recordFiles) {
      AttemptLog.readAttempts(file, audit::addAttempt);
    }
    if (plan.getSettings().mix().eventKey() != null) {
      RemoteTopic<Map<Keyword, Object>> events =
          openEventTopic((LockstepClient) clients.get(0), channelNames.get(0));
      audit.checkEvents(events.subscribe(EVENT_SUBSCRIPTION));
      events.delete();
    }

    if (snapshots != null) {
      snapshots.reportViolations(audit.violations);
    }
    String verdict = audit.checkFinalState(producers, context.log());
    producers.get(0).deleteChannels();
    DispatchLatencies latencies =
        new DispatchLatencies(putTimes, context.load().durationMicros(), recordFiles, clockOrigins);
    TaskPhases phases = new TaskPhases(latencies, plan::createTask);
    Map<String, Number> counts = new LinkedHashMap<>(audit.getCounts());
    counts.putAll(phases.computeTailFigures());
    if (snapshots != null) {
      counts.putAll(snapshots.getCounts());
    }
    if (outage != null) {
      OutageTally tally = createTally(outage);
      latencies.visitTasks(
          task -> tally.addLatency(task.attempt().taskId(), task.getLatencyMicros()));
      counts.putAll(tally.getFigures());
    }
    if (closedConnectionCount.sum() > 0) {
      counts.put("closed_connection_count", closedConnectionCount.sum());
    }
    return new Outcome(
        latencies.summarizeLatencies(), phases.summarizePhases(putLatencies), verdict, counts);
  }

  private OutageTally createTally(Outage shardOutage) {
    return new OutageTally(
        shardOutage,
        plan.getTaskCount(),
        putTimes,
        id -> {
          Task task = plan.createTask(id);
          return shardOutage.isUnavailable().test(channelNames.get(task.channel()))
              || producers.get(0).listObjectNames(task).stream()
                  .anyMatch(shardOutage.isUnavailable());
        });
  }

  @Override
  public void recordOutage(Outage shardOutage) {
    outage = shardOutage;
  }

  @Override
  public String getCounterName() {
    return producers.get(0).getCounterName();
  }

  @Override
  public long getCompletedCount() {
    return workers.getLogs().stream().mapToLong(AttemptLog::getAcknowledgedCount).sum();
  }

  @Override
  public String getBusiestObjectName() {
    return channelNames.get(0);
  }

  @Override
  public List<ProcessHandle> getWorkerProcesses() {
    return workers.getHandles();
  }

  @Override
  public void closeConnections() {
    workers.closeConnections();
    closedConnectionCount.add(ClientFaults.closeConnections(clients));
  }

  @Override
  public void close() throws IOException {
    workers.close();
    ClojureApi.closeAll(clients);
  }
}
