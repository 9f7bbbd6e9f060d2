package lockstep.shard.leader.transaction.origin;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.protocol.UnadmittedPuts;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.channel.ProbeResponder;
import lockstep.shard.leader.link.Retransmitter;
import lockstep.shard.leader.object.BundleManager;
import lockstep.shard.leader.ordering.CoordinatorSelector;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.transaction.coordinator.CallRunner;
import lockstep.shard.leader.transaction.coordinator.CoordinatorLeader;
import lockstep.shard.leader.transaction.coordinator.SwapRun;
import lockstep.shard.leader.transaction.origin.TransactionState.Bound;
import lockstep.shard.leader.transaction.origin.TransactionState.Cause;
import lockstep.shard.leader.transaction.origin.TransactionState.Ended;
import lockstep.shard.leader.transaction.origin.TransactionState.Forwarded;
import lockstep.shard.leader.transaction.origin.TransactionState.Local;
import lockstep.shard.leader.transaction.origin.TransactionState.Parked;
import lockstep.shard.leader.transaction.origin.TransactionState.Unassigned;
import lockstep.shard.leader.transaction.origin.TransactionState.Waiting;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.routing.KeyMatch;
import lockstep.shard.routing.PredictionFilter;
import lockstep.shard.routing.SpeculationPolicy;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Gives each transaction of this shard's sessions to a coordinator, again if that attempt fails. A
 * forwarded request is bound to one attempt at a time, so it takes effect at most once.
 */
public final class OriginLeader implements ProbeResponder.LocalOrigin, Retransmitter.Sender {

  /** Parkings after which a transaction goes to an owner of its keys, even if one is busy. */
  private static final int MAX_PARKINGS_WITH_MATCH = 1;

  /** How many ordered calls return to their key's queue together, to share one turn there. */
  private static final int RESUMED_BATCH_SIZE = 256;

  /** Reroutings after which the key must be in transit, so that the transaction parks. */
  private static final int MAX_IMMEDIATE_MOVES = 2;

  /** Reroutings after which the transit has stalled, so that probes wait for their timer. */
  private static final int MAX_UNPACED_MOVES = 8;

  public final TransactionWindow window;

  private final Term term;

  private final SessionGateway gateway;
  private final CoordinatorSelector selector;
  private final BundleManager bundles;
  private final CallRunner runner;
  private final CoordinatorLeader coordinator;
  private final WaitQueue waitQueue = new WaitQueue();
  private final OrderedCalls orderedCalls = new OrderedCalls();
  private final ClassBarriers classBarriers;
  private final ParkedTransactions parked;
  private final PredictionFilter predictions = new PredictionFilter();
  private final SpeculationPolicy speculation = new SpeculationPolicy();
  private final ClientHints hints;
  private long lastTransactionId;

  public OriginLeader(
      Term term,
      SessionGateway gateway,
      CoordinatorSelector selector,
      ProbeResponder probeResponder,
      BundleManager bundles,
      CallRunner runner,
      CoordinatorLeader coordinator) {
    this.term = term;

    this.gateway = gateway;
    this.selector = selector;
    this.bundles = bundles;
    this.runner = runner;
    this.coordinator = coordinator;
    classBarriers = new ClassBarriers(gateway);
    hints = new ClientHints(term);
    window = new TransactionWindow(term.context.nanoTime());
    parked = new ParkedTransactions(term, probeResponder, coordinator, waitQueue);
  }

