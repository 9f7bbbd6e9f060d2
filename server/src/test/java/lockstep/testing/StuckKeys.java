package lockstep.testing;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import lockstep.admin.client.ClusterStatus;
import lockstep.client.LockstepClient;
import lockstep.handle.RefHandle;
import lockstep.protocol.ObjectName;

/** Makes a key stuck, for tests of the tools that report it. */
public final class StuckKeys {
  private StuckKeys() {}

  /**
   * Kills the coordinator of a transaction that holds {@code name}. {@code cluster} has two nodes
   * and one replica per shard. Returns the node that is left.
   */
  public static int makeKeyStuck(TestCluster cluster, String name) throws IOException {
    ClusterStatus status = cluster.getStatus();
    int participant = status.locateObject(name).leader();
    int coordinator = 1 - participant;
    String otherName =
        IntStream.iterate(0, index -> index + 1)
            .mapToObj(index -> "other/" + index)
            .filter(candidate -> status.locateObject(candidate).leader() == coordinator)
            .findFirst()
            .orElseThrow();
    // The transactions of a round can all happen to be between two attempts when the node stops.
    for (int round = 0; round < 20; round++) {
      try (LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
        RefHandle<Long> first = client.ref(otherName);
        RefHandle<Long> second = client.ref(name);
        first.create(0L);
        second.create(0L);
        List<CompletableFuture<Long>> transactions =
            IntStream.range(0, 500)
                .mapToObj(
                    index ->
                        client.transactAsync(
                            () ->
                                first.update(value -> value + 1)
                                    + second.update(value -> value + 1)))
                .toList();
        transactions.get(5).join();
        cluster.kill(coordinator);
      }
      if (cluster.getStatus().findStuckKeys().contains(ObjectName.of(name))) {
        return participant;
      }
      cluster.restart(coordinator);
      cluster.awaitHealthy();
    }
    throw new AssertionError("no round left " + name + " stuck");
  }
}
