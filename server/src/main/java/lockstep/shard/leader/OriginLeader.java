package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import lockstep.protocol.BundleId;
import lockstep.protocol.Call;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.UnadmittedPuts;
import lockstep.shard.LinkMessage;
import lockstep.shard.collection.IdTable;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.ordering.BusyKeyTable;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/**
 * Gives each transaction of this shard's sessions to a coordinator, again if that attempt fails. A
 * forwarded request is bound to one attempt at a time, so it takes effect at most once.
 */
final class OriginLeader {
  private static final long FORWARD_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Parkings after which a transaction goes to an owner of its keys, whatever their affinity. */
  private static final int MAX_PARKINGS_WITH_AFFINITY = 1;

  final TransactionWindow window;

  private final LeaderLog log;
  private final LinkRoundTrips roundTrips;
  private final ShardState state;
  private final SessionGateway gateway;
  private final BundleManager bundles;
  private final CallRunner runner;
  private final CoordinatorSelector selector;
  private final CoordinatorLeader coordinator;
  private final ProbeResponder probeResponder;
  private final ParkedTransactions parked;
  private final OrderedCalls orderedCalls;

  /** The transactions whose coordinator is another shard. */
  private final IdTable<RunningTransaction> forwarded = new IdTable<>();

  private final Set<RunningTransaction> undispatched = new LinkedHashSet<>();

  /** The transactions that wait, in order, for the pool of transaction values. */
  private final Set<RunningTransaction> awaitingMemory = new LinkedHashSet<>();

  private final Consumer<RunningTransaction> onStopped = this::forgetTransaction;
  private long lastTransactionId;

  OriginLeader(
      LeaderLog log,
      LinkRoundTrips roundTrips,
      SessionGateway gateway,
      BundleManager bundles,
      CallRunner runner,
      CoordinatorSelector selector,
      CoordinatorLeader coordinator,
      ProbeResponder probeResponder) {
    this.log = log;
    this.roundTrips = roundTrips;
    this.gateway = gateway;
    this.bundles = bundles;
    this.runner = runner;
    this.selector = selector;
    this.coordinator = coordinator;
    this.probeResponder = probeResponder;
    state = log.state;
    window = new TransactionWindow(log.context.nanoTime());
    parked = new ParkedTransactions(log, probeResponder, coordinator::canBegin);
    orderedCalls = new OrderedCalls(log, this::resumeCall);
  }

  /** Admits or resumes request {@code sequence}, whose bundle is installed. */
  void startTransaction(
      LeaderSession session,
      long sequence,
      Operation.Transact operation,
      boolean failsFast,
      long timeoutMillis,
      long exchangedBytes) {
    Footprint footprint =
        new Footprint(operation.keys(), operation.deliveries(), operation.putChannels());
    // If the client predicts no key, only a run shows which shard should coordinate.
    Footprint predicted =
        footprint.keys().isEmpty() ? footprint : runner.addPredictions(operation.call(), footprint);
    Footprint addition =
        operation.isOrdered()
                && orderedCalls.hasRunningCall(session.getId(), operation.keys().get(0))
            ? Footprint.EMPTY
            : runner.tryRunLocally(session.getId(), sequence, operation, predicted, timeoutMillis);
    if (addition != null) {
      if (sequence == session.session.getNextSequence()) {
        log.appendCommand(new Command.Defer(session.getId(), sequence));
      }
      RunningTransaction transaction =
          addTransaction(session, sequence, operation, footprint.merge(addition));
      transaction.failsFast = failsFast;
      transaction.exchangedBytes = exchangedBytes;
      if (exchangedBytes > 0) {
        session.lastExchangeSequence = sequence;
      }
      dispatchTransaction(transaction);
    }
  }

  /**
   * Returns whether {@code session} may start a transaction that exchanges {@code exchangedBytes}.
   * While the pool is full, each session queues one at a time. Parked and stuck transactions hold
   * none of the pool, so the wait depends on no client.
   */
  boolean canAdmit(LeaderSession session, long exchangedBytes) {
    RunningTransaction previous = session.findTransaction(session.lastExchangeSequence);
    return hasFreeMemory(exchangedBytes)
        || previous == null
        || !(previous.isCharged || awaitingMemory.contains(previous));
  }

  private boolean hasFreeMemory(long exchangedBytes) {
    return awaitingMemory.isEmpty() && log.memory.transactionValues.canAdd(exchangedBytes);
  }

