package lockstep.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import lockstep.local.LocalCluster;
import lockstep.transport.CredentialRole;

/** The result of a command that ran in this JVM. */
record CommandOutcome(int exitCode, String output, String errors) {
  static CommandOutcome runCommand(Object... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(List.of(arguments).stream().map(String::valueOf).toArray(String[]::new));
    return new CommandOutcome(exitCode, output.toString(), errors.toString());
  }

  /** Appends the servers of {@code cluster}, and its credential if it uses TLS. */
  static CommandOutcome runAdminCommand(LocalCluster cluster, Object... arguments) {
    Path credential = cluster.getCredentialFile(CredentialRole.ADMINISTRATOR);
    return runCommand(
        Stream.of(
                List.of(arguments),
                List.of("--servers", cluster.getServerList()),
                credential == null ? List.of() : List.of("--tls", credential))
            .flatMap(List::stream)
            .toArray());
  }

  /** Returns the output of a command that must have succeeded. */
  String requireOutput() {
    assertThat(exitCode).as(errors).isZero();
    return output;
  }

  JsonObject parseJson() {
    return JsonParser.parseString(requireOutput()).getAsJsonObject();
  }

  void assertFailure(int expectedExitCode, String expectedMessage) {
    assertThat(errors).startsWith("error: ").contains(expectedMessage).doesNotContain("\tat ");
    assertThat(exitCode).isEqualTo(expectedExitCode);
    assertThat(output).isEmpty();
  }
}
