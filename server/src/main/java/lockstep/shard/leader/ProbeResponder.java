package lockstep.shard.leader;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.WaiterCounts;
import lockstep.shard.leader.TurnQueue.Prober;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Answers the probes of parked transactions, and remembers those that wait for a full channel. */
final class ProbeResponder {
  /** Beyond this count a probe is not remembered, and relies on its repetition. */
  private static final int MAX_WAITING_PROBES = 65_536;

  /** A probe is forgotten if it is not repeated for this long, and for as many ticks. */
  private static final long EXPIRY_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  private static final int EXPIRY_TICK_COUNT = 4;

  interface ReplySender {
    void sendReply(int shard, LinkMessage.ProbeReply reply);
  }

  private final LeaderLog log;
  private final RankClock clock;
  private final KeyScheduler scheduler;
  private final ChannelChanges channelChanges;
  private final ReplySender sender;
  private final Map<ObjectName, ChannelWaiters> waitersByChannel = new LinkedHashMap<>();
  private int waitingCount;
  private long lastExpiryNanos;
  private int tickCount;

  ProbeResponder(
      LeaderLog log,
      RankClock clock,
      KeyScheduler scheduler,
      ChannelChanges channelChanges,
      ReplySender sender) {
    this.channelChanges = channelChanges;
    this.scheduler = scheduler;
    this.log = log;
    this.clock = clock;
    this.sender = sender;
    lastExpiryNanos = log.context.nanoTime();
  }

  /** Clears the counts of the previous term. Its transactions probe again. */
  void resetWaiterCounts() {
    for (Channel channel : log.state.channels.getChannels()) {
      if (!channel.getWaiterCounts().equals(WaiterCounts.NONE)) {
        log.appendCommand(new Command.SetWaiterCounts(channel.getName(), WaiterCounts.NONE));
      }
    }
  }

  long readRankClock() {
    return clock.getReading(log.context.nanoTime());
  }

  /** Returns whether {@code footprint}, a part on this shard, waits for an unreachable one. */
  boolean isStuck(Footprint footprint) {
    return StuckKeys.hasStuckKey(log, scheduler, footprint) || channelChanges.isStuck(footprint);
  }

  void handleProbe(int source, LinkMessage.Probe probe) {
    if (StuckKeys.hasStuckKey(log, scheduler, probe.footprint())
        || channelChanges.hasConflict(probe.footprint())) {
      if (probe.failsFast() && source != log.state.shard && isStuck(probe.footprint())) {
        log.context.sendToShard(
            source, new LinkMessage.ProbeStuck(probe.transactionId(), probe.footprint()));
      }
      return;
    }
    Prober prober = new Prober(source, probe.transactionId());
    for (ObjectName name : probe.turnChannels()) {
      ChannelWaiters waiters = waitersByChannel.get(name);
      if (waiters != null && !name.equals(probe.fullChannel())) {
        waiters.turns.renewTurn(prober);
        waiters.scheduleUpdate();
      }
    }
    Channel channel =
        probe.fullChannel() == null ? null : log.state.channels.findChannel(probe.fullChannel());
    if (channel == null || hasRoomWithoutTurn(channel)) {
      sendReply(prober, probe.fullChannel());
      return;
    }
    ChannelWaiters waiters = getWaiters(channel);
    if (waitingCount < MAX_WAITING_PROBES || waiters.turns.hasTurn(prober)) {
      waitingCount += waiters.turns.addProbe(prober, probe) ? 1 : 0;
      waiters.scheduleUpdate();
    }
  }

  private ChannelWaiters getWaiters(Channel channel) {
    return waitersByChannel.computeIfAbsent(
        channel.getName(), name -> new ChannelWaiters(log, channel, next -> sendReply(next, name)));
  }

  private boolean hasRoomWithoutTurn(Channel channel) {
    return channel.countTransactionRoom(
            /* canOverflow= */ false,
            /* hasTurn= */ false,
            log.state.channels.getLogFormatVersion())
        > 0;
  }

  private void sendReply(Prober prober, @Nullable ObjectName turnChannel) {
    sender.sendReply(
        prober.shard(), new LinkMessage.ProbeReply(prober.transactionId(), turnChannel));
  }

  void handleEndTurn(int source, LinkMessage.EndTurn message) {
    ChannelWaiters waiters = waitersByChannel.get(message.channel());
    if (waiters != null && waiters.turns.removeTurn(new Prober(source, message.transactionId()))) {
      waitingCount--;
      waiters.scheduleUpdate();
    }
  }

  /** Forgets the probes that are no longer repeated, and ends the polls that have timed out. */
  void handleTick() {
    if (++tickCount >= EXPIRY_TICK_COUNT
        && log.context.nanoTime() - lastExpiryNanos >= EXPIRY_INTERVAL_NANOS) {
      tickCount = 0;
      lastExpiryNanos = log.context.nanoTime();
      waitingCount = 0;
      waitersByChannel.values().removeIf(ChannelWaiters::isEmpty);
      for (ChannelWaiters waiters : waitersByChannel.values()) {
        waiters.turns.expireTurns();
        waitingCount += waiters.turns.getSize();
      }
    }
    waitersByChannel.values().forEach(ChannelWaiters::scheduleUpdate);
  }

  /**
   * Returns null if {@code operation} may run now. Otherwise it would end the take that a waiting
   * transaction needs, or miss a staged put, and {@code task} runs later, unless the result is
   * stopped.
   */
  @Nullable RunningRequest deferOperation(
      long sessionId, Operation.ChannelOperation operation, Runnable task) {
    Channel channel = log.state.channels.findChannel(operation.channel());
    ChannelWaiters waiters =
        channel != null && channel.isAwaitingParts()
            ? getWaiters(channel)
            : waitersByChannel.get(operation.channel());
    return waiters == null ? null : waiters.deferOperation(sessionId, operation, task);
  }

  /**
   * Returns whether {@link #deferOperation} can defer {@code operation}. First it runs a deferred
   * withdrawal that {@code operation} must not overtake.
   */
  boolean prepareOperation(long sessionId, Operation operation) {
    ChannelWaiters waiters =
        !waitersByChannel.isEmpty() && operation instanceof Operation.ChannelOperation use
            ? waitersByChannel.get(use.channel())
            : null;
    if (waiters != null) {
      waiters.resumeWithdrawal(sessionId);
    }
    return waiters != null;
  }

  /** Reacts to a change of {@code channel} before the current input ends. */
  void answerWaitingProbes(Channel channel) {
    ChannelWaiters waiters =
        waitersByChannel.isEmpty() ? null : waitersByChannel.get(channel.getName());
    if (waiters != null) {
      waiters.scheduleUpdate();
      boolean isDeleted = log.state.channels.findChannel(channel.getName()) == null;
      if (isDeleted || (channel.isClosed() && !waiters.hasPolls())) {
        waitersByChannel.remove(channel.getName());
      }
    }
  }
}
