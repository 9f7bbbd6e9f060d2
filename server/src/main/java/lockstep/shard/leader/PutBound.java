package lockstep.shard.leader;

import java.util.HashSet;
import java.util.Set;
import lockstep.protocol.ObjectName;

/**
 * The lowest position at which an attempt follows the transactions that executed before it began
 * and put on {@link #channels}. {@link PositionQueries} computes it.
 */
final class PutBound {
  /** The channels of this shard that {@link #position} covers once no round is pending. */
  final Set<ObjectName> channels = new HashSet<>();

  /** Runs in a task of its own after the last pending round has ended. */
  final Runnable onCompletion;

  long position;
  int pendingRoundCount;

  PutBound(Runnable onCompletion) {
    this.onCompletion = onCompletion;
  }

  boolean isPending() {
    return pendingRoundCount > 0;
  }
}
