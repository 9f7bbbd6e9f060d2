package lockstep.transport;

import java.util.concurrent.LinkedBlockingQueue;

/** The queue of a thread that event loops wait for. Its taker polls whenever they do. */
public final class SpinningTaskQueue extends LinkedBlockingQueue<Runnable> {
  private static final long serialVersionUID = 1;

  @Override
  public Runnable take() throws InterruptedException {
    long startNanos = System.nanoTime();
    while (isEmpty() && Spinning.trySpin(startNanos)) {}
    return super.take();
  }
}
