package lockstep.shard.leader.transaction.origin;

import it.unimi.dsi.fastutil.ints.IntArraySet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.shard.LinkMessage;
import lockstep.shard.leader.channel.ProbeResponder;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.transaction.coordinator.CoordinatorLeader;
import lockstep.shard.leader.transaction.origin.TransactionState.Cause;
import lockstep.shard.leader.transaction.origin.TransactionState.Parked;
import lockstep.shard.leader.transaction.origin.TransactionState.Unassigned;
import lockstep.shard.link.RoutedFootprint;
import org.jspecify.annotations.Nullable;

/** Probes the shards of the parked transactions, and refuses those that must fail fast. */
final class ParkedTransactions {

  private final Term term;
  private final ProbeResponder localResponder;
  private final CoordinatorLeader coordinator;

  /** It orders the parked transactions by the time of their last probes. */
  private final WaitQueue waitQueue;

  private boolean areAllProbesDue;

  ParkedTransactions(
      Term term,
      ProbeResponder localResponder,
      CoordinatorLeader coordinator,
      WaitQueue waitQueue) {
    this.term = term;
    this.localResponder = localResponder;
    this.coordinator = coordinator;
    this.waitQueue = waitQueue;
  }

  void parkTransaction(RunningTransaction transaction) {
    if (transaction.fullChannel != null) {
      transaction.waitRank = Math.min(transaction.waitRank, localResponder.readRankClock());
    }
    IntSet shards = new IntArraySet(term.routeFootprint(transaction.footprint).copyOwners());
    shards.add(term.shard);
    waitQueue.changeState(transaction, new Parked(shards, term.context.nanoTime()));
  }

  /** Gives up the room that is kept for {@code transaction}, which has ended. */
  void endTurns(RunningTransaction transaction) {
    if (transaction.fullChannel != null
        && !transaction.turnChannels.contains(transaction.fullChannel)) {
      endTurn(transaction, transaction.fullChannel);
    }
    for (int index = 0; index < transaction.turnChannels.size(); index++) {
      endTurn(transaction, transaction.turnChannels.get(index));
    }
  }

  private void endTurn(RunningTransaction transaction, ObjectName channel) {
    LinkMessage.EndTurn message = new LinkMessage.EndTurn(transaction.id, channel);
    if (term.isLocal(channel)) {
      localResponder.handleEndTurn(term.shard, message);
    } else {
      term.context.sendToShard(term.shardMap.getOwner(channel), message);
    }
  }

  private @Nullable ObjectName findFullChannel(RunningTransaction transaction, int shard) {
    ObjectName channel = transaction.fullChannel;
    return channel != null && term.shardMap.getOwner(channel) == shard ? channel : null;
  }

  /** Returns the transaction of {@code reply} if all its shards have now answered. */
  @Nullable RunningTransaction handleReply(int source, LinkMessage.ProbeReply reply) {
    RunningTransaction transaction = waitQueue.findTransaction(Cause.PROBES, reply.transactionId());
    ObjectName channel = reply.turnChannel();
    if (transaction == null
        || !Objects.equals(channel, findFullChannel(transaction, source))
        || !getState(transaction).unansweredShards.remove(source)) {
      return null;
    }
    if (channel != null && !transaction.turnChannels.contains(channel)) {
      transaction.turnChannels =
          Stream.concat(transaction.turnChannels.stream(), Stream.of(channel)).toList();
    }
    return getState(transaction).unansweredShards.isEmpty() ? transaction : null;
  }

  /** Ignores {@code reply} if its transaction has resumed or changed its footprint. */
  void handleStuckReply(int source, LinkMessage.ProbeStuck reply) {
    RunningTransaction transaction = waitQueue.findTransaction(Cause.PROBES, reply.transactionId());
    if (transaction != null
        && reply.footprint().equals(term.routeFootprint(transaction.footprint).findPart(source))
        && term.hasOutage()
        && !tryReduceFootprint(transaction)) {
      tryFailFast(transaction, /* isStuckRemotely= */ true);
    }
  }

