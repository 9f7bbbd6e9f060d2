package lockstep.shard.leader.channel;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import lockstep.protocol.DeliveryId;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.TopicName;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.session.RequestSizes;
import lockstep.shard.leader.session.RunningRequest;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.HeldPuts;
import org.jspecify.annotations.Nullable;

/**
 * Orders the creation, closing and deletion of a channel among transactions. A claim has read
 * whether its channels exist, are open and have a buffer, so such a change waits until the claims
 * end. New claims are refused meanwhile: their transactions park outside all queues, which excludes
 * deadlock.
 *
 * <p>A partition of a topic is created and deleted in the same way, after the claims on its keys
 * and feeds. An offer also waits if its result depends on whether those claims put.
 */
public final class ChannelChanges {
  /** The claims that delay a change of one channel, and the tasks that wait for them, in order. */
  private final class PendingChange {
    final ObjectName channel;
    final boolean isDeletion;
    final ArrayDeque<Claim> claims = new ArrayDeque<>();
    final Set<Waiter> waiters = new LinkedHashSet<>();
    final Set<Long> sessionIds = new HashSet<>();

    PendingChange(ObjectName channel, boolean isDeletion) {
      this.channel = channel;
      this.isDeletion = isDeletion;
    }

    boolean conflictsWith(Footprint footprint) {
      if (isPartition(channel)) {
        return footprint.putChannels().stream().anyMatch(this::isInPartition)
            || footprint.deliveries().stream().anyMatch(id -> isInPartition(id.channel()));
      }
      return footprint.putChannels().contains(channel)
          || (isDeletion
              && footprint.deliveries().stream().anyMatch(id -> id.channel().equals(channel)));
    }

    private boolean isInPartition(ObjectName name) {
      return TopicName.findKind(name) != null && TopicName.getPartitionName(name).equals(channel);
    }

    boolean haveClaimsEnded() {
      while (!claims.isEmpty()
          && !claims
              .getFirst()
              .equals(
                  claimTable.findClaim(
                      claims.getFirst().getCoordinator(), claims.getFirst().getId()))) {
        claims.removeFirst();
      }
      return claims.isEmpty();
    }

    /** Returns false if the first waiter is a write whose change has gone, or a stuck offer. */
    boolean mustWait() {
      Operation operation = waiters.iterator().next().operation;
      return isChange(operation)
          || (isOffer(operation)
              && term.context.isShardReachable(claims.getFirst().getCoordinator()));
    }
  }

  private static final class Waiter extends RunningRequest {
    final PendingChange change;
    final Operation operation;
    final Runnable task;

    Waiter(PendingChange change, Operation operation, Runnable task) {
      super(RequestSizes.estimateBytes(operation));
      this.change = change;
      this.operation = operation;
      this.task = task;
    }

    @Override
    protected void stop() {
      change.waiters.remove(this);
    }
  }

  private final Term term;
  private final ChannelTable channelTable;
  private final ClaimTable claimTable;
  private final HeldPuts heldPuts;
  private final Map<ObjectName, PendingChange> changes = new LinkedHashMap<>();

  public ChannelChanges(
      Term term, ChannelTable channelTable, ClaimTable claimTable, HeldPuts heldPuts) {
    this.term = term;
    this.channelTable = channelTable;
    this.claimTable = claimTable;
    this.heldPuts = heldPuts;
  }

  /**
   * Returns null if {@code operation} may be applied now. Otherwise {@code retry} runs once the
   * claims have ended, unless the result is stopped. A session's writes follow its own change.
   */
  @Nullable RunningRequest deferOperation(
      long sessionId, Operation.ChannelOperation operation, Runnable retry) {
    PendingChange change = changes.get(operation.channel());
    if (!followsOwnChange(sessionId, operation)) {
      change =
          changesChannel(operation) || dependsOnClaims(operation)
              ? findPendingChange(operation.channel(), operation instanceof Operation.DeleteChannel)
              : null;
    }
    if (change == null) {
      return null;
    }
    Waiter waiter = new Waiter(change, operation, retry);
    change.waiters.add(waiter);
    change.sessionIds.add(sessionId);
    return waiter;
  }

  /** Returns whether {@link #deferOperation} would defer {@code write} now. */
  boolean wouldDeferWrite(long sessionId, Operation.ChannelOperation write) {
    return followsOwnChange(sessionId, write) || dependsOnClaims(write);
  }

  private boolean followsOwnChange(long sessionId, Operation.ChannelOperation operation) {
    PendingChange change = changes.get(operation.channel());
    return change != null && change.sessionIds.contains(sessionId) && isWrite(operation);
  }

  /** Returns whether {@link #deferOperation} can defer {@code operation}. */
  boolean canDefer(Operation operation) {
    return isChange(operation) || isOffer(operation) || (!changes.isEmpty() && isWrite(operation));
  }

  /**
   * Returns false if {@code channel} may be deleted now, and otherwise runs {@code retry} later.
   */
  public boolean deferDeletion(ObjectName channel, Runnable retry) {
    PendingChange change = findPendingChange(channel, /* isDeletion= */ true);
    return change != null
        && change.waiters.add(new Waiter(change, new Operation.DeleteChannel(channel), retry));
  }

