package lockstep.benchmark.operation;

import clojure.lang.IDeref;
import clojure.lang.IFn;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import org.jspecify.annotations.Nullable;

/** Swaps one atom with {@code inc}. The results of {@code n} swaps must be exactly 1 to n. */
public final class CounterIncrement implements AuditedOperation {
  /** Clients record into different sets, so that they seldom share a lock. */
  private static final int MAX_RESULT_SET_COUNT = 8;

  private final IFn increment = ClojureApi.loadFunction(NAMESPACE, "increment-counter!");
  private final String name;
  private @Nullable IDeref auditedCounter;
  private List<Object> counters = List.of();
  private List<BitSet> resultsByClient = List.of();

  public CounterIncrement(RunContext context) {
    name = context.createUniqueName("counter");
  }

  @Override
  public void load(List<Object> clients, List<Object> loadClients) {
    IFn createAtom = ClojureApi.loadFunction("lockstep.core", "atom");
    auditedCounter = (IDeref) createAtom.invoke(clients.get(0), name, 0L);
    counters = loadClients.stream().map(client -> createAtom.invoke(client, name)).toList();
    resultsByClient =
        loadClients.stream().limit(MAX_RESULT_SET_COUNT).map(client -> new BitSet()).toList();
  }

  @Override
  public CompletableFuture<?> start(int clientIndex, long index) {
    BitSet results = resultsByClient.get(clientIndex % resultsByClient.size());
    return TimedOutWrites.recordResult(
        (CompletableFuture<?>) increment.invoke(counters.get(clientIndex)),
        result -> {
          synchronized (results) {
            results.set(Math.toIntExact((Long) Objects.requireNonNull(result)));
          }
        });
  }

  @Override
  public byte[] exportTally() {
    BitSet results = new BitSet();
    resultsByClient.forEach(results::or);
    return results.toByteArray();
  }

  @Override
  public void audit(List<byte[]> tallies, long successCount, Violations violations) {
    BitSet results = new BitSet();
    tallies.forEach(tally -> results.or(BitSet.valueOf(tally)));
    checkResults(
        results, successCount, (Long) Objects.requireNonNull(auditedCounter).deref(), violations);
    ClojureApi.loadFunction("lockstep.core", "delete!").invoke(auditedCounter);
  }

  /** If n swaps returned every number from 1 to n, no two returned the same. */
  static void checkResults(BitSet results, long swapCount, long finalValue, Violations violations) {
    if (results.nextClearBit(1) <= swapCount) {
      violations.add("none of %d swaps returned %d", swapCount, results.nextClearBit(1));
    }
    if (finalValue != swapCount) {
      violations.add("the counter is %d after %d swaps", finalValue, swapCount);
    }
  }

  @Override
  public String getBusiestObjectName() {
    return name;
  }
}
