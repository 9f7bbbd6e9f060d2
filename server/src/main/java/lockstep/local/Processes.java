package lockstep.local;

/**
 * Waits for child processes. {@link Process#onExit} finds a process by its id, so for one that has
 * ended it waits for any other child that has reused the id. {@link Process#waitFor} does not.
 */
public final class Processes {
  private Processes() {}

  /** Returns the exit status of {@code process}. An interrupt stays pending, and ends no wait. */
  public static int awaitExit(Process process) {
    boolean isInterrupted = false;
    try {
      while (true) {
        try {
          return process.waitFor();
        } catch (InterruptedException interrupt) {
          isInterrupted = true;
        }
      }
    } finally {
      if (isInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /** Sends SIGKILL to {@code process} unless it has ended, and returns once it has. */
  public static void killProcess(Process process) {
    awaitExit(process.destroyForcibly());
  }
}
