package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.testing.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

@Timeout(300)
class DirectLinkingTest {
  private static String output;

  @BeforeAll
  @Timeout(300)
  static void runScript() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      output =
          ClojureProcess.runMain(
              ClojureProcess.TEST_CLASS_PATH,
              "@lockstep/project/direct_linking.clj",
              cluster.getServerList());
    }
  }

  @Test
  void altsThatWasLinkedBeforeLockstepLoadedIsRefused() {
    assertThat(output.lines().filter(line -> line.startsWith(":early-selection")))
        .as(output)
        .hasSize(2)
        .allMatch(line -> line.contains("direct-linked before lockstep.async loaded; use alts!"));
  }

  @Test
  void takesAndPutsThatWereLinkedBeforeLockstepLoadedWork() {
    assertThat(output.lines()).contains(":early-puts [true true]", ":early-takes [:value :value]");
  }

  @Test
  @ExpectedToFail(
      value = "a reload of core.async removes Lockstep's wrappers for good",
      withExceptions = AssertionError.class)
  void altsWorksAfterAReloadOfBothLibraries() {
    assertThat(output.lines()).contains(":reloaded-selection :lockstep/unavailable");
  }

  @Test
  void operationsThatWereLinkedLaterWorkAndThrow() {
    assertThat(output.lines())
        .contains(
            ":late-puts [true true]",
            ":late-selections [:value :value]",
            ":late-errors (:lockstep/unavailable)");
  }
}
