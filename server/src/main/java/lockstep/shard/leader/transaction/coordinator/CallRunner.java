package lockstep.shard.leader.transaction.coordinator;

import java.util.List;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.StoredObject;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.inspection.KeySampler;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.leader.ordering.CoordinatorSelector;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.PutKey;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.ClaimTable;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/** Runs calls, and commits their outcomes. */
public final class CallRunner {
  /**
   * What a run without an attempt has learned about a call that it could not complete.
   *
   * @param addition what the call needs beyond its footprint
   */
  public record Discovery(Footprint addition, @Nullable RecordedValues recordedValues) {
    /** That of a call which has not run. */
    public static final Discovery NONE = new Discovery(Footprint.EMPTY, null);
  }

  private final Term term;
  private final ObjectTable objectTable;
  private final ChannelTable channelTable;
  private final ClaimTable claimTable;
  private final Evaluator evaluator;
  private final KeySampler keySampler;
  private final CoordinatorSelector selector;
  private final KeyScheduler scheduler;
  private final RemoteObjects remoteObjects;
  private final WithheldResults withheldResults;
  private final KeyMover mover;
  private final WireWriter effectBuffer = new WireWriter();

  public CallRunner(
      Term term,
      ObjectTable objectTable,
      ChannelTable channelTable,
      ClaimTable claimTable,
      Evaluator evaluator,
      KeySampler keySampler,
      CoordinatorSelector selector,
      KeyScheduler scheduler,
      RemoteObjects remoteObjects,
      WithheldResults withheldResults,
      KeyMover mover) {
    this.term = term;
    this.objectTable = objectTable;
    this.channelTable = channelTable;
    this.claimTable = claimTable;
    this.evaluator = evaluator;
    this.keySampler = keySampler;
    this.selector = selector;
    this.scheduler = scheduler;
    this.remoteObjects = remoteObjects;
    this.withheldResults = withheldResults;
    this.mover = mover;
  }

  TransactionView createView(Attempt attempt) {
    return new TransactionView(
        term,
        objectTable,
        channelTable,
        scheduler,
        attempt.job.principal(),
        attempt.getCallDeliveries(),
        attempt.footprint.deliveries(),
        attempt);
  }

  Evaluation evaluateCall(Call call, TransactionView view) {
    Evaluation evaluation = view.checkAccess(evaluator.evaluate(call, view));
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      if (evaluation instanceof Evaluation.Failed) {
        keySampler.observeRun(view.getUsedKeys(), List.of());
      }
      return evaluation;
    }
    List<ObjectName> fullChannels = view.listFullChannels(completed);
    if (!fullChannels.isEmpty()) {
      return new Evaluation.NeedsKeys(List.of(), fullChannels);
    }
    keySampler.observeRun(view.getUsedKeys(), completed.puts());
    Result.Failed violation = Outcomes.findViolation(completed, call, view);
    if (violation == null) {
      violation = GrowthCheck.findViolation(term, completed, view);
    }
    if (violation != null) {
      return new Evaluation.Failed(violation);
    }

