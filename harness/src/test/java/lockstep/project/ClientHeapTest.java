package lockstep.project;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(300)
class ClientHeapTest {
  @Test
  void aClientWithASmallHeapRefusesWorkThatDoesNotFit() throws Exception {
    try (TestCluster cluster = TestCluster.start(options -> options.setNodeCount(1))) {
      String output =
          ClojureProcess.runMain(
              List.of("-Xmx96m", "-XX:+ExitOnOutOfMemoryError"),
              ClojureProcess.TEST_CLASS_PATH,
              "@lockstep/project/client_memory.clj",
              cluster.getServerList());
      assertThat(output).doesNotContain("unexpected:");
      assertThat(output.lines())
          .contains(
              "large puts: :lockstep/limit-exceeded",
              "waiting put: true",
              "other put: true",
              "other request: :value",
              "other take: :value",
              "puts in order: true",
              "small puts: :lockstep/limit-exceeded",
              "takes: :lockstep/limit-exceeded",
              "deliveries: :lockstep/limit-exceeded",
              "decoded values: :lockstep/limit-exceeded",
              "consumed in order: true",
              "large batches in order: true",
              "nested batches in order: true",
              "auto-ack batches in order: true",
              "last table: 400003",
              "last event: 1500 :lockstep/watch-skipped",
              "watches: :lockstep/limit-exceeded",
              "grown values: #{:event :lockstep/limit-exceeded}",
              "used after closing: [0 0 0 0]");
    }
  }
}
