package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.file.Path;
import java.util.List;
import lockstep.local.JavaExecutable;
import lockstep.testing.TestCluster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs tests of the Clojure API in a client with the oldest or the newest supported Clojure and
 * core.async, against servers with the build's. The servers have Maven's JDK, and so has the client
 * unless {@code -DclientJava} names another executable.
 */
class SupportedVersionsTest {
  @ParameterizedTest
  @ValueSource(strings = {"oldest", "newest"})
  void clientPassesTheApiTests(String rangeEnd) throws Exception {
    String clojureJar = "target/dependency/" + rangeEnd + "-clojure.jar";
    String asyncJar = "target/dependency/" + rangeEnd + "-core.async.jar";
    assertThat(Path.of(clojureJar)).exists();
    assertThat(Path.of(asyncJar)).exists();
    try (TestCluster cluster = TestCluster.start()) {
      System.out.print(
          ClojureProcess.runMain(
              System.getProperty("clientJava", JavaExecutable.PATH),
              List.of("-Xmx1g", "-XX:+EnableDynamicAgentLoading"),
              String.join(File.pathSeparator, clojureJar, asyncJar, ClojureProcess.TEST_CLASS_PATH),
              "-m",
              "lockstep.project.supported-versions",
              cluster.getServerList()));
    }
  }
}
