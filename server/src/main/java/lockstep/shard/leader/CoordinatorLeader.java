package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import lockstep.evaluation.Evaluation;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage.KeyLoad;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.Outcome;
import org.jspecify.annotations.Nullable;

/** Drives the transactions that this shard coordinates, and runs their calls. */
final class CoordinatorLeader {

  private final LeaderLog log;
  private final ShardState state;
  private final Evaluator evaluator;
  private final BundleManager bundles;

  private final WithheldResults withheldResults;
  private final KeyScheduler scheduler;
  private final KeyLoadTracker loads;
  private final RemoteWrites remoteWrites;
  private final RunningAttempts attempts;
  private final ParkedTransactions parked;
  private final Consumer<RunningTransaction> onStopped = this::forgetTransaction;

  private long lastTransactionId;

  CoordinatorLeader(
      LeaderLog log,
      Evaluator evaluator,
      BundleManager bundles,
      LinkTransport transport,
      ProbeResponder probeResponder,
      WithheldResults withheldResults,
      KeyScheduler scheduler,
      KeyLoadTracker loads) {
    this.log = log;
    this.evaluator = evaluator;
    this.bundles = bundles;

    this.withheldResults = withheldResults;
    this.scheduler = scheduler;
    this.loads = loads;
    state = log.state;
    remoteWrites = new RemoteWrites(state);
    attempts =
        new RunningAttempts(
            log, transport, remoteWrites, stalled -> parkTransaction(stalled, null));
    parked = new ParkedTransactions(log, probeResponder, attempts::canBegin);
  }

  /** Cancels the attempts of earlier terms, whose calls were not logged. */
  void cancelInheritedAttempts() {
    for (long attemptId : state.coordinator.copyAttemptIds()) {
      log.appendCommand(new Command.Cancel(attemptId));
    }
  }

  /** Admits or resumes request {@code sequence}, whose bundle is installed. */
  void startTransaction(LeaderSession session, long sequence, Operation.Transact operation) {
    Evaluation evaluation = null;
    if (isLocalAndFree(operation)) {
      TransactionView view =
          new TransactionView(state, scheduler, operation.deliveries(), null, List.of(), Map.of());
      evaluation = evaluateCall(operation.call(), view);
      if (evaluation instanceof Evaluation.Completed completed) {
        log.appendCommand(
            Outcomes.createCommit(
                session.getId(), sequence, Outcomes.createOutcome(completed, view)));
        return;
      } else if (evaluation instanceof Evaluation.Failed failed) {
        log.appendCommand(new Command.Reject(session.getId(), sequence, failed.failure()));
        return;
      }
    }
    RunningTransaction transaction =
        new RunningTransaction(++lastTransactionId, session, sequence, operation, state, onStopped);
    transaction.hasRun = evaluation != null;
    if (evaluation instanceof Evaluation.NeedsKeys needs) {
      transaction.growFootprint(needs);
    }
    session.addRunningRequest(sequence, transaction);
    beginAttempt(transaction);
  }

  private boolean isLocalAndFree(Operation.Transact operation) {
    for (int index = 0; index < operation.keys().size(); index++) {
      ObjectName key = operation.keys().get(index);
      if (!state.isLocal(key) || !scheduler.isAvailable(key, null)) {
        return false;
      }
    }
    for (int index = 0; index < operation.deliveries().size(); index++) {
      DeliveryId delivery = operation.deliveries().get(index);
      if (!state.isLocal(delivery.channel()) || !scheduler.isAvailable(delivery, null)) {
        return false;
      }
    }
    return operation.putChannels().isEmpty()
        || operation.putChannels().stream().allMatch(state::isLocal);
  }

  private Evaluation evaluateCall(Call call, TransactionView view) {
    Evaluation evaluation = evaluator.evaluate(call, view);
    if (!(evaluation instanceof Evaluation.Completed completed)) {
      return evaluation;
    }
    Result.Failed violation = Outcomes.findViolation(completed, call, view);
    if (violation == null) {
      violation = ShortageChecks.findViolation(log, completed, view);
    }
    return violation == null ? evaluation : new Evaluation.Failed(violation);
  }

