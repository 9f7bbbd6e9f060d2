package lockstep.transport;

import java.util.concurrent.LinkedBlockingQueue;

/**
 * The queue of a thread that event loops wait for. Its taker spins if a loop of this process does
 * without pacing its polls, for the same reason and for no longer than {@link IdleSpinner}.
 */
public final class SpinningTaskQueue extends LinkedBlockingQueue<Runnable> {
  private static final long serialVersionUID = 1;

  @Override
  public Runnable take() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (isEmpty()
        && IdleSpinner.isUnpacedLoopSpinning(startNanos)
        && System.nanoTime() - startNanos < IdleSpinner.MAX_SPIN_NANOS) {
      IdleSpinner.spinOnce();
    }
    return super.take();
  }
}
