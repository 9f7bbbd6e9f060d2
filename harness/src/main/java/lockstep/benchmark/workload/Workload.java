package lockstep.benchmark.workload;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import lockstep.benchmark.measurement.Measurements;
import lockstep.benchmark.measurement.PhaseSummary;
import lockstep.benchmark.measurement.RunClock;

/** One machine's part in a benchmark run. The runner calls the steps in the order declared. */
public interface Workload extends AutoCloseable {
  /**
   * The outcome of a run on all machines.
   *
   * @param phases empty if an operation is one request
   * @param audit {@link Violations#NONE} or a description of the violations
   * @param counts further figures of this workload, by their JSON names
   */
  record Outcome(
      Measurements measurements,
      List<PhaseSummary> phases,
      String audit,
      Map<String, Number> counts) {}

  /**
   * An interval on the {@link RunClock} in which some shards had no majority.
   *
   * @param isUnavailable tests the name of an object
   */
  record Outage(long startMicros, long endMicros, Predicate<String> isUnavailable) {}

  /** Connects the clients and loads this machine's share of the data. */
  void prepare() throws Exception;

  /** Generates the load, and returns when all of it has been processed. */
  void run(RunClock clock) throws Exception;

  /** Writes what this machine's clients observed. */
  void writeRecords(OutputStream output) throws IOException;

  /** Audits the cluster's state against every machine's records. Runs on machine 0 only. */
  Outcome evaluate(List<Path> recordFiles) throws Exception;

  /** Returns the number of operations completed on this machine so far. Thread-safe. */
  long getCompletedCount();

  /** Returns the name of the atom, ref or channel that gets the most requests. */
  String getBusiestObjectName();

  /** Returns the name of the hot counter, or of the busiest object if there is none. */
  default String getCounterName() {
    return getBusiestObjectName();
  }

  /** Makes {@link #evaluate} report on the operations that {@code outage} should not delay. */
  default void recordOutage(Outage outage) {
    throw new UnsupportedOperationException("only the dispatch job reports on an outage");
  }

  /** Returns the client processes that {@link #prepare} started. */
  default List<ProcessHandle> getWorkerProcesses() {
    return List.of();
  }

  /** Closes every connection of this machine's clients, which then reconnect by themselves. */
  void closeConnections();

  @Override
  void close() throws IOException;
}
