package lockstep.shard.leader.link;

import java.util.Arrays;
import java.util.List;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.ScanPacer;
import lockstep.shard.leader.term.Term;

/**
 * Decides when an unanswered message to another shard is sent again: at once if the link was reset,
 * and otherwise after the retransmission interval, once a later ping has been answered. So a
 * message that waits in the queue of an overloaded leader causes no further work.
 *
 * <p>The senders keep their own messages and send times, so a message costs nothing here.
 */
public final class Retransmitter {
  /** A part of the leader whose messages can be lost. */
  public interface Sender {
    /** Sends each unanswered message again if {@code detector} finds it lost. */
    void retransmitMessages(LossDetector detector);
  }

  /** A rule for which unanswered messages are lost. */
  public interface LossDetector {
    boolean isLost(int shard, long sentNanos);
  }

  private final Term term;
  private final List<Sender> senders;
  private final long intervalNanos;

  /** By shard, the send time of the last ping, and of the last one that was answered. */
  private final long[] pingNanos;

  private final long[] answeredNanos;

  /** No unanswered message was sent before this time. */
  private long oldestSentNanos;

  private final ScanPacer scanPacer;

  /** The unanswered messages at the last visit. */
  private int messageCount;

  /** Whether the last visit was paced, so that one more may use the answers to its pings. */
  private boolean canFollowUp;

  private boolean hasNewAnswer;

  public Retransmitter(Term term, List<Sender> senders) {
    this.term = term;
    this.senders = senders;
    scanPacer = new ScanPacer(term);
    intervalNanos = term.timeouts.getRetransmissionNanos();
    pingNanos = new long[term.shardMap.shardCount()];
    Arrays.fill(pingNanos, term.context.nanoTime());
    answeredNanos = pingNanos.clone();
    oldestSentNanos = term.context.nanoTime();
  }

  /** Repeats what was sent to {@code shard}, which has a new leader or a new connection. */
  public void handleReset(int shard) {
    senders.forEach(sender -> sender.retransmitMessages((target, sentNanos) -> target == shard));
  }

  /** Visits the unanswered messages only if one can be overdue. */
  public void handleTick() {
    if (term.context.nanoTime() - oldestSentNanos < intervalNanos) {
      return;
    }
    boolean isPaced = scanPacer.tryStartScan(messageCount);
    if (!isPaced && !(canFollowUp && hasNewAnswer)) {
      return;
    }
    canFollowUp = isPaced;
    hasNewAnswer = false;
    messageCount = 0;
    oldestSentNanos = term.context.nanoTime();
    LossDetector detector = this::confirmLoss;
    senders.forEach(sender -> sender.retransmitMessages(detector));
  }

  /** Pings {@code shard} if only that is missing, so that a later call can return true. */
  private boolean confirmLoss(int shard, long sentNanos) {
    long nowNanos = term.context.nanoTime();
    messageCount++;
    if (sentNanos - oldestSentNanos < 0) {
      oldestSentNanos = sentNanos;
    }
    if (nowNanos - sentNanos < intervalNanos) {
      return false;
    } else if (answeredNanos[shard] - sentNanos > 0) {
      return true;
    } else if (answeredNanos[shard] == pingNanos[shard]
        || nowNanos - pingNanos[shard] >= intervalNanos) {
      pingNanos[shard] = nowNanos;
      term.context.sendToShard(shard, new LinkMessage.Ping(term.context.getTerm(), nowNanos));
    }
    return false;
  }

  public void handlePing(int source, LinkMessage.Ping ping) {
    term.context.sendToShard(source, new LinkMessage.Pong(ping.term(), ping.sentNanos()));
  }

  public void handlePong(int source, LinkMessage.Pong pong) {
    if (pong.term() == term.context.getTerm() && pong.sentNanos() - answeredNanos[source] > 0) {
      answeredNanos[source] = pong.sentNanos();
      hasNewAnswer = true;
    }
  }
}
