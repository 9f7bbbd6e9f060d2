package lockstep.shard;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntIterator;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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
import lockstep.shard.link.Footprint;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.Outcome;
import org.jspecify.annotations.Nullable;

/** Drives the transactions that this shard coordinates, and runs their calls. */
final class CoordinatorLeader {
  /** Attempts with one participant at which further transactions for it are parked. */
  static final int MAX_ATTEMPTS_PER_LINK = 16_384;

  /** New attempts of one transaction because it discovered a busy key. */
  static final int MAX_RESTARTS = 256;

  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final LeaderLog log;
  private final ShardState state;
  private final Evaluator evaluator;
  private final BundleManager bundles;
  private final LinkTransport transport;
  private final WithheldResults withheldResults;
  private final ParkedTransactions parked;
  private final Consumer<RunningTransaction> onStopped = this::forgetTransaction;

  /** By attempt id, ordered by the time of the last check. */
  private final Long2ObjectLinkedOpenHashMap<RunningTransaction> attempts =
      new Long2ObjectLinkedOpenHashMap<>();

  private final int[] attemptCountsByShard;
  private long lastTransactionId;

  CoordinatorLeader(
      LeaderLog log,
      Evaluator evaluator,
      BundleManager bundles,
      LinkTransport transport,
      ProbeResponder probeResponder,
      WithheldResults withheldResults) {
    this.log = log;
    this.evaluator = evaluator;
    this.bundles = bundles;
    this.transport = transport;
    this.withheldResults = withheldResults;
    state = log.state;
    attemptCountsByShard = new int[state.shardCount];
    parked = new ParkedTransactions(log, probeResponder, this::canBegin);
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
      TransactionView view = new TransactionView(state, operation.deliveries(), null, List.of());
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
    if (evaluation instanceof Evaluation.NeedsKeys needs) {
      transaction.growFootprint(needs);
    }
    session.addRunningRequest(sequence, transaction);
    beginAttempt(transaction);
  }

