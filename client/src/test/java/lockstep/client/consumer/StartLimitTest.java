package lockstep.client.consumer;

import static lockstep.client.consumer.StartLimit.MIN_HANDLER_COUNT;
import static lockstep.client.consumer.StartLimit.PROCESS_HANDLER_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class StartLimitTest {
  private final AtomicInteger busyConsumerCount = new AtomicInteger();
  private long requestBytes = StartLimit.MIN_REQUEST_BYTES;
  private int scheduledPeriodCount;
  private final StartLimit limit =
      new StartLimit(busyConsumerCount, () -> requestBytes, () -> scheduledPeriodCount++);

  private int startAllowedHandlers() {
    int count = 0;
    for (; limit.countAllowedStarts(0) > 0; count++) {
      limit.recordStart();
    }
    return count;
  }

  @Test
  void handlerThatEndsMakesRoomForAnother() {
    int period = limit.recordStart();
    assertThat(startAllowedHandlers()).isEqualTo(PROCESS_HANDLER_COUNT - 1);
    limit.endPeriod();
    assertThat(limit.countAllowedStarts(0)).isZero();
    limit.recordEnd(period);
    assertThat(limit.countAllowedStarts(0)).isEqualTo(1);
    assertThat(limit.countAllowedStarts(1)).isZero();
  }

  @Test
  void stuckHandlersCountForTwoPeriods() {
    int period = limit.recordStart();
    startAllowedHandlers();
    limit.endPeriod();
    limit.endPeriod();
    assertThat(scheduledPeriodCount).isEqualTo(2);
    assertThat(busyConsumerCount).hasValue(0);
    limit.recordEnd(period);
    assertThat(startAllowedHandlers()).isEqualTo(PROCESS_HANDLER_COUNT);
  }

  @Test
  void handlersThatWaitForNoRequestAreNotLimited() {
    startAllowedHandlers();
    requestBytes = 0;
    assertThat(limit.countAllowedStarts(0)).isPositive();
  }

  @Test
  void busyConsumersShareTheLimit() {
    busyConsumerCount.set(3);
    assertThat(startAllowedHandlers()).isEqualTo(PROCESS_HANDLER_COUNT / 4);
    limit.endPeriod();
    limit.endPeriod();
    busyConsumerCount.set(1000);
    assertThat(startAllowedHandlers()).isEqualTo(MIN_HANDLER_COUNT);
  }
}
