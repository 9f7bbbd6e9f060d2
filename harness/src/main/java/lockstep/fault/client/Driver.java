package lockstep.fault.client;

/** Runs the {@link Activity} of one client. An action that does not apply to it has no effect. */
interface Driver {
  /** For an activity that has already ended. */
  Driver NONE = new Driver() {};

  default void awaitHeld() throws InterruptedException {}

  default void release() throws InterruptedException {}

  /** Checks what the history does not include, and returns the count of checked tasks. */
  default int runAudit() {
    return 0;
  }

  /** Returns once the activity starts no further operation. */
  default void stop() throws InterruptedException {}
}
