package lockstep.benchmark.operation;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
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

/** Measures an {@link AuditedOperation}, which starts and completes in this process. */
public final class OperationWorkload implements Workload {
  /** Threads record into different recorders, so that they seldom share a lock. */
  private static final int RECORDER_COUNT = 8;

  /** What one machine observed. */
  public record Records(
      List<LatencyRecorder.Snapshot> latencies, long successCount, byte[] tally) {}

  private static final Codec<Records> CODEC = Codec.of(Records.class);

  private final RunContext context;
  private final AuditedOperation operation;
  private final List<Closeable> clients = new ArrayList<>();
  private final LatencyRecorder[] recorders = new LatencyRecorder[RECORDER_COUNT];
  private final LongAdder successCount = new LongAdder();

  public OperationWorkload(RunContext context, AuditedOperation operation) {
    this.context = context;
    this.operation = operation;
    Arrays.setAll(recorders, index -> new LatencyRecorder(context.load().durationMicros()));
  }

  @Override
  public void prepare() throws InterruptedException, ExecutionException {
    int clientCount = context.machines().getShare(context.load().clientCount());
    clients.addAll(ClojureApi.connectAll(context.access(), clientCount));
    operation.load(List.copyOf(clients));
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
            (caller, index) -> operation.start((int) (caller % clients.size()), index),
            this::recordSuccess);
    if (load.isOpenLoop()) {
      generator.runOpenLoop(load.createSchedule(), load.rate());
    } else {
      generator.runClosedLoop(machines.getShare(load.inFlightCount()), load.durationMicros());
    }
  }

  private void recordSuccess(long scheduledMicros, long completedMicros) {
    int recorderIndex = Math.floorMod(Thread.currentThread().hashCode(), RECORDER_COUNT);
    recorders[recorderIndex].record(scheduledMicros, completedMicros, 0);
    successCount.increment();
  }

  @Override
  public void writeRecords(OutputStream output) throws IOException {
    List<LatencyRecorder.Snapshot> latencies =
        Arrays.stream(recorders).map(LatencyRecorder::createSnapshot).toList();
    output.write(CODEC.encode(new Records(latencies, successCount.sum(), operation.exportTally())));
  }

  @Override
  public Outcome evaluate(List<Path> recordFiles)
      throws IOException, InterruptedException, ExecutionException {
    LatencyRecorder latencies = new LatencyRecorder(context.load().durationMicros());
    List<byte[]> tallies = new ArrayList<>();
    long totalSuccessCount = 0;
    for (Path file : recordFiles) {
      Records records = CODEC.decode(Files.readAllBytes(file));
      records.latencies().forEach(latencies::addSnapshot);
      tallies.add(records.tally());
      totalSuccessCount += records.successCount();
    }
    Violations violations = new Violations();
    operation.audit(tallies, totalSuccessCount, violations);
    return new Outcome(
        latencies.summarize(),
        violations.describe(),
        Map.of("audited_operation_count", totalSuccessCount));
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
    int connectionCount = ClientFaults.closeConnections(clients);
    context.log().println("closed " + connectionCount + " connections");
  }

  @Override
  public void close() throws IOException {
    ClojureApi.closeAll(clients);
  }
}
