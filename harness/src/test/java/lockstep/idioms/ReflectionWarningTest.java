package lockstep.idioms;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lockstep.local.JavaExecutable;
import org.junit.jupiter.api.Test;

/** Compiles all Clojure code that is not a test, in a JVM that has loaded none of it. */
class ReflectionWarningTest {
  private static final List<String> MODULES = List.of("client", "server", "examples", "harness");

  /** Shows that the compiler's warnings reach this test. */
  private static final String REFLECTIVE_FORM = "(fn [text] (.deliberatelyUnresolved text))";

  @Test
  void sourcesExamplesAndBenchmarksCompileWithoutReflection() throws Exception {
    List<String> sourceFiles = listSourceFiles();
    assertThat(sourceFiles).contains("lockstep/core.clj", "dispatch/core.clj");
    StringBuilder program = new StringBuilder("(set! *warn-on-reflection* true)");
    for (String file : sourceFiles) {
      program.append("(require '").append(toNamespaceName(file)).append(')');
    }
    program.append(REFLECTIVE_FORM).append("(shutdown-agents)");
    Process process =
        new ProcessBuilder(
                JavaExecutable.PATH,
                "-XX:TieredStopAtLevel=1",
                "-cp",
                System.getProperty("java.class.path"),
                "clojure.main",
                "-e",
                program.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);

    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output).contains("Reflection warning", "deliberatelyUnresolved");
    assertThat(output.lines())
        .filteredOn(line -> sourceFiles.stream().anyMatch(line::contains))
        .isEmpty();
  }

  private static List<String> listSourceFiles() throws IOException {
    List<String> files = new ArrayList<>();
    for (String module : MODULES) {
      Path root = Path.of("..", module, "src", "main", "clojure");
      try (Stream<Path> paths = Files.walk(root)) {
        paths
            .map(path -> root.relativize(path).toString())
            .filter(name -> name.endsWith(".clj"))
            .forEach(files::add);
      }
    }
    return files;
  }

  private static String toNamespaceName(String file) {
    return file.substring(0, file.lastIndexOf('.')).replace('/', '.').replace('_', '-');
  }
}
