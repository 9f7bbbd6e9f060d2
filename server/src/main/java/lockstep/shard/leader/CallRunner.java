package lockstep.shard.leader;

import lockstep.protocol.Call;
import lockstep.shard.state.Command;
import lockstep.protocol.DeliveryId;
import lockstep.shard.ordering.DiscoveryCache;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.LastPositions;
import java.util.List;
import org.jspecify.annotations.Nullable;
import lockstep.protocol.ObjectName;
import lockstep.shard.transaction.Outcome;
import lockstep.shard.ordering.PositionClock;
import lockstep.shard.link.RequestId;
import lockstep.protocol.Result;
import lockstep.shard.state.ShardState;
import static java.util.Objects.requireNonNull;

/** Runs calls, and commits their outcomes. */
final class CallRunner {
  private final LeaderLog log;
  private final ShardState state;
  private final Evaluator evaluator;
  private final KeyScheduler scheduler;
  private final RemoteObjects remoteObjects;
  private final PutSequencer putSequencer;
  private final WithheldResults withheldResults;
  private final DiscoveryCache discoveries = new DiscoveryCache();

  CallRunner(
      LeaderLog log,
      Evaluator evaluator,
      KeyScheduler scheduler,
      RemoteObjects remoteObjects,
      PutSequencer putSequencer,
      WithheldResults withheldResults) {
    this.log = log;
    this.evaluator = evaluator;
    this.scheduler = scheduler;
    this.remoteObjects = remoteObjects;
    this.putSequencer = putSequencer;
    this.withheldResults = withheldResults;
    state = log.state;
  }

  Footprint addPredictions(Call call, Footprint footprint) {
    return discoveries.addPredictions(call.bundleId(), footprint, log.context.nanoTime());
  }

  void recordDiscovery(Call call, Footprint addition) {
    discoveries.recordDiscovery(call.bundleId(), addition, log.context.nanoTime());
  }

  Evaluation evaluateCall(Call call, TransactionView view) {
    Evaluation evaluation = evaluator.evaluate(call, view);
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      return evaluation;
    }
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
  @Nullable Footprint tryRunLocally(long sessionId, long sequence, Call call, Footprint footprint) {
    if (!isLocalAndFree(footprint)) {
      return Footprint.EMPTY;
    }
    TransactionView view = new TransactionView(state, scheduler, footprint.deliveries(), null);
    Evaluation evaluation = evaluateCall(call, view);
    if (evaluation instanceof Evaluation.Failed failed) {
      log.appendCommand(new Command.Reject(sessionId, sequence, failed.failure()));
      return null;
    } else if (evaluation instanceof Evaluation.NeedsKeys needs) {
      Footprint addition = footprint.findAddition(needs.keys(), needs.putChannels());
      recordDiscovery(call, addition);
      return addition;
    }
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      return Footprint.EMPTY;
    }
    Outcome outcome = Outcomes.createOutcome(completed, view);
    List<ObjectName> keys = view.getUsedKeys();
    if (keys.size() <= 1 && completed.puts().isEmpty()) {
      log.appendCommand(Outcomes.createCommit(sessionId, sequence, outcome));
      return null;
    }
    List<ObjectName> channels = outcome.effects().listPutChannels();
    long position = findLocalPosition(keys, channels);
    if (scheduler.hasWaiterBelow(keys, position)) {
      return footprint.findAddition(keys, channels);
    }
    RequestId request = new RequestId(state.shard, sessionId, sequence);
    executeTransaction(
        new Command.Execute(log.takeAttemptId(), position, request, List.of(), outcome),
        completed,
        view);
    return null;
  }

  private boolean isLocalAndFree(Footprint footprint) {
    List<ObjectName> keys = footprint.keys();
    for (int index = 0; index < keys.size(); index++) {
      if (!state.isLocal(keys.get(index)) || !scheduler.isFree(keys.get(index))) {
        return false;
      }
    }
    for (int index = 0; index < footprint.deliveries().size(); index++) {
      DeliveryId delivery = footprint.deliveries().get(index);
      if (!state.isLocal(delivery.channel()) || !scheduler.isFree(delivery)) {
        return false;
      }
    }
    List<ObjectName> channels = footprint.putChannels();
    return (keys.size() <= 1 && channels.isEmpty())
        || (channels.stream().allMatch(state::isLocal)
            && !scheduler.hasWaiterBelow(keys, findLocalPosition(keys, channels)));
  }

  /** The lowest position is the one least likely to be behind an attempt that waits for votes. */
  private long findLocalPosition(List<ObjectName> keys, List<ObjectName> channels) {
    LastPositions positions = scheduler.lastPositions;
    return PositionClock.findLowestPosition(state.shard,
        positions.findHighestPosition(keys, positions.findHighestPosition(channels, 0)));
  }

  /** Appends {@code execute}, which describes {@code completed}, a run on {@code view}. */
  void executeTransaction(
      Command.Execute execute, Evaluation.Completed completed, TransactionView view) {
    log.appendCommand(execute);
    List<ObjectName> keys = view.getUsedKeys();
    for (int index = 0; index < keys.size(); index++) {
      if (state.isLocal(keys.get(index))) {
        scheduler.lastPositions.recordPosition(keys.get(index), execute.position());
      }
    }
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      if (!state.isLocal(write.name())) {
        remoteObjects.recordWrite(requireNonNull(view.findRemoteEntry(write.name())), write.object());
      }
    }
    if (!completed.puts().isEmpty()) {
      putSequencer.recordPuts(execute.outcome().effects(), execute.position());
      withheldResults.trackAttempt(execute.attemptId());
    }
  }
}
