package lockstep.benchmark.operation;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.LongAdder;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.LoadSettings;
import lockstep.benchmark.workload.Machines;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.benchmark.workload.Workload;
import lockstep.client.ClientFaults;
import lockstep.wire.Codec;
import org.jspecify.annotations.Nullable;

/** Measures an {@link AuditedOperation}, which starts and completes in this process. */
public final class OperationWorkload implements Workload {
  /** Threads record into different recorders, so that they seldom share a lock. */
  private static final int RECORDER_COUNT = 8;

  /** What one machine observed. */
  public record Records(
      List<LatencyRecorder.Snapshot> latencies,
      long successCount,
      long refusalCount,
      long lateWriteCount,
      byte[] tally) {}

  private static final Codec<Records> CODEC = Codec.of(Records.class);

  private final RunContext context;
  private final AuditedOperation operation;

  /** Loads and audits the data, if the clients of the load have a timeout of their own. */
  private final List<Closeable> clients = new ArrayList<>();

  private final LatencyRecorder[] recorders = new LatencyRecorder[RECORDER_COUNT];
  private final LongAdder successCount = new LongAdder();

  private final LongAdder refusalCount = new LongAdder();

  /** The writes that took effect although their callers had timed out. */
  private final LongAdder lateWriteCount = new LongAdder();

  private final @Nullable Integer timeoutMillis;
  private final List<Closeable> loadClients = new ArrayList<>();

  /** With a {@code timeoutMillis}, operations that time out are counted and do not end the run. */
  public OperationWorkload(
      RunContext context, AuditedOperation operation, @Nullable Integer timeoutMillis) {
    this.timeoutMillis = timeoutMillis;
    this.context = context;
    this.operation = operation;
    Arrays.setAll(recorders, index -> new LatencyRecorder(context.load().durationMicros()));
  }

  @Override
  public void prepare() throws InterruptedException, ExecutionException {
    int clientCount = context.machines().getShare(context.load().clientCount());
    while (loadClients.size() < clientCount) {
      loadClients.add(ClojureApi.connect(context.access(), timeoutMillis));
    }
    if (timeoutMillis != null) {
      clients.add(ClojureApi.connect(context.access()));
    }
    operation.load(
        List.copyOf(clients.isEmpty() ? loadClients : clients), List.copyOf(loadClients));
  }

  @Override
  public void run(RunClock clock) throws InterruptedException, ExecutionException {
    LoadSettings load = context.load();
    Machines machines = context.machines();
    LoadGenerator generator =
        new LoadGenerator(
            clock,
            machines.getIndex(),
            machines.getCount(),
            (caller, index) -> operation.start((int) (caller % loadClients.size()), index),
            new Recorder());
    if (load.isOpenLoop()) {
      generator.runOpenLoop(load.createSchedule(), load.rate());
    } else {
      generator.runClosedLoop(machines.getShare(load.inFlightCount()), load.durationMicros());
    }
  }

  private final class Recorder implements LoadGenerator.Listener {
    @Override
    public boolean acceptFailure(Throwable failure) {
      if (timeoutMillis != null
          && TimedOutWrites.getCause(failure)
              instanceof TimedOutWrites.TimedOutException timedOut) {
        (timedOut.isApplied ? lateWriteCount : refusalCount).increment();
        return true;
      }
      return false;
    }

    @Override
    public void onSuccess(long scheduledMicros, long completedMicros) {
      int recorderIndex = Math.floorMod(Thread.currentThread().hashCode(), RECORDER_COUNT);
      recorders[recorderIndex].record(scheduledMicros, completedMicros, 0);
      successCount.increment();
    }
  }

  @Override
  public void writeRecords(OutputStream output) throws IOException {
    List<LatencyRecorder.Snapshot> latencies =
        Arrays.stream(recorders).map(LatencyRecorder::createSnapshot).toList();
    output.write(
        CODEC.encode(
            new Records(
                latencies,
                successCount.sum(),
                refusalCount.sum(),
                lateWriteCount.sum(),
                operation.exportTally())));
  }

  @Override
  public Outcome evaluate(List<Path> recordFiles)
      throws IOException, InterruptedException, ExecutionException {
    LatencyRecorder latencies = new LatencyRecorder(context.load().durationMicros());
    List<byte[]> tallies = new ArrayList<>();
    long totalSuccessCount = 0;
    long totalRefusalCount = 0;
    long totalLateWriteCount = 0;
    for (Path file : recordFiles) {
      Records records = CODEC.decode(Files.readAllBytes(file));
      records.latencies().forEach(latencies::addSnapshot);
      tallies.add(records.tally());
      totalSuccessCount += records.successCount();
      totalRefusalCount += records.refusalCount();
      totalLateWriteCount += records.lateWriteCount();
    }
    Violations violations = new Violations();
    operation.audit(tallies, totalSuccessCount + totalLateWriteCount, violations);
    Map<String, Number> counts = new LinkedHashMap<>();
    counts.put("audited_operation_count", totalSuccessCount + totalLateWriteCount);
    if (timeoutMillis != null) {
      counts.put("refusal_count", totalRefusalCount);
      counts.put("late_write_count", totalLateWriteCount);
    }
    return new Outcome(latencies.summarize(), List.of(), violations.describe(), counts);
  }

  @Override
  public long getCompletedCount() {
    return successCount.sum();
  }

  @Override
  public String getBusiestObjectName() {
    return operation.getBusiestObjectName();
  }

  @Override
  public void closeConnections() {
    int connectionCount = ClientFaults.closeConnections(loadClients);
    context.log().println("closed " + connectionCount + " connections");
  }

  @Override
  public void close() throws IOException {
    ClojureApi.closeAll(loadClients);
    ClojureApi.closeAll(clients);
  }
}
