package lockstep.shard.leader.move;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.leader.term.Term;
import lockstep.shard.move.AdoptedKeys;
import lockstep.shard.object.ObjectTable;
import lockstep.shard.state.Command;

/**
 * Sends the changed keys of a pool to their homes in rounds. A home continues from its copy if a
 * forced recovery of the pool loses the key, so this bounds the writes that are then lost.
 */
final class CopyUpdater {
  private static final long ROUND_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();
  private static final int MAX_BYTES_PER_TICK = 64 << 10;
  private static final int MIN_CHARGED_BYTES = 512;

  private final Term term;
  private final ObjectTable objectTable;
  private final AdoptedKeys adoptedKeys;
  private final IntPredicate canReceive;
  private final ArrayDeque<ObjectName> remainingKeys = new ArrayDeque<>();
  private long roundStartNanos;

  CopyUpdater(
      Term term, ObjectTable objectTable, AdoptedKeys adoptedKeys, IntPredicate canReceive) {
    this.term = term;
    this.objectTable = objectTable;
    this.adoptedKeys = adoptedKeys;
    this.canReceive = canReceive;
    roundStartNanos = term.context.nanoTime();
  }

  void handleTick() {
    long nowNanos = term.context.nanoTime();
    if (remainingKeys.isEmpty() && nowNanos - roundStartNanos >= ROUND_INTERVAL_NANOS) {
      roundStartNanos = nowNanos;
      remainingKeys.addAll(adoptedKeys.getKeys());
    }
    for (long sentBytes = 0; sentBytes < MAX_BYTES_PER_TICK && !remainingKeys.isEmpty(); ) {
      ObjectName key = remainingKeys.remove();
      if (adoptedKeys.hasStaleCopy(key) && canReceive.test(term.shardMap.getOwner(key))) {
        sentBytes += Math.max(MIN_CHARGED_BYTES, objectTable.getRecordBytes(key));
        term.appendCommand(new Command.SendCopy(key, AdoptedKeys.NO_NONCE));
      }
    }
  }
}
