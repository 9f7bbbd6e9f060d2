package lockstep.peers.postgres;

import java.io.IOException;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLongArray;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.Violations;
import lockstep.peers.run.ComparedSystem;
import lockstep.peers.run.RunSettings;
import lockstep.peers.run.Servers;

/** Transfers between account 0, the hub, and a uniformly chosen other account. */
public final class PostgresTransfers implements ComparedSystem {
  private static final Tuning UNBATCHED = new Tuning(4, 1);
  private static final Tuning BATCHED = new Tuning(4, 256);
  private static final int ACCOUNT_COUNT = 50_000;
  private static final long INITIAL_BALANCE = 1_000_000_000_000L;

  private record Transfer(int from, int to, int amount) {}

  private final PostgresCluster cluster;
  private final Tuning tuning;
  private final long seed;
  private final AtomicLongArray expectedChanges = new AtomicLongArray(ACCOUNT_COUNT);
  private final BatchExecutor<Transfer> transfers =
      new BatchExecutor<>(List.of(Transfer::from, Transfer::to, Transfer::amount));

  public PostgresTransfers(Servers servers, RunSettings settings, boolean isBatched)
      throws IOException {
    cluster = new PostgresCluster(servers, settings.postgres());
    tuning = (isBatched ? BATCHED : UNBATCHED).applyOverrides(settings.postgres());
    seed = settings.seed();
  }

  @Override
  public void start() throws Exception {
    cluster.start("transfer.sql");
    cluster.execute(
        "INSERT INTO account SELECT generate_series(0, %d), %d"
            .formatted(ACCOUNT_COUNT - 1, INITIAL_BALANCE));
    cluster.finishLoading();
    transfers.start(
        cluster, "CALL transfer(?, ?, ?)", tuning.connectionCount(), tuning.batchSize());
  }

  @Override
  public CompletableFuture<?> startOperation(int caller, long index) {
    SplittableRandom random = ZipfDistribution.createRandom(seed, index);
    int other = random.nextInt(1, ACCOUNT_COUNT);
    int amount = random.nextInt(1, 100);
    Transfer transfer =
        random.nextBoolean() ? new Transfer(0, other, amount) : new Transfer(other, 0, amount);
    return transfers
        .submit(transfer)
        .thenRun(
            () -> {
              expectedChanges.addAndGet(transfer.from, -amount);
              expectedChanges.addAndGet(transfer.to, amount);
            });
  }

  @Override
  public String audit(long successCount) throws Exception {
    cluster.awaitStandby();
    long[] balances = new long[ACCOUNT_COUNT];
    cluster.query(
        "SELECT id, balance FROM account", row -> balances[row.getInt(1)] = row.getLong(2));
    Violations violations = new Violations();
    for (int account = 0; account < ACCOUNT_COUNT; account++) {
      long expected = INITIAL_BALANCE + expectedChanges.get(account);
      if (balances[account] != expected) {
        violations.add("account %d has %d, expected %d", account, balances[account], expected);
      }
    }
    return violations.describe();
  }
}
