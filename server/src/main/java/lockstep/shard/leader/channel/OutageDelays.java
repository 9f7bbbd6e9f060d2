package lockstep.shard.leader.channel;

import java.time.Duration;
import java.util.BitSet;
import lockstep.protocol.Operation;
import lockstep.shard.channel.DelaySchedule;
import lockstep.shard.leader.term.Term;
import lockstep.shard.state.Command;

/**
 * Suspends the values that consumers postpone while a shard is unreachable, and resumes them when
 * one returns. Their retries would otherwise take up to half of the deliveries from other values.
 */
final class OutageDelays {
  /** The leader does not know which shard a value needs, so that one may be reachable already. */
  private static final long MAX_SUSPENSION_MILLIS = Duration.ofSeconds(30).toMillis();

  private static final int MAX_RESUMED_PER_TICK = 16_384;

  private final Term term;
  private final DelaySchedule schedule;

  /** The shards that were unreachable at the last tick, or at a suspension since. */
  private final BitSet awaitedShards = new BitSet();

  /** The clock's reading when a shard last returned. */
  private long recoveryMillis = -1;

  OutageDelays(Term term, DelaySchedule schedule) {
    this.term = term;
    this.schedule = schedule;
  }

  /** Returns the operation to log for {@code postpone}. */
  Operation.Postpone extendDelay(Operation.Postpone postpone) {
    BitSet unreachableShards = findUnreachableShards();
    awaitedShards.or(unreachableShards);
    return unreachableShards.isEmpty()
        ? postpone
        : new Operation.Postpone(postpone.delivery(), Operation.Postpone.UNTIL_RECOVERY);
  }

  /** {@code nowMillis} is on the clock of {@link #schedule}. */
  void handleTick(long nowMillis) {
    if (!schedule.hasSuspendedValues()) {
      awaitedShards.clear();
      return;
    }
    BitSet unreachableShards = findUnreachableShards();
    awaitedShards.andNot(unreachableShards);
    if (unreachableShards.isEmpty() || !awaitedShards.isEmpty()) {
      recoveryMillis = nowMillis;
    }
    awaitedShards.clear();
    awaitedShards.or(unreachableShards);
    long lastSuspensionMillis = Math.max(recoveryMillis, nowMillis - MAX_SUSPENSION_MILLIS);
    if (schedule.findFirstSuspensionMillis() <= lastSuspensionMillis) {
      term.appendCommand(new Command.ResumeValues(lastSuspensionMillis, MAX_RESUMED_PER_TICK));
    }
  }

  private BitSet findUnreachableShards() {
    BitSet shards = new BitSet();
    for (int shard = 0; shard < term.shardMap.shardCount(); shard++) {
      shards.set(shard, !term.context.isShardReachable(shard));
    }
    return shards;
  }
}