  /**
   * Admits or resumes request {@code sequence}, whose bundle is installed. A {@code run} is that of
   * the preceding requests, none of which may be waiting.
   */
  public void startTransaction(
      LeaderSession session,
      long sequence,
      Operation.Transact operation,
      boolean failsFast,
      long timeoutMillis,
      long exchangedBytes,
      @Nullable SwapRun run) {
    if (operation.isOrdered()
        && classBarriers.tryHoldCall(session, sequence, operation.keys().get(0))) {
      if (sequence == session.session.getNextSequence()) {
        term.appendCommand(new Command.Defer(session.getId(), sequence));
      }
      return;
    }
    Footprint footprint = predictions.filterPrediction(operation);
    CallRunner.Discovery discovery =
        operation.isOrdered()
                && orderedCalls.hasRunningCall(session.getId(), operation.keys().get(0))
            ? CallRunner.Discovery.NONE
            : runner.tryRunLocally(
                session.getId(),
                session.session.getPrincipal(),
                sequence,
                operation,
                footprint,
                timeoutMillis,
                run);
    if (discovery == null) {
      if (run == null || !run.isOpen()) {
        recordResult(session, sequence, operation);
      }
      return;
    }
    boolean speculates =
        speculation.shouldSpeculate(operation) && discovery.equals(CallRunner.Discovery.NONE);
    if (speculates) {
      discovery =
          runner.runSpeculatively(
              session.getId(),
              session.session.getPrincipal(),
              sequence,
              operation,
              footprint,
              timeoutMillis);
    }
    RunningTransaction transaction =
        new RunningTransaction(
            this,
            ++lastTransactionId,
            new RequestId(term.shard, session.getId(), sequence),
            session.session.getPrincipal(),
            operation,
            footprint,
            failsFast,
            bundles.findContent(operation.call()),
            exchangedBytes);
    transaction.footprint = footprint.merge(discovery.addition());
    transaction.speculatedNames = speculates ? discovery.addition() : null;
    if (discovery.recordedValues() != null) {
      transaction.setRecordedValues(discovery.recordedValues());
    }
    gateway.deferRequest(session, sequence, transaction);
    if (operation.isOrdered()) {
      orderedCalls.addCall(transaction);
    }
    if (exchangedBytes > 0) {
      session.lastExchangeSequence = sequence;
    }
    window.recordStart();
    dispatchTransaction(transaction);
    if (transaction.state instanceof Forwarded forwarded) {
      hints.sendHints(requireNonNull(session.client), operation, forwarded.coordinator());
    } else if (operation.isOrdered() && transaction.predecessor == null && session.client != null) {
      term.sendPoolHint(session.client, operation.keys().get(0));
    }
  }

  /** Follows each sending of the result of {@code operation}. See {@link ClassBarriers}. */
  public boolean recordResult(LeaderSession session, long sequence, Operation.Transact operation) {
    return operation.isOrdered()
        && operation.keys().size() == 1
        && classBarriers.recordResult(session, sequence, operation.keys().get(0));
  }

  /** Stops the calls behind {@code transaction}, the last first, if it has asked for a class. */
  private void holdSuccessors(RunningTransaction transaction) {
    LeaderSession session = gateway.findSession(transaction.request.sessionId());
    if (session == null
        || !recordResult(session, transaction.request.sequence(), transaction.operation)) {
      return;
    }
    ArrayDeque<Long> sequences = new ArrayDeque<>();
    for (RunningTransaction call = transaction.successor; call != null; call = call.successor) {
      sequences.push(call.request.sequence());
    }
    for (long sequence : sequences) {
      if (classBarriers.tryHoldCall(session, sequence, transaction.operation.keys().get(0))) {
        session.stopRequest(sequence);
      }
    }
  }

  /**
   * Returns whether {@code session} may start a transaction that exchanges {@code exchangedBytes}.
   * While the pool is full, each session queues one at a time. Parked and stuck transactions hold
   * none of the pool, so the wait depends on no client.
   */
  public boolean canAdmit(LeaderSession session, long exchangedBytes) {
    RunningTransaction previous = findTransaction(session, session.lastExchangeSequence);
    return hasFreeMemory(exchangedBytes)
        || previous == null
        || !(previous.isCharged || previous.state.getWaitCause() == Cause.MEMORY);
  }

  public boolean isRunning(LeaderSession session, long sequence) {
    return findTransaction(session, sequence) != null;
  }

  /** Returns the channel in which transaction {@code sequence} last waited for room, if any. */
  public @Nullable ObjectName findFullChannel(LeaderSession session, long sequence) {
    RunningTransaction transaction = findTransaction(session, sequence);
    return transaction == null ? null : transaction.fullChannel;
  }

  /** Makes an abort of the attempt that binds request {@code sequence} end the request. */
  public void abandonBoundRequest(LeaderSession session, long sequence) {
    RunningTransaction transaction = findTransaction(session, sequence);
    if (transaction != null && transaction.state instanceof Bound bound) {
      bound.isAbandoned = true;
    }
  }

  private boolean hasFreeMemory(long exchangedBytes) {
    return waitQueue.getCount(Cause.MEMORY) == 0
        && term.memory.transactionValues.canAdd(exchangedBytes);
  }

  private void setCharged(RunningTransaction transaction, boolean isCharged) {
    if (transaction.exchangedBytes > 0 && transaction.isCharged != isCharged) {
      transaction.isCharged = isCharged;
      term.memory.transactionValues.addBytes(
          isCharged ? transaction.exchangedBytes : -transaction.exchangedBytes);
      if (!isCharged && waitQueue.getCount(Cause.MEMORY) > 0) {
        term.scheduleTask(this::resumeDispatch);
      }
    }
  }

