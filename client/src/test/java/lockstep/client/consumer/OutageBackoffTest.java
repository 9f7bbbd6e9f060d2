package lockstep.client.consumer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OutageBackoffTest {
  private final OutageBackoff backoff = new OutageBackoff();

  @Test
  void delayIsHalfOfTheOutageWithinItsLimits() {
    assertThat(backoff.recordRefusal(0)).isTrue();
    assertThat(backoff.getDelayMillis()).isEqualTo(500);
    for (int second = 1; second <= 100; second++) {
      assertThat(backoff.recordRefusal(SECONDS.toNanos(second))).isFalse();
      assertThat(backoff.getDelayMillis()).isEqualTo(Math.min(500 * second, 30_000));
    }
  }

  @Test
  void laterOutageStartsWithTheShortestDelay() {
    backoff.recordRefusal(0);
    backoff.recordRefusal(SECONDS.toNanos(4));
    assertThat(backoff.recordRefusal(SECONDS.toNanos(12))).isTrue();
    assertThat(backoff.getDelayMillis()).isEqualTo(500);
  }
}
