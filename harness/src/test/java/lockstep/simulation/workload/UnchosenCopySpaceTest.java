package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import lockstep.protocol.TopicName;
import lockstep.protocol.TopicSettings;
import lockstep.shard.ShardOptions;
import lockstep.simulation.cluster.SimulatedCluster;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.environment.SimulatedProcess;
import lockstep.simulation.eviction.TopicClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node 1 returns after {@code force} with a replica that has 8 MB of topic files. */
class UnchosenCopySpaceTest {
  private final ScriptedNodes nodes =
      new ScriptedNodes(
          3,
          3,
          1,
          Duration.ofHours(1),
          SimulatedCluster.DEFAULT_HEAP_BYTES,
          ShardOptions.DEFAULTS,
          /* isChecked= */ false);
  private final SimulatedServer returning = nodes.cluster.getServer(1);

  @BeforeEach
  void forceWithoutTheServer() throws IOException {
    TopicClient client = nodes.connectTopicClient();
    TopicName topic = client.createTopic("events", 1, TopicSettings.DEFAULT_RETENTION_MILLIS);
    for (int count = 0; count < 80; count++) {
      assertThat(client.putValue(topic, 100_000)).isTrue();
    }
    nodes.scheduler.runFor(5 * SECOND);
    returning.startOutage(/* isPowerLoss= */ false);
    nodes.cluster.getServer(2).startOutage(/* isPowerLoss= */ false);
    nodes.runForce();
  }

  private List<String> listUnchosenFiles() {
    return returning.getDisk().listFileNames().stream()
        .filter(name -> name.startsWith("unchosen-"))
        .toList();
  }

  @Test
  void copyWaitsUntilItsTopicFilesFit() {
    long reserveBytes = returning.getOptions().limits().diskReserveBytes();
    returning.setFreeDiskBytes(reserveBytes / 4 + 4_000_000);
    returning.endOutage();
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(listUnchosenFiles()).isEmpty();

    returning.setFreeDiskBytes(reserveBytes / 4 + 12_000_000);
    nodes.scheduler.runFor(20 * SECOND);
    assertThat(listUnchosenFiles()).singleElement().asString().endsWith(".backup");
  }

  @Test
  void startDeletesAPartialCopy() throws IOException {
    returning.setFreeDiskBytes(0);
    String name = "unchosen-shard-0-1-1.backup.tmp";
    SimulatedProcess writer = new SimulatedProcess(nodes.scheduler, "writer", 0);
    returning.getDisk().mount(writer).createFile(name).close();
    assertThat(listUnchosenFiles()).containsExactly(name);

    returning.endOutage();
    nodes.scheduler.runFor(5 * SECOND);
    assertThat(listUnchosenFiles()).isEmpty();
  }
}
