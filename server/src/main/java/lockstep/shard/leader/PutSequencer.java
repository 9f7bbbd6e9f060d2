package lockstep.shard.leader;

import lockstep.shard.state.Command;
import lockstep.shard.link.Effects;
import java.util.HashSet;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.LinkMessage;
import lockstep.protocol.ObjectName;
import java.util.Set;

/** Appends the puts of transactions to this shard's channels in the order of their positions. */
final class PutSequencer {
  private final LeaderLog log;
  private final KeyScheduler scheduler;
  private final Set<ObjectName> scheduledChannels = new HashSet<>();

  PutSequencer(LeaderLog log, KeyScheduler scheduler) {
    this.log = log;
    this.scheduler = scheduler;
  }

  /** Must follow the queueing of the inherited claims. */
  void start() {
    log.state.heldPuts.copyChannels().forEach(this::scheduleChannel);
  }

  /** Makes later proposals follow the local puts of {@code effects}, which the shard now holds. */
  void recordPuts(Effects effects, long position) {
    for (int index = 0; index < effects.puts().size(); index++) {
      ObjectName channel = effects.puts().get(index).channel();
      if (log.state.isLocal(channel)) {
        scheduler.lastPositions.recordPosition(channel, position);
        scheduleChannel(channel);
      }
    }
  }

  /** Appends, in a later task, the held puts of {@code channel} that no attempt can precede. */
  void scheduleChannel(ObjectName channel) {
    if (scheduledChannels.add(channel)) {
      log.scheduleUrgently(
          () -> {
            scheduledChannels.remove(channel);
            long position = scheduler.getLowestPutPosition(channel);
            if (log.state.heldPuts.hasPutsUpTo(channel, position)) {
              log.appendCommand(new Command.AppendPuts(channel, position));
            }
          });
    }
  }

  void handleQuery(int source, LinkMessage.QueryPuts query) {
    if (log.state.links.getLink(source).getReceivedCount() >= query.commandCount()
        && !log.state.heldPuts.hasPuts(source, query.attemptId())) {
      log.context.sendToShard(source, new LinkMessage.PutsAppended(query.attemptId()));
    }
  }
}
