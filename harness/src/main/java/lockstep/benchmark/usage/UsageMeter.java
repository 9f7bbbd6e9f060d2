package lockstep.benchmark.usage;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The resources that a changing set of processes has used between the first sample and the last. A
 * process, thread or socket that ends counts up to its last sample. Thread-safe.
 */
public final class UsageMeter {
  /** One cumulative count of the process, thread or socket with the id {@code ownerId}. */
  private record Counter(Resource resource, long ownerId) {}

  private final Supplier<List<ProcessHandle>> processes;
  private final Map<Counter, Long> latestValues = new HashMap<>();
  private final Map<Counter, Long> initialValues = new HashMap<>();
  private boolean hasSample;

  public UsageMeter(Supplier<List<ProcessHandle>> processes) {
    this.processes = processes;
  }

  /** Reads every counter, which takes time in proportion to the threads and sockets. */
  public synchronized void sample() {
    List<ProcessHandle> currentProcesses = processes.get();
    // The counters that include the cost of sampling are read as late as possible at the start of
    // the interval, and as early as possible at its end.
    if (hasSample) {
      sampleProcesses(currentProcesses);
    }
    currentProcesses.forEach(process -> ProcessCounters.readThreads(process, this::record));
    SocketCounters.read(currentProcesses, this::record);
    if (!hasSample) {
      sampleProcesses(currentProcesses);
      initialValues.putAll(latestValues);
      hasSample = true;
    }
  }

  private void sampleProcesses(List<ProcessHandle> currentProcesses) {
    currentProcesses.forEach(process -> ProcessCounters.readProcess(process, this::record));
  }

  private void record(Resource resource, long ownerId, long value) {
    latestValues.merge(new Counter(resource, ownerId), value, Math::max);
  }

  public synchronized Usage getUsage() {
    Map<Resource, Long> amounts = new EnumMap<>(Resource.class);
    latestValues.forEach(
        (counter, value) ->
            amounts.merge(
                counter.resource(), value - initialValues.getOrDefault(counter, 0L), Long::sum));
    return new Usage(amounts);
  }
}
