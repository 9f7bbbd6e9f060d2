package lockstep.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.harness.HarnessMain;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs each scenario at its small size, where no limit on speed counts. */
class VerifyCommandTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter log = new StringWriter();

  @TempDir Path workDirectory;

  private int executeCommand(String arguments) {
    List<String> words = new ArrayList<>(List.of("verify", "--work-dir", workDirectory.toString()));
    words.addAll(List.of(arguments.split(" ")));
    return HarnessMain.createCommandLine()
        .setOut(new PrintWriter(output, true))
        .setErr(new PrintWriter(log, true))
        .execute(words.toArray(String[]::new));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "hot-counter",
        "hot-counter --direct",
        "lost-replies --duration-s 2",
        "lost-replies --duration-s 2 --direct",
        "churn --duration-s 30",
        "worker-failure",
        "worker-failure --direct",
        "gateway-failure",
        "lost-majority --duration-s 2",
        "disk-damage",
        "kill-all --duration-s 2",
        "kill-all --duration-s 2 --direct",
        "each-fault --seed 1",
        "each-fault --seed 2 --direct",
        "random-faults --seed 1 --duration-s 15",
        "membership --duration-s 30"
      })
  void passesScenario(String arguments) {
    int exitCode = executeCommand(arguments);
    assertThat(output.toString()).as(log.toString()).matches("[a-z-]+: ok \\(.*\\)\\R");
    assertThat(exitCode).isZero();
    assertThat(workDirectory).isEmptyDirectory();
  }

  @Test
  void refusesAnUnknownScenario() {
    assertThat(executeCommand("hot-counter cold-counter")).isEqualTo(2);
    assertThat(log.toString()).contains("unknown scenario \"cold-counter\"", "lost-majority");
    assertThat(output.toString()).isEmpty();
  }
}
