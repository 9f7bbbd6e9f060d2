package lockstep.shard.leader;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.WaiterCounts;
import lockstep.shard.state.Command;

/**
 * What waits for one channel in the leader's memory: transactions that need room, and polls of an
 * unbuffered channel that are their takers. It logs their counts, so that parked puts leave room
 * for those transactions.
 */
final class ChannelWaiters {
  /** Shorter than the time for which a take in {@code alts!} waits for its poll. */
  private static final long POLL_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  private final class WaitingPoll implements RunningRequest {
    final long startNanos = log.context.nanoTime();
    final Runnable task;

    WaitingPoll(Runnable task) {
      this.task = task;
    }

    @Override
    public int getBytes() {
      return 0;
    }

    @Override
    public void stop() {
      polls.remove(this);
      scheduleUpdate();
    }
  }

  final TurnQueue turns;
  private final LeaderLog log;
  private final Channel channel;
  private final Set<WaitingPoll> polls = new LinkedHashSet<>();
  private boolean isUpdateScheduled;

  ChannelWaiters(LeaderLog log, Channel channel, Consumer<TurnQueue.Prober> replySender) {
    this.log = log;
    this.channel = channel;
    turns = new TurnQueue(channel, log.state.channels.getLogFormatVersion(), replySender);
  }

  boolean isEmpty() {
    return turns.getSize() == 0 && polls.isEmpty();
  }

  /** Runs {@code task} when the channel has a value, or no transaction is about to put one. */
  RunningRequest addPoll(Runnable task) {
    WaitingPoll poll = new WaitingPoll(task);
    polls.add(poll);
    scheduleUpdate();
    return poll;
  }

  /** Must follow each change of the channel or of {@link #turns}. A listener may call it. */
  void scheduleUpdate() {
    if (!isUpdateScheduled) {
      isUpdateScheduled = true;
      log.scheduleUrgently(this::updateWaiters);
    }
  }

  private void updateWaiters() {
    isUpdateScheduled = false;
    turns.advanceTurns();
    while (!polls.isEmpty() && canResumeOldestPoll()) {
      WaitingPoll poll = polls.iterator().next();
      poll.stop();
      poll.task.run();
    }
    WaiterCounts counts = new WaiterCounts(countTransactionsToLog(), polls.size());
    if (!counts.equals(channel.getWaiterCounts())
        && channel.equals(log.state.channels.findChannel(channel.getName()))) {
      log.appendCommand(new Command.SetWaiterCounts(channel.getName(), counts));
    }
  }

  private boolean canResumeOldestPoll() {
    return channel.isClosed()
        || channel.hasQueuedValue()
        || polls.size()
            > Math.max(turns.countTurnsNeedingRoom(), channel.getTransactionReservationCount())
        || log.context.nanoTime() - polls.iterator().next().startNanos >= POLL_TIMEOUT_NANOS;
  }

  /**
   * In a fixed buffer the count affects only parked writes. It is at most the buffer size, so that
   * those still reach a waiting taker.
   */
  private int countTransactionsToLog() {
    if (channel.isClosed()) {
      return 0;
    } else if (channel.isUnbuffered()) {
      return turns.countTurnsNeedingRoom();
    }
    return channel.getParkedWriteCount() == 0
        ? 0
        : Math.min(turns.countTurnsNeedingRoom(), channel.getBufferSize());
  }
}
