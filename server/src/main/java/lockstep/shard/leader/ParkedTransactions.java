package lockstep.shard.leader;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.Footprint;
import org.jspecify.annotations.Nullable;

/**
 * The transactions that wait outside all queues, until a probe succeeds on each of their shards.
 */
final class ParkedTransactions {
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  private final LeaderLog log;
  private final ProbeResponder localResponder;
  private final Predicate<Int2ObjectMap<Footprint>> canBegin;

  /** Ordered by the time of the last probe. */
  private final Long2ObjectLinkedOpenHashMap<RunningTransaction> transactions =
      new Long2ObjectLinkedOpenHashMap<>();

  private boolean areAllProbesDue;

  ParkedTransactions(
      LeaderLog log, ProbeResponder localResponder, Predicate<Int2ObjectMap<Footprint>> canBegin) {
    this.log = log;
    this.localResponder = localResponder;
    this.canBegin = canBegin;
  }

  void parkTransaction(RunningTransaction transaction, @Nullable ObjectName fullChannel) {
    transaction.fullChannel = fullChannel;
    if (fullChannel != null) {
      transaction.waitRank = Math.min(transaction.waitRank, localResponder.readRankClock());
    }
    transaction.unansweredShards = new IntArraySet(splitFootprint(transaction).keySet());
    transaction.unansweredShards.add(log.state.shard);
    transactions.put(transaction.getId(), transaction);
    transaction.lastCheckNanos = log.context.nanoTime();
  }

  void removeTransaction(RunningTransaction transaction) {
    if (!transactions.isEmpty()) {
      transactions.remove(transaction.getId());
    }
    if (transaction.fullChannel != null
        && !transaction.turnChannels.contains(transaction.fullChannel)) {
      endTurn(transaction, transaction.fullChannel);
    }
    for (int index = 0; index < transaction.turnChannels.size(); index++) {
      endTurn(transaction, transaction.turnChannels.get(index));
    }
  }

  private void endTurn(RunningTransaction transaction, ObjectName channel) {
    LinkMessage.EndTurn message = new LinkMessage.EndTurn(transaction.getId(), channel);
    if (log.state.isLocal(channel)) {
      localResponder.handleEndTurn(log.state.shard, message);
    } else {
      log.context.sendToShard(channel.getShard(log.state.shardCount), message);
    }
  }

  private @Nullable ObjectName findFullChannel(RunningTransaction transaction, int shard) {
    ObjectName channel = transaction.fullChannel;
    return channel != null && channel.getShard(log.state.shardCount) == shard ? channel : null;
  }

  /** Returns the transaction that {@code reply} unparks, if any. */
  @Nullable RunningTransaction handleReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = transactions.get(reply.transactionId());
    ObjectName channel = reply.turnChannel();
    if (transaction == null
        || !Objects.equals(channel, findFullChannel(transaction, source))
        || !transaction.unansweredShards.remove(source)) {
      return null;
    }
    if (channel != null && !transaction.turnChannels.contains(channel)) {
      transaction.turnChannels =
          Stream.concat(transaction.turnChannels.stream(), Stream.of(channel)).toList();
    }
    return transaction.unansweredShards.isEmpty() ? transactions.remove(transaction.getId()) : null;
  }

  /** Probes for every transaction at the next tick, because a shard may have come back. */
  void expediteProbes() {
    areAllProbesDue = true;
  }

  boolean isParked(RunningTransaction transaction) {
    return transactions.containsKey(transaction.getId());
  }

  int getCount() {
    return transactions.size();
  }

  /** Repeats the probes that are due, unless {@code tryRefuse} ends the transaction. */
  void handleTick(boolean hasOutage, Predicate<RunningTransaction> tryRefuse) {
    long nowNanos = log.context.nanoTime();
    for (int count = transactions.size(); count > 0 && !transactions.isEmpty(); count--) {
      long id = transactions.firstLongKey();
      if (!areAllProbesDue
          && nowNanos - transactions.get(id).lastCheckNanos < PROBE_INTERVAL_NANOS) {
        break;
      }
      RunningTransaction transaction = transactions.getAndMoveToLast(id);
      if (!(hasOutage && tryReduceFootprint(transaction)) && !tryRefuse.test(transaction)) {
        sendProbes(transaction);
      }
    }
    areAllProbesDue = false;
  }

  /** Probes again without the unneeded names of {@code transaction}, if it has any. */
  boolean tryReduceFootprint(RunningTransaction transaction) {
    boolean hasDroppedDelivery = transaction.dropUnreachableDeliveries(log);
    if (!transaction.dropUnneededNames() && !hasDroppedDelivery) {
      return false;
    }
    parkTransaction(transaction, transaction.fullChannel);
    sendProbes(transaction);
    return true;
  }

  /** Returns the transaction of {@code reply}, unless it has resumed or changed its footprint. */
  @Nullable RunningTransaction findStuckTransaction(int source, LinkMessage.ProbeStuck reply) {
    RunningTransaction transaction = transactions.get(reply.transactionId());
    return transaction != null && reply.footprint().equals(splitFootprint(transaction).get(source))
        ? transaction
        : null;
  }

  private Int2ObjectMap<Footprint> splitFootprint(RunningTransaction transaction) {
    return transaction.footprint.splitByShard(log.state.shardCount);
  }

  void sendProbes(RunningTransaction transaction) {
    transaction.lastCheckNanos = log.context.nanoTime();
    Int2ObjectMap<Footprint> parts = splitFootprint(transaction);
    if (!canBegin.test(parts)) {
      return;
    }
    // No room is kept for a transaction that waits for an outage to end.
    List<ObjectName> turnChannels =
        transaction.fullChannel == null
            ? List.of()
            : transaction.turnChannels.stream()
                .filter(transaction.listNeededChannels()::contains)
                .toList();
    IntArraySet shards = new IntArraySet(transaction.unansweredShards);
    turnChannels.forEach(channel -> shards.add(channel.getShard(log.state.shardCount)));
    for (int shard : shards.toIntArray()) {
      Footprint footprint = parts.getOrDefault(shard, Footprint.EMPTY);
      LinkMessage.Probe probe =
          new LinkMessage.Probe(
              transaction.getId(),
              footprint,
              findFullChannel(transaction, shard),
              turnChannels,
              transaction.waitRank,
              transaction.failsFast);
      if (shard == log.state.shard) {
        localResponder.handleProbe(shard, probe);
      } else {
        log.context.sendToShard(shard, probe);
      }
    }
  }
}
