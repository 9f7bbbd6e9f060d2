package lockstep.shard.leader;

import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;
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
  private final Map<ObjectName, TurnQueue> turnsByChannel = new LinkedHashMap<>();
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
  void resetTurnCounts() {
    for (Channel channel : log.state.channels.getChannels()) {
      if (channel.getTurnCount() > 0) {
        log.appendCommand(new Command.SetTurnCount(channel.getName(), 0));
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
      TurnQueue turns = turnsByChannel.get(name);
      if (turns != null && !name.equals(probe.fullChannel())) {
        turns.renewTurn(prober);
        turns.scheduleUpdate();
      }
    }
    Channel channel =
        probe.fullChannel() == null ? null : log.state.channels.findChannel(probe.fullChannel());
    if (channel == null || channel.countTransactionRoom(/* hasTurn= */ false) > 0) {
      sendReply(prober, probe.fullChannel());
      return;
    }
    TurnQueue turns = getTurns(channel);
    if (waitingCount < MAX_WAITING_PROBES || turns.hasTurn(prober)) {
      waitingCount += turns.addProbe(prober, probe) ? 1 : 0;
      turns.scheduleUpdate();
    }
  }

  private TurnQueue getTurns(Channel channel) {
    return turnsByChannel.computeIfAbsent(
        channel.getName(), name -> new TurnQueue(log, channel, next -> sendReply(next, name)));
  }

  private void sendReply(Prober prober, @Nullable ObjectName turnChannel) {
    sender.sendReply(
        prober.shard(), new LinkMessage.ProbeReply(prober.transactionId(), turnChannel));
  }

  void handleEndTurn(int source, LinkMessage.EndTurn message) {
    TurnQueue turns = turnsByChannel.get(message.channel());
    if (turns != null && turns.removeTurn(new Prober(source, message.transactionId()))) {
      waitingCount--;
      turns.scheduleUpdate();
    }
  }

  /** Forgets the probes that are no longer repeated. */
  void handleTick() {
    if (++tickCount >= EXPIRY_TICK_COUNT
        && log.context.nanoTime() - lastExpiryNanos >= EXPIRY_INTERVAL_NANOS) {
      tickCount = 0;
      lastExpiryNanos = log.context.nanoTime();
      waitingCount = 0;
      turnsByChannel.values().removeIf(turns -> turns.getSize() == 0);
      for (TurnQueue turns : turnsByChannel.values()) {
        turns.expireTurns();
        waitingCount += turns.getSize();
      }
    }
    turnsByChannel.values().forEach(TurnQueue::scheduleUpdate);
  }

  /** See {@link TurnQueue#recordPoll}. */
  void recordPoll(ObjectName channel) {
    TurnQueue turns = turnsByChannel.get(channel);
    if (turns != null) {
      turns.recordPoll();
    }
  }

  /** Reacts to a change of {@code channel} before the current input ends. */
  void answerWaitingProbes(Channel channel) {
    TurnQueue turns = turnsByChannel.isEmpty() ? null : turnsByChannel.get(channel.getName());
    if (turns != null) {
      turns.scheduleUpdate();
      boolean isDeleted = log.state.channels.findChannel(channel.getName()) == null;
      if (isDeleted || channel.isClosed()) {
        turnsByChannel.remove(channel.getName());
      }
    }
  }
}
