package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import lockstep.memory.ResourcePressure;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.leader.channel.ChannelOperations;
import lockstep.shard.leader.object.BundleManager;
import lockstep.shard.leader.session.AwaitedCopies;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.session.WaitingMessages;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.transaction.coordinator.SwapRun;
import lockstep.shard.leader.transaction.origin.OriginLeader;
import lockstep.shard.leader.watch.WatchOperations;
import lockstep.shard.leader.watch.WatchStreams;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Admits the requests of each session in sequence order, and passes each to the part that runs it.
 *
 * <p>A write that has used half of its time is refused once less remains than 250 ms plus twice the
 * predicted latency, and an expired read is dropped. A wrong client clock can only cause a refusal
 * or a late run. A transaction that has queued for its keys runs up to the sandbox's limits,
 * whatever its deadline. The requests of a closed connection that have not been admitted are
 * dropped.
 */
final class RequestAdmission {
  /** How long a transaction waits for memory while none of its session's transactions ends. */
  private static final long MAX_STALL_NANOS = Duration.ofSeconds(1).toNanos();

  /** The time that a request needs for its commit and its reply on a busy server. */
  private static final long REPLY_MARGIN_MILLIS = 250;

  /** A running call is stopped when this fraction of the time that it started with remains. */
  private static final int REPLY_TIME_DIVISOR = 4;

  private static final Result NOT_APPLIED = new Result.NotApplied();

  /** The sessions to retry on each tick, because other sessions may have freed memory. */
  private final Set<LeaderSession> waitingSessions = new LinkedHashSet<>();

  private final Term term;
  private final SessionGateway gateway;
  private final WatchStreams watches;
  private final WatchOperations watchOperations;
  private final ChannelOperations channelOperations;
  private final BundleManager bundles;
  private final OriginLeader origin;
  private final OperationChecks checks;
  private final AwaitedCopies awaitedCopies;

  RequestAdmission(
      Term term,
      SessionGateway gateway,
      WatchStreams watches,
      WatchOperations watchOperations,
      ChannelOperations channelOperations,
      BundleManager bundles,
      OriginLeader origin,
      OperationChecks checks) {
    this.term = term;
    this.gateway = gateway;
    this.watches = watches;
    this.watchOperations = watchOperations;
    this.channelOperations = channelOperations;
    this.bundles = bundles;
    this.origin = origin;
    this.checks = checks;
    awaitedCopies = new AwaitedCopies(gateway.getSessions());
  }

