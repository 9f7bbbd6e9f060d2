package lockstep.fault;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.harness.HarnessMain;

/**
 * One run of {@code verify}. Scenarios run at their small size, where no limit on speed counts.
 * They have several test classes, because Surefire distributes whole classes over its JVMs.
 */
record VerifyRun(int exitCode, String output, String log) {
  static VerifyRun executeCommand(Path workDirectory, String arguments) {
    StringWriter output = new StringWriter();
    StringWriter log = new StringWriter();
    List<String> words = new ArrayList<>(List.of("verify", "--work-dir", workDirectory.toString()));
    words.addAll(List.of(arguments.split(" ")));
    int exitCode =
        HarnessMain.createCommandLine()
            .setOut(new PrintWriter(output, true))
            .setErr(new PrintWriter(log, true))
            .execute(words.toArray(String[]::new));
    return new VerifyRun(exitCode, output.toString(), log.toString());
  }

  static void assertScenarioPasses(Path workDirectory, String arguments) {
    VerifyRun run = executeCommand(workDirectory, arguments);
    assertThat(run.output()).as(run.log()).matches("[a-z-]+: ok \\(.*\\)\\R");
    assertThat(run.exitCode()).isZero();
    assertThat(workDirectory).isEmptyDirectory();
  }
}
