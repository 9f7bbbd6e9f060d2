package lockstep.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.File;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** Runs the programs that {@code .ci/run} installs. */
final class Programs {
  private Programs() {}

  /**
   * Skips the test if {@code name} is not on the PATH, or fails it if {@code CI} is {@code true}.
   */
  static void requireProgram(String name, String debianPackage) {
    boolean isInstalled =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .anyMatch(directory -> Files.isExecutable(Path.of(directory, name)));
    String reason = name + " is not on the PATH: install the Debian package " + debianPackage;
    if ("true".equals(System.getenv("CI"))) {
      assertThat(isInstalled).as(reason).isTrue();
    }
    assumeTrue(isInstalled, reason);
  }

  /**
   * Returns the standard output of {@code command}, which must succeed. Writes files in {@code
   * directory}.
   */
  static String runProgram(Path directory, String input, List<String> command)
      throws IOException, InterruptedException {
    Path output = directory.resolve("output");
    Path errors = directory.resolve("errors");
    Process process =
        new ProcessBuilder(command)
            .redirectOutput(output.toFile())
            .redirectError(errors.toFile())
            .start();
    try {
      try (OutputStream stream = process.getOutputStream()) {
        stream.write(input.getBytes(UTF_8));
      }
      int exitCode = process.waitFor();
      assertThat(exitCode).as(Files.readString(output) + Files.readString(errors)).isZero();
      return Files.readString(output);
    } finally {
      process.destroyForcibly();
    }
  }
}
