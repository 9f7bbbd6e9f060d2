package lockstep.shard.leader.link;

import java.time.Duration;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lost message from one that waits in the queue of an overloaded leader. A timer repeats a
 * message only once a later ping has been answered, so that a backlog causes no further work.
 */
public final class LinkRoundTrips {
  private static final long PING_TIMEOUT_NANOS = Duration.ofMillis(200).toNanos();

  /** The send times of the last ping to one shard, and of the last one that was answered. */
  private static final class PingTimes {
    long sentNanos;
    long answeredNanos;

    PingTimes(long startNanos) {
      sentNanos = startNanos;
      answeredNanos = startNanos;
    }
  }

  private final Term term;
  private final @Nullable PingTimes[] timesByShard;
  private final long startNanos;

  public LinkRoundTrips(Term term) {
    this.term = term;
    timesByShard = new PingTimes[term.shardMap.shardCount()];
    startNanos = term.context.nanoTime();
  }

  /**
   * Returns whether {@code shard} has handled or lost the messages that were sent to it up to
   * {@code sentNanos}. Otherwise pings it, so that a later call can return true.
   */
  public boolean confirmRoundTrip(int shard, long sentNanos) {
    PingTimes times = timesByShard[shard];
    if (times == null) {
      times = new PingTimes(startNanos);
      timesByShard[shard] = times;
    }
    if (times.answeredNanos - sentNanos > 0) {
      return true;
    }
    long nowNanos = term.context.nanoTime();
    if (times.answeredNanos == times.sentNanos
        || nowNanos - times.sentNanos >= PING_TIMEOUT_NANOS) {
      times.sentNanos = nowNanos;
      term.context.sendToShard(shard, new LinkMessage.Ping(term.context.getTerm(), nowNanos));
    }
    return false;
  }

  public void handlePing(int source, LinkMessage.Ping ping) {
    term.context.sendToShard(source, new LinkMessage.Pong(ping.term(), ping.sentNanos()));
  }

  public void handlePong(int source, LinkMessage.Pong pong) {
    PingTimes times = timesByShard[source];
    if (times != null
        && pong.term() == term.context.getTerm()
        && pong.sentNanos() - times.answeredNanos > 0) {
      times.answeredNanos = pong.sentNanos();
    }
  }
}