  private void beginAttempt(RunningTransaction transaction) {
    LeaderSession session = transaction.session;
    if (!attempts.canBegin(transaction)) {
      if (transaction.sequence == session.session.getNextSequence()) {
        log.appendCommand(new Command.Defer(session.getId(), transaction.sequence));
      }
      parked.parkTransaction(transaction, null);
      return;
    }
    log.appendCommand(
        new Command.Begin(
            session.getId(),
            transaction.sequence,
            scheduler.takeTimestamp(),
            transaction.getFootprint(),
            transaction.canOverflow));
    Claim claim = state.coordinator.getLastClaim();
    attempts.addAttempt(transaction, claim);
    transaction.clearBusyKeys();
    loads.countCoordination(claim.getFootprint().keys());
    transaction.addBusyKeys(loads.findBusyKeys(claim.getFootprint().keys()));

    if (!transaction.parts.isEmpty()) {
      if (transaction.hasRun) {
        scheduler.waitLocally(claim, false);
      }
    } else if (claim.getLockKeys().length == 0) {
      scheduleAttempt(transaction);
    } else {
      // Enqueued at once, so that the session's next request cannot overtake it.
      scheduler.waitLocally(claim, true);
    }
  }

  void handleReport(int source, LinkMessage.Report report) {
    RunningTransaction transaction = attempts.findTransaction(report.attemptId());
    RunningTransaction.Part part = transaction == null ? null : transaction.parts.get(source);
    if (transaction == null
        || part == null
        || report.receivedCount() < part.commandCount
        || log.context.getCommitIndex() < part.entryIndex) {
      return;
    }
    if (report instanceof LinkMessage.Recall) {
      part.isRecalled = true;
      advanceAttempt(transaction);
    } else if (part.values != null) {
      return;
    } else if (report instanceof LinkMessage.Status status) {
      scheduler.raiseClock(status.clock());
      part.hasReported = true;
      transaction.addBusyKeys(status.busyKeys());
      part.values = status.values();
      part.valuesReceivedCount = status.receivedCount();
      part.isBlocked = status.values() == null;
      advanceAttempt(transaction);
    } else if (report instanceof LinkMessage.Oversized) {
      rejectTransaction(transaction, Outcomes.createReadLimitFailure());
    } else {
      parkTransaction(transaction, null);
    }
  }

