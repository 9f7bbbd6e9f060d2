package lockstep.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class LoopPoolTest {
  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final LoopPool pool =
      new LoopPool("test-", 2, NettyEventLoop.DEFAULT_STACK_BYTES, failures::add);

  @AfterEach
  void closePool() throws InterruptedException {
    assertThat(pool.close(TimeUnit.SECONDS.toNanos(60))).isTrue();
    assertThat(pool.getNetworkLoop().isTerminated()).isTrue();
    assertThat(failures).isEmpty();
  }

  @Test
  void blockedLoopsStopNeitherTheNetworkLoopNorOtherLoops() throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    CountDownLatch blockedCount = new CountDownLatch(5);
    List<Executor> blocked = new ArrayList<>(List.of(pool.createBlockingExecutor()));
    while (blocked.size() < blockedCount.getCount()) {
      blocked.add(pool.createLoop());
    }
    for (Executor executor : blocked) {
      executor.execute(
          () -> {
            blockedCount.countDown();
            release.join();
          });
    }
    blockedCount.await();
    EventLoop other = pool.createLoop();
    pool.getNetworkLoop().execute(() -> other.schedule(1_000_000, () -> release.complete(null)));
    release.get();
    assertThat(release).isCompleted();
  }

  @Test
  void tasksThatPassBetweenLoopsAndThreadsAreNeitherLostNorConcurrent() throws Exception {
    List<Executor> loops =
        List.of(
            pool.getNetworkLoop(),
            pool.createLoop(),
            pool.createLoop(),
            pool.createLoop(),
            pool.createBlockingExecutor());
    int[] taskCounts = new int[loops.size()];
    // The pool falls idle after each round, which is when a wake-up could be lost.
    int roundCount = 2000;
    int chainCount = 3;
    int lapCount = 4;
    for (int round = 0; round < roundCount; round++) {
      CountDownLatch done = new CountDownLatch(chainCount);
      for (int chain = 0; chain < chainCount; chain++) {
        passOn(loops, taskCounts, round + chain, lapCount * loops.size(), done);
      }
      done.await();
    }
    assertThat(taskCounts).containsOnly(roundCount * chainCount * lapCount);
  }

  @Test
  void endOfCycleFollowsTheQueuedTasksAndPrecedesLaterOnes() throws Exception {
    EventLoop loop = pool.createLoop();
    List<String> events = new ArrayList<>();
    CompletableFuture<Void> done = new CompletableFuture<>();
    loop.execute(
        () -> {
          loop.execute(
              () -> {
                loop.execute(() -> done.complete(null));
                loop.executeAtEndOfCycle(() -> events.add("end, done=" + done.isDone()));
              });
          loop.execute(() -> events.add("queued"));
        });
    done.get();
    assertThat(events).containsExactly("queued", "end, done=false");
  }

  @Test
  void reportsTheFailureOfATaskAndRunsTheNext() throws Exception {
    EventLoop loop = pool.createLoop();
    IllegalStateException failure = new IllegalStateException("task failed");
    CompletableFuture<Throwable> reported = new CompletableFuture<>();
    loop.execute(
        () -> {
          throw failure;
        });
    loop.execute(() -> reported.complete(failures.poll()));
    assertThat(reported.get()).isSameAs(failure);
  }

  private static void passOn(
      List<Executor> loops, int[] taskCounts, int hop, int remainingCount, CountDownLatch done) {
    if (remainingCount == 0) {
      done.countDown();
      return;
    }
    int index = hop % loops.size();
    loops
        .get(index)
        .execute(
            () -> {
              taskCounts[index]++;
              passOn(loops, taskCounts, hop + 1, remainingCount - 1, done);
            });
  }
}
