package lockstep.time;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimerQueueTest {
  /** The clock overflows during each test. */
  private static final long START_NANOS = Long.MAX_VALUE - 20;

  private long elapsedNanos;
  private final TimerQueue queue = new TimerQueue(() -> START_NANOS + elapsedNanos);
  private final List<Integer> firedIds = new ArrayList<>();

  @Test
  void runsTimersInTheOrderOfAStableSortByDeadline() {
    Random random = new Random(1);
    List<TimerQueue.Timer> timers =
        IntStream.range(0, 40).mapToObj(id -> queue.createTimer(() -> firedIds.add(id))).toList();
    Map<Integer, Long> deadlines = new LinkedHashMap<>();
    for (int step = 0; step < 20_000; step++) {
      int id = random.nextInt(timers.size());
      long delayNanos = random.nextInt(30);
      assertEquals(deadlines.containsKey(id), timers.get(id).isScheduled());
      switch (random.nextInt(3)) {
        case 0 -> {
          timers.get(id).schedule(delayNanos);
          deadlines.remove(id);
          deadlines.put(id, elapsedNanos + delayNanos);
        }
        case 1 -> {
          timers.get(id).cancel();
          deadlines.remove(id);
        }
        default -> {
          elapsedNanos += random.nextInt(4);
          List<Integer> expectedIds =
              deadlines.entrySet().stream()
                  .filter(entry -> entry.getValue() <= elapsedNanos)
                  .sorted(Map.Entry.comparingByValue())
                  .map(Map.Entry::getKey)
                  .toList();
          firedIds.clear();
          queue.runDueTimers();
          assertEquals(expectedIds, firedIds);
          expectedIds.forEach(deadlines::remove);
        }
      }
    }
  }

  @Test
  void timerThatAnActionSchedulesWaitsForTheNextPoll() {
    TimerQueue.Timer second = queue.createTimer(() -> firedIds.add(2));
    queue.createTimer(() -> second.schedule(0)).schedule(0);
    queue.runDueTimers();
    assertEquals(List.of(), firedIds);
    queue.runDueTimers();
    assertEquals(List.of(2), firedIds);
  }

  @Test
  void periodicTimerDoesNotRepeatMissedRuns() {
    queue.schedulePeriodically(10, () -> firedIds.add((int) elapsedNanos));
    for (long nanos : new long[] {9, 10, 55, 64, 65}) {
      elapsedNanos = nanos;
      queue.runDueTimers();
    }
    assertEquals(List.of(10, 55, 65), firedIds);
  }
}
