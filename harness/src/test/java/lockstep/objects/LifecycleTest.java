package lockstep.objects;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;

class LifecycleTest {
  @Test
  void scansTtlsAndValidators() {
    ClojureTests.runNamespace("lockstep.objects.lifecycle-test");
  }
}
