package lockstep.time;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class BackoffTest {
  @Test
  void doublesUpToTheMaximumUntilItIsReset() {
    Backoff backoff = new Backoff(Duration.ofNanos(3), Duration.ofNanos(20));
    for (long expectedNanos : new long[] {3, 6, 12, 20, 20}) {
      assertEquals(expectedNanos, backoff.getDelayNanos());
      assertEquals(expectedNanos == 20, backoff.isAtMaximum());
      backoff.increaseDelay();
    }
    backoff.reset();
    assertEquals(3, backoff.getDelayNanos());
  }

  @Test
  void delayDoesNotOverflow() {
    assertEquals(1000, Backoff.computeDelayNanos(3, 1000, Integer.MAX_VALUE));
  }

  @Test
  void refusesAMinimumAboveTheMaximum() {
    assertThrows(
        IllegalArgumentException.class,
        () -> new Backoff(Duration.ofSeconds(2), Duration.ofSeconds(1)));
  }
}
