package lockstep.benchmark.measurement;

import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs one task on several threads. */
public final class Threads {
  /** The work of one thread. */
  public interface Task {
    void run(int threadIndex) throws Exception;
  }

  private Threads() {}

  /** Returns when every thread has finished. The first failure interrupts the other threads. */
  public static void runAll(int threadCount, Task task)
      throws InterruptedException, ExecutionException {
    ExecutorService executor = Executors.newFixedThreadPool(threadCount);
    try {
      CompletionService<Integer> completions = new ExecutorCompletionService<>(executor);
      for (int index = 0; index < threadCount; index++) {
        int threadIndex = index;
        var unused =
            completions.submit(
                () -> {
                  task.run(threadIndex);
                  return threadIndex;
                });
      }
      for (int index = 0; index < threadCount; index++) {
        completions.take().get();
      }
    } finally {
      executor.shutdownNow();
    }
  }
}
