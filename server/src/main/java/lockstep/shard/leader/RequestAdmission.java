package lockstep.shard.leader;

import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SequenceRange;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.session.PendingRequest;
import lockstep.shard.session.Session;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Admits the requests of each session in sequence order, and starts them. */
final class RequestAdmission {
  /** Twice what a client may have in flight, because an abandon can follow each request. */
  private static final int MAX_WAITING_MESSAGES = 2 * Limits.MAX_UNRELEASED_REQUESTS;

  private static final long MAX_WAITING_BYTES = 2L * Limits.MAX_UNANSWERED_REQUEST_BYTES;
  private static final Result NOT_APPLIED = new Result.NotApplied();

  private final LeaderLog log;
  private final SessionGateway gateway;
  private final BundleManager bundles;
  private final ReleaseWaiters releaseWaiters;
  private final WatchStreams watches;
  private final CoordinatorLeader coordinator;
  private final DelayTimer delayTimer;

  RequestAdmission(
      LeaderLog log,
      SessionGateway gateway,
      BundleManager bundles,
      ReleaseWaiters releaseWaiters,
      WatchStreams watches,
      CoordinatorLeader coordinator,
      DelayTimer delayTimer) {
    this.log = log;
    this.gateway = gateway;
    this.bundles = bundles;
    this.releaseWaiters = releaseWaiters;
    this.watches = watches;
    this.coordinator = coordinator;
    this.delayTimer = delayTimer;
  }

