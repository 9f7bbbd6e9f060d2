package lockstep.client.consumer;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import lockstep.client.runtime.ClientRuntime;
import lockstep.client.session.ClientMemoryBudget;
import lockstep.client.session.RequestFailure;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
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
  void fullMemoryBudgetIsAnOutageAndAnOversizedRequestIsNone() {
    ClientMemoryBudget.Share requests = new ClientMemoryBudget(1 << 20, () -> 0).requests;
    requests.addUsage(1 << 20);
    LockstepException refusal = ClientRuntime.createException(requests.findRefusal(), "a swap");
    assertThat(refusal.getType()).isEqualTo(ErrorType.LIMIT_EXCEEDED);
    assertThat(OutageBackoff.isCausedByOutage(new IllegalStateException(refusal))).isTrue();
    RequestFailure oversized = RequestFailure.createLimitExceeded("the request is too large");
    assertThat(OutageBackoff.isCausedByOutage(ClientRuntime.createException(oversized, "a swap")))
        .isFalse();
  }

  @Test
  void onlyAHandlerThatHasWaitedSkipsTheBackoff() {
    Throwable timeout =
        ClientRuntime.createException(RequestFailure.createUnavailable("timed out"), "a swap");
    Throwable refusal =
        ClientRuntime.createException(RequestFailure.createUnreachable(1), "a swap");
    assertThat(OutageBackoff.isTimeout(timeout, SECONDS.toNanos(2))).isTrue();
    assertThat(OutageBackoff.isTimeout(timeout, 0)).isFalse();
    assertThat(OutageBackoff.isTimeout(refusal, SECONDS.toNanos(2))).isFalse();
  }

  @Test
  void laterOutageStartsWithTheShortestDelay() {
    backoff.recordRefusal(0);
    backoff.recordRefusal(SECONDS.toNanos(4));
    assertThat(backoff.recordRefusal(SECONDS.toNanos(12))).isTrue();
    assertThat(backoff.getDelayMillis()).isEqualTo(500);
  }
}
