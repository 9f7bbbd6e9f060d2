package lockstep.shard.leader;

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
    for (int index = 0; index < footprint.countNames(); index++) {
      if (isStuck(log, scheduler, KeyScheduler.getKey(footprint, index))) {
        return true;
      }
    }
    return false;
  }
}
