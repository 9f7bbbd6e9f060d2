package lockstep.objects;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import lockstep.admin.client.ShardAdmin;
import lockstep.client.LockstepClient;
import lockstep.client.Snapshot;
import lockstep.handle.ErrorType;
import lockstep.handle.LockstepException;
import lockstep.handle.RefHandle;
import lockstep.handle.ReferenceHandle;
import lockstep.protocol.Limits;
import lockstep.testing.TestCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Snapshots of many refs, during transfers, key moves and the kill of the driver's server. */
class SnapshotProcessTest {
  private static final int DEPOT_COUNT = 50_000;
  private static final long INITIAL_STOCK = 100;
  private static final int SNAPSHOT_COUNT = 100;

  /** Half of the transfers, and all moves, use the first depots. */
  private static final int BUSY_DEPOT_COUNT = 32;

  private final AtomicInteger transferCount = new AtomicInteger();
  private final AtomicInteger moveCount = new AtomicInteger();
  private volatile boolean isStopping;

  @Test
  @Timeout(600)
  void eachSnapshotHasTheExactTotal() throws Exception {
    ExecutorService executor = Executors.newCachedThreadPool();
    try (TestCluster cluster =
            TestCluster.start(options -> options.setInProcess(false).setShardCount(16));
        LockstepClient client = LockstepClient.connect(cluster.getServerList())) {
      createDepots(client);
      List<Future<?>> tasks = new ArrayList<>();
      for (int seed = 0; seed < 8; seed++) {
        Random random = new Random(seed);
        tasks.add(executor.submit(() -> runTransfers(client, random)));
      }
      tasks.add(executor.submit(() -> moveKeys(cluster)));

      int lostCount = 0;
      int killedNodeId = -1;
      for (int index = 0; index < SNAPSHOT_COUNT; index++) {
        try (Snapshot snapshot = client.snapshot()) {
          if (index == 30) {
            killedNodeId = cluster.awaitHealthy().shards().get(0).leader();
            cluster.kill(killedNodeId);
          } else if (index == 50) {
            cluster.restart(killedNodeId);
          }
          checkTotal(snapshot);
        } catch (LockstepException failure) {
          assertThat(failure.getType()).isEqualTo(ErrorType.SNAPSHOT_LOST);
          assertThat(index).as("the snapshot that was open at the kill is lost").isNotEqualTo(30);
          lostCount++;
        }
      }
      isStopping = true;
      for (Future<?> task : tasks) {
        task.get();
      }
      System.out.printf(
          "%d lost snapshots, %s transfers, %s moves%n", lostCount, transferCount, moveCount);
      assertThat(lostCount).isLessThanOrEqualTo(5);
      assertThat(transferCount.get()).isGreaterThan(SNAPSHOT_COUNT);
      assertThat(moveCount.get()).isPositive();
    } finally {
      isStopping = true;
      executor.shutdownNow();
    }
  }

  private static RefHandle<Long> getDepot(LockstepClient client, int index) {
    return client.ref("depot/" + index);
  }

  private static void createDepots(LockstepClient client) {
    for (int start = 0; start < DEPOT_COUNT; start += 5000) {
      IntStream.range(start, start + 5000)
          .mapToObj(index -> getDepot(client, index).createAsync(INITIAL_STOCK, null))
          .toList()
          .forEach(CompletableFuture::join);
    }
  }

  private static void checkTotal(Snapshot snapshot) {
    int depotCount = 0;
    long total = 0;
    for (Map.Entry<ReferenceHandle<Long>, Long> depot : snapshot.<Long>scan("depot/")) {
      depotCount++;
      total += depot.getValue();
    }
    assertThat(depotCount).isEqualTo(DEPOT_COUNT);
    assertThat(total).isEqualTo(DEPOT_COUNT * INITIAL_STOCK);
  }

  private void runTransfers(LockstepClient client, Random random) {
    while (!isStopping) {
      int depotCount = random.nextBoolean() ? BUSY_DEPOT_COUNT : DEPOT_COUNT;
      RefHandle<Long> source = getDepot(client, random.nextInt(depotCount));
      RefHandle<Long> target = getDepot(client, random.nextInt(depotCount));
      long quantity = 1L + random.nextInt(1000);
      client.transact(
          () -> {
            source.update(stock -> stock - quantity);
            return target.update(stock -> stock + quantity);
          });
      transferCount.incrementAndGet();
    }
  }

  private void moveKeys(TestCluster cluster) {
    Random random = new Random(1);
    while (!isStopping) {
      try {
        new ShardAdmin(cluster.getAdmin())
            .moveKey(
                "depot/" + random.nextInt(BUSY_DEPOT_COUNT), random.nextInt(Limits.MAX_POOL_COUNT));
        moveCount.incrementAndGet();
      } catch (IOException failure) {
        System.out.println("a move has failed, which the kill can cause: " + failure.getMessage());
      }
    }
  }
}
