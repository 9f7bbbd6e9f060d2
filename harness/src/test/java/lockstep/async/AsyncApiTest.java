package lockstep.async;

import lockstep.test.ClojureTests;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the Clojure tests of channels, each namespace on its own cluster. */
class AsyncApiTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "port",
        "alts",
        "failure",
        "transducer",
        "consume",
        "attempt",
        "postponement",
        "revocation",
        "check",
        "identity",
        "late-reply",
        "queue",
        "order",
        "outage",
        "differential"
      })
  void passesClojureTests(String subject) {
    ClojureTests.runNamespace("lockstep.async." + subject + "-test");
  }
}
