package lockstep.shard.leader.channel;

import java.util.LinkedHashMap;
import java.util.Map;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Answers the probes of parked transactions, and remembers those that wait for a full channel. */
public final class ProbeResponder {
  /** Beyond this count a probe is not remembered, and relies on its repetition. */
  private static final int MAX_WAITING_PROBES = 65_536;

  /**
   * A probe is forgotten if it is not repeated for this many retransmission intervals, and for as
   * many ticks, which excludes a pause of this process.
   */
  private static final int EXPIRY_INTERVAL_COUNT = 4;

  /** The origin on this shard, which gets a call where another shard gets a message. */
  public interface LocalOrigin {
    void handleProbeReply(int source, LinkMessage.ProbeReply reply);
  }

  private final Term term;
  private final ChannelTable channelTable;
  private final RankClock clock;
  private final GrantedKeys grantedKeys;
  private final ChannelChanges channelChanges;

  private final Map<ObjectName, TurnQueue> turnsByChannel = new LinkedHashMap<>();
  private LocalOrigin localOrigin = (source, reply) -> {};
  private int waitingCount;
  private long lastExpiryNanos;
  private int tickCount;

  public ProbeResponder(
      Term term,
      ChannelTable channelTable,
      RankClock clock,
      GrantedKeys grantedKeys,
      ChannelChanges channelChanges) {
    this.term = term;
    this.channelTable = channelTable;
    this.clock = clock;
    this.grantedKeys = grantedKeys;
    this.channelChanges = channelChanges;

    lastExpiryNanos = term.context.nanoTime();
  }

  public void setLocalOrigin(LocalOrigin origin) {
    localOrigin = origin;
  }

  /** Clears the counts of the previous term. Its transactions probe again. */
  public void resetTurnCounts() {
    for (Channel channel : channelTable.getChannels()) {
      if (channel.getTurnCount() > 0) {
        term.appendCommand(new Command.SetTurnCount(channel.getName(), 0));
      }
    }
  }

  public long readRankClock() {
    return clock.getReading(term.context.nanoTime());
  }

  /** Returns whether {@code footprint}, a part on this shard, waits for an unreachable one. */
  public boolean isStuck(Footprint footprint) {
    return grantedKeys.hasStuckKey(footprint) || channelChanges.isStuck(footprint);
  }

  public void handleProbe(int source, LinkMessage.Probe probe) {
    if (grantedKeys.hasStuckKey(probe.footprint())
        || channelChanges.hasConflict(probe.footprint())) {
      if (probe.failsFast() && source != term.shard && isStuck(probe.footprint())) {
        term.context.sendToShard(
            source, new LinkMessage.ProbeStuck(probe.transactionId(), probe.footprint()));
      }
      return;
    }
    TurnQueue.Prober prober = new TurnQueue.Prober(source, probe.transactionId());
    for (ObjectName name : probe.turnChannels()) {
      TurnQueue turns = turnsByChannel.get(name);
      if (turns != null && !name.equals(probe.fullChannel())) {
        turns.renewTurn(prober);
        turns.scheduleUpdate();
      }
    }
    Channel channel =
        probe.fullChannel() == null ? null : channelTable.findChannel(probe.fullChannel());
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
        channel.getName(), name -> new TurnQueue(term, this, channel));
  }

  void sendReply(TurnQueue.Prober prober, @Nullable ObjectName turnChannel) {
    LinkMessage.ProbeReply reply = new LinkMessage.ProbeReply(prober.transactionId(), turnChannel);
    if (prober.shard() == term.shard) {
      term.scheduleTask(() -> localOrigin.handleProbeReply(term.shard, reply));
    } else {
      term.context.sendToShard(prober.shard(), reply);
    }
  }

  public void handleEndTurn(int source, LinkMessage.EndTurn message) {
    TurnQueue turns = turnsByChannel.get(message.channel());
    if (turns != null && turns.removeTurn(new TurnQueue.Prober(source, message.transactionId()))) {
      waitingCount--;
      turns.scheduleUpdate();
    }
  }

  /** Forgets the probes that are no longer repeated. */
  public void handleTick() {
    if (++tickCount >= EXPIRY_INTERVAL_COUNT
        && term.context.nanoTime() - lastExpiryNanos
            >= EXPIRY_INTERVAL_COUNT * term.timeouts.getRetransmissionNanos()) {
      tickCount = 0;
      lastExpiryNanos = term.context.nanoTime();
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
      boolean isDeleted = channelTable.findChannel(channel.getName()) == null;
      if (isDeleted || channel.isClosed()) {
        turnsByChannel.remove(channel.getName());
      }
    }
  }

  /** Returns false once {@code channel} has been deleted. */
  boolean isExisting(Channel channel) {
    return channel.equals(channelTable.findChannel(channel.getName()));
  }
}