  void handleProbeReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = parked.handleReply(source, reply);
    if (transaction != null) {
      beginAttempt(transaction);
    }
  }

  void handleRunnable(Claim claim) {
    advanceAttempt(requireNonNull(attempts.findTransaction(claim.getAttemptId())));
  }

  private void scheduleAttempt(RunningTransaction transaction) {
    if (!transaction.isScheduled) {
      transaction.isScheduled = true;
      log.scheduleTask(
          () -> {
            transaction.isScheduled = false;
            advanceAttempt(transaction);
          });
    }
  }

  /** Takes the next step of the current attempt, if there is one and it can. */
  private void advanceAttempt(RunningTransaction transaction) {
    Claim claim = transaction.claim;
    if (claim == null || transaction.isAwaitingBundle) {
      return;
    }
    List<LinkMessage.ReleasedValues> remoteValues = transaction.findRemoteValues();
    if (remoteValues != null && scheduler.canRun(claim)) {
      runCall(transaction, claim, remoteValues);
      return;
    }
    if ((remoteValues != null || transaction.isBlockedRemotely()) && isMisrouted(transaction)) {
      transaction.addBusyKeys(loads.findBusyKeys(claim.getFootprint().keys()));
      rejectTransaction(transaction, new Result.Redirected());
      return;
    }
    // An attempt that waits only for reports in transit keeps its recalled keys.
    boolean hasYielded =
        (remoteValues != null || transaction.isBlockedRemotely())
            && attempts.yieldKeys(transaction, claim);
    boolean isReady = remoteValues != null && !hasYielded;
    if (isReady || transaction.hasRun) {
      scheduler.waitLocally(claim, isReady);
    } else {
      scheduler.removeWaiter(claim);
    }
  }

  /** Returns whether the attempt would make a contended key take turns between coordinators. */
  private boolean isMisrouted(RunningTransaction transaction) {
    return transaction.operation.canRedirect()
        && !transaction.hasRun
        && state.shard != KeyLoad.COMMON_COORDINATOR
        && transaction.hasAllLoads()
        && transaction.getBusyKeys().stream()
            .anyMatch(key -> key.isContended() && !state.isLocal(key.name()));
  }

  private void runCall(
      RunningTransaction transaction, Claim claim, List<LinkMessage.ReleasedValues> remoteValues) {
    long remoteBytes = 0;
    for (LinkMessage.ReleasedValues values : remoteValues) {
      remoteBytes += values.countBytes();
    }
    if (remoteBytes > Limits.MAX_TRANSACTION_BYTES) {
      rejectTransaction(transaction, Outcomes.createReadLimitFailure());
      return;
    }
    TransactionView view =
        new TransactionView(
            state,
            scheduler,
            transaction.operation.deliveries(),
            claim,
            remoteValues,
            attempts.collectRemoteObjects(transaction));
    transaction.hasRun = true;
    Evaluation evaluation = evaluateCall(transaction.operation.call(), view);
    if (evaluation instanceof Evaluation.Completed completed) {
      Outcome outcome = Outcomes.createOutcome(completed, view);
      if (outcome.validatorBundle() != null) {
        bundles.installBundle(outcome.validatorBundle(), requireNonNull(transaction.bundle));
      }
      if (!remoteValues.isEmpty()) {
        scheduler.closeTimestamp(claim.getTimestamp());
      }
      attempts.forgetAttempt(transaction);
      log.appendCommand(new Command.Execute(claim.getAttemptId(), outcome));
      remoteWrites.recordWrites(completed.writes());
      withheldResults.trackAttempt(claim.getAttemptId());
    } else if (evaluation instanceof Evaluation.Failed failed) {
      rejectTransaction(transaction, failed.failure());
    } else if (evaluation instanceof Evaluation.NeedsKeys needs) {
      extendAttempt(transaction, claim, needs);
    } else {
      awaitBundle(transaction, ((Evaluation.NeedsBundle) evaluation).id(), view);
    }
  }

  private void extendAttempt(
      RunningTransaction transaction, Claim claim, Evaluation.NeedsKeys needs) {
    for (ObjectName channel : needs.putChannels()) {
      // The attempt asked for this channel and got no reservation, so the channel is full.
      if (transaction.getFootprint().putChannels().contains(channel)) {
        transaction.growFootprint(needs);
        parkTransaction(transaction, channel);
        return;
      }
    }
    Footprint addition = transaction.growFootprint(needs);
    Int2ObjectMap<Footprint> additionsByShard = addition.splitByShard(state.shardCount);
    if (addition.isEmpty()) {
      rejectTransaction(transaction, Outcomes.createKeyLimitFailure());
    } else if (!attempts.canBegin(transaction)) {
      parkTransaction(transaction, null);
    } else {
      log.appendCommand(new Command.Extend(claim.getAttemptId(), addition));
      remoteWrites.addKeys(addition.keys(), transaction.remoteKeys);
      scheduler.waitLocally(claim, false);
      attempts.awaitReports(transaction, additionsByShard.keySet());
      scheduleAttempt(transaction);
    }
  }

  private void awaitBundle(RunningTransaction transaction, BundleId id, TransactionView view) {
    if (id.equals(transaction.operation.call().bundleId())) {
      bundles.installBundle(id, requireNonNull(transaction.bundle));
    }
    Runnable resume =
        () -> {
          transaction.isAwaitingBundle = false;
          scheduleAttempt(transaction);
        };
    Integer source = view.findBundleSource(id);
    transaction.isAwaitingBundle = true;
    scheduler.waitLocally(requireNonNull(transaction.claim), false);
    if (bundles.markUsed(id)) {
      bundles.loadBundle(id, resume);
    } else if (source == null) {
      rejectTransaction(
          transaction,
          new Result.Failed(
              FailureKind.FUNCTION_REJECTED,
              "the call needs bundle " + id + ", which none of its objects has"));
    } else if (log.context.isShardReachable(source)) {
      bundles.fetchBundle(id, source, resume);
    } else {
      parkTransaction(transaction, null);
    }
  }

  private void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    cancelAttempt(transaction);
    parked.parkTransaction(transaction, fullChannel);
  }

  private void cancelAttempt(RunningTransaction transaction) {
    long attemptId = requireNonNull(transaction.claim).getAttemptId();
    attempts.forgetAttempt(transaction);
    log.appendCommand(new Command.Cancel(attemptId));
  }

  private void rejectTransaction(RunningTransaction transaction, Result result) {
    log.appendCommand(
        new Command.Reject(transaction.session.getId(), transaction.sequence, result));
  }

  private void forgetTransaction(RunningTransaction transaction) {
    attempts.forgetAttempt(transaction);
    parked.removeTransaction(transaction);
  }

  /** Cancels the attempts in which {@code shard} participates. They begin again after a probe. */
  void parkAttempts(int shard) {
    for (RunningTransaction transaction : attempts.copyTransactions()) {
      if (transaction.parts.containsKey(shard)) {
        parkTransaction(transaction, null);
      }
    }
  }

  void handleReset(int shard) {
    parked.expediteProbes();
    attempts.handleReset(shard);
  }

  void handleTick() {
    attempts.handleTick();
    parked.handleTick();
  }
}
