package lockstep.client.consumer;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.lang.RT;
import clojure.lang.Var;
import java.net.URL;
import java.net.URLClassLoader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Phaser;
import java.util.concurrent.ThreadFactory;
import java.util.function.Supplier;
import lockstep.client.channel.ConsumerOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HandlerPoolTest {
  private static final int TASK_COUNT = 50;
  private static final ThreadFactory DEFAULT_FACTORY = ConsumerOptions.DEFAULTS.threadFactory();

  @Test
  void runsAllTasksAtOnceOnThreadsThatCallerDidNotStart() {
    List<Thread> creators = new CopyOnWriteArrayList<>();
    HandlerPool pool =
        new HandlerPool(
            task -> {
              creators.add(Thread.currentThread());
              return new Thread(task);
            });
    Phaser barrier = new Phaser(TASK_COUNT + 1);
    for (int count = 0; count < TASK_COUNT; count++) {
      pool.execute(barrier::arriveAndAwaitAdvance);
    }
    barrier.arriveAndAwaitAdvance();
    assertThat(creators).containsOnlyOnce(Thread.currentThread());
  }

  @Test
  void consumersShareThreadsButNotTheirState() throws Exception {
    Var variable = Var.create("root").setDynamic();
    Thread caller = Thread.currentThread();
    try (URLClassLoader loader = new URLClassLoader(new URL[0])) {
      HandlerPool first = new HandlerPool(DEFAULT_FACTORY);
      caller.setContextClassLoader(loader);
      HandlerPool second = new HandlerPool(DEFAULT_FACTORY);
      Supplier<Thread> changeState =
          () -> {
            Var.pushThreadBindings(RT.map(variable, "bound"));
            Thread.currentThread().interrupt();
            return Thread.currentThread();
          };
      Supplier<Thread> checkState =
          () -> {
            assertThat(variable.deref()).isEqualTo("root");
            assertThat(Thread.currentThread().isInterrupted()).isFalse();
            assertThat(Thread.currentThread().getContextClassLoader()).isSameAs(loader);
            assertThat(first.ownsCurrentThread()).isFalse();
            assertThat(second.ownsCurrentThread()).isTrue();
            return Thread.currentThread();
          };
      boolean isShared = false;
      while (!isShared) {
        Thread thread = CompletableFuture.supplyAsync(changeState, first).join();
        isShared = thread.equals(CompletableFuture.supplyAsync(checkState, second).join());
      }
    }
  }

  @Test
  void runsTasksIfThreadFactoryFails() {
    HandlerPool pool =
        new HandlerPool(
            task -> {
              throw new IllegalStateException("a planned failure of the thread factory");
            });
    assertThat(CompletableFuture.supplyAsync(pool::ownsCurrentThread, pool).join()).isTrue();
  }
}
