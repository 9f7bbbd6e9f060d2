package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.protocol.ObjectName;
import lockstep.simulation.cluster.SimulatedServer;
import org.junit.jupiter.api.Test;

/** A leader whose inputs wait for its commits still does the work that frees resources. */
class BlockedLeaderTest {
  @Test
  void objectExpiresWhileInputsWait() {
    ScriptedNodes nodes = new ScriptedNodes(1, 1);
    SimulatedServer server = nodes.cluster.getServers().get(0);
    ScriptedNodes.Client client = nodes.connectClient();
    nodes.awaitResult(client.increment(0));
    CompletableFuture<Void> expiry = client.createExpiringObject(/* ttlMillis= */ 500);
    nodes.scheduler.runFor(50 * MILLISECOND);
    assertThat(expiry).isNotDone();

    // Eight of these fill the held outputs, so they take at least seven syncs.
    server.getDisk().setFixedDelay(200 * MILLISECOND);
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, 64)
            .mapToObj(index -> new Key(index, ObjectName.of("large" + index), null))
            .map(key -> client.increment(key, 4_000_000))
            .toList();
    assertThat(nodes.scheduler.runUntil(expiry::isDone, 30 * SECOND)).isTrue();
    assertThat(writes.stream().filter(CompletableFuture::isDone).count()).isLessThan(48);
  }
}
