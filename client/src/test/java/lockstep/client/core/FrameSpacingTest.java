package lockstep.client.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class FrameSpacingTest {
  @Test
  void followsTheShorterOfTwoRoundTripsWithinItsLimits() {
    FrameSpacing spacing = new FrameSpacing();
    LongStream intervals =
        LongStream.of(1, 8, 1, 6, 5, 300, 300, 1)
            .map(
                roundTripMillis -> {
                  spacing.handleHeartbeat(0);
                  return spacing.handleReply(TimeUnit.MILLISECONDS.toNanos(roundTripMillis), 0);
                });
    assertThat(intervals.map(TimeUnit.NANOSECONDS::toMillis).toArray())
        .containsExactly(0, 0, 0, 0, 5, 5, 20, 0);
  }

  @Test
  void grantsTheServerUpToFiveRoundTripsOfASlowNetwork() {
    assertThat(computeIntervalMillis(1, 20)).isZero();
    assertThat(computeIntervalMillis(3, 10)).isEqualTo(10);
    assertThat(computeIntervalMillis(3, 100)).isEqualTo(15);
    assertThat(computeIntervalMillis(8, 100)).isEqualTo(20);
  }

  private static long computeIntervalMillis(int roundTripMillis, int requestedMillis) {
    FrameSpacing spacing = new FrameSpacing();
    long intervalNanos = 0;
    for (int count = 0; count < 2; count++) {
      spacing.handleHeartbeat(0);
      intervalNanos =
          spacing.handleReply(
              TimeUnit.MILLISECONDS.toNanos(roundTripMillis), 1000 * requestedMillis);
    }
    return TimeUnit.NANOSECONDS.toMillis(intervalNanos);
  }
}
