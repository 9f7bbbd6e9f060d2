package lockstep.project;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import lockstep.local.LocalClusterOptions;
import lockstep.testing.TestCluster;
import lockstep.transport.CredentialRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Counts the threads of a JVM that runs only a client, with TLS and host names. */
@Timeout(300)
class ClientThreadsTest {
  @Test
  void loadingStartsNoThreadAndClosingLeavesNone() throws Exception {
    try (TestCluster cluster = TestCluster.start(LocalClusterOptions::enableTls)) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  "clojure.main",
                  "@lockstep/project/client_threads.clj",
                  cluster.getServerList().replace("127.0.0.1", "localhost"),
                  String.valueOf(cluster.getCredentialFile(CredentialRole.CLIENT)))
              .redirectErrorStream(true)
              .start();
      try {
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(output.lines()).contains("after loading: []", "after closing: []");
        assertThat(output).containsPattern("while open: .*lockstep-client.*lockstep-consumer");
        assertThat(process.waitFor()).as(output).isZero();
      } finally {
        process.destroyForcibly();
      }
    }
  }
}
