package lockstep.objects;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;

class BadFunctionTest {
  @Test
  void badFunctionsLeaveAClusterIntact() {
    ClojureTests.runNamespace("lockstep.objects.bad-function-test");
  }
}
