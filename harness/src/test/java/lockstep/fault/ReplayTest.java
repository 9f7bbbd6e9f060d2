package lockstep.fault;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.util.concurrent.ExecutorService;
import lockstep.client.LockstepClient;
import lockstep.handle.AtomHandle;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;

/** What a restart must preserve, and what must never close the files of a running server. */
class ReplayTest {
  @Test
  void failoverAndReplayKeepTheResultOfAFunctionThatReadsTheClock() throws IOException {
    try (TestCluster cluster = TestCluster.start();
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      AtomHandle<Long> time = client.atom("time");
      time.create(0L);
      long result = time.update(value -> System.nanoTime());
      cluster.kill(cluster.findLeader("time"));
      assertThat(time.getValue()).isEqualTo(result);
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.kill(nodeId);
      }
      for (int nodeId = 0; nodeId < cluster.getNodeCount(); nodeId++) {
        cluster.restart(nodeId);
      }
      assertThat(time.getValue()).isEqualTo(result);
    }
  }

  /** An interrupt closes the {@code FileChannel} that its thread is using. */
  @Test
  void serverInterruptsNoThreadThatUsesFiles() {
    ClassFileImporter importer = new ClassFileImporter();
    noClasses()
        .should()
        .callMethod(Thread.class, "interrupt")
        .check(
            importer.importPackages(
                "lockstep.storage", "lockstep.node", "lockstep.control", "lockstep.replica"));
    noClasses()
        .should()
        .callMethod(ExecutorService.class, "shutdownNow")
        .check(importer.importPackages("lockstep.server"));
  }
}
