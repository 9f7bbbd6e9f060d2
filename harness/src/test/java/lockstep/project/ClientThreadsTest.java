package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import lockstep.local.LocalClusterOptions;
import lockstep.testing.TestCluster;
import lockstep.transport.CredentialRole;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Counts the threads of a JVM that runs only a client, with TLS and host names. */
@Timeout(300)
class ClientThreadsTest {
  @Test
  void handlerTimesOutAfterTheEventLoopHasEnded() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      String output =
          ClojureProcess.runMain(
              ClojureProcess.TEST_CLASS_PATH,
              "@lockstep/project/handler_timeout.clj",
              cluster.getServerList());
      assertThat(output.lines()).contains("error: java.util.concurrent.TimeoutException");
    }
  }

  @Test
  void loadingStartsNoThreadAndClosingLeavesNone() throws Exception {
    try (TestCluster cluster = TestCluster.start(LocalClusterOptions::enableTls)) {
      String output =
          ClojureProcess.runMain(
              ClojureProcess.TEST_CLASS_PATH,
              "@lockstep/project/client_threads.clj",
              cluster.getServerList().replace("127.0.0.1", "localhost"),
              String.valueOf(cluster.getCredentialFile(CredentialRole.CLIENT)));
      assertThat(output.lines()).contains("after loading: []", "after closing: []");
      assertThat(output).containsPattern("while open: .*lockstep-client.*lockstep-consumer");
    }
  }
}
