package lockstep.sandbox;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.locks.LockSupport;
import lockstep.evaluation.Evaluator;
import lockstep.evaluation.SpeculativeRun;

/** The threads that evaluate the speculative runs of all shards of a node. Thread-safe. */
final class SpeculationThreads {
  /** The prototype's switch. See journal/parallel-evaluation.md. */
  static final int THREAD_COUNT = Integer.getInteger("lockstep.speculationThreads", 0);

  private static final long SPIN_NANOS = Long.getLong("lockstep.speculationSpinNanos", 0);

  private final Queue<SpeculativeRun> runs = new ConcurrentLinkedQueue<>();
  private final Queue<Thread> sleepingThreads = new ConcurrentLinkedQueue<>();

  SpeculationThreads(Evaluator evaluator) {
    for (int index = 0; index < THREAD_COUNT; index++) {
      Thread thread =
          new Thread(
              null,
              () -> evaluateRuns(evaluator),
              "speculation-" + index,
              SandboxLimits.THREAD_STACK_BYTES);
      thread.setDaemon(true);
      thread.start();
    }
  }

  void addRun(SpeculativeRun run) {
    runs.add(run);
    LockSupport.unpark(sleepingThreads.poll());
  }

  private void evaluateRuns(Evaluator evaluator) {
    while (true) {
      SpeculativeRun run = runs.poll();
      if (run != null) {
        run.runIfUnclaimed(evaluator);
        continue;
      }
      long startNanos = System.nanoTime();
      while (runs.isEmpty() && System.nanoTime() - startNanos < SPIN_NANOS) {
        Thread.onSpinWait();
      }
      if (runs.isEmpty()) {
        sleepingThreads.add(Thread.currentThread());
        if (runs.isEmpty()) {
          LockSupport.park();
        }
        sleepingThreads.remove(Thread.currentThread());
      }
    }
  }
}
