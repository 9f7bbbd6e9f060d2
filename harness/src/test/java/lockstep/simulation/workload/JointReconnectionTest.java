package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MICROSECOND;
import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.client.core.TakerEpoch;
import lockstep.simulation.environment.Host;
import org.junit.jupiter.api.Test;

/** Clients behind one address that lose their connections together. */
class JointReconnectionTest {
  @Test
  void clientsKeepTheirValuesAlthoughEachServerServesFewOfThem() {
    int shardCount = 5;
    ScriptedNodes nodes = new ScriptedNodes(5, shardCount);
    Host proxy = nodes.connectClient().host;
    List<ScriptedNodes.Client> clients =
        IntStream.range(0, 200).mapToObj(index -> nodes.connectClient(proxy)).toList();
    nodes.scheduler.runFor(2 * SECOND);
    List<CompletableFuture<TakerEpoch>> epochs =
        IntStream.range(0, clients.size())
            .mapToObj(index -> clients.get(index).holdValue(index % shardCount))
            .toList();
    nodes.scheduler.runFor(2 * SECOND);
    assertThat(epochs).allMatch(CompletableFuture::isDone);

    List.copyOf(proxy.getSockets()).forEach(socket -> socket.reset(/* isPeerNotified= */ true));
    // The resets reach the servers, and no new connection completes.
    nodes.scheduler.runFor(300 * MICROSECOND);
    Runnable reconnect = nodes.rejectConnections(proxy, nodes.cluster.getServers());
    nodes.scheduler.runFor(1500 * MILLISECOND);
    reconnect.run();
    nodes.scheduler.runFor(6 * SECOND);
    assertThat(epochs).noneMatch(epoch -> epoch.join().hasEnded());
  }
}