  /** Handles a message that refers to the session bound on {@code client}. */
  void handleMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    LeaderSession session = gateway.findAttachedSession(client);
    if (session == null) {
      return;
    }
    if (message instanceof ClientMessage.Request request) {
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

  private void releaseBelow(Session session, long sequence) {
    long end = Math.min(sequence, session.getNextSequence());
    if (end > session.getReleasedBelow()) {
      log.appendCommand(new Command.ReleaseBelow(session.getId(), end));
    }
  }

  private void releaseRange(Session session, SequenceRange range) {
    if (range.start() <= session.getReleasedBelow()) {
      releaseBelow(session, range.end());
    } else if (range.start() < Math.min(range.end(), session.getNextSequence())) {
      log.appendCommand(new Command.ReleaseRange(session.getId(), range));
    }
  }

  private void installBundle(LeaderSession session, byte[] content) {
    BundleId id = BundleId.compute(content);
    if (content.length > Limits.MAX_BUNDLE_BYTES) {
      session.oversizedBundle = id;
    } else {
      bundles.installBundle(id, content);
    }
  }

  private void handleAbandon(LeaderSession session, ClientMessage.Abandon abandon) {
    if (abandon.sequence() < session.session.getNextSequence()) {
      tryAbandon(session, abandon.sequence());
      return;
    }
    if (!session.waitingMessages.isEmpty()) {
      session.abandonedSequences.add(abandon.sequence());
    }
    submitMessage(session, abandon);
  }

  private void submitMessage(LeaderSession session, ClientMessage.ShardMessage message) {
    if (session.waitingMessages.isEmpty() && tryHandle(session, message)) {
      return;
    }
    session.waitingMessages.addLast(message);
    session.waitingBytes += estimateBytes(message);
    if (session.waitingMessages.size() > MAX_WAITING_MESSAGES
        || session.waitingBytes > MAX_WAITING_BYTES) {
      gateway.detachSession(session, null);
    }
  }

  private void scheduleWaitingMessage(LeaderSession session) {
    if (!session.waitingMessages.isEmpty() && !session.isRetryScheduled) {
      session.isRetryScheduled = true;
      log.scheduleTask(() -> retryWaitingMessage(session));
    }
  }

  private void retryWaitingMessage(LeaderSession session) {
    session.isRetryScheduled = false;
    ClientMessage.ShardMessage message = session.waitingMessages.peekFirst();
    if (message != null && tryHandle(session, message) && session.isAttached) {
      session.waitingMessages.removeFirst();
      session.waitingBytes -= estimateBytes(message);
      scheduleWaitingMessage(session);
    }
  }

  private static int estimateBytes(ClientMessage.ShardMessage message) {
    return message instanceof ClientMessage.Request request
        ? OperationChecks.estimateBytes(request.operation())
        : 0;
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
        && state.getUnreleasedCount() >= 2 * Limits.MAX_UNRELEASED_REQUESTS) {
      return false;
    } else if (sequence == state.getNextSequence()
        || (pending != null && pending.isAbandonable())) {
      ObjectName fullChannel = session.findFullChannel(sequence);
      Result result = fullChannel == null ? NOT_APPLIED : new Result.ChannelFull(fullChannel);
      log.appendCommand(new Command.Reject(state.getId(), sequence, result));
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
    if (sequence > state.getNextSequence()) {
      gateway.detachSession(session, null);
      return true;
    } else if (sequence == state.getNextSequence()) {
      if (state.getUnreleasedCount() >= Limits.MAX_UNRELEASED_REQUESTS
          || state.getRetainedBytes() > Limits.MAX_RETAINED_RESULT_BYTES) {
        return false;
      } else if (request.precedingPut() != 0 && !wasAdmitted(state, request.precedingPut())) {
        log.appendCommand(new Command.Reject(state.getId(), sequence, NOT_APPLIED));
        return true;
      }
    } else if (!session.needsCopy(sequence)) {
      if (resendResult(state, sequence) instanceof Result.Watching watching
          && operation instanceof Operation.Watch watch) {
        watches.startWatch(session, watch.name(), watching.version());
      }
      return true;
    }
    Result.Failed violation = OperationChecks.findViolation(log.state, session, operation);
    if (violation == null) {
      violation = ShortageChecks.findViolation(log, operation);
    }
    if (violation != null) {
      log.appendCommand(new Command.Reject(state.getId(), sequence, violation));
    } else if (operation instanceof Operation.Transact transact) {
      return tryTransact(session, sequence, transact);
    } else {
      runOperation(session, sequence, operation, findReleasedKey(operation));
    }
    return true;
  }

  private boolean tryTransact(LeaderSession session, long sequence, Operation.Transact transact) {
    BundleId bundleId = transact.call().bundleId();
    if (bundleId != null && !bundles.markUsed(bundleId)) {
      gateway.detachSession(session, bundleId);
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
    coordinator.startTransaction(session, sequence, transact);
    return true;
  }

  /** Returns the key of {@code operation} if another shard may have changed it, or else null. */
  private @Nullable Object findReleasedKey(Operation operation) {
    Object key = null;
    if (operation instanceof Operation.Settlement settlement) {
      key = settlement.delivery();
    } else if (operation instanceof Operation.Watch watch) {
      key = watch.name();
    } else if (operation instanceof Operation.Unwatch unwatch) {
      // An unwatch waits only so that it does not overtake a watch.
      key = unwatch.name();
    }
    return key != null && releaseWaiters.isReleased(key) ? key : null;
  }

  private void runOperation(
      LeaderSession session, long sequence, Operation operation, @Nullable Object releasedKey) {
    if (releasedKey != null) {
      deferOperation(session, sequence, operation, releasedKey);
    } else if (operation instanceof Operation.ChannelOperation channelOperation) {
      if (operation instanceof Operation.DelayedNack) {
        delayTimer.advanceClock();
      }
      log.appendCommand(new Command.UseChannel(session.getId(), sequence, channelOperation));
    } else if (operation instanceof Operation.Watch watch) {
      log.appendCommand(new Command.Watch(session.getId(), sequence, watch.name()));
      watches.startWatch(
          session, watch.name(), log.state.watches.getVersion(session.getId(), watch.name()));
    } else {
      ObjectName name = ((Operation.Unwatch) operation).name();
      log.appendCommand(new Command.Unwatch(session.getId(), sequence, name));
      session.watchVersions.remove(name);
    }
  }

  private void deferOperation(
      LeaderSession session, long sequence, Operation operation, Object releasedKey) {
    if (sequence == session.session.getNextSequence()) {
      log.appendCommand(new Command.Defer(session.getId(), sequence));
    }
    Runnable resume =
        () -> {
          session.stopRequest(sequence);
          // Like a read, a watch waits only once. A delivery may be locked again.
          boolean isWatch = !(operation instanceof Operation.ChannelOperation);
          runOperation(session, sequence, operation, isWatch ? null : findReleasedKey(operation));
        };
    session.addRunningRequest(sequence, releaseWaiters.addWaiter(releasedKey, resume));
  }
}
