package lockstep.shard.leader;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntPredicate;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.transaction.AttemptIds;
import lockstep.shard.transaction.HeldPuts.CoordinatorTerm;

/**
 * Asks the coordinators of the claims on a channel for their highest positions. A claim has only a
 * lower bound here, although its attempt may have executed and a client may have read its writes.
 */
final class PositionQueries {
  private static final long REPEAT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** The queries for one channel. They are held outputs until {@link #logIndex} commits. */
  private final class Round {
    final long id = ++lastRoundId;
    final long logIndex = log.getStateIndex();
    final ObjectName channel;
    final Set<CoordinatorTerm> unansweredTerms;
    final List<PutBound> bounds = new ArrayList<>();
    long highestPosition;
    long sentNanos = log.context.nanoTime();

    Round(ObjectName channel) {
      this.channel = channel;
      unansweredTerms = new LinkedHashSet<>(log.state.heldPuts.getClaimingTerms(channel));
    }
  }

  private final LeaderLog log;
  private final LinkRoundTrips roundTrips;
  private final StuckPuts stuckPuts;
  private final Map<Long, Round> roundsById = new LinkedHashMap<>();
  private final Map<ObjectName, Round> lastRounds = new HashMap<>();
  private long lastRoundId;

  PositionQueries(LeaderLog log, LinkRoundTrips roundTrips, StuckPuts stuckPuts) {
    this.log = log;
    this.roundTrips = roundTrips;
    this.stuckPuts = stuckPuts;
  }

  /**
   * Extends {@code bound}, of an attempt of {@code coordinator}, to those of {@code channels} that
   * have no claim of an unreachable shard.
   */
  void extendBound(PutBound bound, int coordinator, List<ObjectName> channels) {
    for (ObjectName channel : channels) {
      if (!stuckPuts.isStuck(channel)
          && bound.channels.add(channel)
          && hasClaimOfOtherShard(channel, coordinator)) {
        getUnsentRound(channel).bounds.add(bound);
        bound.pendingRoundCount++;
      }
    }
  }

  private boolean hasClaimOfOtherShard(ObjectName channel, int shard) {
    for (CoordinatorTerm term : log.state.heldPuts.getClaimingTerms(channel)) {
      if (term.shard() != shard) {
        return true;
      }
    }
    return false;
  }

  /** An unsent round lacks only claims whose grants are held too, so that none has executed. */
  private Round getUnsentRound(ObjectName channel) {
    Round round = lastRounds.get(channel);
    if (round == null || round.logIndex <= log.context.getCommitIndex()) {
      round = new Round(channel);
      roundsById.put(round.id, round);
      lastRounds.put(channel, round);
      sendQueries(round, unused -> true);
    }
    return round;
  }

  private void sendQueries(Round round, IntPredicate shardFilter) {
    for (CoordinatorTerm term : round.unansweredTerms) {
      if (shardFilter.test(term.shard())) {
        round.sentNanos = log.context.nanoTime();
        log.context.sendToShard(
            term.shard(),
            new LinkMessage.QueryPosition(log.context.getTerm(), round.id, term.baseId()));
      }
    }
  }

  /** A leader knows the attempts of another term only if it has not been deposed. */
  void handleQuery(int source, LinkMessage.QueryPosition query) {
    LinkMessage reply =
        new LinkMessage.HighestPosition(query, log.state.claims.getHighestPosition());
    if (query.baseId() == AttemptIds.createId(log.context.getTerm(), 0)) {
      log.context.sendToShardImmediately(source, reply);
    } else {
      log.context.sendToShard(source, reply);
    }
  }

  void handleReply(int source, LinkMessage.HighestPosition reply) {
    Round round = roundsById.get(reply.query().roundId());
    if (round != null && reply.query().term() == log.context.getTerm()) {
      round.highestPosition = Math.max(round.highestPosition, reply.position());
      round.unansweredTerms.remove(new CoordinatorTerm(source, reply.query().baseId()));
      if (round.unansweredTerms.isEmpty()) {
        endRound(round);
      }
    }
  }

  /** If a query is unanswered, the bounds of {@code round} no longer cover its channel. */
  private void endRound(Round round) {
    roundsById.remove(round.id);
    lastRounds.remove(round.channel, round);
    long position = Math.max(round.highestPosition, log.state.claims.getHighestPosition()) + 1;
    for (PutBound bound : round.bounds) {
      bound.position = Math.max(bound.position, position);
      if (!round.unansweredTerms.isEmpty()) {
        bound.channels.remove(round.channel);
      }
      if (--bound.pendingRoundCount == 0) {
        log.scheduleTask(bound.onCompletion);
      }
    }
  }

  void handleReset(int shard) {
    roundsById.values().forEach(round -> sendQueries(round, target -> target == shard));
  }

  void handleTick() {
    for (Round round : List.copyOf(roundsById.values())) {
      // The decision that ends a claim carries its position.
      round.unansweredTerms.retainAll(log.state.heldPuts.getClaimingTerms(round.channel));
      long sentNanos = round.sentNanos;
      if (round.unansweredTerms.isEmpty() || stuckPuts.isStuck(round.channel)) {
        endRound(round);
      } else if (log.context.nanoTime() - sentNanos >= REPEAT_INTERVAL_NANOS) {
        sendQueries(round, shard -> roundTrips.confirmRoundTrip(shard, sentNanos));
      }
    }
  }
}
