package lockstep.client.runtime;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import lockstep.protocol.Result;
import org.junit.jupiter.api.Test;

class OutcomeUnknownExceptionTest {
  private static OutcomeUnknownException createException(CompletableFuture<Result> resolution) {
    return new OutcomeUnknownException("an update", "no reply", 1, resolution, result -> result);
  }

  @Test
  void answerJustAfterTheTimeoutIsNoEndOfTheSession() {
    CompletableFuture<Result> resolution =
        new CompletableFuture<>() {
          @Override
          public CompletableFuture<Result> copy() {
            complete(new Result.Done());
            return failedFuture(new TimeoutException());
          }
        };
    assertThatThrownBy(createException(resolution)::resolveOutcome)
        .hasMessageContaining("still unreachable");
  }

  @Test
  void missingAnswerMayBeAWaitForATaker() {
    assertThatThrownBy(createException(new CompletableFuture<>())::resolveOutcome)
        .hasMessageContaining("unbuffered channel has no taker");
  }

  @Test
  void reportsTheEndOfTheSession() {
    CompletableFuture<Result> resolution = CompletableFuture.failedFuture(new Exception("expired"));
    assertThatThrownBy(createException(resolution)::resolveOutcome)
        .hasMessageContaining("its session ended");
  }
}
