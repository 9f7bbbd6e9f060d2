package lockstep.simulation.environment;

/** Unwinds the task of a process that was killed during one of its storage calls. */
public final class ProcessKilledError extends Error {
  private static final long serialVersionUID = 1;

  ProcessKilledError() {
    super("the process was killed", null, false, false);
  }
}
