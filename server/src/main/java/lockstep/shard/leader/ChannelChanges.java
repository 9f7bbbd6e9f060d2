package lockstep.shard.leader;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.channel.Channel;
import lockstep.shard.link.Footprint;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import org.jspecify.annotations.Nullable;

/**
 * Orders the creation, closing and deletion of a channel among transactions. A claim has read
 * whether its channels exist and are open, so such a change waits until the claims end. New claims
 * are refused meanwhile: their transactions park outside all queues, which excludes deadlock.
 *
 * <p>An offer waits in the same way if its result depends on whether those claims put.
 */
final class ChannelChanges {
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
      return footprint.putChannels().contains(channel)
          || (isDeletion
              && footprint.deliveries().stream().anyMatch(id -> id.channel().equals(channel)));
    }

    boolean haveClaimsEnded() {
      while (!claims.isEmpty()
          && !claims
              .getFirst()
              .equals(
                  state.claims.findClaim(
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
              && log.context.isShardReachable(claims.getFirst().getCoordinator()));
    }
  }

  private static final class Waiter implements RunningRequest {
    final PendingChange change;
    final int byteCount;
    final Operation operation;
    final Runnable task;

    Waiter(PendingChange change, int byteCount, Operation operation, Runnable task) {
      this.change = change;
      this.byteCount = byteCount;
      this.operation = operation;
      this.task = task;
    }

    @Override
    public int getBytes() {
      return byteCount;
    }

    @Override
    public void stop() {
      change.waiters.remove(this);
    }
  }

  private final LeaderLog log;
  private final ShardState state;
  private final Map<ObjectName, PendingChange> changes = new LinkedHashMap<>();

  ChannelChanges(LeaderLog log) {
    this.log = log;
    state = log.state;
  }

  /**
   * Returns null if {@code operation} may be applied now. Otherwise {@code retry} runs once the
   * claims have ended, unless the result is stopped. A session's writes follow its own change.
   */
  @Nullable RunningRequest deferOperation(
      long sessionId, Operation.ChannelOperation operation, Runnable retry) {
    PendingChange change = changes.get(operation.channel());
    if (change == null || !change.sessionIds.contains(sessionId) || !isWrite(operation)) {
      change =
          changesChannel(operation) || dependsOnClaims(operation)
              ? findPendingChange(operation.channel(), operation instanceof Operation.DeleteChannel)
              : null;
    }
    if (change == null) {
      return null;
    }
    Waiter waiter = new Waiter(change, OperationChecks.estimateBytes(operation), operation, retry);
    change.waiters.add(waiter);
    change.sessionIds.add(sessionId);
    return waiter;
  }

  /** Returns whether {@link #deferOperation} can defer {@code operation}. */
  boolean canDefer(Operation operation) {
    return isChange(operation) || isOffer(operation) || (!changes.isEmpty() && isWrite(operation));
  }

  /**
   * Returns false if {@code channel} may be deleted now, and otherwise runs {@code retry} later.
   */
  boolean deferDeletion(ObjectName channel, Runnable retry) {
    PendingChange change = findPendingChange(channel, /* isDeletion= */ true);
    return change != null
        && change.waiters.add(new Waiter(change, 0, new Operation.DeleteChannel(channel), retry));
  }

  private static boolean isChange(Operation operation) {
    return operation instanceof Operation.CreateChannel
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

  static boolean isOffer(Operation operation) {
    return operation instanceof Operation.Offer
        || (operation instanceof Operation.Reserve && !operation.canPark());
  }

  /** An offer does not wait for an unreachable coordinator. */
  private boolean dependsOnClaims(Operation.ChannelOperation operation) {
    Channel channel = state.channels.findChannel(operation.channel());
    return isOffer(operation)
        && channel != null
        && channel.isFilledByReservations()
        && StuckChannels.findStuckPutClaims(log, operation.channel()).isEmpty();
  }

  private boolean changesChannel(Operation.ChannelOperation operation) {
    Channel channel = state.channels.findChannel(operation.channel());
    return channel == null
        ? operation instanceof Operation.CreateChannel
        : operation instanceof Operation.DeleteChannel
            || (isClose(operation) && !channel.isClosed());
  }

  /** Returns the change of {@code name} to wait on, or null if no claim conflicts with it. */
  private @Nullable PendingChange findPendingChange(ObjectName name, boolean isDeletion) {
    if (changes.containsKey(name)) {
      return changes.get(name);
    }
    Channel channel = state.channels.findChannel(name);
    if (!state.heldPuts.hasClaims(name) && !(isDeletion && channel != null && channel.hasTaker())) {
      return null;
    }
    PendingChange change = new PendingChange(name, isDeletion);
    change.claims.addAll(state.claims.findClaims(change::conflictsWith));
    if (change.claims.isEmpty()) {
      return null;
    }
    changes.put(name, change);
    return change;
  }

  /** Returns whether a claim on {@code footprint} would delay a waiting change. */
  boolean hasConflict(Footprint footprint) {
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
                    && !log.context.isShardReachable(change.claims.getFirst().getCoordinator()));
  }

  /** Resumes the changes whose claims have ended, and forgets those that were abandoned. */
  void resumeChanges() {
    if (!changes.isEmpty()) {
      log.scheduleUrgently(() -> List.copyOf(changes.values()).forEach(this::resumeChange));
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
