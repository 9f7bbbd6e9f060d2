package lockstep.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ClusterClockTest {
  private static final long DAY_MILLIS = 86_400_000;

  private final ClusterClock clock = new ClusterClock();
  private long trueMillis = 1_000_000_000_000L;

  private long getNanos() {
    return Duration.ofMillis(trueMillis).toNanos();
  }

  /** Advances by 50 ms, and returns the error of the time for new values. */
  private long runTick(boolean isOnlyNode, long ownErrorMillis, long... peerErrorsMillis) {
    trueMillis += 50;
    long wallMillis = trueMillis + ownErrorMillis;
    List<ClusterClock.Sample> samples =
        Arrays.stream(peerErrorsMillis)
            .mapToObj(
                error -> new ClusterClock.Sample(trueMillis + error, 0, wallMillis, getNanos()))
            .toList();
    clock.update(samples, isOnlyNode, wallMillis, getNanos());
    return clock.getTimeMillis(wallMillis, getNanos()) - trueMillis;
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MILLIS, DAY_MILLIS})
  void oneWrongClockAmongSeveralChangesNothing(long errorMillis) {
    for (int peerCount = 2; peerCount <= 5; peerCount++) {
      long[] peerErrors = new long[peerCount];
      assertThat(runTick(false, errorMillis, peerErrors)).isZero();
      assertThat(clock.getExpiryMillis()).isEqualTo(trueMillis);
      peerErrors[0] = errorMillis;
      assertThat(runTick(false, 0, peerErrors)).isZero();
      assertThat(clock.getExpiryMillis()).isEqualTo(trueMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MILLIS, DAY_MILLIS})
  void theLastAgreedTimeDecidesBetweenTwoClocks(long errorMillis) {
    assertThat(runTick(false, 0, 0)).isZero();
    for (int tick = 0; tick < 100; tick++) {
      assertThat(tick < 50 ? runTick(false, errorMillis, 0) : runTick(false, 0, errorMillis))
          .isZero();
      assertThat(clock.getExpiryMillis()).isEqualTo(trueMillis);
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MILLIS, DAY_MILLIS})
  void twoClocksThatNeverAgreedHideAndDeleteNothing(long errorMillis) {
    assertThat(runTick(false, errorMillis, 0)).isNotNegative();
    assertThat(clock.getExpiryMillis()).isLessThanOrEqualTo(trueMillis);
  }

  @ParameterizedTest
  @ValueSource(longs = {-DAY_MILLIS, DAY_MILLIS})
  void singleNodeAcceptsAJumpOnlyAfterAnHour(long errorMillis) {
    assertThat(runTick(true, 0)).isZero();
    assertThat(runTick(true, errorMillis)).isNotNegative();
    assertThat(clock.getExpiryMillis()).isLessThanOrEqualTo(trueMillis);

    trueMillis += Duration.ofHours(1).toMillis();
    assertThat(runTick(true, errorMillis)).isEqualTo(errorMillis);
    assertThat(clock.getExpiryMillis()).isEqualTo(trueMillis + errorMillis);
  }

  @Test
  void clockThatIsSlightlyAheadTakesTheMedianAndNotAWrongClock() {
    assertThat(runTick(false, 3000, -DAY_MILLIS, 0)).isZero();
    assertThat(runTick(false, -3000, DAY_MILLIS, 0)).isZero();
  }

  @Test
  void delayedSampleDoesNotDecideTheTime() {
    long wallMillis = trueMillis + DAY_MILLIS;
    clock.update(
        List.of(
            new ClusterClock.Sample(trueMillis, 5000, wallMillis, getNanos()),
            new ClusterClock.Sample(trueMillis, 0, wallMillis, getNanos())),
        /* isOnlyNode= */ false,
        wallMillis,
        getNanos());

    assertThat(clock.getTimeMillis(wallMillis, getNanos())).isEqualTo(trueMillis);
  }
}
