package lockstep.transport;

import java.util.concurrent.LinkedBlockingQueue;

/**
 * The queue of a thread that event loops wait for. Its taker spins while a loop of this process
 * does, for the same reason and for no longer than {@link IdleSpinner}.
 */
public final class SpinningTaskQueue extends LinkedBlockingQueue<Runnable> {
  private static final long serialVersionUID = 1;

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // Spinning must not delay other threads.
  public Runnable take() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (isEmpty()
        && IdleSpinner.isAnyLoopSpinning()
        && System.nanoTime() - startNanos < IdleSpinner.MAX_SPIN_NANOS) {
      Thread.yield();
    }
    return super.take();
  }
}
