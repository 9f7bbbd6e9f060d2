package lockstep.benchmark.operation;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import lockstep.benchmark.workload.Violations;

/** An operation to measure, with the data that it needs and the audit of its effects. */
public interface AuditedOperation {
  /** The Clojure namespace that holds the operations' functions. */
  String NAMESPACE = "lockstep.benchmark.operations";

  /**
   * Loads this machine's share of the data. {@code clients} serve the audit too, and {@code
   * loadClients}, which may have a short timeout, the operations.
   */
  void load(List<Object> clients, List<Object> loadClients)
      throws InterruptedException, ExecutionException;

  /** Starts operation {@code index}. It is in the tally before the future completes. */
  CompletableFuture<?> start(int clientIndex, long index);

  /** Returns what this machine's operations returned or changed. */
  byte[] exportTally();

  /** Checks every machine's tally, of {@code successCount} operations in all. */
  void audit(List<byte[]> tallies, long successCount, Violations violations)
      throws InterruptedException, ExecutionException;

  String getBusiestObjectName();
}
