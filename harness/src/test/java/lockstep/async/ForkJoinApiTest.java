package lockstep.async;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;

/** Runs the Clojure tests of blocking calls on fork-join threads. */
class ForkJoinApiTest {
  @Test
  void passesClojureTests() {
    ClojureTests.runNamespace("lockstep.async.fork-join-test");
  }
}
