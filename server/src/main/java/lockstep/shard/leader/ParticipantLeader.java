package lockstep.shard.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.KeyScheduler.RequestKind;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.KeyLock;
import org.jspecify.annotations.Nullable;

/**
 * Logs the commands of other coordinators, reports on their attempts, and withdraws blocked ones.
 */
final class ParticipantLeader {
  private static final long WITHDRAWAL_INTERVAL_NANOS = Duration.ofMillis(200).toNanos();

  private final LeaderLog log;
  private final LinkTransport transport;
  private final KeyScheduler scheduler;
  private final KeyLoadTracker loads;
  private final ShardState state;
  private long lastWithdrawalNanos;

  ParticipantLeader(
      LeaderLog log, LinkTransport transport, KeyScheduler scheduler, KeyLoadTracker loads) {
    this.scheduler = scheduler;
    this.loads = loads;
    this.log = log;
    this.transport = transport;
    state = log.state;
    lastWithdrawalNanos = log.context.nanoTime();
  }

  /** Returns whether a key of {@code footprint} is released to a shard that is unreachable. */
  static boolean hasStuckKey(LeaderLog log, Footprint footprint) {
    for (Object key : footprint.collectLockKeys()) {
      if (isStuck(log, key)) {
        return true;
      }
    }
    return false;
  }

  static boolean isStuck(LeaderLog log, Object key) {
    KeyLock lock = log.state.claims.findLock(key);
    return lock != null && !log.context.isShardReachable(lock.getCoordinator());
  }

  List<ObjectName> findStuckKeys(int limit) {
    return findUnreachableClaims()
        .filter(Claim::isReleased)
        .flatMap(claim -> claim.getFootprint().keys().stream())
        .distinct()
        .limit(limit)
        .toList();
  }

  private Stream<Claim> findUnreachableClaims() {
    return state.claims.findClaims(coordinator -> !log.context.isShardReachable(coordinator));
  }

  void start() {
    for (Claim claim : state.claims.findRemoteClaims().sorted(Claim.ORDER).toList()) {
      if (!claim.isReleased()) {
        scheduler.requestLocks(claim, RequestKind.REPEATED);
      }
      sendReport(claim.getCoordinator(), claim.getAttemptId());
    }
  }

  void handleDeliver(int source, LinkMessage.Deliver deliver) {
    LinkCommand command = deliver.command();
    if (!transport.acceptSequence(source, deliver.sequence())
        || !state.participant.canApply(source, command)) {
      return;
    }
    if (command instanceof LinkCommand.Apply apply) {
      log.appendCommand(new Command.Receive(source, removeInstalledBundle(apply)));
      if (!apply.effects().puts().isEmpty() || transport.isAcknowledgementDue(source)) {
        transport.sendAcknowledgement(source);
      }
      return;
    }
    boolean isRefused =
        command instanceof LinkCommand.Propose propose && hasStuckKey(log, propose.footprint());
    log.appendCommand(new Command.Receive(source, isRefused ? null : command));
    Claim claim = state.claims.findClaim(source, command.attemptId());
    if (claim != null && !(command instanceof LinkCommand.Recovery)) {
      if (command instanceof LinkCommand.Propose) {
        loads.countParticipation(claim.getFootprint().keys());
        scheduler.requestLocks(claim, RequestKind.PROPOSED);
      } else {
        scheduler.requestLocks(
            claim,
            command instanceof LinkCommand.Extend ? RequestKind.EXTENDED : RequestKind.REPEATED);
      }
    }
    sendReport(source, command.attemptId(), claim);
  }

  private LinkCommand.Apply removeInstalledBundle(LinkCommand.Apply apply) {
    LinkCommand.Bundle bundle = apply.bundle();
    return bundle == null || state.bundles.findContent(bundle.id()) == null
        ? apply
        : new LinkCommand.Apply(apply.attemptId(), apply.effects(), null);
  }

  void sendReports(int coordinator) {
    state
        .claims
        .findClaims(coordinator)
        .forEach(claim -> sendReport(coordinator, claim.getAttemptId()));
  }

  /** Tells {@code coordinator} the current state of an attempt. */
  void sendReport(int coordinator, long attemptId) {
    sendReport(coordinator, attemptId, state.claims.findClaim(coordinator, attemptId));
  }

  private void sendReport(int coordinator, long attemptId, @Nullable Claim claim) {
    long receivedCount = transport.reportReceivedCount(coordinator);
    LinkMessage.ReleasedValues values =
        claim != null && claim.isReleased() ? readValues(claim) : null;
    LinkMessage report;
    if (claim == null) {
      report = new LinkMessage.Refused(receivedCount, attemptId);
    } else if (claim.isReleased() && values == null) {
      report = new LinkMessage.Oversized(receivedCount, attemptId);
    } else {
      report =
          new LinkMessage.Status(
              receivedCount,
              attemptId,
              scheduler.getClock(),
              values,
              loads.findBusyKeys(claim.getFootprint().keys()));
    }
    log.context.sendToShard(coordinator, report);
  }

  void sendRecall(Claim claim) {
    int coordinator = claim.getCoordinator();
    log.context.sendToShard(
        coordinator,
        new LinkMessage.Recall(transport.reportReceivedCount(coordinator), claim.getAttemptId()));
  }

  /** Returns the values of a released claim, or null if they are too large. */
  private LinkMessage.@Nullable ReleasedValues readValues(Claim claim) {
    Footprint footprint = claim.getFootprint();
    List<LinkMessage.KeyState> objects = new ArrayList<>(footprint.keys().size());
    long byteCount = 0;
    for (ObjectName name : footprint.keys()) {
      LinkMessage.KeyState key = new LinkMessage.KeyState(name, state.objects.findObject(name));
      objects.add(key);
      byteCount += key.countBytes();
      if (byteCount > Limits.MAX_TRANSACTION_BYTES) {
        return null;
      }
    }
    List<LinkMessage.DeliverySize> deliverySizes = new ArrayList<>(0);
    List<DeliveryId> revokedDeliveries = new ArrayList<>(0);
    for (DeliveryId delivery : footprint.deliveries()) {
      if (!state.channels.isDeliveryLocked(delivery)) {
        revokedDeliveries.add(delivery);
      } else if (log.context.getShortages().containsKey(state.shard)) {
        deliverySizes.add(
            new LinkMessage.DeliverySize(delivery, state.channels.getDeliveryBytes(delivery)));
      }
    }
    return new LinkMessage.ReleasedValues(
        objects, revokedDeliveries, claim.getReservations(), deliverySizes);
  }

  /** Withdraws the unreleased claims of unreachable shards, and those that wait on stuck keys. */
  void handleTick() {
    long nowNanos = log.context.nanoTime();
    if (state.claims.getClaimCount() == 0
        || nowNanos - lastWithdrawalNanos < WITHDRAWAL_INTERVAL_NANOS) {
      return;
    }
    lastWithdrawalNanos = nowNanos;
    scheduler.repeatRecalls();
    if (findUnreachableClaims().findAny().isEmpty()) {
      return;
    }
    List<Claim> blockedClaims =
        state
            .claims
            .findRemoteClaims()
            .filter(claim -> !claim.isReleased())
            .filter(
                claim ->
                    !log.context.isShardReachable(claim.getCoordinator())
                        || hasStuckKey(log, claim.getFootprint()))
            .toList();
    for (Claim claim : blockedClaims) {
      log.appendCommand(new Command.Withdraw(claim.getCoordinator(), claim.getAttemptId()));
      sendReport(claim.getCoordinator(), claim.getAttemptId());
    }
  }
}
