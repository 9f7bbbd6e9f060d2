package lockstep.async;

import static org.assertj.core.api.Assertions.assertThat;

import clojure.java.api.Clojure;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transactions that follow a put that cannot complete. */
class BlockedPutsTest {
  private static final String NAMESPACE = "lockstep.async.blocked-puts";

  @Test
  void requeueAfterNackIsRefusedBehindQueuedPuts() {
    assertThat(runScenario("get-revoked-requeue-error", false))
        .hasToString(":lockstep/delivery-revoked");
  }

  @Test
  void requeueThatPutsFirstIsRefusedAfterNack() {
    assertThat(runScenario("get-revoked-requeue-error", true))
        .hasToString(":lockstep/delivery-revoked");
  }

  @Test
  void requeuePassesTheQueuedPutsOfItsClient() {
    assertThat(runScenario("requeues-behind-puts?", 15)).isEqualTo(true);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void transactionWithoutAnAcknowledgementFollowsTheQueuedPutsOfItsClient(int checkCount) {
    assertThat(runScenario("count-puts-before-transaction", checkCount)).isEqualTo(15);
  }

  @ParameterizedTest
  @ValueSource(strings = {"helper", "branch", "stored handle"})
  void unpredictedPutFollowsTheQueuedPutsOfItsClient(String formName) {
    assertThat(runScenario("count-puts-before-unpredicted-put", formName)).isEqualTo(15);
  }

  private static Object runScenario(String functionName, Object argument) {
    Clojure.var("clojure.core", "require").invoke(Clojure.read(NAMESPACE));
    return Clojure.var(NAMESPACE, functionName).invoke(argument);
  }
}
