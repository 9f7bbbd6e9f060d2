package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Clauses and transactions that follow a put that cannot complete. */
class BlockedPutsTest {
  private static final String NAMESPACE = "lockstep.async.blocked-puts";

  @Test
  void timeoutClausePassesAnOfferToAPausedTaker() {
    assertThat(runScenario("passes-paused-taker?", false)).isEqualTo(true);
  }

  @Test
  @ExpectedToFail(
      value = "with :priority, a put that meets a paused alts! take delays later clauses for 2 s",
      withExceptions = AssertionError.class)
  void timeoutClausePassesAnOfferWithPriority() {
    assertThat(runScenario("passes-paused-taker?", true)).isEqualTo(true);
  }

  @Test
  void requeueAfterNackIsRefusedBehindQueuedPuts() {
    assertThat(runScenario("get-revoked-requeue-error", false))
        .hasToString(":lockstep/delivery-revoked");
  }

  @Test
  @ExpectedToFail(
      value = "a put that precedes the ack! of a revoked delivery waits for room",
      withExceptions = AssertionError.class)
  void requeueThatPutsFirstIsRefusedAfterNack() {
    assertThat(runScenario("get-revoked-requeue-error", true))
        .hasToString(":lockstep/delivery-revoked");
  }

  @Test
  void requeuePassesTheQueuedPutsOfItsThread() {
    assertThat(runScenario("requeues-behind-puts?", 15)).isEqualTo(true);
  }

  @ParameterizedTest
  @CsvSource({"alts!!,false", "alts!!,true", "alts!,false", "alts!,true"})
  void putWithoutATakerLosesAfterAnOutage(String operation, boolean isParked) {
    assertThat(runScenario("put-loses-after-an-outage?", List.of(operation, isParked)))
        .isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void transactionWithoutAnAcknowledgementFollowsTheQueuedPutsOfItsThread(int checkCount) {
    assertThat(runScenario("count-puts-before-transaction", checkCount)).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"helper", "branch", "stored handle"})
  void unpredictedPutFollowsTheQueuedPutsOfItsThread(String formName) {
    assertThat(runScenario("count-puts-before-unpredicted-put", formName)).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void putOfDoAltsWithoutATakerLosesAfterAnOutage(boolean isParked) {
    putWithoutATakerLosesAfterAnOutage("do-alts", isParked);
  }

  @Test
  @ExpectedToFail(
      value = "a direct-linked unbuffered put wins without a taker if its withdrawal is unanswered",
      withExceptions = AssertionError.class)
  void directLinkedPutWithoutATakerLosesAfterAnOutage() {
    putWithoutATakerLosesAfterAnOutage("direct-linked", true);
  }

  private static Object runScenario(String functionName, Object argument) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(NAMESPACE));
    return Clojure.var(NAMESPACE, functionName).invoke(argument);
  }
}
