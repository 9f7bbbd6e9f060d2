package lockstep.sandbox.guard;

/** Is told about a run that continues although it has exceeded a limit. */
public interface StallListener {
  /** Is called repeatedly, on the watchdog's thread, with the CPU time since the limit. */
  void onStall(long cpuMillis);

  /** Follows the last {@link #onStall} of the run. */
  void onStallEnd();
}
