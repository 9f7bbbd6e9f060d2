package lockstep.sandbox.guard;

/** Is told about a run that blocks its thread for long, or continues beyond a limit. */
public interface StallListener {
  /** Is called repeatedly, on the watchdog's thread, while a long run is in progress. */
  default void onLongRun() {}

  /** Is called repeatedly, on the watchdog's thread, with the CPU time since the limit. */
  void onStall(long cpuMillis);

  /** Follows the last {@link #onStall} of the run. */
  void onStallEnd();
}
