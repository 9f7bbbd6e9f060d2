package lockstep.shard.leader.routing;

import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.leader.term.Term;

/**
 * Delays each move until its receiver has answered a ping, which takes a majority. A shard counts
 * as reachable for a second after it has lost that, and a key sent there would wait for the outage.
 */
final class MoveRequests {
  /** The keys of a ping that is unanswered for this long are dropped, and requested again. */
  private static final long PING_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private record Batch(long pingNanos, Set<ObjectName> keys) {}

  private final Term term;
  private final KeyMover mover;
  private final Map<Integer, Batch> batchesByReceiver = new HashMap<>();

  MoveRequests(Term term, KeyMover mover) {
    this.term = term;
    this.mover = mover;
  }

  /** Ignores {@code key} while a ping of an earlier input is unanswered. */
  void requestMove(ObjectName key, int receiver, long nowNanos) {
    Batch batch = batchesByReceiver.get(receiver);
    if (batch == null || nowNanos - batch.pingNanos() >= PING_TIMEOUT_NANOS) {
      batch = new Batch(nowNanos, new LinkedHashSet<>());
      batchesByReceiver.put(receiver, batch);
      term.context.sendToShardImmediately(
          receiver, new LinkMessage.Ping(term.context.getTerm(), nowNanos));
    }
    if (batch.pingNanos() == nowNanos) {
      batch.keys().add(key);
    }
  }

  void handlePong(int source, LinkMessage.Pong pong) {
    Batch batch = batchesByReceiver.get(source);
    if (batch != null
        && pong.term() == term.context.getTerm()
        && pong.sentNanos() == batch.pingNanos()) {
      batchesByReceiver.remove(source);
      batch.keys().forEach(key -> mover.requestMove(key, source));
    }
  }
}
