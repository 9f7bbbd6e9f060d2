package lockstep.shard.leader;

import lockstep.protocol.BundleId;
import lockstep.shard.ordering.BusyKeyTable;
import lockstep.protocol.Call;
import lockstep.shard.transaction.Claim;
import lockstep.shard.state.Command;
import java.util.Comparator;
import java.util.function.Consumer;
import java.time.Duration;
import lockstep.shard.link.Footprint;
import java.util.HashSet;
import lockstep.shard.collection.IdTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import lockstep.shard.LinkMessage;
import org.jspecify.annotations.Nullable;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.session.PendingRequest;
import java.util.function.Predicate;
import lockstep.shard.link.RequestId;
import lockstep.protocol.Result;
import java.util.Set;
import lockstep.shard.state.ShardState;
import static java.util.Objects.requireNonNull;

/**
 * Gives each transaction of this shard's sessions to a coordinator, again if that attempt fails. A
 * forwarded request is bound to one attempt at a time, so it takes effect at most once.
 */
final class OriginLeader {
  private static final long FORWARD_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** Parkings after which a transaction goes to an owner of its keys, whatever their affinity. */
  private static final int MAX_PARKINGS_WITH_AFFINITY = 1;

  private final LeaderLog log;
  private final ShardState state;
  private final SessionGateway gateway;
  private final BundleManager bundles;
  private final CallRunner runner;
  private final CoordinatorSelector selector;
  private final CoordinatorLeader coordinator;
  private final ParkedTransactions parked;

  /** The transactions whose coordinator is another shard. */
  private final IdTable<RunningTransaction> forwarded = new IdTable<>();

  /** The bound requests that their clients have abandoned. */
  private final Set<RequestId> abandonedRequests = new HashSet<>();

  private final Consumer<RunningTransaction> onStopped = this::forgetTransaction;
  private long lastTransactionId;

  OriginLeader(
      LeaderLog log,
      SessionGateway gateway,
      BundleManager bundles,
      CallRunner runner,
      CoordinatorSelector selector,
      CoordinatorLeader coordinator,
      ProbeResponder probeResponder) {
    this.log = log;
    this.gateway = gateway;
    this.bundles = bundles;
    this.runner = runner;
    this.selector = selector;
    this.coordinator = coordinator;
    state = log.state;
    parked = new ParkedTransactions(log, probeResponder, coordinator::canBegin);
  }

  /** Admits or resumes request {@code sequence}, whose bundle is installed. */
  void startTransaction(LeaderSession session, long sequence, Operation.Transact operation) {
    Footprint footprint =
        new Footprint(operation.keys(), operation.deliveries(), operation.putChannels());
    boolean isNew = sequence == session.session.getNextSequence();
    if (!isNew && session.session.findPendingRequest(sequence) instanceof Claim.Binding binding) {
      RunningTransaction transaction = addTransaction(session, sequence, operation, footprint);
      transaction.coordinator = binding.claim().getCoordinator();
      transaction.attemptId = binding.claim().getId();
      forwarded.addEntry(transaction);
      return;
    }
    Footprint predicted = runner.addPredictions(operation.call(), footprint);
    Footprint addition = runner.tryRunLocally(session.getId(), sequence, operation.call(), predicted);
    if (addition != null) {
      if (isNew) {
        log.appendCommand(new Command.Defer(session.getId(), sequence));
      }
      RunningTransaction transaction =
          addTransaction(session, sequence, operation, footprint.merge(addition));
      transaction.attachCount = session.attachCount;
      dispatchTransaction(transaction);
    }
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
    session.addRunningRequest(sequence, transaction);
    return transaction;
  }

