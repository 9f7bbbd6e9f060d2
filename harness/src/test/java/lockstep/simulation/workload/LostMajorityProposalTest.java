package lockstep.simulation.workload;

import static lockstep.simulation.environment.Scheduler.MILLISECOND;
import static lockstep.simulation.environment.Scheduler.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.simulation.cluster.SimulatedServer;
import lockstep.simulation.cluster.StatusRound;
import lockstep.simulation.workload.ScriptedNodes.Client;
import org.junit.jupiter.api.Test;

/** The leader of shard 0 gets transactions after both its followers have exited. */
class LostMajorityProposalTest {
  private static final int SHARD_COUNT = 10;

  private final ScriptedNodes nodes = new ScriptedNodes(5, 3, SHARD_COUNT, Duration.ofHours(1));

  @Test
  void leaderThatKnowsOfItsLostMajorityLocksNoKeyOfALiveShard() {
    StatusRound status = nodes.awaitHealthy();
    SimulatedServer leader = nodes.getLeader(0);
    List<Integer> followerIds =
        status.getNodeIds(0).stream().filter(id -> id != leader.getOptions().nodeId()).toList();
    int liveShard =
        IntStream.range(1, SHARD_COUNT)
            .filter(shard -> status.getNodeIds(shard).stream().noneMatch(followerIds::contains))
            .findFirst()
            .orElseThrow();
    List<Client> clients = IntStream.range(0, 8).mapToObj(index -> nodes.connectClient()).toList();
    for (Client client : clients) {
      nodes.awaitResult(client.incrementAllShards("session/"));
    }

    followerIds.forEach(id -> nodes.cluster.getServer(id).startOutage(/* isPowerLoss= */ false));
    nodes.scheduler.runFor(50 * MILLISECOND);
    assertThat(leader.isLeading(0)).isTrue();
    List<CompletableFuture<Long>> writes =
        IntStream.range(0, clients.size())
            .mapToObj(
                index ->
                    clients
                        .get(index)
                        .incrementKeys(
                            List.of(createKey(index, 0), createKey(index, liveShard)), 0))
            .toList();
    nodes.scheduler.runFor(10 * SECOND);

    Client reader = nodes.connectClient();
    for (int index = 0; index < clients.size(); index++) {
      assertThat(nodes.awaitResult(reader.readCount(createKey(index, liveShard).name(), 0)))
          .isZero();
    }
    followerIds.forEach(id -> nodes.cluster.getServer(id).endOutage());
    assertThat(writes).allMatch(write -> nodes.awaitResult(write) == 1);
  }

  private Key createKey(int index, int shard) {
    return new Key(shard, nodes.findName("pair" + index + "/", shard), null);
  }
}
