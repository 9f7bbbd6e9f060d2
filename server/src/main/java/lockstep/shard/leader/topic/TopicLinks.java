package lockstep.shard.leader.topic;

import java.util.function.BiConsumer;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.term.Term;

/** Sends the messages between coordinators and parts, which may be on the same shard. */
final class TopicLinks {
  /** An unanswered message often waits for claims, so it is repeated less often than others. */
  private static final int RETRANSMISSION_MULTIPLE = 4;

  private final Term term;
  private final BiConsumer<Integer, LinkMessage.Topic> localReceiver;

  TopicLinks(Term term, BiConsumer<Integer, LinkMessage.Topic> localReceiver) {
    this.term = term;
    this.localReceiver = localReceiver;
  }

  void sendMessage(int shard, LinkMessage.Topic message) {
    if (shard == term.shard) {
      term.scheduleTask(() -> localReceiver.accept(shard, message));
    } else if (term.context.isShardReachable(shard)) {
      term.context.sendToShard(shard, message);
    }
  }

  /** Returns when to repeat a message that is sent now. */
  long computeRetransmissionTime() {
    return term.context.nanoTime()
        + RETRANSMISSION_MULTIPLE * term.timeouts.getRetransmissionNanos();
  }
}
