package lockstep.benchmark.measurement;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MeasurementTest {
  private static final long SECOND = RunClock.MICROS_PER_SECOND;

  @Test
  void scheduleRampsUpThenHoldsRateAndBurst() {
    Schedule schedule =
        new Schedule(
            100, 10 * SECOND, 30 * SECOND, new Schedule.Burst(10 * SECOND, 20 * SECOND, 2));
    long[] times =
        LongStream.range(0, schedule.getOperationCount()).map(schedule::getTimeMicros).toArray();
    assertThat(times).isSorted();
    assertThat(countWithin(times, -10, -5)).isBetween(100L, 300L);
    assertThat(countWithin(times, -5, 0)).isEqualTo(500);
    assertThat(countWithin(times, 0, 10)).isEqualTo(1000);
    assertThat(countWithin(times, 10, 20)).isEqualTo(2000);
    assertThat(countWithin(times, 20, 1000)).isEqualTo(1000);
  }

  private static long countWithin(long[] times, int startS, int endS) {
    return LongStream.of(times).filter(t -> t >= startS * SECOND && t < endS * SECOND).count();
  }

  @Test
  void outageShowsInItsWindowAndWarmupDoesNot() {
    LatencyRecorder recorder = new LatencyRecorder(30 * SECOND);
    recorder.record(-9 * SECOND, -SECOND, 0);
    for (long time = 0; time < 30 * SECOND; time += 1000) {
      boolean isInOutage = time >= 12 * SECOND && time < 14 * SECOND;
      recorder.record(time, isInOutage ? 14 * SECOND : time + 500, 0);
    }
    LatencyRecorder merged = new LatencyRecorder(30 * SECOND);
    merged.addSnapshot(recorder.createSnapshot());

    Measurements result = merged.summarize();

    assertThat(result.total().throughput()).isEqualTo(1000);
    assertThat(result.total().maxMs()).isCloseTo(2000, withinPercentage(1));
    assertThat(result.longestGapMs()).isEqualTo(2001);
    assertThat(result.windows()).map(IntervalSummary::lateCount).containsExactly(0L, 1000L, 0L);
    assertThat(result.windows().get(0).p99Ms()).isCloseTo(0.5, withinPercentage(1));
    assertThat(result.windows().get(1).p99Ms()).isCloseTo(1900, withinPercentage(1));
  }

  @Test
  void zipfDrawsFollowTheirProbabilities() {
    ZipfDistribution distribution = new ZipfDistribution(10, 1);
    int[] counts = new int[10];
    for (int index = 0; index < 100_000; index++) {
      counts[distribution.drawIndex(ZipfDistribution.createRandom(3, index))]++;
    }
    assertThat(distribution.getProbability(0)).isCloseTo(0.3414, withinPercentage(0.1));
    for (int index = 0; index < counts.length; index++) {
      assertThat((double) counts[index]).isCloseTo(34_140.0 / (index + 1), withinPercentage(5));
    }
  }

  @Test
  void openLoopReportsScheduledTimesOfItsShareEvenWhenItIsBehind() throws Exception {
    RunClock clock = new RunClock(RunClock.readEpochMicros() - 60 * SECOND);
    List<Long> scheduledTimes = new CopyOnWriteArrayList<>();
    new LoadGenerator(
            clock,
            1,
            2,
            (caller, index) -> CompletableFuture.completedFuture(index),
            (scheduledMicros, completedMicros) -> scheduledTimes.add(scheduledMicros))
        .runOpenLoop(new Schedule(1, 0, 6 * SECOND, null), 1);
    assertThat(scheduledTimes).containsExactly(SECOND, 3 * SECOND, 5 * SECOND);
  }

  @Test
  void failedOperationFailsRun() {
    LoadGenerator generator =
        new LoadGenerator(
            new RunClock(RunClock.readEpochMicros()),
            0,
            1,
            (caller, index) -> CompletableFuture.failedFuture(new IllegalStateException("refused")),
            (scheduledMicros, completedMicros) -> {});
    assertThatThrownBy(() -> generator.runClosedLoop(4, 60 * SECOND))
        .hasMessageContaining("refused");
  }
}
