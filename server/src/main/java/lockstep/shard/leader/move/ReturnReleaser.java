package lockstep.shard.leader.move;

import java.util.Map;
import java.util.TreeMap;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Epochs;
import lockstep.shard.move.RetainedReturns;
import lockstep.shard.state.Command;

/**
 * Bounds a pool's {@link RetainedReturns}. It releases one only when every replica of the home has
 * it, so that {@code force} can choose any of them. The newest stay even then, for a copy of the
 * home that was rolled back, damaged or replaced.
 */
final class ReturnReleaser {
  /** At this multiple of the retained size, the pool adopts no key until returns are released. */
  private static final int LIMIT_FACTOR = 16;

  /** A pool's query, which holds once all replicas of this home have the entry at {@code index}. */
  private record Query(long commandCount, long index) {}

  private final Term term;
  private final RetainedReturns returns;
  private final LinkTransport transport;
  private final long keptBytes;
  private final Map<Integer, Query> queriesByPool = new TreeMap<>();
  private long lastQueryNanos;

  ReturnReleaser(Term term, RetainedReturns returns, LinkTransport transport, long keptBytes) {
    this.term = term;
    this.returns = returns;
    this.transport = transport;
    this.keptBytes = keptBytes;
    lastQueryNanos = term.context.nanoTime();
  }

  boolean canRetainReturn() {
    return returns.estimateHeapBytes() < LIMIT_FACTOR * keptBytes;
  }

  void handleMessage(int source, LinkMessage.ReplicationCheck message) {
    long count = message.commandCount();
    if (message instanceof LinkMessage.QueryReplication) {
      if (Epochs.getEpoch(count) == transport.getEpoch(source)) {
        // The commands were acknowledged, so a leader whose answer is released has committed them.
        queriesByPool.putIfAbsent(source, new Query(count, term.context.getLastIndex()));
      }
    } else if (returns.canRelease(source, count)) {
      term.appendCommand(new Command.ReleaseReturns(source, count));
    }
  }

  void handleTick() {
    queriesByPool.entrySet().removeIf(entry -> tryAnswerQuery(entry.getKey(), entry.getValue()));
    long nowNanos = term.context.nanoTime();
    if (returns.estimateHeapBytes() > 2 * keptBytes
        && nowNanos - lastQueryNanos >= term.timeouts.getRetransmissionNanos()) {
      lastQueryNanos = nowNanos;
      returns.findExcess(keptBytes).forEach(this::sendQuery);
    }
  }

  private void sendQuery(int home, long commandCount) {
    long count = Math.min(commandCount, transport.getAcknowledgedCount(home));
    term.context.sendToShard(home, new LinkMessage.QueryReplication(count));
  }

  private boolean tryAnswerQuery(int pool, Query query) {
    if (term.context.getFullyReplicatedIndex() < query.index()) {
      return false;
    }
    term.context.sendToShard(pool, new LinkMessage.ConfirmReplication(query.commandCount()));
    return true;
  }
}
