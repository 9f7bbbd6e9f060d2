package lockstep.objects;

import static lockstep.test.ClojureTests.runNamespace;

import org.junit.jupiter.api.Test;

/** Runs the Clojure tests that compare shipped code and its data with local execution. */
class ShippingDifferentialTest {
  @Test
  void storedComparators() {
    runNamespace("lockstep.objects.stored-comparator-test");
  }

  @Test
  void storedComparatorSeesTheBindingsOfItsCaller() {
    runNamespace("lockstep.objects.comparator-binding-test");
  }

  @Test
  void recordVersions() {
    runNamespace("lockstep.objects.record-version-test");
  }

  @Test
  void definitions() {
    runNamespace("lockstep.objects.shipped-definition-test");
  }

  @Test
  void constants() {
    runNamespace("lockstep.objects.shipped-constant-test");
  }
}
