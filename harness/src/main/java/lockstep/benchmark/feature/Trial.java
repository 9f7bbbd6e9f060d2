package lockstep.benchmark.feature;

import lockstep.benchmark.measurement.LoadGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A feature that is ready to be timed. Its operations fail on a wrong result.
 *
 * @param neighbour load that runs at the same time, and whose latency is not measured
 * @param audit throws unless the final state matches the operations
 * @param tearDown deletes the objects and closes the clients
 */
public record Trial(Load load, @Nullable Load neighbour, Runnable audit, Runnable tearDown) {
  /** A closed loop. If {@code isBlocking}, it has one thread, which {@code operation} may block. */
  public record Load(LoadGenerator.Operation operation, int inFlight, boolean isBlocking) {}
}
