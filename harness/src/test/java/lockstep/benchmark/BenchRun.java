package lockstep.benchmark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.stream.Stream;
import lockstep.harness.HarnessMain;

/** A finished run of {@code bin/lockstep bench}. */
record BenchRun(int exitCode, String output, String log) {
  /** Splits {@code arguments} at spaces, but not {@code pathArguments}. */
  static BenchRun execute(String arguments, String... pathArguments) {
    StringWriter output = new StringWriter();
    StringWriter log = new StringWriter();
    int exitCode =
        HarnessMain.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(log))
            .execute(
                Stream.concat(
                        Stream.of(("bench " + arguments).split(" ")), Stream.of(pathArguments))
                    .toArray(String[]::new));
    return new BenchRun(exitCode, output.toString(), log.toString());
  }

  BenchRun assertExitCode(int expected) {
    assertThat(exitCode).as(log).isEqualTo(expected);
    return this;
  }

  JsonObject parseResult() {
    return JsonParser.parseString(output).getAsJsonObject();
  }
}
