package lockstep.testing;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TestClusterTest {
  @Test
  @Timeout(300)
  void passesTheClojureTests() {
    ClojureTests.runNamespace("lockstep.testing-test");
  }
}
