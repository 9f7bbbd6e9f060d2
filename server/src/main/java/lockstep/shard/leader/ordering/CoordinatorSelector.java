package lockstep.shard.leader.ordering;

import java.util.List;
import java.util.function.IntPredicate;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.routing.BusyKey;
import lockstep.shard.routing.KeyLoad;
import lockstep.shard.routing.KeyLoadTracker;
import lockstep.shard.routing.KeyMatch;
import lockstep.shard.routing.KeyReport;
import lockstep.shard.routing.RouteBasis;
import org.jspecify.annotations.Nullable;

/** Chooses the coordinators of transactions, and counts the attempts on this shard's keys. */
public final class CoordinatorSelector {
  /** Ranks in the queue of a key from which it is announced at once. */
  private static final int CONGESTED_RANK_COUNT = 3;

  private static final int MAX_CONGESTIONS_PER_TICK = 4;

  public final KeyLoadTracker loads;

  private final Term term;
  private final IntPredicate isReachable;
  private int congestionCount;

  public CoordinatorSelector(Term term) {
    this.term = term;
    loads = new KeyLoadTracker(term.shard, term.shardMap.shardCount());
    isReachable = term.context::isShardReachable;
  }

  /** A transaction on one name matches nothing, and so runs on the owner of that name. */
  public KeyMatch findMatch(Footprint footprint) {
    return footprint.countNames() > 1
        ? term.keyTable.findMatch(footprint, isReachable)
        : KeyMatch.NONE;
  }

  /**
   * Returns the shard that {@code match} names, or else one that owns part of {@code footprint}.
   */
  public int selectCoordinator(Footprint footprint, KeyMatch match) {
    BusyKey leadingKey = match.leadingKey();
    if (leadingKey != null) {
      return leadingKey.isPutKey() ? leadingKey.shard() : term.findOwner(leadingKey.name());
    }
    // The shard of a channel is a hot spot already.
    List<ObjectName> names =
        footprint.keys().isEmpty() ? footprint.putChannels() : footprint.keys();
    for (int index = 0; index < names.size(); index++) {
      if (findOwner(footprint, names.get(index)) == term.shard) {
        return term.shard;
      }
    }
    if (!names.isEmpty()) {
      return findOwner(footprint, names.get(0));
    }
    return footprint.deliveries().isEmpty()
        ? term.shard
        : term.shardMap.getOwner(footprint.deliveries().get(0).channel());
  }

  private int findOwner(Footprint footprint, ObjectName name) {
    return footprint.keys().isEmpty() ? term.shardMap.getOwner(name) : term.findOwner(name);
  }

  /** Tells {@code source} the owners of those {@code keys} that are not here. */
  public void reportMovedKeys(int source, List<ObjectName> keys) {
    for (ObjectName key : keys) {
      int owner = term.findOwner(key);
      if (owner != term.shard) {
        term.context.sendToShardImmediately(
            source, new LinkMessage.Moved(LinkMessage.Moved.NO_ATTEMPT, key, owner));
      }
    }
  }

  /** Counts an attempt of {@code coordinator} on {@code part}, which is on this shard. */
  public void countAttempt(Footprint part, RouteBasis basis, int coordinator) {
    loads.countAttempt(part, basis, coordinator);
  }

  /**
   * Counts a transaction that has needed no attempt because its keys are pooled here. Otherwise
   * they would look idle, and return home.
   */
  public void countLocalRun(List<ObjectName> keys, List<Evaluation.Put> puts) {
    if (keys.size() + puts.size() < 2) {
      return;
    }
    List<ObjectName> channels =
        puts.isEmpty() ? List.of() : puts.stream().map(Evaluation.Put::channel).distinct().toList();
    Footprint used = new Footprint(keys, List.of(), channels);
    KeyMatch match = findMatch(used);
    if (match.leadingKey() != null && match.leadingKey().isPooled()) {
      loads.countAttempt(used, match.basis(), term.shard);
    }
  }

  public void recordGrantDuration(long durationNanos) {
    loads.recordGrantDuration(durationNanos);
  }

  /** Announces the congested keys of {@code part}, for which {@code ticket} waits. */
  public void checkCongestion(Ticket ticket, Footprint part) {
    List<ObjectName> names = part.listKeysAndChannels();
    for (int index = 0; index < names.size(); index++) {
      if (ticket.countWaitingRanks(index) >= CONGESTED_RANK_COUNT) {
        announceCongestedKey(loads.findLoad(names.get(index), index >= part.keys().size()));
      }
    }
  }

  private void announceCongestedKey(@Nullable KeyLoad load) {
    if (load != null
        && load.getAnnounced() == null
        && KeyLoadTracker.isSignificant(load)
        && congestionCount++ < MAX_CONGESTIONS_PER_TICK) {
      BusyKey key = load.announceKey(term.shard, /* isPooled= */ false);
      term.keyTable.announceReport(
          new KeyReport(term.shard, List.of(key), null), term.context.nanoTime());
    }
  }

  public void handleTick() {
    congestionCount = 0;
  }
}
