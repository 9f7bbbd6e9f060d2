package lockstep.simulation.environment;

import org.jspecify.annotations.Nullable;

/** A task threw, a check failed, or the system made no progress. */
public final class SimulationFailure extends RuntimeException {
  private static final long serialVersionUID = 1;

  public SimulationFailure(String message) {
    super(message);
  }

  public SimulationFailure(String message, @Nullable Throwable cause) {
    super(message, cause);
  }
}
