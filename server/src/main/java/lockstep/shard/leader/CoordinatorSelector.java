package lockstep.shard.leader;

import lockstep.shard.ordering.Affinity;
import lockstep.shard.ordering.BusyKey;
import lockstep.shard.ordering.BusyKeyTable;
import lockstep.shard.link.Footprint;
import java.util.function.IntPredicate;
import lockstep.shard.ordering.KeyLoadTracker;
import lockstep.shard.LinkMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;
import lockstep.protocol.ObjectName;
import lockstep.shard.ordering.PositionClock;
import lockstep.shard.state.ShardState;
import lockstep.shard.ordering.Ticket;

/** Exchanges busy keys with the other shards, and chooses the coordinators of transactions. */
final class CoordinatorSelector {
  /** Positions in the queue of a key from which its affinity is announced at once. */
  private static final int CONGESTED_POSITION_COUNT = Integer.getInteger("o.congested", 3);

  private final LeaderLog log;
  private final ShardState state;
  private final PositionClock clock;
  private final KeyLoadTracker loads;
  private final BusyKeyTable table;
  private final IntPredicate isReachable;

  CoordinatorSelector(LeaderLog log, PositionClock clock) {
    this.log = log;
    this.clock = clock;
    state = log.state;
    loads = new KeyLoadTracker(state.shard, state.shardCount, log.context.nanoTime());
    table = new BusyKeyTable(log.context.nanoTime());
    isReachable = log.context::isShardReachable;
  }

  /** A transaction on one key stays with that key, which keeps a session's writes in order. */
  BusyKeyTable.@Nullable Match findMatch(Footprint footprint) {
    return footprint.countNames() > 1 ? table.findMatch(footprint.keys(), isReachable) : null;
  }

  /** Returns the shard that {@code match} names, or else one that owns part of {@code footprint}. */
  int selectCoordinator(Footprint footprint, BusyKeyTable.@Nullable Match match) {
    if (match != null) {
      return match.affinity().coordinator();
    }
    // The shard of a channel is a hot spot already.
    List<ObjectName> names = footprint.keys().isEmpty() ? footprint.putChannels() : footprint.keys();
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

  void recordGrantDuration(long durationNanos) {
    loads.recordGrantDuration(durationNanos);
  }

  /** Announces those of {@code keys}, the keys of the waiting {@code ticket}, that are congested. */
  void checkCongestion(Ticket ticket, List<ObjectName> keys) {
    for (int index = 0; index < keys.size(); index++) {
      BusyKey key =
          ticket.countWaitingPositions(index) < CONGESTED_POSITION_COUNT
              ? null
              : loads.handleCongestion(keys.get(index), clock.getReading(log.context.nanoTime()));
      if (key != null) {
        announceKeys(List.of(key));
      }
    }
  }

  void handleBusyKeys(LinkMessage.BusyKeys message) {
    table.recordKeys(message.keys(), log.context.nanoTime());
  }

  void handleReset(int shard) {
    if (!loads.getBusyKeys().isEmpty()) {
      log.context.sendToShardImmediately(shard, new LinkMessage.BusyKeys(loads.getBusyKeys()));
    }
  }

  void handleTick() {
    long nowNanos = log.context.nanoTime();
    table.removeExpired(nowNanos);
    List<BusyKey> keys =
        loads.update(
            nowNanos, clock.getReading(nowNanos), log.context.getCommitLatencyNanos(), isReachable);
    if (!keys.isEmpty()) {
      announceKeys(keys);
    }
  }

  private void announceKeys(List<BusyKey> keys) {
    LinkMessage.BusyKeys message = new LinkMessage.BusyKeys(keys);
    handleBusyKeys(message);
    for (int shard = 0; shard < state.shardCount; shard++) {
      if (shard != state.shard && isReachable.test(shard)) {
        log.context.sendToShardImmediately(shard, message);
      }
    }
  }
}
