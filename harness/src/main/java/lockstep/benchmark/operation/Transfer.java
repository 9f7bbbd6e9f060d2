package lockstep.benchmark.operation;

import clojure.lang.IFn;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.measurement.ZipfDistribution;
import lockstep.benchmark.workload.Bulk;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;

/** Moves an amount between two refs. Each must end with the sum of its acknowledged transfers. */
public final class Transfer implements AuditedOperation {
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
  private final RunContext context;
  private final Pattern pattern;
  private final int refCount;
  private final ZipfDistribution refs;
  private final KeyTally tally;
  private List<Object> clients = List.of();

  public Transfer(RunContext context, Pattern pattern, int refCount) {
    this.context = context;
    this.pattern = pattern;
    this.refCount = pattern == Pattern.PAIR ? 2 : refCount;
    refs = new ZipfDistribution(this.refCount, pattern == Pattern.ZIPF ? 0.99 : 0);
    tally = new KeyTally(this.refCount);
  }

  /** The tag makes a ref's shard independent of the prefix. */
  static String formatName(String prefix, int ref) {
    return prefix + "{account-" + ref + "}";
  }

  private String formatName(int ref) {
    return formatName(context.prefix(), ref);
  }

  @Override
  public void load(List<Object> clients) throws InterruptedException, ExecutionException {
    this.clients = clients;
    new Bulk<>(clients, context.log())
        .runShare(
            context.machines(),
            "loading refs",
            refCount,
            (client, ref) ->
                (CompletableFuture<?>) load.invoke(client, formatName(ref), INITIAL_BALANCE));
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    SplittableRandom random = ZipfDistribution.createRandom(context.seed(), index);
    int first = pattern == Pattern.HUB ? 0 : refs.drawIndex(random);
    int second = refs.drawOtherIndex(random, first);
    long amount = random.nextLong(1, 100);
    return random.nextBoolean()
        ? startTransfer(clients.get(clientIndex), first, second, amount)
        : startTransfer(clients.get(clientIndex), second, first, amount);
  }

  private CompletableFuture<?> startTransfer(Object client, int from, int to, long amount) {
    return ((CompletableFuture<?>)
            transfer.invoke(client, formatName(from), formatName(to), amount))
        .thenRun(
            () -> {
              tally.add(from, -amount);
              tally.add(to, amount);
            });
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
            "auditing refs",
            refCount,
            (client, ref) ->
                ((CompletableFuture<?>) read.invoke(client, formatName(ref)))
                    .thenAccept(
                        balance ->
                            expected.check(ref, (Long) balance - INITIAL_BALANCE, violations)));
  }

  @Override
  public String getBusiestObjectName() {
    return formatName(0);
  }
}
