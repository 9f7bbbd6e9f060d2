package lockstep.client.runtime;

/** Reports errors that have no caller to be thrown to, as core.async does. */
public final class UncaughtErrors {
  private UncaughtErrors() {}

  /** Passes {@code error} to the current thread's handler of uncaught exceptions. */
  public static void reportError(Throwable error) {
    Thread thread = Thread.currentThread();
    try {
      thread.getUncaughtExceptionHandler().uncaughtException(thread, error);
    } catch (RuntimeException | Error ignored) {
      // The JVM also ignores what a handler throws. The caller has further callbacks to run.
    }
  }
}
