package lockstep.client.channel;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;

/** Replaces the latch of the promise on which core.async's own {@code alts!!} waits. */
public final class WithdrawingLatch extends CountDownLatch {
  private final CountDownLatch original;
  private final BooleanSupplier withdrawal;

  /** Only the thread that calls {@code alts!!} uses it. */
  private final Queue<Runnable> parkings = new ArrayDeque<>();

  /**
   * The start of the wait runs {@code parking}. An interrupt calls {@code withdrawal}, which
   * returns false if a clause has already won.
   */
  public static CountDownLatch wrapLatch(
      CountDownLatch latch, Runnable parking, BooleanSupplier withdrawal) {
    WithdrawingLatch wrapper =
        latch instanceof WithdrawingLatch earlier
            ? earlier
            : new WithdrawingLatch(latch, withdrawal);
    wrapper.parkings.add(parking);
    return wrapper;
  }

  private WithdrawingLatch(CountDownLatch original, BooleanSupplier withdrawal) {
    super(1);
    this.original = original;
    this.withdrawal = withdrawal;
  }

  @Override
  public void await() throws InterruptedException {
    while (!parkings.isEmpty()) {
      parkings.remove().run();
    }
    try {
      original.await();
    } catch (InterruptedException e) {
      if (withdrawal.getAsBoolean()) {
        throw e;
      }
      await();
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void countDown() {
    original.countDown();
  }

  @Override
  public long getCount() {
    return original.getCount();
  }
}