  private boolean isLocalAndFree(Operation.Transact operation) {
    for (int index = 0; index < operation.keys().size(); index++) {
      ObjectName key = operation.keys().get(index);
      if (!state.isLocal(key) || state.claims.findHead(key) != null) {
        return false;
      }
    }
    for (int index = 0; index < operation.deliveries().size(); index++) {
      DeliveryId delivery = operation.deliveries().get(index);
      if (!state.isLocal(delivery.channel()) || state.claims.findHead(delivery) != null) {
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

  private boolean canBegin(RunningTransaction transaction) {
    for (IntIterator shards = transaction.getFootprintsByShard().keySet().iterator();
        shards.hasNext(); ) {
      int shard = shards.nextInt();
      if (shard != state.shard
          && (!log.context.isShardReachable(shard)
              || attemptCountsByShard[shard] >= MAX_ATTEMPTS_PER_LINK
              || transport.isCongested(shard))) {
        return false;
      }
    }
    return !needsStuckKey(transaction);
  }

  /**
   * A transaction on one key stays in that key's queue, which keeps a session's writes in order.
   */
  private boolean needsStuckKey(RunningTransaction transaction) {
    Footprint local = transaction.getFootprintsByShard().get(state.shard);
    return local != null
        && !transaction.hasSingleKey()
        && ParticipantLeader.hasStuckKey(log, local);
  }

  private void beginAttempt(RunningTransaction transaction) {
    LeaderSession session = transaction.session;
    if (!canBegin(transaction)) {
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
            transaction.getFootprint(),
            transaction.canOverflow));
    Claim claim = state.coordinator.getLastClaim();
    transaction.claim = claim;
    transaction.isFastPathPossible = !claim.isBlocked();
    transaction.lastCheckNanos = log.context.nanoTime();
    transaction.clearBusyKeys();
    transaction.addBusyKeys(claim.findBusyKeys());
    attempts.put(claim.getAttemptId(), transaction);
    awaitReports(transaction, transaction.getFootprintsByShard().keySet());
    if (transaction.parts.isEmpty()) {
      scheduleAttempt(transaction);
    }
  }

  /** Discards what {@code shards} reported before the command that each was just sent. */
  private void awaitReports(RunningTransaction transaction, IntSet shards) {
    for (IntIterator iterator = shards.iterator(); iterator.hasNext(); ) {
      int shard = iterator.nextInt();
      if (shard == state.shard) {
        continue;
      }
      RunningTransaction.Part part = transaction.parts.get(shard);
      if (part == null) {
        part = new RunningTransaction.Part();
        transaction.parts.put(shard, part);
        attemptCountsByShard[shard]++;
      }
      part.commandCount = state.links.getLink(shard).getSentCount();
      part.values = null;
    }
  }

  void handleReport(int source, LinkMessage.Report report) {
    RunningTransaction transaction = attempts.get(report.attemptId());
    RunningTransaction.Part part = transaction == null ? null : transaction.parts.get(source);
    if (transaction == null
        || part == null
        || report.receivedCount() < part.commandCount
        || part.values != null) {
      return;
    }
    if (report instanceof LinkMessage.Status status) {
      if (part.timestamp == 0) {
        transaction.addBusyKeys(status.busyKeys());
      }
      part.timestamp = status.timestamp();
      part.values = status.values();
      advanceAttempt(transaction);
    } else if (report instanceof LinkMessage.Oversized) {
      rejectTransaction(transaction, createReadLimitFailure());
    } else if (transaction.isExtended) {
      restartTransaction(transaction);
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

  void handleUnblocked(Claim claim) {
    RunningTransaction transaction = attempts.get(claim.getAttemptId());
    if (transaction != null) {
      scheduleAttempt(transaction);
    }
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
    if (!transaction.isOrdered) {
      long timestamp = transaction.findFinalTimestamp();
      if (timestamp == 0) {
        return;
      }
      transaction.isOrdered = true;
      if (!transaction.parts.isEmpty()
          && (!transaction.isFastPathPossible || remoteValues == null)) {
        log.appendCommand(new Command.Sequence(claim.getAttemptId(), timestamp));
        awaitReports(transaction, transaction.parts.keySet());
        return;
      }
    }
    if (remoteValues != null && !claim.isBlocked()) {
      runCall(transaction, claim, remoteValues);
    }
  }

  private void runCall(
      RunningTransaction transaction, Claim claim, List<LinkMessage.ReleasedValues> remoteValues) {
    long remoteBytes = 0;
    for (LinkMessage.ReleasedValues values : remoteValues) {
      remoteBytes += values.countBytes();
    }
    if (remoteBytes > Limits.MAX_TRANSACTION_BYTES) {
      rejectTransaction(transaction, createReadLimitFailure());
      return;
    }
    TransactionView view =
        new TransactionView(state, transaction.operation.deliveries(), claim, remoteValues);
    Evaluation evaluation = evaluateCall(transaction.operation.call(), view);
    if (evaluation instanceof Evaluation.Completed completed) {
      Outcome outcome = Outcomes.createOutcome(completed, view);
      if (outcome.validatorBundle() != null) {
        bundles.installBundle(outcome.validatorBundle(), requireNonNull(transaction.bundle));
      }
      forgetAttempt(transaction);
      log.appendCommand(new Command.Execute(claim.getAttemptId(), outcome));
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
      rejectTransaction(
          transaction,
          new Result.Failed(
              FailureKind.LIMIT_EXCEEDED,
              "the transaction uses more than "
                  + Limits.MAX_TRANSACTION_KEYS
                  + " keys or "
                  + Limits.MAX_TRANSACTION_PUTS
                  + " channels; split it into smaller parts"));
    } else if (!canBegin(transaction)) {
      parkTransaction(transaction, null);
    } else if (!state.claims.areKeysFree(
        additionsByShard.getOrDefault(state.shard, Footprint.EMPTY))) {
      restartTransaction(transaction);
    } else {
      log.appendCommand(new Command.Extend(claim.getAttemptId(), addition));
      transaction.isExtended = true;
      awaitReports(transaction, additionsByShard.keySet());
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

  private void restartTransaction(RunningTransaction transaction) {
    if (++transaction.restartCount > MAX_RESTARTS) {
      rejectTransaction(
          transaction,
          new Result.Failed(
              FailureKind.LIMIT_EXCEEDED,
              "the transaction discovered a busy key more than "
                  + MAX_RESTARTS
                  + " times; let its body capture the refs that it uses"));
      return;
    }
    cancelAttempt(transaction);
    beginAttempt(transaction);
  }

  private void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    cancelAttempt(transaction);
    parked.parkTransaction(transaction, fullChannel);
  }

  private void cancelAttempt(RunningTransaction transaction) {
    long attemptId = requireNonNull(transaction.claim).getAttemptId();
    forgetAttempt(transaction);
    log.appendCommand(new Command.Cancel(attemptId));
  }

  private void rejectTransaction(RunningTransaction transaction, Result.Failed failure) {
    log.appendCommand(
        new Command.Reject(transaction.session.getId(), transaction.sequence, failure));
  }

  private static Result.Failed createReadLimitFailure() {
    return new Result.Failed(
        FailureKind.LIMIT_EXCEEDED,
        "the objects of the transaction exceed "
            + Limits.MAX_TRANSACTION_BYTES
            + " bytes; split it into smaller parts");
  }

  private void forgetTransaction(RunningTransaction transaction) {
    forgetAttempt(transaction);
    parked.removeTransaction(transaction);
  }

  private void forgetAttempt(RunningTransaction transaction) {
    if (transaction.claim != null) {
      attempts.remove(transaction.claim.getAttemptId());
      for (IntIterator shards = transaction.parts.keySet().iterator(); shards.hasNext(); ) {
        attemptCountsByShard[shards.nextInt()]--;
      }
      transaction.resetAttempt();
    }
  }

  /** Cancels the attempts in which {@code shard} participates. They begin again after a probe. */
  void parkAttempts(int shard) {
    for (RunningTransaction transaction : List.copyOf(attempts.values())) {
      if (transaction.parts.containsKey(shard)) {
        parkTransaction(transaction, null);
      }
    }
  }

  void handleReset(int shard) {
    parked.expediteProbes();
    if (attemptCountsByShard[shard] == 0) {
      return;
    }
    for (RunningTransaction transaction : attempts.values()) {
      RunningTransaction.Part part = transaction.parts.get(shard);
      if (part != null && part.values == null) {
        sendQuery(transaction, shard);
      }
    }
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    while (!attempts.isEmpty()
        && nowNanos - attempts.get(attempts.firstLongKey()).lastCheckNanos
            >= QUERY_INTERVAL_NANOS) {
      RunningTransaction transaction = attempts.getAndMoveToLast(attempts.firstLongKey());
      transaction.lastCheckNanos = nowNanos;
      checkAttempt(transaction);
    }
    parked.handleTick();
  }

  /** Parks an attempt that waits for an unreachable shard, and otherwise asks again. */
  private void checkAttempt(RunningTransaction transaction) {
    int[] awaitedShards =
        transaction
            .parts
            .keySet()
            .intStream()
            .filter(shard -> transaction.parts.get(shard).values == null)
            .toArray();
    if (needsStuckKey(transaction)
        || !Arrays.stream(awaitedShards).allMatch(log.context::isShardReachable)) {
      parkTransaction(transaction, null);
      return;
    }
    for (int shard : awaitedShards) {
      sendQuery(transaction, shard);
    }
  }

  private void sendQuery(RunningTransaction transaction, int shard) {
    log.context.sendToShard(
        shard, new LinkMessage.Query(requireNonNull(transaction.claim).getAttemptId()));
  }
}
