package lockstep.benchmark.usage;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import lockstep.benchmark.measurement.RunClock;

/**
 * Measures where the time of each thread of some processes goes. A thread that starts or ends in
 * the interval counts from its first reading to its last.
 */
public final class ThreadMeter {
  private static final long COUNTER_INTERVAL_MICROS = 1_000_000;

  /** A prime, so that the samples do not follow a periodic timer of the servers. */
  private static final long STATE_INTERVAL_MICROS = 19_997;

  private final Supplier<List<ProcessHandle>> processes;
  private final Map<Long, Map<Path, ThreadRecord>> threadsByProcessId = new HashMap<>();

  /** Only these threads' states are sampled, which keeps the meter's own CPU time small. */
  private final Map<Path, ThreadRecord> diskThreadsByStatFile = new HashMap<>();

  /** {@code processes} returns the processes that currently run. */
  public ThreadMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
  }

  /** Measures from time 0 of {@code clock}, and returns at {@code durationMicros}. */
  public ThreadUsage measure(RunClock clock, long durationMicros) throws InterruptedException {
    clock.sleepUntil(0);
    do {
      readCounters();
      long endMicros = Math.min(durationMicros, clock.readMicros() + COUNTER_INTERVAL_MICROS);
      for (long now = clock.readMicros(); now < endMicros; now = clock.readMicros()) {
        clock.sleepUntil(Math.min(endMicros, now + STATE_INTERVAL_MICROS));
        sampleStates();
      }
    } while (clock.readMicros() < durationMicros);
    readCounters();
    Map<Long, List<ThreadRecord>> threads = new HashMap<>();
    threadsByProcessId.forEach((id, records) -> threads.put(id, new ArrayList<>(records.values())));
    return ThreadUsage.summarizeThreads(threads, durationMicros);
  }

  private void readCounters() {
    diskThreadsByStatFile.clear();
    for (ProcessHandle process : processes.get()) {
      Map<Path, ThreadRecord> threads =
          threadsByProcessId.computeIfAbsent(process.pid(), id -> new HashMap<>());
      for (Path directory : ProcFiles.listDirectory(ProcFiles.getPath(process, "task"))) {
        ThreadCounters counters = ThreadCounters.read(directory);
        if (counters != null) {
          ThreadRecord thread = threads.computeIfAbsent(directory, d -> new ThreadRecord(counters));
          thread.setLatestCounters(counters);
          if (thread.isDiskThread()) {
            diskThreadsByStatFile.put(directory.resolve("stat"), thread);
          }
        }
      }
    }
  }

  private void sampleStates() {
    diskThreadsByStatFile.forEach(
        (file, thread) -> {
          for (String stat : ProcFiles.readLines(file)) {
            thread.addStateSample(stat.charAt(ThreadCounters.findStateIndex(stat)));
          }
        });
  }
}