  /** Refuses a fail-fast {@code transaction} that needs an unreachable shard or a stuck name. */
  boolean tryFailFast(RunningTransaction transaction, boolean isStuckRemotely) {
    if (!transaction.failsFast) {
      return false;
    }
    RoutedFootprint footprint = term.routeFootprint(transaction.footprint);
    boolean isStuck = isStuckRemotely || localResponder.isStuck(footprint.findPart(term.shard));
    OptionalInt shard =
        IntStream.concat(
                IntStream.of(footprint.copyOwners()),
                IntStream.range(0, isStuck ? term.shardMap.shardCount() : 0))
            .filter(candidate -> !term.context.isShardReachable(candidate))
            .findFirst();
    shard.ifPresent(
        lost ->
            term.rejectRequest(
                transaction.request,
                new Result.ShardUnreachable(lost).attachValues(transaction.recordedValues)));
    return shard.isPresent();
  }

  void expediteProbes() {
    areAllProbesDue = true;
  }

  /** Repeats the probes that are due. */
  void handleTick(boolean hasOutage) {
    long nowNanos = term.context.nanoTime();
    for (int count = waitQueue.getCount(Cause.PROBES); count > 0; count--) {
      RunningTransaction transaction = waitQueue.findFirst(Cause.PROBES);
      if (transaction == null
          || (!areAllProbesDue
              && nowNanos - getState(transaction).probeNanos
                  < term.timeouts.getRetransmissionNanos())) {
        break;
      }
      waitQueue.moveToLast(Cause.PROBES, transaction);
      if (!(hasOutage && tryReduceFootprint(transaction))
          && !tryFailFast(transaction, /* isStuckRemotely= */ false)) {
        sendProbes(transaction);
      }
    }
    areAllProbesDue = false;
  }

  /** Probes again without the unneeded names of {@code transaction}, if it has any. */
  private boolean tryReduceFootprint(RunningTransaction transaction) {
    boolean hasDroppedDelivery = transaction.dropUnreachableDeliveries(term);
    if (!transaction.dropUnneededNames() && !hasDroppedDelivery) {
      return false;
    }
    waitQueue.changeState(transaction, Unassigned.INSTANCE);
    parkTransaction(transaction);
    sendProbes(transaction);
    return true;
  }

  void sendProbes(RunningTransaction transaction) {
    getState(transaction).probeNanos = term.context.nanoTime();
    RoutedFootprint footprint = term.routeFootprint(transaction.footprint);
    if (!coordinator.canBegin(footprint)) {
      return;
    }
    // No room is kept for a transaction that waits for an outage to end.
    List<ObjectName> turnChannels =
        transaction.fullChannel == null
            ? List.of()
            : transaction.turnChannels.stream()
                .filter(transaction.listNeededChannels()::contains)
                .toList();
    // A shard from which the keys have moved since the parking may never answer.
    IntSet unanswered = getState(transaction).unansweredShards;
    if (unanswered.removeIf(shard -> shard != term.shard && footprint.findPart(shard).isEmpty())) {
      unanswered.add(term.shard);
    }
    IntSet shards = new IntArraySet(unanswered);
    turnChannels.forEach(channel -> shards.add(term.shardMap.getOwner(channel)));
    for (int shard : shards.toIntArray()) {
      LinkMessage.Probe probe =
          new LinkMessage.Probe(
              transaction.id,
              footprint.findPart(shard),
              findFullChannel(transaction, shard),
              turnChannels,
              transaction.waitRank,
              transaction.failsFast);
      if (shard == term.shard) {
        localResponder.handleProbe(shard, probe);
      } else {
        term.context.sendToShard(shard, probe);
      }
    }
  }

  private static Parked getState(RunningTransaction transaction) {
    return (Parked) transaction.state;
  }
}
