package lockstep.shard.leader;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Coordinator;

/** Reveals the result of a transaction once all its puts are in their channels. */
final class WithheldResults {
  private static final long QUERY_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private static final class Waiter {
    final Coordinator.WithheldResult withheld;

    /** The puts that are not known to be appended. */
    final List<LinkPosition> positions;

    final boolean isHeldHere;
    long lastCheckNanos;
    long lastQueryNanos;

    Waiter(Coordinator.WithheldResult withheld, int shard, long nowNanos) {
      isHeldHere = withheld.putPositions().contains(new LinkPosition(shard, 0));
      this.withheld = withheld;
      positions = new ArrayList<>(withheld.putPositions());
      lastCheckNanos = nowNanos;
      lastQueryNanos = nowNanos;
    }
  }

  private final LeaderLog log;
  private final LinkRoundTrips roundTrips;
  private final SessionGateway gateway;
  private final int shard;

  /** By attempt id, ordered by the time of the last check. */
  private final Long2ObjectLinkedOpenHashMap<Waiter> waiters = new Long2ObjectLinkedOpenHashMap<>();

  WithheldResults(LeaderLog log, LinkRoundTrips roundTrips, SessionGateway gateway) {
    this.log = log;
    this.roundTrips = roundTrips;
    this.gateway = gateway;
    shard = log.state.shard;
  }

  void start() {
    for (Coordinator.WithheldResult withheld :
        List.copyOf(log.state.coordinator.getWithheldResults())) {
      trackAttempt(withheld.attemptId());
      sendQueries(waiters.get(withheld.attemptId()), unused -> true);
      if (!log.state.heldPuts.hasPuts(shard, withheld.attemptId())) {
        handleAppended(shard, withheld.attemptId());
      }
    }
  }

  /** Starts waiting for the puts of an executed attempt, unless they are in their channels. */
  void trackAttempt(long attemptId) {
    Coordinator.WithheldResult withheld = log.state.coordinator.findWithheldResult(attemptId);
    if (withheld != null) {
      waiters.put(attemptId, new Waiter(withheld, shard, log.context.nanoTime()));
    }
  }

  /** Reacts to the puts of an attempt being in their channels on shard {@code source}. */
  void handleAppended(int source, long attemptId) {
    Waiter waiter = waiters.get(attemptId);
    if (waiter == null) {
      return;
    }
    waiter.positions.removeIf(position -> position.shard() == source);
    if (!waiter.positions.isEmpty()) {
      return;
    }
    waiters.remove(attemptId);
    if (log.state.coordinator.findWithheldResult(attemptId) != null) {
      // Another shard appends only what has committed here, and reports only its own commits.
      gateway.appendCompletion(
          new Command.Reveal(attemptId), waiter.isHeldHere ? null : waiter.withheld.request());
    }
  }

  void handleReset(int otherShard) {
    waiters.values().forEach(waiter -> sendQueries(waiter, target -> target == otherShard));
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    while (!waiters.isEmpty()
        && nowNanos - waiters.get(waiters.firstLongKey()).lastCheckNanos >= QUERY_INTERVAL_NANOS) {
      long attemptId = waiters.firstLongKey();
      Waiter waiter = waiters.getAndMoveToLast(attemptId);
      waiter.lastCheckNanos = nowNanos;
      if (log.state.coordinator.findWithheldResult(attemptId) == null) {
        waiters.remove(attemptId);
      } else if (confirmRoundTrips(waiter)) {
        waiter.lastQueryNanos = nowNanos;
        sendQueries(waiter, log.context::isShardReachable);
      }
    }
  }

  private boolean confirmRoundTrips(Waiter waiter) {
    boolean isConfirmed = true;
    for (LinkPosition position : waiter.positions) {
      if (position.shard() != shard && log.context.isShardReachable(position.shard())) {
        isConfirmed &= roundTrips.confirmRoundTrip(position.shard(), waiter.lastQueryNanos);
      }
    }
    return isConfirmed;
  }

  private void sendQueries(Waiter waiter, IntPredicate shardFilter) {
    for (LinkPosition position : waiter.positions) {
      if (position.shard() != shard && shardFilter.test(position.shard())) {
        log.context.sendToShard(
            position.shard(),
            new LinkMessage.QueryPuts(waiter.withheld.attemptId(), position.commandCount()));
      }
    }
  }
}