  /** Handles a message that refers to the session bound on {@code client}. */
  void handleMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    LeaderSession session = gateway.findAttachedSession(client);
    if (session == null) {
      return;
    }
    if (message instanceof ClientMessage.Request request) {
      if (request.sessionId() != 0 && request.sessionId() != session.getId()) {
        return;
      }
      releaseBelow(session.session, request.releaseBelow());
      submitMessage(session, request);
    } else if (message instanceof ClientMessage.Release release) {
      release.ranges().forEach(range -> releaseRange(session.session, range));
    } else if (message instanceof ClientMessage.Abandon abandon) {
      handleAbandon(session, abandon);
    } else if (message instanceof ClientMessage.InstallBundle install) {
      installBundle(session, install.bundle());
    } else {
      gateway.closeSession(session);
    }
    scheduleWaitingMessage(session);
  }

  void handleTick() {
    for (LeaderSession session : waitingSessions) {
      if (session.client != null && !session.client.isOpen()) {
        session.detach();
      }
    }
    waitingSessions.removeIf(
        session -> session.waitingMessages.isEmpty() && !session.waitingMessages.hasDropped());
    waitingSessions.forEach(this::scheduleWaitingMessage);
  }

  private void releaseBelow(Session session, long sequence) {
    long end = Math.min(sequence, session.getNextSequence());
    if (end > session.getReleasedBelow()) {
      term.appendCommand(new Command.ReleaseBelow(session.getId(), end));
    }
  }

  private void releaseRange(Session session, SequenceRange range) {
    if (range.start() <= session.getReleasedBelow()) {
      releaseBelow(session, range.end());
    } else if (range.start() < Math.min(range.end(), session.getNextSequence())) {
      term.appendCommand(new Command.ReleaseRange(session.getId(), range));
    }
  }

  private void installBundle(LeaderSession session, byte[] content) {
    BundleId id = BundleId.compute(content);
    if (content.length > Limits.MAX_BUNDLE_BYTES) {
      session.oversizedBundle = id;
    } else if (bundles.canInstall(id, content)) {
      bundles.installBundle(id, content);
    } else {
      session.refusedBundle = id;
    }
  }

  private void handleAbandon(LeaderSession session, ClientMessage.Abandon abandon) {
    if (abandon.sequence() < session.session.getNextSequence()) {
      tryAbandon(session, abandon.sequence());
      return;
    }
    // A dropped abandon comes again, and a queued request that it names is still cancelled.
    if (!session.waitingMessages.isEmpty()
        && session.abandonedSequences.size() < term.limits.maxUnreleasedCount()) {
      session.abandonedSequences.add(abandon.sequence());
    }
    submitMessage(session, abandon);
  }

  private void submitMessage(LeaderSession session, ClientMessage.ShardMessage message) {
    WaitingMessages waiting = session.waitingMessages;
    if (waiting.isEmpty() && !waiting.hasDropped() && tryHandle(session, message)) {
      return;
    }
    waiting.addOrDrop(message);
    waitingSessions.add(session);
    if (waiting.isOverLimit()) {
      gateway.detachSession(session, null);
    }
  }

  private void scheduleWaitingMessage(LeaderSession session) {
    WaitingMessages waiting = session.waitingMessages;
    if ((!waiting.isEmpty() || waiting.hasDropped()) && !session.isRetryScheduled) {
      session.isRetryScheduled = true;
      term.context.executeForClient(
          requireNonNull(session.client),
          () -> {
            retryWaitingMessage(session);
            term.finishInput();
          });
    }
  }

  private void retryWaitingMessage(LeaderSession session) {
    session.isRetryScheduled = false;
    WaitingMessages waiting = session.waitingMessages;
    ClientMessage.ShardMessage message = waiting.peekFirst();
    if (message == null) {
      if (waiting.hasDropped() && !term.memory.requests.getPool().isExhausted()) {
        gateway.detachSession(session, null);
      }
    } else if (tryHandle(session, message) && session.isAttached) {
      waiting.removeFirst();
      scheduleWaitingMessage(session);
    }
  }

  /** Handles a request or an abandon, or returns false if it has to wait. */
  private boolean tryHandle(LeaderSession session, ClientMessage.ShardMessage message) {
    if (message instanceof ClientMessage.Request request) {
      boolean isAbandoned =
          request.sequence() == session.session.getNextSequence()
              && session.abandonedSequences.contains(request.sequence());
      return isAbandoned ? tryAbandon(session, request.sequence()) : tryRequest(session, request);
    }
    long sequence = ((ClientMessage.Abandon) message).sequence();
    session.abandonedSequences.remove(sequence);
    return tryAbandon(session, sequence);
  }

  private boolean tryAbandon(LeaderSession session, long sequence) {
    Session state = session.session;
    PendingRequest pending = state.findPendingRequest(sequence);
    if (sequence > state.getNextSequence()) {
      gateway.detachSession(session, null);
    } else if (sequence == state.getNextSequence()
        && state.getUnreleasedCount() >= 2 * term.limits.maxUnreleasedCount()) {
      return false;
    } else if (sequence == state.getNextSequence()
        || (pending != null && pending.isAbandonable())) {
      ObjectName fullChannel = origin.findFullChannel(session, sequence);
      Result result = fullChannel == null ? NOT_APPLIED : new Result.ChannelFull(fullChannel);
      term.rejectRequest(state.getId(), sequence, result);
    } else if (pending instanceof Claim.Binding) {
      origin.abandonBoundRequest(session, sequence);
    } else {
      resendResult(state, sequence);
    }
    return true;
  }

  private @Nullable Result resendResult(Session session, long sequence) {
    Result result = session.findResult(sequence);
    if (result != null) {
      gateway.sendResult(session, sequence, result);
    }
    return result;
  }

  private static boolean wasAdmitted(Session session, long sequence) {
    Result result = session.findResult(sequence);
    return result == null ? session.findPendingRequest(sequence) != null : !result.isRefusal();
  }

  private boolean tryRequest(LeaderSession session, ClientMessage.Request request) {
    long sequence = request.sequence();
    Operation operation = request.operation();
    Session state = session.session;
    if (sequence > state.getNextSequence() || awaitedCopies.hasGapBefore(session, sequence)) {
      gateway.detachSession(session, null);
      return true;
    } else if (sequence == state.getNextSequence()) {
      if (!hasRoomForResult(state, operation)) {
        return false;
      } else if (isLate(session, request)) {
        term.rejectRequest(state.getId(), sequence, NOT_APPLIED);
        return true;
      } else if (mustAwaitWindow(session, request) || !tryUseLogQuota(session, request)) {
        return false;
      } else if (request.precedingPut() != 0 && !wasAdmitted(state, request.precedingPut())) {
        term.rejectRequest(state.getId(), sequence, NOT_APPLIED);
        return true;
      }
    } else if (!session.needsCopy(sequence)) {
      if (resendResult(state, sequence) instanceof Result.Watching watching
          && operation instanceof Operation.Watch watch) {
        watches.startWatch(session, watch.name(), watching.version());
      } else if (operation instanceof Operation.Transact transact) {
        origin.recordResult(session, sequence, transact);
      }
      return true;
    }
    Operation.ChannelOperation channelOperation = operation.asChannelOperation();
    Result.Failed violation = checks.findViolation(session, operation);
    if (violation != null) {
      term.rejectRequest(state.getId(), sequence, violation);

    } else if (operation instanceof Operation.Transact transact) {
      return tryTransact(session, request, transact);
    } else if (mustAwaitMemory(session, operation)) {
      return false;
    } else if (channelOperation != null) {
      channelOperations.startOperation(session, sequence, channelOperation);
    } else {
      watchOperations.startOperation(
          session, sequence, operation, OperationChecks.getTarget(operation));
    }
    return true;
  }

  /**
   * Returns whether {@code operation}, which is no transaction, would wait for a grant, and the
   * pool of requests has no room for it. The pool already counts the payload of a waiting message.
   */
  private boolean mustAwaitMemory(LeaderSession session, Operation operation) {
    boolean exceedsQuota = term.memory.exceedsRequestQuota(session.getRunningHeapBytes());
    if (!exceedsQuota && !term.memory.requests.getPool().isExhausted()) {
      return false;
    }
    Operation.ChannelOperation channelOperation = operation.asChannelOperation();
    int deferredBytes =
        channelOperation == null
            ? watchOperations.estimateDeferredBytes(operation)
            : channelOperations.estimateDeferredBytes(session, channelOperation);
    int countedBytes = session.waitingMessages.isEmpty() ? 0 : operation.getPayloadBytes();
    return deferredBytes > 0
        && (exceedsQuota || !term.memory.hasRoomForRequest(deferredBytes - countedBytes));
  }

  /**
   * Returns whether {@code request} has waited for so long that it would miss its deadline. One
   * that has used less than half of its time is never refused on a prediction.
   */
  private boolean isLate(LeaderSession session, ClientMessage.Request request) {
    if (!request.hasDeadline()) {
      return false;
    }
    long leftMillis = measureLeftMillis(session, request);
    return leftMillis < request.remainingMillis() / 2
        && leftMillis < REPLY_MARGIN_MILLIS + 2 * origin.window.predictLatencyMillis();
  }

  private static long measureLeftMillis(LeaderSession session, ClientMessage.Request request) {
    return request.remainingMillis() - requireNonNull(session.client).measureAgeMillis(request);
  }

  /** Leaves time to tell the caller that a stopped call had no effect. */
  private static long computeRunTimeoutMillis(
      LeaderSession session, ClientMessage.Request request) {
    if (!request.hasDeadline()) {
      return Long.MAX_VALUE;
    }
    long leftMillis = measureLeftMillis(session, request);
    return leftMillis - leftMillis / REPLY_TIME_DIVISOR;
  }

  /**
   * A session can always run one transaction. One that acknowledges a delivery finishes a task, and
   * the deliveries bound their number.
   */
  private boolean mustAwaitWindow(LeaderSession session, ClientMessage.Request request) {
    return request.hasDeadline()
        && session.getRunningHeapBytes() > 0
        && request.operation() instanceof Operation.Transact transact
        && transact.deliveries().isEmpty()
        && !origin.window.hasRoom(request.remainingMillis(), term.context.getCommitLatencyNanos());
  }

  private boolean tryUseLogQuota(LeaderSession session, ClientMessage.Request request) {
    ResourcePressure pressure = term.findPressure();
    if (pressure == null || pressure.resource() != ResourcePressure.Resource.DISK) {
      return true;
    }
    boolean isAdmitted =
        session.logQuota.tryAdmit(
            request.sequence(),
            request.operation().getPayloadBytes(),
            term.context.isLogThrottled(),
            origin.isRunning(session, request.sequence() - 1),
            term.context.nanoTime());
    // The next tick retries the other sessions first.
    if (isAdmitted && waitingSessions.remove(session)) {
      waitingSessions.add(session);
    }
    return isAdmitted;
  }

  private boolean tryTransact(
      LeaderSession session, ClientMessage.Request request, Operation.Transact transact) {
    long sequence = request.sequence();
    int heapBytes = RequestSizes.estimateHeapBytes(request);
    BundleId bundleId = transact.call().bundleId();
    long exchangedBytes = term.memory.estimateExchangedBytes(transact, term.shardMap);
    if (term.memory.exceedsRequestQuota(session.getRunningHeapBytes())) {
      return tryRefuseStalled(session, sequence);
    } else if (exchangedBytes > 0 && !origin.canAdmit(session, exchangedBytes)) {
      return false;
    } else if (session.waitingMessages.isEmpty() && !term.memory.hasRoomForRequest(heapBytes)) {
      return false;
    } else if (bundleId != null && !bundles.markUsed(bundleId)) {
      handleMissingBundle(session, sequence, bundleId);
      return true;
    } else if (bundleId != null && !bundles.isLoaded(bundleId)) {
      if (!bundleId.equals(session.awaitedBundle)) {
        session.awaitedBundle = bundleId;
        bundles.loadBundle(
            bundleId,
            () -> {
              session.awaitedBundle = null;
              scheduleWaitingMessage(session);
            });
      }
      return false;
    }
    boolean isNew = sequence == session.session.getNextSequence();
    long timeoutMillis = computeRunTimeoutMillis(session, request);
    origin.startTransaction(
        session, sequence, transact, request.failsFast(), timeoutMillis, exchangedBytes, null);
    session.countRunningRequest(sequence, heapBytes, term.context.nanoTime());
    if (isNew && transact.isOrdered()) {
      runSuccessors(session, request, timeoutMillis);
    }
    return true;
  }

  /**
   * Runs the requests that follow the ordered call {@code first} and differ from it only in their
   * payloads, if it has returned. Its admission holds for them.
   */
  private void runSuccessors(
      LeaderSession session, ClientMessage.Request first, long timeoutMillis) {
    ClientEndpoint client = session.client;
    if (client == null || !client.hasSuccessor(first) || !canAdmitSuccessors(session, first)) {
      return;
    }
    int maxCount = term.limits.maxUnreleasedCount() - session.session.getUnreleasedCount();
    ObjectName name = ((Operation.Transact) first.operation()).keys().get(0);
    SwapRun run = new SwapRun(term, session.getId(), name);
    ClientMessage.Request request = first;
    for (int count = 0; count < maxCount && run.isOpen() && client.hasSuccessor(request); count++) {
      request = client.takeSuccessor();
      Operation.Transact transact = (Operation.Transact) request.operation();
      origin.startTransaction(
          session, request.sequence(), transact, request.failsFast(), timeoutMillis, 0, run);
    }
    run.appendCommand();
    session.countRunningRequest(
        request.sequence(), RequestSizes.estimateHeapBytes(request), term.context.nanoTime());
  }

  private boolean canAdmitSuccessors(LeaderSession session, ClientMessage.Request first) {
    return session.session.findResult(first.sequence()) instanceof Result.Returned
        && session.waitingMessages.isEmpty()
        && session.abandonedSequences.isEmpty()
        && hasRoomForResult(session.session, first.operation())
        && term.findPressure() == null;
  }

  private boolean hasRoomForResult(Session session, Operation operation) {
    return session.getUnreleasedCount() < term.limits.maxUnreleasedCount()
        && session.getRetainedBytes() <= Limits.MAX_RETAINED_RESULT_BYTES
        && !term.memory.mustAwaitRelease(session, operation);
  }

  /**
   * Refuses a transaction that has no memory, unless the session's others are about to free some.
   * They may be waiting for a request that is queued behind this one.
   */
  private boolean tryRefuseStalled(LeaderSession session, long sequence) {
    if (term.context.nanoTime() - session.lastProgressNanos < MAX_STALL_NANOS) {
      return false;
    }
    refuseRequest(
        session,
        sequence,
        "the waiting transactions of this client on shard "
            + term.shard
            + " take their share of its leader's heap; have fewer calls in flight");
    return true;
  }

  private void handleMissingBundle(LeaderSession session, long sequence, BundleId id) {
    if (id.equals(session.refusedBundle) && bundles.isUnderPressure()) {
      refuseRequest(
          session,
          sequence,
          "a server of shard "
              + term.shard
              + " is short of disk or heap, and has no room for the constants of the function;"
              + " use a function that refers to less data, or add capacity");
    } else {
      gateway.detachSession(session, id);
    }
  }

  private void refuseRequest(LeaderSession session, long sequence, String message) {
    Result refusal = Result.Failed.createShortage(message);
    term.rejectRequest(session.getId(), sequence, refusal);
  }
}
