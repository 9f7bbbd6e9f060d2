package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.util.List;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.ordering.DiscoveryCache;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.PutKey;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Outcome;
import org.jspecify.annotations.Nullable;

/** Runs calls, and commits their outcomes. */
final class CallRunner {
  private final LeaderLog log;
  private final ShardState state;
  private final Evaluator evaluator;
  private final KeyScheduler scheduler;
  private final RemoteObjects remoteObjects;
  private final WithheldResults withheldResults;
  private final DiscoveryCache discoveries = new DiscoveryCache();

  CallRunner(
      LeaderLog log,
      Evaluator evaluator,
      KeyScheduler scheduler,
      RemoteObjects remoteObjects,
      WithheldResults withheldResults) {
    this.log = log;
    this.evaluator = evaluator;
    this.scheduler = scheduler;
    this.remoteObjects = remoteObjects;
    this.withheldResults = withheldResults;
    state = log.state;
  }

  Footprint addPredictions(Call call, Footprint footprint) {
    return discoveries.addPredictions(call.bundleId(), footprint, log.context.nanoTime());
  }

  /** Records that a run on {@code view} needed {@code addition} beyond {@code footprint}. */
  void recordDiscovery(Call call, Footprint footprint, TransactionView view, Footprint addition) {
    // Each call finds its first name without holding a key, and that name may differ in each.
    if (!footprint.keys().isEmpty() || !view.getUsedKeys().isEmpty()) {
      discoveries.recordDiscovery(call.bundleId(), addition, log.context.nanoTime());
    }
  }

  Evaluation evaluateCall(Call call, TransactionView view) {
    Evaluation evaluation = evaluator.evaluate(call, view);
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      if (evaluation instanceof Evaluation.Failed) {
        log.keySampler.observeRun(view.getUsedKeys(), List.of());
      }
      return evaluation;
    }
    List<ObjectName> fullChannels = view.listFullChannels(completed);
    if (!fullChannels.isEmpty()) {
      return new Evaluation.NeedsKeys(List.of(), fullChannels);
    }
    log.keySampler.observeRun(view.getUsedKeys(), completed.puts());
    Result.Failed violation = Outcomes.findViolation(completed, call, view);
    if (violation == null) {
      violation = ShortageChecks.findViolation(log, completed, view);
    }
    if (violation != null) {
      return new Evaluation.Failed(violation);
    }
    discoveries.recordCompletion(
        call.bundleId(), view.getUsedKeys(), completed.puts(), log.context.nanoTime());
    return evaluation;
  }

  /**
   * Completes request {@code sequence} in one step if all it uses is on this shard and free.
   *
   * @return null if it did, and otherwise what the call needs beyond {@code footprint}
   */
  @Nullable Footprint tryRunLocally(
      long sessionId,
      long sequence,
      Operation.Transact operation,
      Footprint footprint,
      long timeoutMillis) {
    if (!isLocalAndFree(footprint)) {
      return Footprint.EMPTY;
    }
    Call call = operation.call();
    TransactionView view =
        new TransactionView(
            state, scheduler, operation.listAllDeliveries(), footprint.deliveries(), null);
    view.setTimeoutMillis(timeoutMillis);
    view.setUnadmittedPuts(operation.unadmittedPuts());
    Evaluation evaluation = evaluateCall(call, view);
    if (evaluation instanceof Evaluation.Expired) {
      log.appendCommand(new Command.Reject(sessionId, sequence, new Result.NotApplied()));
      return null;
    } else if (view.needsMissingDelivery(evaluation)) {
      return new Footprint(List.of(), operation.furtherDeliveries(), List.of());
    } else if (evaluation instanceof Evaluation.Failed failed) {
      log.appendCommand(new Command.Reject(sessionId, sequence, failed.failure()));
      return null;
    } else if (evaluation instanceof Evaluation.NeedsKeys needs) {
      Footprint addition = footprint.findAddition(needs.keys(), needs.putChannels());
      recordDiscovery(call, footprint, view, addition);
      return addition;
    }
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      return Footprint.EMPTY;
    }
    Outcome outcome = Outcomes.createOutcome(completed, view);
    if (completed.puts().isEmpty()) {
      log.appendCommand(Outcomes.createCommit(sessionId, sequence, outcome));
      return null;
    }
    RequestId request = new RequestId(state.shard, sessionId, sequence);
    executeTransaction(
        new Command.Execute(log.takeAttemptId(), findPosition(0), request, List.of(), outcome),
        completed,
        view);
    return null;
  }

  private boolean isLocalAndFree(Footprint footprint) {
    List<ObjectName> keys = footprint.keys();
    for (int index = 0; index < keys.size(); index++) {
      if (!state.isLocal(keys.get(index)) || !scheduler.isAvailable(keys.get(index), null)) {
        return false;
      }
    }
    for (int index = 0; index < footprint.deliveries().size(); index++) {
      DeliveryId delivery = footprint.deliveries().get(index);
      if (!state.isLocal(delivery.channel()) || !scheduler.isAvailable(delivery, null)) {
        return false;
      }
    }
    return footprint.putChannels().isEmpty()
        || footprint.putChannels().stream()
            .allMatch(
                channel ->
                    state.isLocal(channel) && scheduler.isAvailable(new PutKey(channel), null));
  }

  /**
   * Returns the position of the transaction that executes next, given the bound of other shards.
   */
  long findPosition(long lowestPosition) {
    return RankClock.roundUp(
        Math.max(lowestPosition, state.claims.getHighestPosition() + 1), state.shard);
  }

  /** Appends {@code execute}, which describes {@code completed}, a run on {@code view}. */
  void executeTransaction(
      Command.Execute execute, Evaluation.Completed completed, TransactionView view) {
    log.appendCommand(execute);
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      if (!state.isLocal(write.name())) {
        remoteObjects.recordWrite(
            requireNonNull(view.findRemoteEntry(write.name())), write.object());
      }
    }
    if (!completed.puts().isEmpty()) {
      withheldResults.trackAttempt(execute.attemptId());
    }
  }
}
