package lockstep.client.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.transport.NettyEventLoop;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class WorkerPoolTest {
  @Test
  void burstOfShortTasksStartsOneThreadAndOneSpare() {
    List<Runnable> loops = new ArrayList<>();
    WorkerPool pool =
        new WorkerPool(
            loop -> {
              loops.add(loop);
              return new Thread(() -> {});
            },
            8,
            4,
            () -> {});
    CompletableFuture<Integer> threadCount = new CompletableFuture<>();
    IntStream.range(0, 100).forEach(index -> pool.execute(() -> {}));
    pool.execute(() -> threadCount.complete(loops.size()));
    assertThat(loops).hasSize(1);
    new Thread(loops.get(0)).start();
    assertThat(threadCount.join()).isEqualTo(2);
  }

  @Test
  void eventLoopWakesNoThreadBeforeItsCycleEnds() {
    AtomicInteger threadCount = new AtomicInteger();
    WorkerPool pool =
        new WorkerPool(
            task -> new Thread(task, "worker-" + threadCount.incrementAndGet()), 8, 4, () -> {});
    NettyEventLoop loop = SharedEventLoops.acquire();
    try {
      CompletableFuture<Boolean> completion = new CompletableFuture<>();
      CompletableFuture<Integer> countInCycle =
          CompletableFuture.supplyAsync(
              () -> {
                pool.execute(() -> completion.complete(true));
                return threadCount.get();
              },
              loop);
      assertThat(countInCycle.join()).isZero();
      assertThat(completion.join()).isTrue();
    } finally {
      SharedEventLoops.release(loop);
    }
  }

  @Test
  void reportsSaturationAndResumesWhenLimitIsRaised() {
    CompletableFuture<Boolean> saturation = new CompletableFuture<>();
    WorkerPool pool = new WorkerPool(Thread::new, 1, 4, () -> saturation.complete(true));
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    CompletableFuture<Boolean> blocked = CompletableFuture.supplyAsync(release::join, pool);
    pool.execute(() -> release.complete(true));
    saturation.join();
    assertThat(release).isNotDone();
    pool.setMaxActiveCount(2);
    assertThat(blocked.join()).isTrue();
  }

  @Test
  void backlogOfABusyPoolGetsThreadsWhenNoTaskFinishes() throws InterruptedException {
    WorkerPool pool = WorkerPool.createForBlockingTasks(Thread::new, 16);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Semaphore starts = new Semaphore(0);
    for (int round = 0; round < 8; round++) {
      for (int count = 0; count < 2_000; count++) {
        pool.execute(() -> {});
      }
      for (int count = 0; count < 20; count++) {
        pool.execute(
            () -> {
              starts.release();
              release.join();
            });
      }
      starts.acquire(20);
    }
    assertThat(pool.hasQueuedTasks()).isFalse();
    release.complete(true);
  }

  @Test
  void runQueueCountsOnlyTheThreadsThatWaitBeyondABurst() {
    RunQueue runQueue = new RunQueue(/* processorCount= */ 2);
    runQueue.recordWakeUps(100);
    RunQueue.Sample sample = runQueue.takeSample();
    runQueue.recordWakeUps(1000);
    IntStream.range(0, 70).forEach(index -> runQueue.recordResumption());
    assertThat(runQueue.countSurplusThreads(sample)).isEqualTo(30 - 8);
    IntStream.range(0, 70).forEach(index -> runQueue.recordResumption());
    assertThat(runQueue.countSurplusThreads(sample)).isZero();
    runQueue.recordLateWakeUps(50);
    assertThat(runQueue.countSurplusThreads(sample)).isEqualTo(50 - 8);
    assertThat(runQueue.countSurplusThreads(runQueue.takeSample())).isEqualTo(1100 - 140 - 8);
  }

  @Test
  void threadLimitFallsWithASurplusAndEndsWithoutOne() {
    int limit = BacklogLimit.computeThreadLimit(BacklogLimit.UNLIMITED, 1000, 400, false);
    assertThat(limit).isEqualTo(800);
    assertThat(BacklogLimit.computeThreadLimit(limit, 1000, 400, false)).isEqualTo(800);
    assertThat(BacklogLimit.computeThreadLimit(limit, 800, 5000, false)).isEqualTo(16);
    for (int period = 0; period < 10; period++) {
      limit = BacklogLimit.computeThreadLimit(limit, 800, 0, false);
    }
    assertThat(limit).isEqualTo(BacklogLimit.UNLIMITED);
  }

  @Test
  void burstsWithGapsAreNoLastingSurplus() {
    int history = 0;
    for (int period = 0; period < 100; period++) {
      history = BacklogLimit.recordSurplus(history, period % 4 != 0);
      assertThat(BacklogLimit.isSurplusLasting(history)).isFalse();
    }
    for (int period = 0; period < 14; period++) {
      history = BacklogLimit.recordSurplus(history, true);
    }
    assertThat(BacklogLimit.isSurplusLasting(history)).isTrue();
  }

  @Test
  void tasksThatWaitForEachOtherAllStartDespiteASurplus() throws InterruptedException {
    RunQueue runQueue = new RunQueue(/* processorCount= */ 1);
    runQueue.recordWakeUps(10_000);
    WorkerPool pool = WorkerPool.createForBlockingTasks(Thread::new, 16, runQueue);
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    Semaphore starts = new Semaphore(0);
    for (int count = 0; count < 100; count++) {
      pool.execute(
          () -> {
            starts.release();
            release.join();
          });
      starts.acquire();
    }
    release.complete(true);
    CountDownLatch remainingTasks = new CountDownLatch(1000);
    IntStream.range(0, 1000).forEach(index -> pool.execute(remainingTasks::countDown));
    remainingTasks.await();
    assertThat(pool.hasQueuedTasks()).isFalse();
  }

  @Test
  void eventLoopWakesEachThreadThatWaitsForAResult() {
    NettyEventLoop loop = SharedEventLoops.acquire();
    try {
      List<PendingResult<Integer>> results = new ArrayList<>();
      List<CompletableFuture<Integer>> values = new ArrayList<>();
      for (int index = 0; index < 100; index++) {
        PendingResult<Integer> result =
            new PendingResult<>(Runnable::run, new ClientMemoryBudget(1 << 20).requests);
        results.add(result);
        values.add(
            CompletableFuture.supplyAsync(result::await, WorkerPoolTest::startAndAwaitParking));
      }
      loop.execute(
          () -> IntStream.range(0, 100).forEach(index -> results.get(index).complete(() -> index)));
      assertThat(values.stream().map(CompletableFuture::join))
          .isEqualTo(IntStream.range(0, 100).boxed().toList());
    } finally {
      SharedEventLoops.release(loop);
    }
  }

  private static void startAndAwaitParking(Runnable task) {
    Thread thread = new Thread(task);
    thread.start();
    while (thread.getState() != Thread.State.WAITING) {
      Thread.onSpinWait();
    }
  }

  @Test
  void losesNoWakeUpWhileThreadsBecomeIdle() throws InterruptedException {
    WorkerPool pool = new WorkerPool(Thread::new, 2, 32, () -> {});
    CountDownLatch remainingProducers = new CountDownLatch(4);
    for (int producer = 0; producer < 4; producer++) {
      new Thread(
              () -> {
                Semaphore completions = new Semaphore(0);
                for (int count = 0; count < 5_000; count++) {
                  pool.execute(completions::release);
                  completions.acquireUninterruptibly();
                }
                remainingProducers.countDown();
              })
          .start();
    }
    remainingProducers.await();
    assertThat(pool.hasQueuedTasks()).isFalse();
  }
}
