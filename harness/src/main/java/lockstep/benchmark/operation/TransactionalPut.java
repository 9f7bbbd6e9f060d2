package lockstep.benchmark.operation;

import clojure.lang.IFn;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;

/** A transaction that swaps an atom and puts. Each atom must count its acknowledged ones. */
public final class TransactionalPut extends TalliedOperation {
  private static final int PAYLOAD_BYTES = 178;

  /** The channels that one transaction puts on, chosen uniformly. */
  public enum Pattern {
    /** 1 of 16, which the client predicts. */
    ONE(16, 1, "update-and-put!"),

    /** 4 of 64, which the client predicts. */
    FOUR(64, 4, "update-and-put-four!"),

    /** 1 of 16 in a {@code doseq}, which only the run discovers. */
    LOOP(16, 1, "update-and-put-each!");

    private final int channelCount;
    private final int putCount;
    private final String functionName;

    Pattern(int channelCount, int putCount, String functionName) {
      this.channelCount = channelCount;
      this.putCount = putCount;
      this.functionName = functionName;
    }
  }

  private final IFn load = ClojureApi.loadFunction(NAMESPACE, "load-key!");
  private final IFn read = ClojureApi.loadFunction(NAMESPACE, "read-key-count");
  private final IFn open = ClojureApi.loadFunction(NAMESPACE, "open-channels");
  private final IFn update;
  private final Object payload =
      ClojureApi.loadFunction(NAMESPACE, "create-text").invoke(PAYLOAD_BYTES);
  private final Pattern pattern;
  private List<List<?>> channelsByClient = List.of();

  public TransactionalPut(RunContext context, Pattern pattern, int keyCount) {
    super(context, keyCount);
    this.pattern = pattern;
    update = ClojureApi.loadFunction(NAMESPACE, pattern.functionName);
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
  void openHandles(List<Object> loadClients) {
    String prefix = context.prefix() + "events/";
    channelsByClient =
        loadClients.stream()
            .<List<?>>map(client -> (List<?>) open.invoke(client, prefix, pattern.channelCount))
            .toList();
  }

  @Override
  CompletableFuture<Long> readChange(Object client, String name) {
    return ((CompletableFuture<?>) read.invoke(client, name)).thenApply(Long.class::cast);
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    SplittableRandom random = ZipfDistribution.createRandom(context.seed(), index);
    int key = random.nextInt(keyCount);
    List<?> allChannels = channelsByClient.get(clientIndex);
    Object[] channels = new Object[pattern.putCount];
    Arrays.setAll(channels, unused -> allChannels.get(random.nextInt(pattern.channelCount)));
    return TimedOutWrites.recordResult(
        (CompletableFuture<?>) update.invoke(getClient(clientIndex), formatName(key), channels),
        result -> tally.add(key, 1));
  }
}
