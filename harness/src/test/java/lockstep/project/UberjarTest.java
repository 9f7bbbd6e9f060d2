package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs the example with the application and all of Lockstep in one code source. */
@Timeout(300)
class UberjarTest {
  @TempDir Path directory;

  @Test
  void applicationCompiledAheadOfTimeShipsItsTransactionsWithNoAgent() throws Exception {
    copyCodeSource(AtomHandle.class);
    copyCodeSource(LockstepClient.class);
    String classPath = directory + File.pathSeparator + ClojureProcess.TEST_CLASS_PATH;
    String compilation = "(binding [*compile-path* \"%s\"] (compile 'dispatch.main))";
    ClojureProcess.runMain(classPath, "-e", compilation.formatted(directory));
    assertThat(directory.resolve("lockstep/async__init.class")).exists();

    try (TestCluster cluster = TestCluster.start()) {
      String program =
          """
          (require 'dispatch.main)
          (with-open [client (lockstep.core/connect "%s")]
            (dispatch.main/produce! client 1)
            (let [tasks (lockstep.async/chan client "tasks")
                  driver (dispatch.core/dispatch! tasks (clojure.core.async/<!! tasks))]
              (println "version" (:version driver))))
          (while (some #(.endsWith (.getName %%) "warm-up") (keys (Thread/getAllStackTraces)))
            (Thread/sleep 10))
          (println "agent" (lockstep.function.Agent/getInstrumentation))
          """;
      assertThat(
              ClojureProcess.runMain(classPath, "-e", program.formatted(cluster.getServerList())))
          .contains("version 1", "agent nil");
    }
  }

  private void copyCodeSource(Class<?> type) throws Exception {
    Path source = Path.of(type.getProtectionDomain().getCodeSource().getLocation().toURI());
    if (Files.isDirectory(source)) {
      copyLockstepFiles(source);
    } else {
      try (FileSystem jar = FileSystems.newFileSystem(source)) {
        copyLockstepFiles(jar.getPath("/"));
      }
    }
  }

  private void copyLockstepFiles(Path root) throws IOException {
    try (Stream<Path> files = Files.walk(root.resolve("lockstep"))) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        Path target = directory.resolve(root.relativize(file).toString());
        Files.createDirectories(target.getParent());
        Files.copy(file, target);
      }
    }
  }
}
