package lockstep.benchmark.operation;

import clojure.lang.IFn;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;

/** Moves an amount between two refs. Each must end with the sum of its acknowledged transfers. */
public final class Transfer extends TalliedOperation {
  private static final long INITIAL_BALANCE = 1_000_000_000_000L;

  /** How the two refs of a transfer are chosen. */
  public enum Pattern {
    UNIFORM,
    ZIPF,

    /** Ref 0 and a uniformly chosen other. */
    HUB,

    /** Refs 0 and 1, which are on different shards in a cluster of 16 or more. */
    PAIR
  }

  private final IFn load = ClojureApi.loadFunction(NAMESPACE, "load-account!");
  private final IFn transfer = ClojureApi.loadFunction(NAMESPACE, "transfer!");
  private final IFn read = ClojureApi.loadFunction(NAMESPACE, "read-balance");
  private final Pattern pattern;
  private final ZipfDistribution refs;

  public Transfer(RunContext context, Pattern pattern, int refCount) {
    super(context, pattern == Pattern.PAIR ? 2 : refCount);
    this.pattern = pattern;
    refs = new ZipfDistribution(keyCount, pattern == Pattern.ZIPF ? 0.99 : 0);
  }

  /** The tag makes a ref's shard independent of the prefix. */
  static String formatName(String prefix, int ref) {
    return prefix + "{account-" + ref + "}";
  }

  @Override
  String formatName(int ref) {
    return formatName(context.prefix(), ref);
  }

  @Override
  CompletableFuture<?> loadKey(Object client, String name) {
    return (CompletableFuture<?>) load.invoke(client, name, INITIAL_BALANCE);
  }

  @Override
  CompletableFuture<Long> readChange(Object client, String name) {
    return ((CompletableFuture<?>) read.invoke(client, name))
        .thenApply(balance -> (Long) balance - INITIAL_BALANCE);
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    SplittableRandom random = ZipfDistribution.createRandom(context.seed(), index);
    int first = pattern == Pattern.HUB ? 0 : refs.drawIndex(random);
    int second = refs.drawOtherIndex(random, first);
    long amount = random.nextLong(1, 100);
    return random.nextBoolean()
        ? startTransfer(getClient(clientIndex), first, second, amount)
        : startTransfer(getClient(clientIndex), second, first, amount);
  }

  private CompletableFuture<?> startTransfer(Object client, int from, int to, long amount) {
    return TimedOutWrites.recordResult(
        (CompletableFuture<?>) transfer.invoke(client, formatName(from), formatName(to), amount),
        result -> {
          tally.add(from, -amount);
          tally.add(to, amount);
        });
  }
}
