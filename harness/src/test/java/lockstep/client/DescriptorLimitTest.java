package lockstep.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import lockstep.handle.AtomHandle;
import lockstep.handle.LockstepException;
import lockstep.local.LocalCluster;
import lockstep.local.LocalClusterOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A server whose limit of file descriptors is below {@code max-client-connections}. */
class DescriptorLimitTest {
  private static final int DESCRIPTOR_LIMIT = 160;
  private static final int WRITE_COUNT = 40;
  private static final ClientOptions OPTIONS =
      ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5));

  @TempDir Path directory;

  @Test
  @ExpectedToFail(
      value = "connections can use every descriptor, so the server exits when it opens a file",
      withExceptions = AssertionError.class)
  void connectionsLeaveDescriptorsForTheServersFiles() throws IOException {
    String script = "ulimit -n " + DESCRIPTOR_LIMIT + " && exec \"$@\"";
    LocalClusterOptions options =
        new LocalClusterOptions(directory.resolve("cluster"))
            .setNodeCount(1)
            .setReplicaCount(1)
            .setShardCount(1)
            .setProperty("wal-segment-size", "64KiB")
            .addJvmOptions("-Xmx512m", "-XX:ActiveProcessorCount=2")
            .setCommandPrefix(nodeId -> List.of("sh", "-c", script, "sh"));
    List<LockstepClient> clients = new ArrayList<>();
    try (LocalCluster cluster = LocalCluster.start(options);
        LockstepClient writer =
            LockstepClient.connect(
                cluster.getServerList(), OPTIONS.withTimeout(Duration.ofSeconds(15)))) {
      AtomHandle<String> document = writer.atom("document");
      document.create("");
      try {
        while (clients.size() < DESCRIPTOR_LIMIT) {
          clients.add(LockstepClient.connect(cluster.getServerList(), OPTIONS));
        }
      } catch (LockstepException refusal) {
        // The server has accepted all the connections that it can.
      }
      for (int count = 0; count < WRITE_COUNT && cluster.isRunning(0); count++) {
        tryWrite(document, Integer.toString(count).repeat(50_000));
      }
      assertThat(cluster.describeFailure(0)).isNull();
    } finally {
      clients.parallelStream().forEach(LockstepClient::close);
    }
  }

  private static void tryWrite(AtomHandle<String> document, String value) {
    try {
      document.reset(value);
    } catch (LockstepException failure) {
      // The test checks the server's process instead.
    }
  }
}
