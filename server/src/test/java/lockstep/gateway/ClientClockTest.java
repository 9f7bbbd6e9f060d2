package lockstep.gateway;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClientClockTest {
  private final ClientClock clock = new ClientClock();

  private long receiveMessage(long sentMillis, long nowMillis) {
    clock.recordArrival(sentMillis, MILLISECONDS.toNanos(nowMillis));
    return clock.measureAgeMillis(sentMillis, MILLISECONDS.toNanos(nowMillis));
  }

  private void runTicks(boolean isBacklogged) {
    for (int count = 0; count < 40; count++) {
      clock.handleTick(isBacklogged);
    }
  }

  @Test
  void ageIncludesQueueingBeforeArrivalThroughoutABacklog() {
    assertThat(receiveMessage(0, -70_000)).isZero();
    for (int second = 1; second <= 5; second++) {
      runTicks(/* isBacklogged= */ true);
      assertThat(receiveMessage(500L * second, -70_000 + 1000L * second)).isEqualTo(500L * second);
    }
  }

  @Test
  void forgetsTheOffsetOfAClockThatHasStopped() {
    receiveMessage(0, 0);
    runTicks(/* isBacklogged= */ false);
    assertThat(receiveMessage(10, 3_600_000)).isZero();
  }

  @Test
  void followsAClockThatJumpsAhead() {
    receiveMessage(0, 0);
    assertThat(receiveMessage(3_600_000, 10)).isZero();
    assertThat(receiveMessage(3_600_005, 40)).isEqualTo(25);
  }
}