  private void installBundle(RunningTransaction transaction) {
    if (transaction.bundle != null) {
      bundles.installBundle(
          requireNonNull(transaction.operation.call().bundleId()), transaction.bundle);
    }
  }

  /** Gives the unassigned {@code transaction} to a coordinator, or makes it wait. */
  private void dispatchTransaction(RunningTransaction transaction) {
    RoutedFootprint footprint = term.routeFootprint(transaction.footprint);
    if (transaction.predecessor != null && !transaction.predecessor.state.hasCoordinator()) {
      waitQueue.changeState(transaction, new Waiting(Cause.PREDECESSOR));

    } else if (transaction.operation.areKeysPredicted()
        ? !coordinator.isAvailable(footprint)
        : !coordinator.canBegin(footprint)) {
      parkTransaction(transaction, null);
    } else if (!transaction.isCharged
        && transaction.exchangedBytes > 0
        && !hasFreeMemory(transaction.exchangedBytes)) {
      waitQueue.changeState(transaction, new Waiting(Cause.MEMORY));
    } else {
      assignCoordinator(transaction, footprint);
    }
  }

  private void assignCoordinator(RunningTransaction transaction, RoutedFootprint footprint) {
    setCharged(transaction, true);
    if (transaction.forwardCount + transaction.parkCount > 0) {
      installBundle(transaction);
    }
    // An ordered call is not forwarded, so that its attempt cannot outlive this term.
    // And only a run on this shard can refuse a result for which it has no room.
    boolean mustStayHere =
        transaction.operation.isOrdered()
            || transaction.hasLargeResult
            || !term.memory.canRetainAnyResult();
    KeyMatch match =
        mustStayHere || transaction.parkCount > MAX_PARKINGS_WITH_MATCH
            ? KeyMatch.NONE
            : selector.findMatch(footprint.getNames());
    int shard =
        mustStayHere || transaction.hasOnlyDroppedKeys()
            ? term.shard
            : selector.selectCoordinator(transaction.footprint, match);
    RecordedValues recordedValues =
        shard == term.shard || transaction.recordedValues != null
            ? transaction.recordedValues
            : term.createInitialValues(
                transaction.request.sessionId(), transaction.request.sequence());
    LinkMessage.Forward job = transaction.createJob(footprint.getNames(), recordedValues);
    if (shard == term.shard) {
      waitQueue.changeState(
          transaction,
          new Local(coordinator.beginAttempt(job, transaction, footprint, match.basis())));
    } else {
      waitQueue.changeState(transaction, new Forwarded(shard, term.context.nanoTime()));
      term.context.sendToShardImmediately(shard, job);
    }
  }

  private void resumeTransaction(RunningTransaction transaction) {
    waitQueue.changeState(transaction, Unassigned.INSTANCE);
    dispatchTransaction(transaction);
  }

  /**
   * Binds {@code request} to an attempt of {@code source}, and returns whether it is bound to it.
   */
  public boolean bindRequest(RequestId request, int source, long attemptId) {
    RunningTransaction transaction = findTransaction(request);
    if (transaction == null) {
      return false;
    } else if (transaction.state instanceof Forwarded forwarded
        && forwarded.coordinator() == source
        && term.memory.canRetainAnyResult()) {
      waitQueue.changeState(transaction, new Bound(source, attemptId));
    }
    return transaction.state instanceof Bound bound && bound.isAttempt(source, attemptId);
  }

  /** Reacts to the end of an attempt of {@code source} that was proposed with {@code request}. */
  public void handleAttemptEnded(
      RequestId request, int source, long attemptId, boolean wasInherited) {
    LeaderSession session = gateway.findSession(request.sessionId());
    if (session == null
        || !PendingRequest.DEFERRED.equals(
            session.session.findPendingRequest(request.sequence()))) {
      return;
    }
    RunningTransaction transaction = findTransaction(session, request.sequence());
    if (transaction == null && wasInherited) {
      // An earlier leader bound the request, so this one has ignored the client's copy.
      gateway.detachSession(session, null);
    } else if (transaction != null
        && transaction.state instanceof Bound bound
        && bound.isAttempt(source, attemptId)) {
      if (bound.isAbandoned) {
        term.rejectRequest(request, new Result.NotApplied());
      } else {
        restartTransaction(transaction, bound.abortCause);
      }
    }
  }

  /** Keeps the {@code values} that the runs of an attempt of {@code source} have recorded. */
  public void handleRecordedValues(
      RequestId request, int source, long attemptId, RecordedValues values) {
    RunningTransaction transaction = findTransaction(request);
    if (transaction != null
        && transaction.state instanceof Bound bound
        && bound.isAttempt(source, attemptId)) {
      transaction.setRecordedValues(values);
    }
  }

