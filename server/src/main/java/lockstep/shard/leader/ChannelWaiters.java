package lockstep.shard.leader;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.protocol.Operation;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.WaiterCounts;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/**
 * What waits for one channel in the leader's memory: transactions that need room, and the polls and
 * withdrawals of their takers on an unbuffered channel. It logs their counts, so that parked puts
 * leave room for those transactions. Polls also wait here for the last part of a staged put.
 */
final class ChannelWaiters {
  /**
   * Shorter than the time for which a client waits for a withdrawal, or for a poll in {@code
   * alts!}.
   */
  private static final long DEFERRAL_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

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

  private final class WaitingWithdrawal implements RunningRequest {
    final long startNanos = log.context.nanoTime();
    final long matchCount = channel.getMatchCount();
    final long sessionId;
    final int takeCount;
    final Runnable task;

    WaitingWithdrawal(long sessionId, int takeCount, Runnable task) {
      this.sessionId = sessionId;
      this.takeCount = takeCount;
      this.task = task;
    }

    boolean mustWait() {
      return !channel.isClosed()
          && channel.getMatchCount() == matchCount
          && channel.needsDemand(Math.min(takeCount, channel.getDemand(sessionId)))
          && log.context.nanoTime() - startNanos < DEFERRAL_TIMEOUT_NANOS;
    }

    @Override
    public int getBytes() {
      return 0;
    }

    @Override
    public void stop() {
      withdrawalsBySession.remove(sessionId, this);
    }
  }

  final TurnQueue turns;
  private final LeaderLog log;
  private final Channel channel;
  private final Set<WaitingPoll> polls = new LinkedHashSet<>();
  private final Map<Long, WaitingWithdrawal> withdrawalsBySession = new LinkedHashMap<>();
  private boolean isUpdateScheduled;

  /** Whether a poll or a peek has found no value since the last update. */
  private boolean hasEmptyPoll;

  ChannelWaiters(LeaderLog log, Channel channel, Consumer<TurnQueue.Prober> replySender) {
    this.log = log;
    this.channel = channel;
    turns = new TurnQueue(channel, log.state.channels.getLogFormatVersion(), replySender);
  }

  boolean isEmpty() {
    return turns.getSize() == 0 && polls.isEmpty() && withdrawalsBySession.isEmpty();
  }

  boolean hasPolls() {
    return !polls.isEmpty();
  }

  /** See {@link ProbeResponder#deferOperation}. */
  @Nullable RunningRequest deferOperation(long sessionId, Operation operation, Runnable task) {
    if (operation instanceof Operation.Poll && !channel.hasQueuedValue()) {
      hasEmptyPoll |= !channel.hasValue();
      scheduleUpdate();
      if (channel.isAwaitingParts()
          || channel.countUnmatchedTransactions() > 0
          || turns.handleStarvingPoll()) {
        WaitingPoll poll = new WaitingPoll(task);
        polls.add(poll);
        return poll;
      }
    } else if (operation instanceof Operation.Peek && !channel.hasValue()) {
      // No poll follows a peek that finds nothing.
      hasEmptyPoll = true;
      scheduleUpdate();
      if (channel.countUnmatchedTransactions() == 0) {
        var unused = turns.handleStarvingPoll();
      }
    } else if (operation instanceof Operation.ReduceDemand reduction) {
      WaitingWithdrawal withdrawal = new WaitingWithdrawal(sessionId, reduction.count(), task);
      if (withdrawal.mustWait()) {
        withdrawalsBySession.put(sessionId, withdrawal);
        return withdrawal;
      }
    }
    return null;
  }

  void resumeWithdrawal(long sessionId) {
    WaitingWithdrawal withdrawal = withdrawalsBySession.remove(sessionId);
    if (withdrawal != null) {
      withdrawal.task.run();
    }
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
    for (WaitingWithdrawal withdrawal : List.copyOf(withdrawalsBySession.values())) {
      if (!withdrawal.mustWait()) {
        resumeWithdrawal(withdrawal.sessionId);
      }
    }
    WaiterCounts counts = new WaiterCounts(countTransactionsToLog(), polls.size());
    hasEmptyPoll = false;
    if (!counts.equals(channel.getWaiterCounts())
        && channel.equals(log.state.channels.findChannel(channel.getName()))) {
      log.appendCommand(new Command.SetWaiterCounts(channel.getName(), counts));
    }
  }

  private boolean canResumeOldestPoll() {
    boolean awaitsTransaction =
        !channel.isClosed()
            && polls.size()
                <= Math.max(
                    turns.countTurnsNeedingRoom(), channel.getTransactionReservationCount());
    boolean isOverdue =
        log.context.nanoTime() - polls.iterator().next().startNanos >= DEFERRAL_TIMEOUT_NANOS;
    // StagedPutTimer bounds the wait for each part.
    return channel.hasQueuedValue()
        || (!channel.isAwaitingParts() && (!awaitsTransaction || isOverdue));
  }

  /**
   * In a fixed buffer the count is at most the size, so that other puts still reach a waiting
   * taker. Without parked writes, only idle turns need protection. After an empty poll, they leave
   * one unit for a parked reservation, which has no value to poll. The change of the count causes
   * the next update, which restores it.
   */
  private int countTransactionsToLog() {
    if (channel.isClosed()) {
      return 0;
    } else if (channel.isUnbuffered()) {
      return turns.countTurnsNeedingRoom();
    }
    int turnCount =
        channel.getParkedWriteCount() == 0 ? turns.countIdleTurns() : turns.countTurnsNeedingRoom();
    boolean yieldsRoom =
        hasEmptyPoll && channel.getParkedWriteCount() > 0 && turnCount == turns.countIdleTurns();
    return Math.min(turnCount, channel.getBufferSize() - (yieldsRoom ? 1 : 0));
  }
}
