package lockstep.shard.leader.transaction.coordinator;

import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.link.Retransmitter;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.LinkPosition;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Coordinator;
import lockstep.shard.transaction.HeldPuts;

/** Completes the request of a transaction once all its puts are in their channels. */
public final class WithheldResults implements HeldPuts.Listener, Retransmitter.Sender {

  /**
   * A withheld result.
   *
   * @param queryNanos for each shard on which the puts may not be appended, when it was last asked
   */
  private record Waiter(Coordinator.WithheldResult withheld, Int2LongMap queryNanos) {}

  private final Term term;
  private final HeldPuts heldPuts;
  private final Coordinator coordinatorState;

  private final SessionGateway gateway;
  private final int shard;

  /** By attempt id. */
  private final Long2ObjectLinkedOpenHashMap<Waiter> waiters = new Long2ObjectLinkedOpenHashMap<>();

  public WithheldResults(
      Term term, HeldPuts heldPuts, Coordinator coordinatorState, SessionGateway gateway) {

    this.term = term;
    this.heldPuts = heldPuts;
    this.coordinatorState = coordinatorState;

    this.gateway = gateway;
    shard = term.shard;
  }

  public void start() {
    for (Coordinator.WithheldResult withheld : List.copyOf(coordinatorState.getWithheldResults())) {
      trackAttempt(withheld.attemptId());
      sendQueries(waiters.get(withheld.attemptId()), (target, sentNanos) -> true);
      if (!heldPuts.hasPuts(shard, withheld.attemptId())) {
        handleAppended(shard, withheld.attemptId());
      }
    }
  }

  /** Starts waiting for the puts of an executed attempt, unless they are in their channels. */
  void trackAttempt(long attemptId) {
    Coordinator.WithheldResult withheld = coordinatorState.findWithheldResult(attemptId);
    if (withheld != null) {
      Int2LongMap queryNanos = new Int2LongArrayMap(withheld.putPositions().size());
      for (LinkPosition position : withheld.putPositions()) {
        queryNanos.put(position.shard(), term.context.nanoTime());
      }
      waiters.put(attemptId, new Waiter(withheld, queryNanos));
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
    waiter.queryNanos.remove(source);
    if (!waiter.queryNanos.isEmpty()) {
      return;
    }
    waiters.remove(attemptId);
    if (coordinatorState.findWithheldResult(attemptId) != null) {
      // Another shard appends only what has committed here, and reports only its own commits.
      boolean wasHeldHere = waiter.withheld.putPositions().contains(new LinkPosition(shard, 0));
      gateway.appendCompletion(
          new Command.CompleteRequest(attemptId), wasHeldHere ? null : waiter.withheld.request());
    }
  }

  @Override
  public void retransmitMessages(Retransmitter.LossDetector detector) {
    waiters.keySet().removeIf(attemptId -> coordinatorState.findWithheldResult(attemptId) == null);
    waiters.values().forEach(waiter -> sendQueries(waiter, detector));
  }

  private void sendQueries(Waiter waiter, Retransmitter.LossDetector detector) {
    for (LinkPosition position : waiter.withheld.putPositions()) {
      int target = position.shard();
      if (target != shard
          && waiter.queryNanos.containsKey(target)
          && detector.isLost(target, waiter.queryNanos.get(target))) {
        waiter.queryNanos.put(target, term.context.nanoTime());
        term.context.sendToShard(
            target,
            new LinkMessage.QueryPuts(waiter.withheld.attemptId(), position.commandCount()));
      }
    }
  }
}
