package lockstep.async;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class InspectionApiTest {
  @Test
  void clojureTestsPass() {
    ClojureTests.runNamespace("lockstep.async.inspection-test");
  }
}
