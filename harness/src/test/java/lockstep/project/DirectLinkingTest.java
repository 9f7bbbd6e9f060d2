package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class DirectLinkingTest {
  @Test
  void operationsThatWereLinkedBeforeLockstepLoadedThrow() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      String output =
          ClojureProcess.runMain(
              ClojureProcess.TEST_CLASS_PATH,
              "@lockstep/project/direct_linking.clj",
              cluster.getServerList());
      assertThat(output.lines().filter(line -> line.startsWith("outcome")))
          .as(output)
          .hasSize(6)
          .allMatch(line -> line.matches("outcome :lockstep/(unavailable|outcome-unknown)"));
    }
  }
}
