package lockstep.client.runtime;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * A future for which any thread can wait. A wait for a plain one throws on a fork-join thread whose
 * pool may start no more spare threads, although the operation has been submitted and will take
 * effect. This one then parks the thread without a spare.
 */
public class ParkingFuture<T extends @Nullable Object> extends CompletableFuture<T> {
  /** Returns a future that completes as {@code source} does. */
  public static <T extends @Nullable Object> CompletableFuture<T> copyOf(
      CompletableFuture<T> source) {
    ParkingFuture<Boolean> completed = new ParkingFuture<>();
    completed.complete(true);
    return completed.thenCompose(unused -> source);
  }

  @Override
  public <U extends @Nullable Object> CompletableFuture<U> newIncompleteFuture() {
    return new ParkingFuture<>();
  }

  @Override
  public T join() {
    try {
      return super.join();
    } catch (RejectedExecutionException noSpareThread) {
      Waits.awaitUninterruptibly(this, Long.MAX_VALUE);
      return super.join();
    }
  }

  @Override
  public T get() throws InterruptedException, ExecutionException {
    try {
      return super.get();
    } catch (RejectedExecutionException noSpareThread) {
      createLatch().await();
      return super.get();
    }
  }

  @Override
  public T get(long timeout, TimeUnit unit)
      throws InterruptedException, ExecutionException, TimeoutException {
    try {
      return super.get(timeout, unit);
    } catch (RejectedExecutionException noSpareThread) {
      if (!createLatch().await(timeout, unit)) {
        throw new TimeoutException();
      }
      return super.get();
    }
  }

  private CountDownLatch createLatch() {
    CountDownLatch latch = new CountDownLatch(1);
    var unused = whenComplete((value, error) -> latch.countDown());
    return latch;
  }
}