  public void handleUsedNames(LinkMessage.UsedNames message) {
    RunningTransaction transaction = findTransaction(message.request());
    if (transaction != null) {
      transaction.recordUsedNames(message.names());
    }
  }

  public void handleDeclined(int source, LinkMessage.Declined declined) {
    RunningTransaction transaction = findTransaction(declined.request());
    if (transaction == null || transaction.forwardCount != declined.forwardNumber()) {
      return;
    }

    if (transaction.state instanceof Bound bound && bound.coordinator == source) {
      bound.abortCause = declined.cause();
    } else if (transaction.state instanceof Forwarded forwarded
        && forwarded.coordinator() == source) {
      restartTransaction(transaction, declined.cause());
    }
  }

  /** Continues {@code transaction}, which no attempt of its present coordinator can decide. */
  void restartTransaction(RunningTransaction transaction, LinkMessage.@Nullable AbortCause cause) {
    waitQueue.changeState(transaction, Unassigned.INSTANCE);
    if (cause == null) {
      dispatchTransaction(transaction);
      return;
    } else if (cause.failure() != null) {
      term.rejectRequest(
          transaction.request, cause.failure().attachValues(transaction.recordedValues));
      return;
    } else if (transaction.predecessor != null) {
      waitQueue.changeState(transaction, new Waiting(Cause.PREDECESSOR));
      return;
    } else if (cause.reason() == LinkMessage.AbortReason.MISSING_DELIVERY) {
      transaction.restoreDeliveries();
    }
    transaction.recordRuns(cause);
    if (cause.reason() == LinkMessage.AbortReason.BLOCKED) {
      parkTransaction(transaction, cause.fullChannel());
    } else if (cause.reason() == LinkMessage.AbortReason.MOVED) {
      rerouteTransaction(transaction);
    } else if (cause.reason() == LinkMessage.AbortReason.TOO_MANY_BYTES
        && !transaction.dropUnneededNames()) {
      term.rejectRequest(transaction.request, Failures.createReadLimitFailure());
    } else {
      transaction.hasLargeResult |=
          transaction.isRetry && cause.reason() == LinkMessage.AbortReason.REROUTED;
      transaction.isRetry = true;
      dispatchTransaction(transaction);
    }
  }

  /** Probes take about as long as a move, so they pace the search for a key in transit. */
  private void rerouteTransaction(RunningTransaction transaction) {
    if (++transaction.moveCount <= MAX_IMMEDIATE_MOVES) {
      dispatchTransaction(transaction);
      return;
    }
    transaction.fullChannel = null;
    setCharged(transaction, false);
    parked.parkTransaction(transaction);
    if (transaction.moveCount <= MAX_UNPACED_MOVES) {
      parked.sendProbes(transaction);
    }
  }