  private static boolean isPartition(ObjectName name) {
    return TopicName.findKind(name) == TopicName.Kind.PARTITION;
  }

  private static boolean isChange(Operation operation) {
    return operation instanceof Operation.CreateChannel
        || operation instanceof Operation.SetBuffer
        || isClose(operation)
        || operation instanceof Operation.DeleteChannel;
  }

  private static boolean isClose(Operation operation) {
    return operation instanceof Operation.CloseChannel || operation instanceof Operation.StartClose;
  }

  private static boolean isWrite(Operation operation) {
    return isChange(operation)
        || operation instanceof Operation.FinishClose
        || operation.isPut()
        || operation instanceof Operation.PutAll
        || operation instanceof Operation.Offer
        || operation instanceof Operation.Reserve;
  }

  private static boolean isOffer(Operation operation) {
    return operation instanceof Operation.Offer
        || (operation instanceof Operation.Reserve && !operation.canPark());
  }

  /** An offer does not wait for an unreachable coordinator. */
  private boolean dependsOnClaims(Operation.ChannelOperation operation) {
    return isOfferBlockedByClaims(operation) && findStuckPutClaim(operation.channel()) == null;
  }

  private boolean isOfferBlockedByClaims(Operation.ChannelOperation operation) {
    Channel channel = isOffer(operation) ? channelTable.findChannel(operation.channel()) : null;
    return channel != null && channel.isFilledByReservations();
  }

  /**
   * Returns the claim of an unreachable coordinator that would make {@code operation}, a poll or an
   * offer, fail. That failure could be stale, and waiting would miss later values and room.
   */
  @Nullable Claim findStuckClaim(Operation.ChannelOperation operation) {
    if (!(operation instanceof Operation.Poll)) {
      return isOfferBlockedByClaims(operation) ? findStuckPutClaim(operation.channel()) : null;
    }
    Channel channel = channelTable.findChannel(operation.channel());
    Predicate<DeliveryId> blocksPoll =
        channel != null && channel.canAcknowledgementChangePoll() && term.hasOutage()
            ? channel.createPollBlockerFilter()
            : null;
    return blocksPoll == null
        ? null
        : selectStuckClaim(footprint -> footprint.deliveries().stream().anyMatch(blocksPoll));
  }

  private @Nullable Claim findStuckPutClaim(ObjectName channel) {
    return selectStuckClaim(footprint -> footprint.putChannels().contains(channel));
  }

  private @Nullable Claim selectStuckClaim(Predicate<Footprint> filter) {
    return claimTable.findClaims(filter).stream()
        .filter(claim -> !term.context.isShardReachable(claim.getCoordinator()))
        .findFirst()
        .orElse(null);
  }

  private boolean changesChannel(Operation.ChannelOperation operation) {
    Channel channel = channelTable.findChannel(operation.channel());
    return channel == null
        ? operation instanceof Operation.CreateChannel || isPartition(operation.channel())
        : operation instanceof Operation.DeleteChannel
            || (operation instanceof Operation.SetBuffer && channel.getBufferSize() == 0)
            || (isClose(operation) && !channel.isClosed());
  }

  /** Returns the change of {@code name} to wait on, or null if no claim conflicts with it. */
  private @Nullable PendingChange findPendingChange(ObjectName name, boolean isDeletion) {
    if (changes.containsKey(name)) {
      return changes.get(name);
    }
    Channel channel = channelTable.findChannel(name);
    if (!isPartition(name)
        && !heldPuts.hasClaims(name)
        && !(isDeletion && channel != null && channel.hasTaker())) {
      return null;
    }
    PendingChange change = new PendingChange(name, isDeletion);
    change.claims.addAll(claimTable.findClaims(change::conflictsWith));
    if (change.claims.isEmpty()) {
      return null;
    }
    changes.put(name, change);
    return change;
  }

  /** Returns whether a claim on {@code footprint} would delay a waiting change. */
  public boolean hasConflict(Footprint footprint) {
    return !changes.isEmpty()
        && changes.values().stream().anyMatch(change -> change.conflictsWith(footprint));
  }

  /** Returns whether {@link #hasConflict} holds until an unreachable coordinator returns. */
  boolean isStuck(Footprint footprint) {
    return changes.values().stream()
        .anyMatch(
            change ->
                change.conflictsWith(footprint)
                    && !change.haveClaimsEnded()
                    && !term.context.isShardReachable(change.claims.getFirst().getCoordinator()));
  }

  /** Resumes the changes whose claims have ended, and forgets those that were abandoned. */
  public void resumeChanges() {
    if (!changes.isEmpty()) {
      term.scheduleUrgently(() -> List.copyOf(changes.values()).forEach(this::resumeChange));
    }
  }

  private void resumeChange(PendingChange change) {
    if (change.waiters.isEmpty() || change.haveClaimsEnded() || !change.mustWait()) {
      changes.remove(change.channel);
      while (!change.waiters.isEmpty()) {
        Waiter waiter = change.waiters.iterator().next();
        waiter.stop();
        waiter.task.run();
      }
    }
  }
}
