package lockstep.shard.leader.transaction.coordinator;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.link.LinkRoundTrips;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Coordinator;
import lockstep.shard.transaction.HeldPuts;

/** Reveals the result of a transaction once all its puts are in their channels. */
public final class WithheldResults implements HeldPuts.Listener {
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

  private final Term term;
  private final HeldPuts heldPuts;
  private final Coordinator coordinatorState;
  private final LinkRoundTrips roundTrips;
  private final SessionGateway gateway;
  private final int shard;

  /** By attempt id, ordered by the time of the last check. */
  private final Long2ObjectLinkedOpenHashMap<Waiter> waiters = new Long2ObjectLinkedOpenHashMap<>();

  public WithheldResults(
      Term term,
      HeldPuts heldPuts,
      Coordinator coordinatorState,
      LinkRoundTrips roundTrips,
      SessionGateway gateway) {
    this.term = term;
    this.heldPuts = heldPuts;
    this.coordinatorState = coordinatorState;
    this.roundTrips = roundTrips;
    this.gateway = gateway;
    shard = term.shard;
  }

  public void start() {
    for (Coordinator.WithheldResult withheld : List.copyOf(coordinatorState.getWithheldResults())) {
      trackAttempt(withheld.attemptId());
      sendQueries(waiters.get(withheld.attemptId()), unused -> true);
      if (!heldPuts.hasPuts(shard, withheld.attemptId())) {
        handleAppended(shard, withheld.attemptId());
      }
    }
  }

  /** Starts waiting for the puts of an executed attempt, unless they are in their channels. */
  void trackAttempt(long attemptId) {
    Coordinator.WithheldResult withheld = coordinatorState.findWithheldResult(attemptId);
    if (withheld != null) {
      waiters.put(attemptId, new Waiter(withheld, shard, term.context.nanoTime()));
    }
  }

  /** Returns whether the result of an attempt is withheld from its origin, shard {@code origin}. */
  boolean isWithheldFrom(int origin, long attemptId) {
    Coordinator.WithheldResult withheld = coordinatorState.findWithheldResult(attemptId);
    return withheld != null && withheld.request().origin() == origin;
  }

  @Override
  public void onAppended(int coordinator, long attemptId) {
    if (coordinator == shard) {
      term.scheduleTask(() -> handleAppended(shard, attemptId));
    } else {
      term.context.sendToShard(coordinator, new LinkMessage.PutsAppended(attemptId));
    }
  }

  /** Reacts to the puts of an attempt being in their channels on shard {@code source}. */
  public void handleAppended(int source, long attemptId) {
    Waiter waiter = waiters.get(attemptId);
    if (waiter == null) {
      return;
    }
    waiter.positions.removeIf(position -> position.shard() == source);
    if (!waiter.positions.isEmpty()) {
      return;
    }
    waiters.remove(attemptId);
    if (coordinatorState.findWithheldResult(attemptId) != null) {
      // Another shard appends only what has committed here, and reports only its own commits.
      gateway.appendCompletion(
          new Command.Reveal(attemptId), waiter.isHeldHere ? null : waiter.withheld.request());
    }
  }

  public void handleReset(int otherShard) {
    waiters.values().forEach(waiter -> sendQueries(waiter, target -> target == otherShard));
  }

  public void handleTick() {
    long nowNanos = term.context.nanoTime();
    while (!waiters.isEmpty()
        && nowNanos - waiters.get(waiters.firstLongKey()).lastCheckNanos >= QUERY_INTERVAL_NANOS) {
      long attemptId = waiters.firstLongKey();
      Waiter waiter = waiters.getAndMoveToLast(attemptId);
      waiter.lastCheckNanos = nowNanos;
      if (coordinatorState.findWithheldResult(attemptId) == null) {
        waiters.remove(attemptId);
      } else if (confirmRoundTrips(waiter)) {
        waiter.lastQueryNanos = nowNanos;
        sendQueries(waiter, term.context::isShardReachable);
      }
    }
  }

  private boolean confirmRoundTrips(Waiter waiter) {
    boolean isConfirmed = true;
    for (LinkPosition position : waiter.positions) {
      if (position.shard() != shard && term.context.isShardReachable(position.shard())) {
        isConfirmed &= roundTrips.confirmRoundTrip(position.shard(), waiter.lastQueryNanos);
      }
    }
    return isConfirmed;
  }

  private void sendQueries(Waiter waiter, IntPredicate shardFilter) {
    for (LinkPosition position : waiter.positions) {
      if (position.shard() != shard && shardFilter.test(position.shard())) {
        term.context.sendToShard(
            position.shard(),
            new LinkMessage.QueryPuts(waiter.withheld.attemptId(), position.commandCount()));
      }
    }
  }
}
