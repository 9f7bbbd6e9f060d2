package lockstep.shard.leader;

import java.time.Duration;
import java.util.List;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.Affinity;
import lockstep.shard.ordering.BusyKey;
import lockstep.shard.ordering.BusyKeyTable;
import lockstep.shard.ordering.KeyLoadTracker;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Exchanges busy keys with the other shards, and chooses the coordinators of transactions. */
final class CoordinatorSelector {
  /** Ranks in the queue of a key from which its affinity is announced at once. */
  private static final int CONGESTED_RANK_COUNT = 3;

  private static final int TABLE_SENDER_COUNT = 4;
  private static final long TABLE_TIMEOUT_NANOS = Duration.ofMillis(100).toNanos();

  private final LeaderLog log;
  private final ShardState state;
  private final RankClock clock;
  private final KeyLoadTracker loads;
  private final BusyKeyTable table;
  private final IntPredicate isReachable;
  private final long startNanos;
  private boolean isAwaitingTable;

  CoordinatorSelector(LeaderLog log, RankClock clock) {
    this.log = log;
    this.clock = clock;
    state = log.state;
    loads = new KeyLoadTracker(state.shard, state.shardCount, log.context.nanoTime());
    table = new BusyKeyTable(log.context.nanoTime());
    isReachable = log.context::isShardReachable;
    startNanos = log.context.nanoTime();
    isAwaitingTable = state.claims.getHighestPosition() > 0 && state.shardCount > 1;
  }

  /** Returns whether this new leader would misroute the backlog of its failover. */
  boolean isAwaitingTable() {
    return isAwaitingTable;
  }

  /** A transaction on one key stays with that key, which keeps a session's writes in order. */
  BusyKeyTable.@Nullable Match findMatch(Footprint footprint) {
    return footprint.countNames() > 1
        ? table.findMatch(footprint.listKeysAndChannels(), state.shardCount, isReachable)
        : null;
  }

  /**
   * Returns the shard that {@code match} names, or else one that owns part of {@code footprint}.
   */
  int selectCoordinator(Footprint footprint, BusyKeyTable.@Nullable Match match) {
    if (match != null) {
      return match.coordinator();
    }
    // The shard of a channel is a hot spot already.
    List<ObjectName> names =
        footprint.keys().isEmpty() ? footprint.putChannels() : footprint.keys();
    for (int index = 0; index < names.size(); index++) {
      if (state.isLocal(names.get(index))) {
        return state.shard;
      }
    }
    if (!names.isEmpty()) {
      return names.get(0).getShard(state.shardCount);
    }
    return footprint.deliveries().isEmpty()
        ? state.shard
        : footprint.deliveries().get(0).channel().getShard(state.shardCount);
  }

  /** Counts an attempt on {@code keys} of this shard. */
  void countAttempt(List<ObjectName> keys, @Nullable Affinity affinity) {
    for (int index = 0; index < keys.size(); index++) {
      loads.countAttempt(keys.get(index), affinity);
    }
  }

  /** Counts an attempt that this shard coordinates, whose keys have {@code match}. */
  void countCoordination(BusyKeyTable.@Nullable Match match) {
    if (match != null && match.coordinator() == state.shard) {
      loads.countCoordination();
    }
  }

  void recordGrantDuration(long durationNanos) {
    loads.recordGrantDuration(durationNanos);
  }

  /**
   * Announces those of {@code keys}, the keys of the waiting {@code ticket}, that are congested.
   */
  void checkCongestion(Ticket ticket, List<ObjectName> keys) {
    for (int index = 0; index < keys.size(); index++) {
      BusyKey key =
          ticket.countWaitingRanks(index) < CONGESTED_RANK_COUNT
              ? null
              : loads.handleCongestion(keys.get(index), clock.getReading(log.context.nanoTime()));
      if (key != null) {
        announceKeys(List.of(key));
      }
    }
  }

  void handleBusyKeys(LinkMessage.BusyKeys message) {
    table.recordKeys(message.keys(), log.context.nanoTime());
    isAwaitingTable &= !message.isWholeTable();
    for (BusyKey key : message.isWholeTable() ? message.keys() : List.<BusyKey>of()) {
      if (state.isLocal(key.name())) {
        loads.inheritKey(key);
      }
    }
  }

  /** Sends the whole table to a new leader of {@code shard}, if this is one of the next shards. */
  void handleReset(int shard) {
    if (Math.floorMod(state.shard - shard, state.shardCount) <= TABLE_SENDER_COUNT) {
      log.context.sendToShardImmediately(shard, new LinkMessage.BusyKeys(table.copyKeys(), true));
    }
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    isAwaitingTable &= nowNanos - startNanos < TABLE_TIMEOUT_NANOS;
    table.removeExpired(nowNanos);
    List<BusyKey> keys =
        loads.update(
            nowNanos, clock.getReading(nowNanos), log.context.getCommitLatencyNanos(), isReachable);
    if (!keys.isEmpty()) {
      announceKeys(keys);
    }
  }

  private void announceKeys(List<BusyKey> keys) {
    LinkMessage.BusyKeys message = new LinkMessage.BusyKeys(keys, false);
    table.recordKeys(keys, log.context.nanoTime());
    for (int shard = 0; shard < state.shardCount; shard++) {
      if (shard != state.shard && isReachable.test(shard)) {
        log.context.sendToShardImmediately(shard, message);
      }
    }
  }
}
