package lockstep.benchmark.operation;

import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import lockstep.benchmark.measurement.IntervalSummary;
import lockstep.benchmark.measurement.RunClock;
import lockstep.benchmark.measurement.Threads;
import lockstep.benchmark.workload.ClojureApi;
import lockstep.benchmark.workload.RunContext;
import lockstep.benchmark.workload.Violations;
import lockstep.benchmark.workload.Workload;
import org.jspecify.annotations.Nullable;

/**
 * Runs another workload beside the backlog of a topic. From the start of the measured interval it
 * publishes as fast as two subscriptions handle the events, while a third is stopped. That one and
 * a new one then catch up in turn.
 */
public final class BacklogWorkload implements Workload {
  private static final int CLIENT_COUNT = 4;
  private static final int IN_FLIGHT_PER_CLIENT = 2048;
  private static final int RUNNING_SUBSCRIPTION_COUNT = 2;

  private final RunContext context;
  private final Workload workload;
  private final TopicRoundTrip topic;
  private final long eventsPerClient;
  private final List<Closeable> clients = new ArrayList<>();
  private final Map<String, Number> figures = new LinkedHashMap<>();
  private double publicationEndS;
  private double catchUpEndS;

  public BacklogWorkload(RunContext context, Workload workload, long backlogBytes) {
    this.context = context;
    this.workload = workload;
    topic =
        new TopicRoundTrip(
            context, new TopicRoundTrip.Settings(RUNNING_SUBSCRIPTION_COUNT, 0, null));
    eventsPerClient = 1 + backlogBytes / TopicRoundTrip.EVENT_BYTES / CLIENT_COUNT;
  }

  @Override
  public void prepare() throws Exception {
    workload.prepare();
    clients.addAll(ClojureApi.connectAll(context.access(), CLIENT_COUNT));
    topic.load(List.copyOf(clients), List.copyOf(clients));
    topic.createSubscription("stopped");
  }

  @Override
  public void run(RunClock clock) throws InterruptedException, ExecutionException {
    List<Threads.Task> tasks = List.of(unused -> workload.run(clock), unused -> runBacklog(clock));
    Threads.runAll(tasks.size(), index -> tasks.get(index).run(index));
  }

  private void runBacklog(RunClock clock) throws InterruptedException, ExecutionException {
    clock.sleepUntil(0);
    Threads.runAll(CLIENT_COUNT, this::publishEvents);
    publicationEndS = RunClock.toSeconds(clock.readMicros());
    figures.put("backlog_event_count", eventsPerClient * CLIENT_COUNT);
    figures.put("publication_end_s", publicationEndS);
    figures.put("stopped_catch_up_rate", topic.catchUp("stopped"));
    figures.put("new_catch_up_rate", topic.catchUp("new"));
    catchUpEndS = RunClock.toSeconds(clock.readMicros());
    figures.put("catch_up_end_s", catchUpEndS);
  }

  /** The error of any put ends the run. */
  private void publishEvents(int clientIndex) throws InterruptedException, ExecutionException {
    Semaphore permits = new Semaphore(IN_FLIGHT_PER_CLIENT);
    AtomicReference<@Nullable Throwable> firstFailure = new AtomicReference<>();
    for (long index = 0; index < eventsPerClient && firstFailure.get() == null; index++) {
      permits.acquire();
      var unused =
          topic
              .start(clientIndex, index)
              .whenComplete(
                  (result, failure) -> {
                    if (failure != null) {
                      firstFailure.compareAndSet(null, failure);
                    }
                    permits.release();
                  });
    }
    permits.acquire(IN_FLIGHT_PER_CLIENT);
    if (firstFailure.get() != null) {
      throw new ExecutionException(firstFailure.get());
    }
  }

  @Override
  public Outcome evaluate(List<Path> recordFiles) throws Exception {
    Outcome outcome = workload.evaluate(recordFiles);
    Violations violations = new Violations();
    if (!outcome.audit().equals(Violations.NONE)) {
      violations.add("%s", outcome.audit());
    }
    topic.audit(List.of(topic.exportTally()), eventsPerClient * CLIENT_COUNT, violations);
    Map<String, Number> counts = new LinkedHashMap<>(outcome.counts());
    counts.putAll(figures);
    if (RunClock.toMicros(catchUpEndS) > context.load().durationMicros()) {
      context.log().println("the catch-up outlasted the other load; raise --duration-s");
    } else {
      counts.put(
          "catch_up_late_count",
          outcome.measurements().series().stream()
              .filter(
                  interval -> interval.endS() > publicationEndS && interval.startS() < catchUpEndS)
              .mapToLong(IntervalSummary::lateCount)
              .sum());
    }
    return new Outcome(outcome.measurements(), outcome.phases(), violations.describe(), counts);
  }

  @Override
  public void writeRecords(OutputStream output) throws IOException {
    workload.writeRecords(output);
  }

  @Override
  public long getCompletedCount() {
    return workload.getCompletedCount();
  }

  @Override
  public String getBusiestObjectName() {
    return workload.getBusiestObjectName();
  }

  @Override
  public String getCounterName() {
    return workload.getCounterName();
  }

  @Override
  public void recordOutage(Outage outage) {
    workload.recordOutage(outage);
  }

  @Override
  public List<ProcessHandle> getWorkerProcesses() {
    return workload.getWorkerProcesses();
  }

  @Override
  public void closeConnections() {
    workload.closeConnections();
  }

  @Override
  public void close() throws IOException {
    workload.close();
    ClojureApi.closeAll(clients);
  }
}
