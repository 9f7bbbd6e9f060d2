package lockstep.benchmark.measurement;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The CPU time that a changing set of processes has used since the first sample. A process that
 * exits counts up to its last sample.
 */
public final class CpuMeter {
  private final Map<Long, Long> nanosByProcessId = new HashMap<>();
  private long baselineNanos;
  private boolean hasBaseline;

  public void sample(List<ProcessHandle> processes) {
    for (ProcessHandle process : processes) {
      process
          .info()
          .totalCpuDuration()
          .ifPresent(duration -> nanosByProcessId.put(process.pid(), duration.toNanos()));
    }
    if (!hasBaseline) {
      baselineNanos = sumNanos();
      hasBaseline = true;
    }
  }

  public double getUsedMicros() {
    return (sumNanos() - baselineNanos) / 1000.0;
  }

  private long sumNanos() {
    return nanosByProcessId.values().stream().mapToLong(Long::longValue).sum();
  }
}
