package lockstep.idioms;

import lockstep.test.ClojureTests;
import org.junit.jupiter.api.Test;

class IdiomaticProgramsTest {
  @Test
  void programsGiveTheSameResultsOnClojureAndOnACluster() {
    ClojureTests.runNamespace("lockstep.idioms.idioms-test");
  }
}