  private RunningTransaction addTransaction(
      LeaderSession session, long sequence, Operation.Transact operation, Footprint footprint) {
    BundleId bundleId = operation.call().bundleId();
    RunningTransaction transaction =
        new RunningTransaction(
            ++lastTransactionId,
            new RequestId(state.shard, session.getId(), sequence),
            operation,
            footprint,
            bundleId == null ? null : state.bundles.getContent(bundleId),
            onStopped);
    transaction.attachCount = session.attachCount;
    session.addRunningRequest(sequence, transaction);
    if (operation.isOrdered()) {
      orderedCalls.addCall(transaction);
    }
    window.recordStart();
    return transaction;
  }

  /** Returns the ordered call that must end before {@code request} takes effect, if any. */
  @Nullable RunningTransaction findPredecessor(RequestId request) {
    RunningTransaction transaction =
        request.origin() != state.shard || orderedCalls.isEmpty() ? null : findTransaction(request);
    return transaction == null ? null : transaction.predecessor;
  }

  private void resumeCall(RunningTransaction transaction) {
    installBundle(transaction);
    dispatchTransaction(transaction);
  }

  private void setCharged(RunningTransaction transaction, boolean isCharged) {
    if (transaction.exchangedBytes > 0 && transaction.isCharged != isCharged) {
      transaction.isCharged = isCharged;
      log.memory.transactionValues.addBytes(
          isCharged ? transaction.exchangedBytes : -transaction.exchangedBytes);
      if (!isCharged && !awaitingMemory.isEmpty()) {
        log.scheduleTask(this::resumeDispatch);
      }
    }
  }

  private void installBundle(RunningTransaction transaction) {
    if (transaction.bundle != null) {
      bundles.installBundle(
          requireNonNull(transaction.operation.call().bundleId()), transaction.bundle);
    }
  }

  /**
   * Unless a key is busy, another coordinator gets none of the names that this shard has learned.
   */
  private Footprint predictFootprint(Call call, Footprint footprint) {
    Footprint predicted = runner.addPredictions(call, footprint);
    return predicted.countNames() == footprint.countNames()
            || selector.selectCoordinator(footprint, null) == state.shard
            || selector.findMatch(predicted) != null
        ? predicted
        : footprint;
  }

  private void dispatchTransaction(RunningTransaction transaction) {
    Call call = transaction.operation.call();
    Footprint footprint =
        transaction.isRetry ? transaction.footprint : predictFootprint(call, transaction.footprint);
    Int2ObjectMap<Footprint> parts = footprint.splitByShard(state.shardCount);
    if (transaction.predecessor != null
        && transaction.predecessor.coordinator == RunningTransaction.NO_COORDINATOR) {
      transaction.isSuspended = true;
      return;
    } else if (selector.isAwaitingTable() && parts.size() > 1) {
      undispatched.add(transaction);
      return;
    } else if (transaction.operation.areKeysPredicted()
        ? !coordinator.areAvailable(parts)
        : !coordinator.canBegin(parts)) {
      parkTransaction(transaction, null);
      return;
    } else if (!transaction.isCharged
        && transaction.exchangedBytes > 0
        && !hasFreeMemory(transaction.exchangedBytes)) {
      awaitingMemory.add(transaction);
      return;
    }
    setCharged(transaction, true);
    if (transaction.forwardCount + transaction.parkCount > 0) {
      installBundle(transaction);
    }
    // An ordered call is not forwarded, so that its attempt cannot outlive this term.
    BusyKeyTable.Match match =
        transaction.operation.isOrdered() || transaction.parkCount > MAX_PARKINGS_WITH_AFFINITY
            ? null
            : selector.findMatch(footprint);
    transaction.coordinator = selector.selectCoordinator(transaction.footprint, match);
    List<DeliveryId> deliveries = transaction.operation.listAllDeliveries();
    LinkMessage.Forward job =
        new LinkMessage.Forward(
            transaction.request,
            ++transaction.forwardCount,
            call,
            footprint,
            transaction.turnChannels,
            transaction.operation.unadmittedPuts(),
            transaction.isRetry || transaction.operation.isOrdered(),
            !transaction.failsFast && !transaction.operation.areKeysPredicted(),
            transaction.maxGuessCount,
            footprint.deliveries().size() < deliveries.size() ? deliveries : List.of());
    if (transaction.coordinator == state.shard) {
      transaction.attemptId = coordinator.beginAttempt(job, footprint, parts, match);
    } else {
      transaction.lastCheckNanos = log.context.nanoTime();
      forwarded.addEntry(transaction);
      log.context.sendToShardImmediately(transaction.coordinator, job);
    }
  }

