package lockstep.benchmark.feature;

import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.usage.Resource;
import lockstep.benchmark.usage.UsageMeter;

/**
 * Sets up, warms up, times and audits one feature at a time.
 *
 * @param servers empty if the cluster's processes are unknown
 */
public record FeatureTimer(long warmupMicros, long durationMicros, List<ProcessHandle> servers) {
  public FeatureResult measure(Feature feature) throws Exception {
    RunClock setUpClock = createClock();
    Trial trial = feature.setUp().call();
    double setUpSeconds = RunClock.toSeconds(setUpClock.readMicros());
    try {
      new Run(warmupMicros).execute(trial);
      UsageMeter clientMeter = new UsageMeter(() -> List.of(ProcessHandle.current()));
      UsageMeter serverMeter = new UsageMeter(() -> servers);
      serverMeter.sample();
      clientMeter.sample();
      Run run = new Run(durationMicros);
      run.execute(trial);
      clientMeter.sample();
      serverMeter.sample();
      trial.audit().run();

      IntervalSummary latency = run.latencies.summarize().total();
      double count = run.operationCount.doubleValue();
      boolean isAlone = trial.neighbour() == null;
      boolean isOwnLoad = isAlone && !feature.api().equals("process");
      Long packetCount = clientMeter.getUsage().amounts().get(Resource.DATA_PACKETS_SENT);
      return new FeatureResult(
          feature.name(),
          feature.api(),
          trial.load().inFlight(),
          count / run.elapsedSeconds,
          latency.p50Ms(),
          latency.p90Ms(),
          latency.p99Ms(),
          latency.maxMs(),
          isOwnLoad ? clientMeter.getUsage().getCpuMicros() / count : null,
          isAlone && !servers.isEmpty() ? serverMeter.getUsage().getCpuMicros() / count : null,
          isOwnLoad && packetCount != null ? packetCount / count : null,
          isAlone ? null : run.neighbourCount.doubleValue() / run.elapsedSeconds,
          setUpSeconds);
    } finally {
      trial.tearDown().run();
    }
  }

  private static RunClock createClock() {
    return new RunClock(RunClock.readEpochMicros());
  }

  /**
   * Starts operations until {@code endMicros}, and counts all of them, even those that end later.
   */
  private static final class Run {
    final LatencyRecorder latencies;
    final LongAdder operationCount = new LongAdder();
    final LongAdder neighbourCount = new LongAdder();
    double elapsedSeconds;
    private final long endMicros;
    private final RunClock clock;

    Run(long endMicros) {
      this.endMicros = endMicros;
      latencies = new LatencyRecorder(endMicros);
      clock = createClock();
    }

    void execute(Trial trial) throws InterruptedException, ExecutionException {
      List<Threads.Task> tasks = new ArrayList<>();
      tasks.add(index -> generateLoad(trial.load(), this::recordOperation));
      Trial.Load neighbour = trial.neighbour();
      if (neighbour != null) {
        tasks.add(index -> generateLoad(neighbour, (start, end) -> neighbourCount.increment()));
      }
      Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));
      elapsedSeconds = RunClock.toSeconds(clock.readMicros());
    }

    private void recordOperation(long startMicros, long completedMicros) {
      latencies.record(startMicros, completedMicros, 0);
      operationCount.increment();
    }

    private void generateLoad(Trial.Load load, LoadGenerator.Listener listener)
        throws InterruptedException, ExecutionException {
      if (!load.isBlocking()) {
        new LoadGenerator(clock, 0, 1, load.operation(), listener)
            .runClosedLoop(load.inFlight(), endMicros);
        return;
      }
      AtomicLong ordinals = new AtomicLong();
      new LoadGenerator(clock, 0, 1, (caller, index) -> load.operation().start(0, index), listener)
          .runAdmitted(
              1,
              () ->
                  clock.readMicros() < endMicros
                      ? OptionalLong.of(ordinals.getAndIncrement())
                      : OptionalLong.empty());
    }
  }
}
