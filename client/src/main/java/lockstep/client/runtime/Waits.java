package lockstep.client.runtime;

import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Waits that end at their timeout without the help of any other thread. */
public final class Waits {
  private Waits() {}

  /** Returns whether {@code future} is done. An interrupt stays set, and does not end the wait. */
  public static boolean awaitUninterruptibly(Future<?> future, long timeoutNanos) {
    long startNanos = System.nanoTime();
    boolean isInterrupted = false;
    while (true) {
      try {
        future.get(timeoutNanos - (System.nanoTime() - startNanos), TimeUnit.NANOSECONDS);
        break;
      } catch (InterruptedException e) {
        isInterrupted = true;
      } catch (ExecutionException | TimeoutException e) {
        break;
      }
    }
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
    return future.isDone();
  }
}
