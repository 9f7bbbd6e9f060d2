package lockstep.shard.leader;

import java.time.Duration;
import lockstep.shard.LinkMessage;
import org.jspecify.annotations.Nullable;

/**
 * Tells a lost message from one that waits in the queue of an overloaded leader. A timer repeats a
 * message only once a later ping has been answered, so that a backlog causes no further work.
 */
final class LinkRoundTrips {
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

  private final LeaderLog log;
  private final @Nullable PingTimes[] timesByShard;
  private final long startNanos;

  LinkRoundTrips(LeaderLog log) {
    this.log = log;
    timesByShard = new PingTimes[log.state.shardCount];
    startNanos = log.context.nanoTime();
  }

  /**
   * Returns whether {@code shard} has handled or lost the messages that were sent to it up to
   * {@code sentNanos}. Otherwise pings it, so that a later call can return true.
   */
  boolean confirmRoundTrip(int shard, long sentNanos) {
    PingTimes times = timesByShard[shard];
    if (times == null) {
      times = new PingTimes(startNanos);
      timesByShard[shard] = times;
    }
    if (times.answeredNanos - sentNanos > 0) {
      return true;
    }
    long nowNanos = log.context.nanoTime();
    if (times.answeredNanos == times.sentNanos
        || nowNanos - times.sentNanos >= PING_TIMEOUT_NANOS) {
      times.sentNanos = nowNanos;
      log.context.sendToShard(shard, new LinkMessage.Ping(log.context.getTerm(), nowNanos));
    }
    return false;
  }

  void handlePing(int source, LinkMessage.Ping ping) {
    log.context.sendToShard(source, new LinkMessage.Pong(ping.term(), ping.sentNanos()));
  }

  void handlePong(int source, LinkMessage.Pong pong) {
    PingTimes times = timesByShard[source];
    if (times != null
        && pong.term() == log.context.getTerm()
        && pong.sentNanos() - times.answeredNanos > 0) {
      times.answeredNanos = pong.sentNanos();
    }
  }
}
