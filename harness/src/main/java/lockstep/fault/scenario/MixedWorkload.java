package lockstep.fault.scenario;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import lockstep.checker.HistoryEvent.Delivered;
import lockstep.checker.HistoryEvent.WatchNotified;
import lockstep.fault.client.Activity;
import lockstep.fault.client.Keys;
import lockstep.fault.client.OperationKind;
import lockstep.fault.run.ClientProcess;
import lockstep.fault.run.Operations;
import lockstep.fault.run.ScenarioRun;

/** Reads, swaps, transactions, puts, workers and watches on few keys, so that they conflict. */
final class MixedWorkload {
  private static final int CHANNEL = 0;
  private static final int WORKER_CONCURRENCY = 64;
  private static final int WATCHED_KEY_COUNT = 10;
  private static final Duration SHORT_TIMEOUT = Duration.ofMillis(500);

  private static final List<OperationKind> KINDS = List.of(OperationKind.values());

  static final List<Keys> WATCHED_KEYS =
      List.of(Keys.ofAtoms(0, WATCHED_KEY_COUNT), Keys.ofRefs(0, WATCHED_KEY_COUNT));

  private final Keys atoms;
  private final Keys refs;
  private final int clientRate;

  /** Starts the clients of the run's stable process. Each process sends half of {@code rate}. */
  MixedWorkload(ScenarioRun run, int rate) throws IOException {
    int keyCount = run.getSettings().selectSize(100, 500);
    atoms = run.createKeys(Keys.ofAtoms(0, keyCount));
    refs = run.createKeys(Keys.ofRefs(0, keyCount));
    clientRate = Math.max(1, rate / 4);
    ClientProcess process = run.getStableProcess();
    for (Keys keys : WATCHED_KEYS) {
      process.startClient(new Activity.Watch(keys));
    }
    process.startClient(new Activity.Load(clientRate, KINDS, List.of(atoms, refs)), SHORT_TIMEOUT);
    process.startClient(
        new Activity.Load(
            clientRate,
            List.of(OperationKind.READ, OperationKind.TRANSACTION),
            List.of(refs, refs)));
    process.startClient(
        new Activity.Work(CHANNEL, WORKER_CONCURRENCY, false, atoms), SHORT_TIMEOUT);
  }

  /** Starts a load and a worker in {@code process}, and returns it. */
  ClientProcess startClients(ClientProcess process) throws IOException {
    process.startClient(new Activity.Load(2 * clientRate, KINDS, List.of(atoms, refs, refs)));
    process.startClient(new Activity.Work(CHANNEL, WORKER_CONCURRENCY, false, refs));
    return process;
  }

  /** Ends the run, checks its history and reports what that contains. */
  static Operations finishAndCheck(ScenarioRun run) throws IOException {
    ScenarioRun.CheckedHistory history = run.finishAndCheck();
    List<Delivered> deliveries =
        history.events().stream()
            .filter(Delivered.class::isInstance)
            .map(Delivered.class::cast)
            .toList();
    long watchEventCount =
        history.events().stream().filter(WatchNotified.class::isInstance).count();
    run.getReport()
        .addFigure(
            "%,d committed, %,d deliveries, %,d of them repeated, %,d watch events",
            history.operations().selectCommitted().getCount(),
            deliveries.size(),
            deliveries.stream().filter(delivery -> delivery.attempt() > 1).count(),
            watchEventCount);
    run.getReport()
        .checkCondition(
            !deliveries.isEmpty() && watchEventCount > 0, "the workload made no progress");
    return history.operations();
  }
}
