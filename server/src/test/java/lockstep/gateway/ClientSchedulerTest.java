package lockstep.gateway;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Runs the scheduler on a loop whose clock advances only by the cost of work. */
class ClientSchedulerTest implements ClientScheduler.Loop {
  private static final long SLOW_NANOS = MILLISECONDS.toNanos(100);
  private static final long FAST_NANOS = MICROSECONDS.toNanos(20);

  private record Task(long timeNanos, long order, Runnable action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::timeNanos).thenComparingLong(Task::order));
  private long nowNanos = -MILLISECONDS.toNanos(500);
  private long taskCount;
  private int unreadInputCount;
  private final ClientScheduler scheduler = new ClientScheduler(this);

  private final class Client {
    final ClientScheduler.Share share = scheduler.createShare(this::runWork);
    final ArrayDeque<Long> costs = new ArrayDeque<>();
    int weight = 1;
    long usedNanos;
    long lastFinishNanos;

    Client addWork(int count, long costNanos) {
      Stream.generate(() -> costNanos).limit(count).forEach(costs::add);
      if (share.canRunNow()) {
        runWork();
      } else {
        share.requestTurn(0);
      }
      return this;
    }

    private void runWork() {
      long startNanos = nowNanos;
      nowNanos += costs.remove();
      usedNanos += nowNanos - startNanos;
      lastFinishNanos = nowNanos;
      share.chargeWork(startNanos, weight);
      if (!costs.isEmpty()) {
        share.requestTurn(0);
      }
    }
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long readClock() {
    return nowNanos;
  }

  @Override
  public boolean hasInput() {
    return unreadInputCount > 0;
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    tasks.add(new Task(nowNanos + delayNanos, taskCount++, task));
  }

  private void runLoop(long millis) {
    long endNanos = nowNanos + MILLISECONDS.toNanos(millis);
    while (!tasks.isEmpty() && Math.max(nowNanos, tasks.element().timeNanos()) < endNanos) {
      Task task = tasks.remove();
      nowNanos = Math.max(nowNanos, task.timeNanos());
      task.action().run();
      scheduler.handleEndOfCycle();
      scheduler.handleTick();
    }
    nowNanos = Math.max(nowNanos, endNanos);
  }

  @Test
  void backloggedClientsGetEqualTimeWhateverTheirCallsCost() {
    Client slow = new Client().addWork(200, SLOW_NANOS);
    Client fast = new Client().addWork(500_000, FAST_NANOS);
    runLoop(10_000);
    assertThat(slow.usedNanos).isBetween(MILLISECONDS.toNanos(4500), MILLISECONDS.toNanos(5700));
    assertThat(slow.usedNanos + fast.usedNanos).isGreaterThan(MILLISECONDS.toNanos(9900));
  }

  @Test
  void lightClientWaitsForAtMostOneSlowCall() {
    List<Client> slowClients =
        Stream.generate(() -> new Client().addWork(200, SLOW_NANOS)).limit(5).toList();
    runLoop(1000);
    Client light = new Client();
    for (int count = 0; count < 20; count++) {
      long startNanos = nowNanos;
      light.addWork(1, FAST_NANOS);
      runLoop(250);
      assertThat(light.lastFinishNanos - startNanos)
          .isBetween(FAST_NANOS, SLOW_NANOS + 2 * FAST_NANOS);
    }
    assertThat(slowClients).allMatch(client -> client.usedNanos >= 10 * SLOW_NANOS);
  }

  @Test
  void slowClientPausesOnlyWhileAnotherIsActive() {
    Client slow = new Client().addWork(1000, SLOW_NANOS);
    runLoop(2000);
    slow.usedNanos = 0;
    runLoop(10_000);
    assertThat(slow.usedNanos).isEqualTo(100 * SLOW_NANOS);

    slow.usedNanos = 0;
    long startNanos = nowNanos;
    Client light = new Client();
    for (int count = 0; count < 20; count++) {
      light.addWork(1, FAST_NANOS);
      runLoop(500);
    }
    assertThat((double) slow.usedNanos / (nowNanos - startNanos)).isBetween(0.79, 0.82);
  }

  @Test
  void firstVerySlowCallIsFollowedByAPause() {
    new Client().addWork(1, FAST_NANOS);
    Client looping = new Client().addWork(2, MILLISECONDS.toNanos(650));
    runLoop(190);
    assertThat(looping.costs).hasSize(1);
    runLoop(20);
    assertThat(looping.costs).isEmpty();
  }

  @Test
  void weightDividesTheShare() {
    Client producer = new Client();
    producer.weight = 4;
    producer.addWork(100_000, FAST_NANOS);
    Client worker = new Client().addWork(100_000, FAST_NANOS);
    runLoop(1000);
    assertThat((double) worker.usedNanos / producer.usedNanos).isBetween(3.0, 4.1);
  }

  @Test
  void otherInputGoesFirstButDoesNotStarveClients() {
    Client client = new Client().addWork(1_000_000, FAST_NANOS);
    unreadInputCount = 1000;
    schedule(0, this::readInput);
    runLoop(1000);
    assertThat(client.usedNanos).isBetween(MILLISECONDS.toNanos(100), MILLISECONDS.toNanos(250));
  }

  private void readInput() {
    nowNanos += MILLISECONDS.toNanos(1);
    if (--unreadInputCount > 0) {
      schedule(1, this::readInput);
    }
  }

  @Test
  void pauseOfTheProcessDoesNotStarveTheClientThatWasCharged() {
    Client charged = new Client().addWork(1, MILLISECONDS.toNanos(50));
    scheduler.handleTick();
    for (int count = 0; count < 400; count++) {
      new Client().addWork(1000, FAST_NANOS);
    }
    charged.addWork(1, FAST_NANOS);
    runLoop(500);
    assertThat(charged.costs).isEmpty();
  }
}
