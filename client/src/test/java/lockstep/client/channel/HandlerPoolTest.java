package lockstep.client.channel;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class HandlerPoolTest {
  private static final int TASK_COUNT = 50;

  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void runsAllTasksAtOnceOnThreadsThatCallerDidNotStart() throws InterruptedException {
    List<Thread> creators = new CopyOnWriteArrayList<>();
    List<Thread> threads = new CopyOnWriteArrayList<>();
    ThreadFactory factory =
        task -> {
          Thread thread = new Thread(task);
          creators.add(Thread.currentThread());
          threads.add(thread);
          return thread;
        };
    HandlerPool pool = new HandlerPool(factory, factory);
    Phaser barrier = new Phaser(TASK_COUNT + 1);
    for (int count = 0; count < TASK_COUNT; count++) {
      pool.execute(barrier::arriveAndAwaitAdvance);
    }
    pool.shutDown();
    barrier.arriveAndAwaitAdvance();
    assertThat(creators).containsOnlyOnce(Thread.currentThread());
    for (Thread thread : threads) {
      thread.join();
    }
  }
}