  private void dispatchTransaction(RunningTransaction transaction) {
    Call call = transaction.operation.call();
    Footprint footprint =
        transaction.isRetry
            ? transaction.footprint
            : runner.addPredictions(call, transaction.footprint);
    Int2ObjectMap<Footprint> parts = footprint.splitByShard(state.shardCount);
    if (!coordinator.canBegin(parts)) {
      parkTransaction(transaction, null);
      return;
    }
    if (transaction.forwardCount + transaction.parkCount > 0 && transaction.bundle != null) {
      bundles.installBundle(requireNonNull(call.bundleId()), transaction.bundle);
    }
    BusyKeyTable.Match match =
        transaction.parkCount > MAX_PARKINGS_WITH_AFFINITY ? null : selector.findMatch(footprint);
    transaction.coordinator = selector.selectCoordinator(footprint, match);
    LinkMessage.Forward job =
        new LinkMessage.Forward(
            transaction.request,
            ++transaction.forwardCount,
            call,
            footprint,
            transaction.canOverflow,
            transaction.isRetry);
    if (transaction.coordinator == state.shard) {
      transaction.attemptId = coordinator.beginAttempt(job, footprint, parts, match);
    } else {
      transaction.lastCheckNanos = log.context.nanoTime();
      forwarded.addEntry(transaction);
      log.context.sendToShardImmediately(transaction.coordinator, job);
    }
  }

  /** Binds {@code request} to an attempt of {@code source}, and returns whether it is bound to it. */
  boolean bindRequest(RequestId request, int source, long attemptId) {
    RunningTransaction transaction = findTransaction(request);
    if (transaction == null || transaction.coordinator != source) {
      return false;
    } else if (transaction.attemptId == RunningTransaction.NO_ATTEMPT) {
      transaction.attemptId = attemptId;
    }
    return transaction.attemptId == attemptId;
  }

  /** Ends {@code request} if the attempt to which it is bound ends with no effect. */
  void markAbandoned(RequestId request) {
    abandonedRequests.add(request);
  }

  /** Reacts to the end of an attempt of {@code source} that was proposed with {@code request}. */
  void handleAttemptEnded(RequestId request, int source, long attemptId) {
    LeaderSession session = gateway.findSession(request.sessionId());
    PendingRequest pending =
        session == null ? null : session.session.findPendingRequest(request.sequence());
    if (pending instanceof Claim.Binding) {
      return;
    }
    if (!abandonedRequests.isEmpty() && abandonedRequests.remove(request) && pending != null) {
      rejectRequest(request, new Result.NotApplied());
      return;
    }
    RunningTransaction transaction = pending == null ? null : findTransaction(request);
    if (transaction != null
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
    if (cause == null) {
      dispatchTransaction(transaction);
      return;
    } else if (cause.failure() != null) {
      rejectRequest(transaction.request, cause.failure());
      return;
    }
    Footprint discovered = cause.discovered();
    transaction.footprint =
        transaction.footprint.merge(
            transaction.footprint.findAddition(discovered.keys(), discovered.putChannels()));
    if (cause.isRerouted()) {
      transaction.isRetry = true;
      dispatchTransaction(transaction);
    } else {
      parkTransaction(transaction, cause.fullChannel());
    }
  }

  private void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    transaction.isRetry = true;
    // Waiting for room says nothing about the coordinator.
    transaction.parkCount += fullChannel == null ? 1 : 0;
    parked.parkTransaction(transaction, fullChannel);
  }

  void handleProbeReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = parked.handleReply(source, reply);
    if (transaction != null) {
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
    clearCoordinator(transaction);
    parked.removeTransaction(transaction);
  }

  void handleReset(int shard) {
    parked.expediteProbes();
    restartUnbound(transaction -> transaction.coordinator == shard);
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    restartUnbound(
        transaction ->
            nowNanos - transaction.lastCheckNanos >= FORWARD_TIMEOUT_NANOS
                || !log.context.isShardReachable(transaction.coordinator));
    parked.handleTick();
  }

  /** Restarts the forwarded transactions without an attempt that satisfy {@code isLost}, in order. */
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
