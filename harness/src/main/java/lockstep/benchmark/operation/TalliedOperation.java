package lockstep.benchmark.operation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;

/** An operation on numbered keys, each of which must change by the sum in its {@link KeyTally}. */
abstract class TalliedOperation implements AuditedOperation {
  final RunContext context;
  final int keyCount;
  final KeyTally tally;
  private List<Object> clients = List.of();
  private List<Object> loadClients = List.of();

  TalliedOperation(RunContext context, int keyCount) {
    this.context = context;
    this.keyCount = keyCount;
    tally = new KeyTally(keyCount);
  }

  abstract String formatName(int key);

  /** Creates the object {@code name}, or restores its initial value. */
  abstract CompletableFuture<?> loadKey(Object client, String name);

  /** Reads how much the object {@code name} has changed since {@link #loadKey}. */
  abstract CompletableFuture<Long> readChange(Object client, String name);

  /** Opens further objects for each of the clients that {@link #getClient} returns. */
  void openHandles(List<Object> loadClients) {}

  final Object getClient(int clientIndex) {
    return loadClients.get(clientIndex);
  }

  @Override
  public final void load(List<Object> clients, List<Object> loadClients)
      throws InterruptedException, ExecutionException {
    this.clients = clients;
    this.loadClients = loadClients;
    openHandles(loadClients);
    new Bulk<>(clients, context.log())
        .runShare(
            context.machines(),
            "loading keys",
            keyCount,
            (client, key) -> loadKey(client, formatName(key)));
  }

  @Override
  public final byte[] exportTally() {
    return tally.export();
  }

  @Override
  public final void audit(List<byte[]> tallies, long successCount, Violations violations)
      throws InterruptedException, ExecutionException {
    KeyTally expected = KeyTally.merge(tallies);
    new Bulk<>(clients, context.log())
        .run(
            "auditing keys",
            keyCount,
            (client, key) ->
                readChange(client, formatName(key))
                    .thenAccept(change -> expected.check(key, change, violations)));
  }

  @Override
  public final String getBusiestObjectName() {
    return formatName(0);
  }
}