    return evaluation;
  }

  /**
   * Returns whether {@code completed} must wait until keys that it enlarges have left their pools.
   */
  boolean tryRecallKeys(Evaluation.Completed completed, TransactionView view) {
    boolean mustWait = false;
    for (int index = 0; index < completed.writes().size(); index++) {
      ObjectName key = completed.writes().get(index).name();
      StoredObject object = completed.writes().get(index).object();
      mustWait |=
          object != null
              && !KeyMover.isSmall(object)
              && mover.tryRecallKey(key, view.getOwner(key), view.getObject(key), object);
    }
    return mustWait;
  }

  /**
   * Completes request {@code sequence} in one step if all it uses is on this shard and free.
   *
   * @param run the open run of the preceding requests, which this one joins or ends
   * @return null if it did
   */
  public @Nullable Discovery tryRunLocally(
      long sessionId,
      String principal,
      long sequence,
      Operation.Transact operation,
      Footprint footprint,
      long timeoutMillis,
      @Nullable SwapRun run) {
    if (!isLocalAndFree(footprint)) {
      endRun(run);
      return Discovery.NONE;
    }
    Call call = operation.call();
    TransactionView view =
        createView(
            sessionId, principal, sequence, operation, footprint.deliveries(), timeoutMillis);
    view.setPrecedingRun(run);
    Evaluation evaluation = evaluateCall(call, view);
    if (evaluation instanceof Evaluation.Completed completed
        && !view.needsMissingDelivery(evaluation)
        && !tryRecallKeys(completed, view)) {
      commitLocally(sessionId, sequence, completed, view, run);
      return null;
    }
    endRun(run);
    if (evaluation instanceof Evaluation.Expired) {
      term.rejectRequest(sessionId, sequence, new Result.NotApplied());
      return null;
    } else if (view.needsMissingDelivery(evaluation)) {
      return new Discovery(
          new Footprint(List.of(), operation.furtherDeliveries(), List.of()), view.recordedValues);
    } else if (evaluation instanceof Evaluation.Failed failed) {
      term.rejectRequest(sessionId, sequence, failed.failure().attachValues(view.recordedValues));
      return null;
    }
    return createDiscovery(evaluation, footprint, view);
  }

  /**
   * Runs a call that {@link #tryRunLocally} could not run, with guesses in place of what this shard
   * lacks. Only the names that it misses count, whatever its outcome.
   */
  public Discovery runSpeculatively(
      long sessionId,
      String principal,
      long sequence,
      Operation.Transact operation,
      Footprint footprint,
      long timeoutMillis) {
    TransactionView view =
        createView(sessionId, principal, sequence, operation, List.of(), timeoutMillis);
    return createDiscovery(
        view.checkAccess(evaluator.evaluate(operation.call(), view)), footprint, view);
  }

  private TransactionView createView(
      long sessionId,
      String principal,
      long sequence,
      Operation.Transact operation,
      List<DeliveryId> acquiredDeliveries,
      long timeoutMillis) {
    TransactionView view =
        new TransactionView(
            term,
            objectTable,
            channelTable,
            scheduler,
            principal,
            operation.listAllDeliveries(),
            acquiredDeliveries,
            null);
    view.setTimeoutMillis(timeoutMillis);
    view.setRequest(sessionId, sequence, operation);
    return view;
  }

  private static Discovery createDiscovery(
      Evaluation evaluation, Footprint footprint, TransactionView view) {
    return new Discovery(
        evaluation instanceof Evaluation.NeedsKeys needs
            ? footprint.findAddition(needs.keys(), needs.putChannels())
            : Footprint.EMPTY,
        view.recordedValues);
  }

  private void commitLocally(
      long sessionId,
      long sequence,
      Evaluation.Completed completed,
      TransactionView view,
      @Nullable SwapRun run) {
    selector.countLocalRun(view.getUsedKeys(), completed.puts());
    RunEffects effects = new RunEffects(completed, view, term.shard);
    if (!completed.puts().isEmpty()) {
      endRun(run);
      RequestId request = new RequestId(term.shard, sessionId, sequence);
      executeTransaction(term.takeAttemptId(), 0, request, effects, completed, view);
      return;
    }
    Command command = effects.createCommit(sessionId, sequence);
    if (run == null || !run.tryAddCommand(command, completed)) {
      endRun(run);
      term.appendCommand(command);
    }
  }

  private static void endRun(@Nullable SwapRun run) {
    if (run != null) {
      run.appendCommand();
    }
  }

  private boolean isLocalAndFree(Footprint footprint) {
    List<ObjectName> keys = footprint.keys();
    for (int index = 0; index < keys.size(); index++) {
      if (!term.ownsKey(keys.get(index)) || !scheduler.isAvailable(keys.get(index), null)) {
        return false;
      }
    }
    for (int index = 0; index < footprint.deliveries().size(); index++) {
      DeliveryId delivery = footprint.deliveries().get(index);
      if (!term.isLocal(delivery.channel()) || !scheduler.isAvailable(delivery, null)) {
        return false;
      }
    }
    return footprint.putChannels().isEmpty()
        || footprint.putChannels().stream()
            .allMatch(
                channel ->
                    term.isLocal(channel) && scheduler.isAvailable(new PutKey(channel), null));
  }

  /**
   * Commits {@code effects} of {@code completed}, a run on {@code view}, at the next position from
   * {@code lowestPosition} on.
   */
  void executeTransaction(
      long attemptId,
      long lowestPosition,
      RequestId request,
      RunEffects effects,
      Evaluation.Completed completed,
      TransactionView view) {
    long position =
        RankClock.roundUp(
            Math.max(lowestPosition, claimTable.getHighestPosition() + 1), term.shard);
    term.appendCommand(effects.createExecute(attemptId, position, request, effectBuffer));
    for (int index = 0; index < completed.writes().size(); index++) {
      Evaluation.Write write = completed.writes().get(index);
      RemoteObjects.Entry entry = view.getRead(write.name()).entry;
      if (entry != null) {
        remoteObjects.recordWrite(entry, write.object());
      }
    }
    if (!completed.puts().isEmpty()) {
      withheldResults.trackAttempt(attemptId);
    }
  }
}
