package lockstep.shard.leader;

import java.util.List;
import java.util.stream.IntStream;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.Ticket;

/** A key is stuck while it is granted to a coordinator that is unreachable. */
final class StuckKeys {
  private StuckKeys() {}

  /** Returns whether any shard is unreachable. No key is stuck otherwise. */
  static boolean hasOutage(LeaderLog log) {
    return !IntStream.range(0, log.state.shardCount).allMatch(log.context::isShardReachable);
  }

  static boolean isStuck(LeaderLog log, KeyScheduler scheduler, Object key) {
    Ticket holder = scheduler.findHolder(key);
    return holder != null && !log.context.isShardReachable(holder.coordinator);
  }

  static boolean hasStuckKey(LeaderLog log, KeyScheduler scheduler, Footprint footprint) {
    return hasStuckKey(log, scheduler, footprint.keys())
        || hasStuckKey(log, scheduler, footprint.deliveries());
  }

  private static boolean hasStuckKey(LeaderLog log, KeyScheduler scheduler, List<?> keys) {
    for (int index = 0; index < keys.size(); index++) {
      if (isStuck(log, scheduler, keys.get(index))) {
        return true;
      }
    }
    return false;
  }
}
