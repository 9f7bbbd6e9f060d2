package lockstep.shard.leader.ordering;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.Affinity;
import lockstep.shard.ordering.BusyKey;
import lockstep.shard.ordering.BusyKeyTable;
import lockstep.shard.ordering.KeyLoadTracker;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.transaction.ClaimTable;
import org.jspecify.annotations.Nullable;

/** Exchanges busy keys with the other shards, and chooses the coordinators of transactions. */
public final class CoordinatorSelector {
  /** Ranks in the queue of a key from which its affinity is announced at once. */
  private static final int CONGESTED_RANK_COUNT = 3;

  private static final int TABLE_SENDER_COUNT = 4;
  private static final long TABLE_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private final Term term;
  private final RankClock clock;
  private final KeyLoadTracker loads;
  private final BusyKeyTable table = new BusyKeyTable();
  private final IntPredicate isReachable;

  private boolean isAwaitingTable;

  public CoordinatorSelector(Term term, ClaimTable claimTable, RankClock clock) {
    this.term = term;
    this.clock = clock;
    loads = new KeyLoadTracker(term.shard, term.shardMap.shardCount(), term.context.nanoTime());
    term.timers.schedulePeriodically(
        KeyLoadTracker.REFRESH_INTERVAL_NANOS, () -> table.removeExpired(term.context.nanoTime()));
    isReachable = term.context::isShardReachable;
    term.timers.createTimer(() -> isAwaitingTable = false).schedule(TABLE_TIMEOUT_NANOS);
    isAwaitingTable = claimTable.getHighestPosition() > 0 && term.shardMap.shardCount() > 1;
  }

  /** Returns whether this new leader would misroute the backlog of its failover. */
  public boolean isAwaitingTable() {
    return isAwaitingTable;
  }

  /** A transaction on one key stays with that key, which keeps a session's writes in order. */
  public BusyKeyTable.@Nullable Match findMatch(Footprint footprint) {
    return footprint.countNames() > 1
        ? table.findMatch(footprint.listKeysAndChannels(), term.shardMap, isReachable)
        : null;
  }

  /**
   * Returns the shard that {@code match} names, or else one that owns part of {@code footprint}.
   */
  public int selectCoordinator(Footprint footprint, BusyKeyTable.@Nullable Match match) {
    if (match != null) {
      return match.coordinator();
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

  /** Tells {@code source} the owners of those {@code keys} that it wrongly expects here. */
  public void reportMovedKeys(int source, List<ObjectName> keys) {
    for (ObjectName key : keys) {
      int owner = term.findRecordedOwner(key);
      if (owner >= 0 && owner != term.shard) {
        term.context.sendToShardImmediately(
            source, new LinkMessage.Moved(LinkMessage.Moved.NO_ATTEMPT, key, owner));
      }
    }
  }

  /** Counts an attempt on {@code keys} of this shard. */
  public void countAttempt(List<ObjectName> keys, @Nullable Affinity affinity) {
    for (int index = 0; index < keys.size(); index++) {
      loads.countAttempt(keys.get(index), affinity);
    }
  }

  /** Counts an attempt that this shard coordinates, whose keys have {@code match}. */
  public void countCoordination(BusyKeyTable.@Nullable Match match) {
    if (match != null && match.coordinator() == term.shard) {
      loads.countCoordination();
    }
  }

  public void recordGrantDuration(long durationNanos) {
    loads.recordGrantDuration(durationNanos);
  }

  /**
   * Announces those of {@code keys}, the keys of the waiting {@code ticket}, that are congested.
   */
  public void checkCongestion(Ticket ticket, List<ObjectName> keys) {
    for (int index = 0; index < keys.size(); index++) {
      BusyKey key =
          ticket.countWaitingRanks(index) < CONGESTED_RANK_COUNT
              ? null
              : loads.handleCongestion(keys.get(index), clock.getReading(term.context.nanoTime()));
      if (key != null) {
        announceKeys(List.of(key));
      }
    }
  }

  public void handleBusyKeys(LinkMessage.BusyKeys message) {
    table.recordKeys(message.keys(), term.context.nanoTime());
    isAwaitingTable &= !message.isWholeTable();
    for (BusyKey key : message.isWholeTable() ? message.keys() : List.<BusyKey>of()) {
      if (term.isLocal(key.name())) {
        loads.inheritKey(key);
      }
    }
  }

  /** Sends the whole table to a new leader of {@code shard}, if this is one of the next shards. */
  public void handleReset(int shard) {
    if (Math.floorMod(term.shard - shard, term.shardMap.shardCount()) <= TABLE_SENDER_COUNT) {
      term.context.sendToShardImmediately(shard, new LinkMessage.BusyKeys(table.copyKeys(), true));
    }
  }

  public void handleTick() {
    long nowNanos = term.context.nanoTime();

    List<BusyKey> keys =
        loads.update(
            nowNanos,
            clock.getReading(nowNanos),
            term.context.getCommitLatencyNanos(),
            isReachable);
    if (!keys.isEmpty()) {
      announceKeys(keys);
    }
  }

  private void announceKeys(List<BusyKey> keys) {
    LinkMessage.BusyKeys message = new LinkMessage.BusyKeys(keys, false);
    table.recordKeys(keys, term.context.nanoTime());
    for (int shard = 0; shard < term.shardMap.shardCount(); shard++) {
      if (shard != term.shard && isReachable.test(shard)) {
        term.context.sendToShardImmediately(shard, message);
      }
    }
  }
}
