package lockstep.benchmark.operation;

import clojure.lang.IFn;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;

/** Swaps one of many atoms. Each must count exactly its acknowledged swaps. */
public final class KeyUpdate implements AuditedOperation {
  /** The approximate encoded size of a value without its payload. */
  public static final int OVERHEAD_BYTES = 22;

  private final IFn load = ClojureApi.loadFunction(NAMESPACE, "load-key!");
  private final IFn update = ClojureApi.loadFunction(NAMESPACE, "update-key!");
  private final IFn read = ClojureApi.loadFunction(NAMESPACE, "read-key-count");
  private final RunContext context;
  private final int keyCount;
  private final Object payload;
  private final ZipfDistribution keys;
  private final KeyTally tally;
  private List<Object> clients = List.of();

  public KeyUpdate(RunContext context, int keyCount, double exponent, int valueBytes) {
    this.context = context;
    this.keyCount = keyCount;
    payload = ClojureApi.loadFunction(NAMESPACE, "create-text").invoke(valueBytes - OVERHEAD_BYTES);
    keys = new ZipfDistribution(keyCount, exponent);
    tally = new KeyTally(keyCount);
  }

  private String formatName(int key) {
    return context.prefix() + "key/" + key;
  }

  @Override
  public void load(List<Object> clients) throws InterruptedException, ExecutionException {
    this.clients = clients;
    new Bulk<>(clients, context.log())
        .runShare(
            context.machines(),
            "loading keys",
            keyCount,
            (client, key) -> (CompletableFuture<?>) load.invoke(client, formatName(key), payload));
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    int key = keys.drawIndex(ZipfDistribution.createRandom(context.seed(), index));
    return ((CompletableFuture<?>) update.invoke(clients.get(clientIndex), formatName(key)))
        .thenRun(() -> tally.add(key, 1));
  }

  @Override
  public byte[] exportTally() {
    return tally.export();
  }

  @Override
  public void audit(List<byte[]> tallies, long successCount, Violations violations)
      throws InterruptedException, ExecutionException {
    KeyTally expected = KeyTally.merge(tallies);
    new Bulk<>(clients, context.log())
        .run(
            "auditing keys",
            keyCount,
            (client, key) ->
                ((CompletableFuture<?>) read.invoke(client, formatName(key)))
                    .thenAccept(count -> expected.check(key, (Long) count, violations)));
  }

  @Override
  public String getBusiestObjectName() {
    return formatName(0);
  }
}
