package lockstep.benchmark.dispatch;

import static lockstep.benchmark.measurement.LatencyRecorder.SIGNIFICANT_DIGITS;

import java.util.Base64;
import java.util.concurrent.TimeoutException;
import lockstep.benchmark.measurement.LatencyRecorder;
import lockstep.benchmark.measurement.LoadGenerator;
import lockstep.benchmark.workload.Machines;
import org.HdrHistogram.Histogram;

/** The times from the schedule of a put to its answer, without the warm-up. Thread-safe. */
final class PutLatencies implements LoadGenerator.Listener {
  private final Histogram latencies = new Histogram(SIGNIFICANT_DIGITS);

  @Override
  public synchronized void onSuccess(long scheduledMicros, long completedMicros) {
    if (scheduledMicros >= 0) {
      latencies.recordValue(completedMicros - scheduledMicros);
    }
  }

  /** Returns the latencies of all machines, each of which must call this after its last put. */
  synchronized Histogram mergeMachines(Machines machines)
      throws InterruptedException, TimeoutException {
    Histogram merged = new Histogram(SIGNIFICANT_DIGITS);
    String own = Base64.getEncoder().encodeToString(LatencyRecorder.encodeHistogram(latencies));
    for (String encoded : machines.exchange("put-latencies", own)) {
      merged.add(LatencyRecorder.decodeHistogram(Base64.getDecoder().decode(encoded)));
    }
    return merged;
  }
}