  /**
   * Binds {@code request} to an attempt of {@code source}, and returns whether it is bound to it.
   */
  boolean bindRequest(RequestId request, int source, long attemptId) {
    RunningTransaction transaction = findTransaction(request);
    if (transaction == null || transaction.coordinator != source) {
      return false;
    } else if (transaction.attemptId == RunningTransaction.NO_ATTEMPT) {
      transaction.attemptId = attemptId;
    }
    return transaction.attemptId == attemptId;
  }

  /** Reacts to the end of an attempt of {@code source} that was proposed with {@code request}. */
  void handleAttemptEnded(RequestId request, int source, long attemptId, boolean wasInherited) {
    LeaderSession session = gateway.findSession(request.sessionId());
    PendingRequest pending =
        session == null ? null : session.session.findPendingRequest(request.sequence());
    if (session == null || !PendingRequest.DEFERRED.equals(pending)) {
      return;
    }
    RunningTransaction transaction = session.findTransaction(request.sequence());
    if (transaction == null && wasInherited) {
      // An earlier leader bound the request, so this one has ignored the client's copy.
      gateway.detachSession(session, null);
    } else if (transaction != null
        && transaction.coordinator == source
        && transaction.attemptId == attemptId) {
      restartTransaction(transaction);
    }
  }

  void handleDeclined(int source, LinkMessage.Declined declined) {
    RunningTransaction transaction = findTransaction(declined.request());
    if (transaction != null
        && transaction.coordinator == source
        && transaction.forwardCount == declined.forwardNumber()) {
      transaction.abortCause = declined.cause();
      if (source == state.shard || transaction.attemptId == RunningTransaction.NO_ATTEMPT) {
        restartTransaction(transaction);
      }
    }
  }

  /** Continues {@code transaction}, which no attempt of its present coordinator can decide. */
  private void restartTransaction(RunningTransaction transaction) {
    LinkMessage.AbortCause cause = transaction.abortCause;
    clearCoordinator(transaction);
    if (transaction.isAbandoned) {
      rejectRequest(transaction.request, new Result.NotApplied());
      return;
    } else if (cause == null) {
      dispatchTransaction(transaction);
      return;
    } else if (cause.failure() != null) {
      rejectRequest(transaction.request, cause.failure());
      return;
    } else if (transaction.predecessor != null) {
      transaction.isSuspended = true;
      return;
    }
    if (cause.reason() == LinkMessage.AbortReason.MISSING_DELIVERY) {
      transaction.restoreDeliveries();
    }
    transaction.recordRuns(cause);
    if (cause.reason() == LinkMessage.AbortReason.BLOCKED) {
      parkTransaction(transaction, cause.fullChannel());
    } else if (cause.reason() == LinkMessage.AbortReason.TOO_MANY_BYTES
        && !transaction.dropUnneededNames()) {
      rejectRequest(transaction.request, Outcomes.createReadLimitFailure());
    } else {
      transaction.isRetry = true;
      dispatchTransaction(transaction);
    }
  }