  /** In an outage, {@code transaction} parks only if a name that it needs is unavailable. */
  private void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    transaction.fullChannel = fullChannel;
    if (fullChannel == null
        && term.hasOutage()
        && (transaction.dropUnreachableDeliveries(term)
            || transaction.dropUnreachableKeys(term)
            || transaction.dropUnneededNames())) {
      dispatchTransaction(transaction);
      return;
    } else if (fullChannel != null
        && UnadmittedPuts.findPuts(transaction.operation.unadmittedPuts(), fullChannel) != null) {
      term.rejectRequest(
          transaction.request,
          new Result.ChannelFull(fullChannel).attachValues(transaction.recordedValues));
      return;
    } else if (fullChannel == null
        && parked.tryFailFast(transaction, /* isStuckRemotely= */ false)) {
      // With a fullChannel the footprint can have unneeded names, which the next tick drops first.
      return;
    }
    transaction.isRetry = true;
    setCharged(transaction, false);
    // Waiting for room says nothing about the coordinator.
    transaction.parkCount += fullChannel == null ? 1 : 0;
    parked.parkTransaction(transaction);
    // A probe cannot show what keeps a coordinator from beginning, so repeated tries are paced.
    if (fullChannel != null || transaction.parkCount == 1) {
      parked.sendProbes(transaction);
    }
  }

  public void handleStuckProbe(int source, LinkMessage.ProbeStuck reply) {
    parked.handleStuckReply(source, reply);
  }

  @Override
  public void handleProbeReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = parked.handleReply(source, reply);
    if (transaction != null) {
      if (!term.hasOutage()) {
        transaction.restorePrediction();
      }
      resumeTransaction(transaction);
    }
  }

  private @Nullable RunningTransaction findTransaction(RequestId request) {
    LeaderSession session = gateway.findSession(request.sessionId());
    return session == null ? null : findTransaction(session, request.sequence());
  }

  private static @Nullable RunningTransaction findTransaction(
      LeaderSession session, long sequence) {
    return session.findRequest(sequence) instanceof RunningTransaction transaction
        ? transaction
        : null;
  }

  /** Releases what {@code transaction} holds, because its request has ended. Appends nothing. */
  void forgetTransaction(RunningTransaction transaction) {
    TransactionState lastState = transaction.state;
    waitQueue.changeState(transaction, Ended.INSTANCE);
    window.recordEnd();
    predictions.recordUse(transaction.operation, transaction.getUsedNames());
    transaction.reportDiscoveries(speculation);
    setCharged(transaction, false);
    if (lastState instanceof Local local) {
      coordinator.stopAttempt(local.attemptId());
    }
    parked.endTurns(transaction);
    if (!transaction.operation.isOrdered()) {
      return;
    }
    holdSuccessors(transaction);
    RunningTransaction next = orderedCalls.removeCall(transaction);
    if (next != null && next.state.getWaitCause() == Cause.PREDECESSOR) {
      term.scheduleTask(() -> resumeOrderedCalls(next));
    }
  }

  private void resumeOrderedCalls(RunningTransaction first) {
    RunningTransaction call = first;
    for (int count = 0;
        count < RESUMED_BATCH_SIZE
            && call != null
            && call.state.getWaitCause() == Cause.PREDECESSOR;
        count++) {
      installBundle(call);
      resumeTransaction(call);
      call = call.successor;
    }
  }

  /** Dispatches the transactions that have waited for memory. */
  private void resumeDispatch() {
    for (int count = waitQueue.getCount(Cause.MEMORY); count > 0; count--) {
      RunningTransaction transaction = waitQueue.findFirst(Cause.MEMORY);
      if (transaction == null
          || !term.memory.transactionValues.canAdd(transaction.exchangedBytes)) {
        break;
      }
      setCharged(transaction, true);
      resumeTransaction(transaction);
    }
  }

  /** Probes for every parked transaction at the next tick, because a shard may have come back. */
  public void expediteProbes() {
    parked.expediteProbes();
  }

  public void handleTick() {
    retransmitMessages((shard, sentNanos) -> !term.context.isShardReachable(shard));
    resumeDispatch();
    classBarriers.handleTick();
    boolean hasOutage = !window.isEmpty() && term.hasOutage();
    parked.handleTick(hasOutage);
    Set<RunningTransaction> stuck = hasOutage ? findStuckTransactions() : Set.of();
    stuck.forEach(transaction -> setCharged(transaction, false));
    window.handleTick(term.context.nanoTime(), waitQueue.getCount(Cause.PROBES) + stuck.size());
  }

  /** Restarts the transactions whose forwarded calls are lost, the oldest first. */
  @Override
  public void retransmitMessages(Retransmitter.LossDetector detector) {
    waitQueue.copyTransactions(Cause.PROPOSAL).stream()
        .filter(
            transaction ->
                transaction.state instanceof Forwarded forwarded
                    && detector.isLost(forwarded.coordinator(), forwarded.sentNanos()))
        .sorted(Comparator.comparingLong(transaction -> transaction.id))
        .forEach(transaction -> restartTransaction(transaction, null));
  }

  /** Returns the transactions that are not parked, but wait for an unreachable shard. */
  private Set<RunningTransaction> findStuckTransactions() {
    Set<RunningTransaction> stuck = new LinkedHashSet<>();
    for (LeaderSession session : gateway.getSessions()) {
      for (RunningRequest request : session.listRequests()) {
        if (request instanceof RunningTransaction transaction
            && (isStuck(session, transaction)
                || (transaction.predecessor != null
                    && (stuck.contains(transaction.predecessor)
                        || transaction.predecessor.state instanceof Parked)))) {
          stuck.add(transaction);
        }
      }
    }
    return stuck;
  }

  private boolean isStuck(LeaderSession session, RunningTransaction transaction) {
    if (transaction.state instanceof Local local) {
      return coordinator.isStuckOrExecuted(local.attemptId());
    }
    // The claim of an executed attempt is empty while its puts are held.
    return transaction.state instanceof Bound bound
        && (!term.context.isShardReachable(bound.coordinator)
            || (session.session.findPendingRequest(transaction.request.sequence())
                    instanceof Claim.Binding binding
                && binding.claim().getFootprint().isEmpty()));
  }
}
