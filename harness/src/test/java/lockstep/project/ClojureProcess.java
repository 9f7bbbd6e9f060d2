package lockstep.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import lockstep.local.JavaExecutable;

/** Runs {@code clojure.main} in another JVM. */
public final class ClojureProcess {
  public static final String TEST_CLASS_PATH = System.getProperty("java.class.path");

  private ClojureProcess() {}

  /** Requires the exit status 0, and returns the standard output and error. */
  public static String runMain(String classPath, String... arguments)
      throws IOException, InterruptedException {
    return runMain(List.of(), classPath, arguments);
  }

  static String runMain(List<String> jvmOptions, String classPath, String... arguments)
      throws IOException, InterruptedException {
    return runMain(JavaExecutable.PATH, jvmOptions, classPath, arguments);
  }

  static String runMain(
      String javaExecutable, List<String> jvmOptions, String classPath, String... arguments)
      throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(javaExecutable, "-XX:TieredStopAtLevel=1"));
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", classPath, "clojure.main"));
    command.addAll(List.of(arguments));
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    try {
      String output = new String(process.getInputStream().readAllBytes(), UTF_8);
      assertThat(process.waitFor()).as(output).isZero();
      return output;
    } finally {
      process.destroyForcibly();
    }
  }
}
