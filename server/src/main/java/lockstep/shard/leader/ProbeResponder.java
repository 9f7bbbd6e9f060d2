package lockstep.shard.leader;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.channel.Channel;
import lockstep.shard.ordering.KeyScheduler;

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

  private record Prober(int shard, long transactionId) {}

  /**
   * A prober has waited as long as a put would once its channel has {@code matchCount}, and no
   * write up to {@code lastParkedNumber}.
   */
  private record Turn(long matchCount, long lastParkedNumber) {}

  private static final class ProbeQueue {
    final Map<Prober, Turn> turns = new LinkedHashMap<>();

    final Set<Prober> recentProbers = new HashSet<>();
    long lastRoom;

    /** Each overflow takes a further match. */
    long nextOverflowMatchCount;
  }

  private final LeaderLog log;
  private final KeyScheduler scheduler;
  private final ChannelChanges channelChanges;
  private final ReplySender sender;
  private final Map<ObjectName, ProbeQueue> queues = new HashMap<>();
  private int waitingCount;
  private long lastExpiryNanos;
  private int tickCount;

  ProbeResponder(
      LeaderLog log, KeyScheduler scheduler, ChannelChanges channelChanges, ReplySender sender) {
    this.channelChanges = channelChanges;
    this.scheduler = scheduler;
    this.log = log;
    this.sender = sender;
    lastExpiryNanos = log.context.nanoTime();
  }

  void handleProbe(int source, LinkMessage.Probe probe) {
    if (StuckKeys.hasStuckKey(log, scheduler, probe.footprint())
        || channelChanges.hasConflict(probe.footprint())) {
      return;
    }
    Channel channel =
        probe.fullChannel() == null ? null : log.state.channels.findChannel(probe.fullChannel());
    boolean canOverflow = false;
    if (probe.hasSeveralPutChannels()) {
      // Takers need not wait on all channels at once. Since the permission to overflow applies to
      // each of them, the transaction first waits for its turn where puts are parked.
      channel =
          probe.footprint().putChannels().stream()
              .map(log.state.channels::findChannel)
              .filter(
                  other ->
                      other != null && other.getParkedWriteCount() > 0 && countRoom(other) <= 0)
              .findFirst()
              .orElse(channel);
      canOverflow = channel != null && channel.isUnbuffered() && channel.isVacant();
    }
    if (channel == null || canOverflow || countRoom(channel) > 0) {
      sender.sendReply(source, new LinkMessage.ProbeReply(probe.transactionId(), canOverflow));
    } else {
      ProbeQueue queue = queues.computeIfAbsent(channel.getName(), unused -> new ProbeQueue());
      long matchCount = channel.getMatchCount() + channel.getParkedWriteCount() + 1;
      Turn turn = new Turn(matchCount, channel.getLastParkedNumber());
      Prober prober = new Prober(source, probe.transactionId());
      if (waitingCount < MAX_WAITING_PROBES && queue.turns.putIfAbsent(prober, turn) == null) {
        waitingCount++;
      }
      if (queue.turns.containsKey(prober)) {
        queue.recentProbers.add(prober);
      }
    }
  }

  /** Forgets the probes of the transactions that have ended. */
  void handleTick() {
    if (++tickCount < EXPIRY_TICK_COUNT
        || log.context.nanoTime() - lastExpiryNanos < EXPIRY_INTERVAL_NANOS) {
      return;
    }
    tickCount = 0;
    lastExpiryNanos = log.context.nanoTime();
    waitingCount = 0;
    for (ProbeQueue queue : queues.values()) {
      queue.turns.keySet().retainAll(queue.recentProbers);
      queue.recentProbers.clear();
      waitingCount += queue.turns.size();
    }
    queues.values().removeIf(queue -> queue.turns.isEmpty());
  }

  private long countRoom(Channel channel) {
    return channel.countTransactionRoom(false, log.state.channels.getLogFormatVersion());
  }

  /** Lets one transaction put for a taker that only polls, and so never makes room. */
  void answerOldestProbe(Channel channel) {
    ProbeQueue queue = queues.isEmpty() ? null : queues.get(channel.getName());
    if (queue != null && !queue.turns.isEmpty() && channel.isUnbuffered()) {
      Prober prober = queue.turns.keySet().iterator().next();
      queue.turns.remove(prober);
      answerProber(prober, /* canOverflow= */ true);
    }
  }

  private void answerProber(Prober prober, boolean canOverflow) {
    waitingCount--;
    sender.sendReply(
        prober.shard(), new LinkMessage.ProbeReply(prober.transactionId(), canOverflow));
  }

  /** Answers one waiting probe per unit of new room, and those whose turn has come. */
  void answerWaitingProbes(Channel channel) {
    ProbeQueue queue = queues.isEmpty() ? null : queues.get(channel.getName());
    if (queue == null) {
      return;
    }
    long room = Math.max(countRoom(channel), 0);
    long newRoom = room - queue.lastRoom;
    queue.lastRoom = room;
    for (Iterator<Map.Entry<Prober, Turn>> iterator = queue.turns.entrySet().iterator();
        iterator.hasNext();
        newRoom--) {
      Map.Entry<Prober, Turn> turn = iterator.next();
      long matchCount = Math.max(turn.getValue().matchCount(), queue.nextOverflowMatchCount);
      boolean canOverflow =
          channel.getParkedWriteCount() > 0
              && channel.getMatchCount() >= matchCount
              && !channel.hasParkedWriteUpTo(turn.getValue().lastParkedNumber());
      if (newRoom <= 0 && !canOverflow) {
        return;
      } else if (canOverflow) {
        queue.nextOverflowMatchCount = matchCount + 1;
      }
      Prober prober = turn.getKey();
      iterator.remove();
      answerProber(prober, canOverflow);
    }
    queues.remove(channel.getName());
  }
}
