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
                  return spacing.handleReply(TimeUnit.MILLISECONDS.toNanos(roundTripMillis));
                });
    assertThat(intervals.map(TimeUnit.NANOSECONDS::toMillis).toArray())
        .containsExactly(0, 0, 0, 0, 5, 5, 20, 0);
  }
}
