package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.testing.TestCluster;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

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
  void operationsThatWereLinkedBeforeLockstepLoadedThrow() {
    assertThat(output.lines().filter(line -> line.startsWith("outcome")))
        .as(output)
        .hasSize(6)
        .allMatch(line -> line.matches("outcome :lockstep/(unavailable|outcome-unknown)"));
  }

  @Test
  void interruptedTakesConsumeNothing() {
    assertThat(output.lines()).contains(":take consumed 0", ":alts consumed 0");
  }

  @Test
  void altsThatALocalPortMakesThrowConsumesNothing() {
    assertThat(output.lines())
        .contains(
            ":failing-alts consumed 0",
            ":failing-go-alts consumed 0",
            ":caught-go-alts consumed 0");
  }

  @Test
  void waitingAltsTakesALaterValue() {
    assertThat(output.lines().filter("selected :later"::equals)).hasSize(2);
  }

  @Test
  void handlerEndsWithItsGoBlock() {
    assertThat(output).contains("dead letter :task\ndead letter nil\ndead letter nil\n".repeat(6));
  }
}
