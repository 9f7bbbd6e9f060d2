package lockstep.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands of the unpacked server archive. */
@Timeout(300)
class ServerArchiveIT {
  private static final String JAVA_HOME = System.getProperty("java.home");

  @TempDir static Path directory;
  private static Path root;

  @BeforeAll
  static void unpackArchive() throws Exception {
    root = Files.createDirectory(directory.resolve("path with spaces"));
    runCommand(0, "tar", "-xzf", System.getProperty("archive"), "--strip-components=1");
  }

  private static ProcessBuilder createCommand(String... command) {
    ProcessBuilder builder = new ProcessBuilder(command).directory(root.toFile());
    builder.environment().put("JAVA_HOME", JAVA_HOME);
    return builder;
  }

  /** Returns the standard output and error of {@code command}. */
  private static String runCommand(int expectedStatus, String... command)
      throws IOException, InterruptedException {
    Process process = createCommand(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isEqualTo(expectedStatus);
    return output.strip();
  }

  @Test
  void runsAServerAndAClient() throws Exception {
    // Creating the cluster first picks a free port.
    Path data = directory.resolve("data");
    LocalCluster.start(new LocalClusterOptions(data).setNodeCount(1).setShardCount(2)).close();
    Process dev =
        createCommand("bin/lockstep", "dev", "--data-dir", data.toString())
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    try {
      String readyLine = dev.inputReader(UTF_8).readLine();
      assertThat(readyLine).startsWith("ready ");
      String servers = readyLine.substring("ready ".length());
      String program =
          """
          (require '[clojure.java.shell :as shell] '[lockstep.core :as ls])
          (with-open [client (ls/connect "%1$s")]
            (let [counter (ls/atom client "counter" 6)]
              (shell/sh "bin/lockstep" "backup" "--servers" "%1$s" "--output" "%2$s")
              (with-open [backup (ls/open-backup client "%2$s")]
                (println "result" (swap! counter #(* %% 7)) (ls/get-value backup counter)))))
          """;
      String output =
          runCommand(
              0,
              JAVA_HOME + "/bin/java",
              "-cp",
              runCommand(0, "bin/lockstep", "classpath"),
              "clojure.main",
              "-e",
              program.formatted(servers, directory.resolve("monday.backup")));
      assertThat(output).endsWith("result 42 6");
    } finally {
      dev.destroy();
      dev.waitFor();
    }
  }

  @Test
  void acceptsItsSampleConfiguration() throws Exception {
    runCommand(0, "bin/lockstep", "server", "--check", "--config", "conf/node.properties");
  }

  @Test
  void keepsServerLibrariesOffTheClientClassPath() throws Exception {
    List<String> jarNames = new ArrayList<>();
    for (String jar : runCommand(0, "bin/lockstep", "classpath").split(":", -1)) {
      jarNames.add(Path.of(jar).getFileName().toString());
    }
    assertThat(jarNames)
        .anyMatch(name -> name.startsWith("lockstep-client"))
        .allMatch(
            name ->
                name.matches(
                    "(lockstep-(client|common)|clojure|core\\.|spec\\.|tools\\.|data\\."
                        + "|asm|netty|jspecify).*"));
  }

  @Test
  void refusesCommandsThatNeedACheckout() throws Exception {
    assertThat(runCommand(2, "bin/lockstep", "demo")).contains("needs a source checkout");
  }

  @Test
  void decodesArgumentsInAnAsciiLocale() throws Exception {
    assertThat(runCommand(2, "sh", "-c", "LC_ALL=C bin/lockstep \"$(printf 'caf\\303\\251')\""))
        .contains("'caf\u00e9'");
  }
}
