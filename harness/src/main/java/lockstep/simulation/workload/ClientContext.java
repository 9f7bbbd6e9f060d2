package lockstep.simulation.workload;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import lockstep.checker.Effect;
import lockstep.checker.HistoryEvent;
import lockstep.checker.HistoryEvent.Access;
import lockstep.checker.ViolationException;
import lockstep.client.core.ClientCore;
import lockstep.client.session.Cancellable;
import lockstep.client.session.RequestFailure;
import lockstep.client.session.ResultHandler;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.simulation.environment.Scheduler;
import lockstep.simulation.environment.SimulatedLoop;
import org.jspecify.annotations.Nullable;

/** What the actions of one client share: its core, and the recording of its operations. */
final class ClientContext {
  private static final double CANCELLATION_PROBABILITY = 0.1;

  final int clientId;
  final ClientCore core;
  final SimulatedLoop loop;
  final Scheduler scheduler;
  final WorkloadProfile profile;
  final HistoryRecorder history;

  /** By id, what the client waits for, other than takes and watch events. */
  final NavigableMap<Long, Object> pendingOperations = new TreeMap<>();

  final Map<Long, Runnable> unknownOutcomeHandlers = new HashMap<>();

  /** Once set, operations have no timeout and none is cancelled. */
  boolean isFinishing;

  boolean isClosing;

  ClientContext(
      int clientId,
      ClientCore core,
      SimulatedLoop loop,
      Scheduler scheduler,
      WorkloadProfile profile,
      HistoryRecorder history) {
    this.clientId = clientId;
    this.core = core;
    this.loop = loop;
    this.scheduler = scheduler;
    this.profile = profile;
    this.history = history;
  }

  long drawTimeout() {
    return isFinishing ? ClientCore.NO_TIMEOUT : profile.drawTimeout();
  }

  void recordInvocation(long id, List<Effect> effects, Object description) {
    pendingOperations.put(id, description);
    history.addEvent(new HistoryEvent.Invoked(id, clientId, scheduler.takeTimestamp(), effects));
  }

  void recordCommit(long id, List<Access> accesses, List<Long> refusedValues) {
    history.addEvent(
        new HistoryEvent.Committed(id, scheduler.takeTimestamp(), accesses, refusedValues));
  }

  void recordNotApplied(long id) {
    history.addEvent(new HistoryEvent.NotApplied(id, scheduler.takeTimestamp()));
  }

  /** Records that the client was told that its session or its deliveries have expired. */
  void recordRevocation() {
    history.addEvent(new HistoryEvent.Revoked(clientId, scheduler.takeTimestamp()));
  }

  void finishOperation(long id) {
    if (pendingOperations.remove(id) == null) {
      throw new ViolationException("client", "operation " + id + " completed twice");
    }
  }

  /** Checks that a request with {@code timeout}, which was not cancelled, may end in failure. */
  void checkFailure(RequestFailure failure, long timeout) {
    if (failure.kind() == RequestFailure.Kind.LIMIT_EXCEEDED
        || failure.kind() == RequestFailure.Kind.SNAPSHOT_LOST) {
      throw new ViolationException("client", "unexpected " + failure);
    }
    if (timeout == ClientCore.NO_TIMEOUT
        && !isClosing
        && failure.kind() != RequestFailure.Kind.SHARD_UNREACHABLE
        && !(failure.kind() == RequestFailure.Kind.OUTCOME_UNKNOWN
            && history.allowsUnknownOutcomes)) {
      scheduler.trace("client", clientId, failure);
      recordRevocation();
    }
  }

  /**
   * Records and submits an operation. {@code onResult} gets its result, also one that is resolved
   * late, and must record the outcome. It is not called if the outcome stays unknown.
   */
  void submitOperation(
      long id,
      List<Effect> effects,
      Operation operation,
      byte @Nullable [] bundle,
      long timeout,
      Consumer<Result> onResult) {
    recordInvocation(id, effects, operation);

    boolean isCancelled =
        timeout != ClientCore.NO_TIMEOUT && scheduler.drawBoolean(CANCELLATION_PROBABILITY);
    Cancellable request =
        core.submit(operation, bundle, timeout, createHandler(id, timeout, onResult));
    if (isCancelled) {
      loop.schedule(scheduler.getRandom().nextLong(timeout), request::cancel);
    }
  }

  /** Returns a handler that finishes operation {@code id}, as in {@link #submitOperation}. */
  ResultHandler createHandler(long id, long timeout, Consumer<Result> onResult) {
    return new ResultHandler() {
      @Override
      public boolean failsFast() {
        return timeout != ClientCore.NO_TIMEOUT && id % 2 == 0;
      }

      @Override
      public void handleResult(Result result) {
        finishOperation(id);
        onResult.accept(result);
      }

      @Override
      public void handleFailure(RequestFailure failure) {
        checkFailure(failure, timeout);
        if (failure.resolution() == null) {
          handleResult(new Result.NotApplied());
        } else {
          var unused = failure.resolution().whenComplete(this::handleResolution);
        }
      }

      private void handleResolution(@Nullable Result result, @Nullable Throwable error) {
        // A future would swallow what the handlers throw.
        loop.execute(
            () -> {
              if (result != null) {
                handleResult(result);
              } else {
                finishOperation(id);
                if (!isClosing) {
                  if (!history.allowsUnknownOutcomes) {
                    recordRevocation();
                  }
                  unknownOutcomeHandlers.getOrDefault(id, () -> {}).run();
                }
              }
            });
      }
    };
  }

  static ViolationException createUnexpectedResult(long id, Object result) {
    return new ViolationException("result", "operation " + id + " ended in unexpected " + result);
  }
}
