package lockstep.benchmark.workload;

import java.io.PrintWriter;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import org.jspecify.annotations.Nullable;

/** Sends a request for each of many objects, in parallel, and prints the progress. */
public final class Bulk<C> {
  private static final int MAX_THREAD_COUNT = 8;
  private static final int MAX_IN_FLIGHT_PER_THREAD = 1024;
  private static final long PROGRESS_INTERVAL_MICROS = 2 * RunClock.MICROS_PER_SECOND;

  /** Starts the request for the object {@code index}. */
  public interface Request<C> {
    CompletableFuture<?> start(C client, int index);
  }

  private final List<C> clients;
  private final PrintWriter log;

  public Bulk(List<C> clients, PrintWriter log) {
    int threadCount = Math.min(MAX_THREAD_COUNT, Runtime.getRuntime().availableProcessors());
    this.clients = clients.subList(0, Math.min(clients.size(), threadCount));
    this.log = log;
  }

  /** Runs {@code request} for this machine's share of the indexes below {@code count}. */
  public void runShare(Machines machines, String activity, int count, Request<C> request)
      throws InterruptedException, ExecutionException {
    run(
        activity,
        machines.getShare(count),
        (client, ordinal) -> request.start(client, machines.getGlobalIndex(ordinal)));
  }

  /** Runs {@code request} for every index below {@code count}; stops at the first failure. */
  public void run(String activity, int count, Request<C> request)
      throws InterruptedException, ExecutionException {
    RunClock clock = new RunClock(RunClock.readEpochMicros());
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    Threads.runAll(
        clients.size(),
        threadIndex -> {
          Semaphore permits = new Semaphore(MAX_IN_FLIGHT_PER_THREAD);
          long progressMicros = PROGRESS_INTERVAL_MICROS;
          for (int index = threadIndex;
              index < count && firstFailure.get() == null;
              index += clients.size()) {
            permits.acquire();
            var unused =
                request
                    .start(clients.get(threadIndex), index)
                    .whenComplete(
                        (result, failure) -> {
                          if (failure != null) {
                            firstFailure.compareAndSet(null, failure);
                          }
                          permits.release();
                        });
            if (threadIndex == 0 && clock.readMicros() > progressMicros) {
              log.printf("%s: %,d of %,d%n", activity, index, count);
              progressMicros = clock.readMicros() + PROGRESS_INTERVAL_MICROS;
            }
          }
          permits.acquire(MAX_IN_FLIGHT_PER_THREAD);
        });
    Throwable failure = firstFailure.get();
    if (failure != null) {
      throw new ExecutionException(activity + " failed: " + failure, failure);
    }
    log.printf("%s: %,d in %.1f s%n", activity, count, RunClock.toSeconds(clock.readMicros()));
  }
}