  /** In an outage, {@code transaction} parks only if a name that it needs is unavailable. */
  private void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    transaction.fullChannel = fullChannel;
    if (fullChannel == null
        && StuckKeys.hasOutage(log)
        && (transaction.dropUnreachableDeliveries(log) || transaction.dropUnneededNames())) {
      dispatchTransaction(transaction);
      return;
    } else if (fullChannel != null
        && UnadmittedPuts.findPuts(transaction.operation.unadmittedPuts(), fullChannel) != null) {
      rejectRequest(transaction.request, new Result.ChannelFull(fullChannel));
      return;
    } else if (fullChannel == null && tryFailFast(transaction)) {
      // With a fullChannel the footprint can have unneeded names, which the next tick drops first.
      return;
    }
    transaction.isRetry = true;
    setCharged(transaction, false);
    // Waiting for room says nothing about the coordinator.
    transaction.parkCount += fullChannel == null ? 1 : 0;
    parked.parkTransaction(transaction, fullChannel);
    // A probe cannot show what keeps a coordinator from beginning, so repeated tries are paced.
    if (fullChannel != null || transaction.parkCount == 1) {
      parked.sendProbes(transaction);
    }
  }

  private boolean tryFailFast(RunningTransaction transaction) {
    return tryFailFast(transaction, /* isStuckRemotely= */ false);
  }

  /** Refuses a fail-fast {@code transaction} that needs an unreachable shard or a stuck name. */
  private boolean tryFailFast(RunningTransaction transaction, boolean isStuckRemotely) {
    if (!transaction.failsFast) {
      return false;
    }
    Int2ObjectMap<Footprint> parts = transaction.footprint.splitByShard(state.shardCount);
    boolean isStuck =
        isStuckRemotely || probeResponder.isStuck(parts.getOrDefault(state.shard, Footprint.EMPTY));
    OptionalInt shard =
        IntStream.concat(
                parts.keySet().intStream(), IntStream.range(0, isStuck ? state.shardCount : 0))
            .filter(candidate -> !log.context.isShardReachable(candidate))
            .findFirst();
    shard.ifPresent(lost -> rejectRequest(transaction.request, new Result.ShardUnreachable(lost)));
    return shard.isPresent();
  }

  void handleStuckProbe(int source, LinkMessage.ProbeStuck reply) {
    RunningTransaction transaction = parked.findStuckTransaction(source, reply);
    if (transaction != null
        && StuckKeys.hasOutage(log)
        && !parked.tryReduceFootprint(transaction)) {
      tryFailFast(transaction, /* isStuckRemotely= */ true);
    }
  }

  void handleProbeReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = parked.handleReply(source, reply);
    if (transaction != null) {
      if (!StuckKeys.hasOutage(log)) {
        transaction.restorePrediction();
      }
      dispatchTransaction(transaction);
    }
  }

  private void rejectRequest(RequestId request, Result result) {
    log.appendCommand(new Command.Reject(request.sessionId(), request.sequence(), result));
  }

  private @Nullable RunningTransaction findTransaction(RequestId request) {
    LeaderSession session = gateway.findSession(request.sessionId());
    return session == null ? null : session.findTransaction(request.sequence());
  }

  private void clearCoordinator(RunningTransaction transaction) {
    if (transaction.coordinator == state.shard) {
      coordinator.stopAttempt(transaction.attemptId);
    } else if (transaction.coordinator != RunningTransaction.NO_COORDINATOR) {
      forwarded.removeEntry(transaction.getId());
    }
    transaction.coordinator = RunningTransaction.NO_COORDINATOR;
    transaction.attemptId = RunningTransaction.NO_ATTEMPT;
    transaction.abortCause = null;
  }

  private void forgetTransaction(RunningTransaction transaction) {
    window.recordEnd();

    if (!awaitingMemory.isEmpty()) {
      awaitingMemory.remove(transaction);
    }
    setCharged(transaction, false);
    clearCoordinator(transaction);
    parked.removeTransaction(transaction);
    if (transaction.operation.isOrdered()) {
      orderedCalls.removeCall(transaction);
    }
    if (!undispatched.isEmpty()) {
      undispatched.remove(transaction);
    }
  }

  /** Dispatches the transactions that have waited for memory or for the table of busy keys. */
  void resumeDispatch() {
    for (int count = awaitingMemory.size(); count > 0 && !awaitingMemory.isEmpty(); count--) {
      RunningTransaction transaction = awaitingMemory.iterator().next();
      if (!log.memory.transactionValues.canAdd(transaction.exchangedBytes)) {
        break;
      }
      awaitingMemory.remove(transaction);
      setCharged(transaction, true);
      dispatchTransaction(transaction);
    }
    while (!undispatched.isEmpty() && !selector.isAwaitingTable()) {
      RunningTransaction transaction = undispatched.iterator().next();
      undispatched.remove(transaction);
      dispatchTransaction(transaction);
    }
  }

  void handleReset(int shard) {
    parked.expediteProbes();
    restartUnbound(transaction -> transaction.coordinator == shard);
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    restartUnbound(
        transaction ->
            (nowNanos - transaction.lastCheckNanos >= FORWARD_TIMEOUT_NANOS
                    && roundTrips.confirmRoundTrip(
                        transaction.coordinator, transaction.lastCheckNanos))
                || !log.context.isShardReachable(transaction.coordinator));
    resumeDispatch();
    boolean hasOutage = !window.isEmpty() && StuckKeys.hasOutage(log);
    parked.handleTick(hasOutage, this::tryFailFast);
    Set<RunningTransaction> stuck =
        hasOutage
            ? StuckTransactions.findTransactions(log, gateway, coordinator, parked)
            : Set.of();
    stuck.forEach(transaction -> setCharged(transaction, false));
    window.handleTick(nowNanos, parked.getCount() + stuck.size());
  }

  /**
   * Restarts the forwarded transactions without an attempt that satisfy {@code isLost}, in order.
   */
  private void restartUnbound(Predicate<RunningTransaction> isLost) {
    if (forwarded.getSize() > 0) {
      forwarded.copyEntries().stream()
          .filter(transaction -> transaction.attemptId == RunningTransaction.NO_ATTEMPT)
          .filter(isLost)
          .sorted(Comparator.comparingLong(RunningTransaction::getId))
          .forEach(this::restartTransaction);
    }
  }
}
