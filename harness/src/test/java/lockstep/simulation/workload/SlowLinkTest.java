package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static lockstep.test.UnmetExpectation.checkExpectation;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.workload.ScriptedNodes.Client;
import lockstep.test.UnmetExpectation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One server of three receives slowly. Its pings have their own connection, and stay prompt. */
class SlowLinkTest {
  private static final int SHARD_COUNT = 6;

  private final ScriptedNodes nodes = new ScriptedNodes(3, SHARD_COUNT);
  private final SimulatedServer server = nodes.cluster.getServer(2);

  @Test
  void serverThatIsCutOffDelaysNoRead() {
    Client client = connectToAllShards();
    nodes.separate(server.getHost(), nodes.getPeers(server));

    assertThat(countLateReads(client)).isZero();
  }

  @Test
  @ExpectedToFail(
      value = "no check measures the delay of a server's data connections, so it keeps its shards",
      withExceptions = UnmetExpectation.class)
  void serverWithASlowLinkDelaysNoRead() {
    Client client = connectToAllShards();
    server.getHost().setReceiveRate(400_000);

    long lateCount = countLateReads(client);
    checkExpectation(() -> assertThat(lateCount).as("reads that take over 2 s").isZero());
  }

  /** A peer without a leader would send the slow server no entries, and so answer it promptly. */
  @BeforeEach
  void waitForBalancedLeaders() {
    nodes.scheduler.runFor(30 * SECOND);
    assertThat(nodes.cluster.getServers())
        .allMatch(each -> IntStream.range(0, SHARD_COUNT).anyMatch(each::isLeading));
  }

  private Client connectToAllShards() {
    Client client = nodes.connectClient();
    IntStream.range(0, SHARD_COUNT).forEach(shard -> nodes.awaitResult(client.increment(shard)));
    return client;
  }

  /** Writes 2 MB/s to the shards of the other servers, and reads from all shards after 15 s. */
  private long countLateReads(Client reader) {
    List<Integer> shards =
        IntStream.range(0, SHARD_COUNT).filter(shard -> !server.isLeading(shard)).boxed().toList();
    assertThat(shards).isNotEmpty();
    Client writer = nodes.connectClient();
    List<CompletableFuture<Long>> reads = new ArrayList<>();
    for (int index = 0; index < 1700; index++) {
      if (index == 1500) {
        IntStream.range(0, SHARD_COUNT).forEach(shard -> reads.add(reader.readCount(shard)));
      }
      // A value of the previous size would be logged as a small delta.
      var unused =
          writer.increment(shards.get(index % shards.size()), index / shards.size() % 2 * 40_000);
      nodes.scheduler.runFor(10 * MILLISECOND);
    }
    return reads.stream().filter(read -> !read.isDone()).count();
  }
}
