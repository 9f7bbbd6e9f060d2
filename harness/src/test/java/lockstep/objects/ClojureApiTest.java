package lockstep.objects;

import static lockstep.test.ClojureTests.runNamespace;

import org.junit.jupiter.api.Test;

/** Runs the Clojure tests of atoms, refs and transactions, each namespace on its own cluster. */
class ClojureApiTest {
  @Test
  void prediction() {
    runNamespace("lockstep.objects.prediction-test");
  }

  @Test
  void atoms() {
    runNamespace("lockstep.objects.atom-test");
  }

  @Test
  void transactions() {
    runNamespace("lockstep.objects.transaction-test");
  }

  @Test
  void failedRuns() {
    runNamespace("lockstep.objects.failed-run-test");
  }

  @Test
  void validators() {
    runNamespace("lockstep.objects.validator-test");
  }

  @Test
  void watches() {
    runNamespace("lockstep.objects.watch-test");
  }

  @Test
  void repeatedRuns() {
    runNamespace("lockstep.objects.repeated-run-test");
  }

  @Test
  void bodies() {
    runNamespace("lockstep.objects.body-test");
  }

  @Test
  void values() {
    runNamespace("lockstep.objects.value-test");
  }

  @Test
  void storedValues() {
    runNamespace("lockstep.objects.stored-value-test");
  }

  @Test
  void valueDifferential() {
    runNamespace("lockstep.objects.value-differential-test");
  }

  @Test
  void shippedCode() {
    runNamespace("lockstep.objects.shipped-code-test");
  }

  @Test
  void libraries() {
    runNamespace("lockstep.objects.library-test");
  }

  @Test
  void differential() {
    runNamespace("lockstep.objects.differential-test");
  }
}
