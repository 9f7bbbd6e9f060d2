package lockstep.access;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class AccessApiTest {
  @Test
  void clojureTestsPass() {
    ClojureTests.runNamespace("lockstep.access.access-test");
  }
}
