package lockstep.client.channel;

import java.util.concurrent.CountDownLatch;
import java.util.function.BooleanSupplier;

/** Replaces the latch of the promise on which core.async's own {@code alts!!} waits. */
public final class WithdrawingLatch extends CountDownLatch {
  private final CountDownLatch original;
  private final BooleanSupplier withdrawal;

  /** An interrupt calls {@code withdrawal}, which returns false if a clause has already won. */
  public static CountDownLatch wrapLatch(CountDownLatch latch, BooleanSupplier withdrawal) {
    return latch instanceof WithdrawingLatch ? latch : new WithdrawingLatch(latch, withdrawal);
  }

  private WithdrawingLatch(CountDownLatch original, BooleanSupplier withdrawal) {
    super(1);
    this.original = original;
    this.withdrawal = withdrawal;
  }

  @Override
  public void await() throws InterruptedException {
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
