package lockstep.benchmark.operation;

import clojure.lang.IFn;
import java.util.concurrent.CompletableFuture;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;

/** Swaps one of many atoms. Each must count exactly its acknowledged swaps. */
public final class KeyUpdate extends TalliedOperation {
  /** The approximate encoded size of a value without its payload. */
  public static final int OVERHEAD_BYTES = 22;

  private final IFn load = ClojureApi.loadFunction(NAMESPACE, "load-key!");
  private final IFn update = ClojureApi.loadFunction(NAMESPACE, "update-key!");
  private final IFn read = ClojureApi.loadFunction(NAMESPACE, "read-key-count");
  private final Object payload;
  private final ZipfDistribution keys;

  public KeyUpdate(RunContext context, int keyCount, double exponent, int valueBytes) {
    super(context, keyCount);
    payload = ClojureApi.loadFunction(NAMESPACE, "create-text").invoke(valueBytes - OVERHEAD_BYTES);
    keys = new ZipfDistribution(keyCount, exponent);
  }

  @Override
  String formatName(int key) {
    return context.prefix() + "key/" + key;
  }

  @Override
  CompletableFuture<?> loadKey(Object client, String name) {
    return (CompletableFuture<?>) load.invoke(client, name, payload);
  }

  @Override
  CompletableFuture<Long> readChange(Object client, String name) {
    return ((CompletableFuture<?>) read.invoke(client, name)).thenApply(Long.class::cast);
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    int key = keys.drawIndex(ZipfDistribution.createRandom(context.seed(), index));
    return TimedOutWrites.recordResult(
        (CompletableFuture<?>) update.invoke(getClient(clientIndex), formatName(key)),
        result -> tally.add(key, 1));
  }
}
