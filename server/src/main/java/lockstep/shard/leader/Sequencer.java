package lockstep.shard.leader;

import java.time.Duration;
import lockstep.shard.link.Footprint;
import lockstep.shard.collection.IdTable;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.LinkMessage;
import java.util.List;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;
import lockstep.protocol.ObjectName;
import lockstep.shard.ordering.PositionClock;
import java.util.function.Predicate;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.state.ShardState;

/** Agrees on the position of each attempt with its participants, and collects their grants. */
final class Sequencer {
  /** Attempts with one participant at which further transactions for it are parked. */
  private static final int MAX_ATTEMPTS_PER_LINK = 16_384;

  private static final long REPEAT_INTERVAL_NANOS = Duration.ofMillis(250).toNanos();

  /** A vote is overdue after this time plus {@link #OVERDUE_FACTOR} times the usual one. */
  private static final long MIN_OVERDUE_NANOS = Duration.ofMillis(20).toNanos();

  private static final int OVERDUE_FACTOR = 4;
  private static final double INTERVAL_FACTOR = Double.parseDouble(System.getProperty("o.q", "0.5"));

  private final LeaderLog log;
  private final ShardState state;
  private final LinkTransport transport;
  private final KeyScheduler scheduler;
  private final PositionClock clock;
  private final RemoteObjects remoteObjects;
  private final IdTable<Attempt> attempts = new IdTable<>();
  private final int[] attemptCountsByShard;
  private final LongUnaryOperator positionFactory = this::createPosition;

  /** A moving average of the time from a proposal to its acceptance. */
  private long voteNanos;

  /** The longest wait of an agreed attempt at the last tick. New positions are spaced by it. */
  private long waitNanos;

  Sequencer(
      LeaderLog log,
      LinkTransport transport,
      KeyScheduler scheduler,
      PositionClock clock,
      RemoteObjects remoteObjects) {
    this.log = log;
    this.transport = transport;
    this.scheduler = scheduler;
    this.clock = clock;
    this.remoteObjects = remoteObjects;
    state = log.state;
    attemptCountsByShard = new int[state.shardCount];
  }

  @Nullable Attempt findAttempt(long attemptId) {
    return attempts.findEntry(attemptId);
  }

  List<Attempt> copyAttempts() {
    return attempts.copyEntries();
  }

  /** Returns whether a new attempt may involve {@code shard}. */
  boolean canInvolve(int shard) {
    return shard == state.shard
        || (log.context.isShardReachable(shard)
            && attemptCountsByShard[shard] < MAX_ATTEMPTS_PER_LINK
            && !transport.isCongested(shard));
  }

  /** Adds {@code attempt}, whose origin takes part in it even if it has none of the keys. */
  void addAttempt(Attempt attempt) {
    attempts.addEntry(attempt);
    if (attempt.job.request().origin() != state.shard) {
      getPart(attempt, attempt.job.request().origin());
    }
  }

  void removeAttempt(Attempt attempt) {
    attempt.hasEnded = true;
    attempts.removeEntry(attempt.getId());
    scheduler.detachTicket(attempt);
    if (attempt.batch != null) {
      attempt.batch.close();
    }
    for (int partIndex = 0; partIndex < attempt.parts.size(); partIndex++) {
      Attempt.Part part = attempt.parts.get(partIndex);
      discardGrant(part);
      attemptCountsByShard[part.shard]--;
      for (int index = 0; index < part.objects.size(); index++) {
        remoteObjects.releaseEntry(part.objects.get(index));
      }
    }
  }

  private Attempt.Part getPart(Attempt attempt, int shard) {
    Attempt.Part part = attempt.findPart(shard);
    if (part == null) {
      part = new Attempt.Part(shard);
      attempt.parts.add(part);
      attemptCountsByShard[shard]++;
    }
    return part;
  }

  /**
   * Adds {@code addition}, whose parts are {@code additionsByShard}, and proposes a position. If {@code
   * keepsPosition}, that is the present one where possible, and nothing overtakes the attempt.
   */
  void extendAttempt(
      Attempt attempt,
      Footprint addition,
      Int2ObjectMap<Footprint> additionsByShard,
      boolean keepsPosition) {
    Footprint knownPart = getQueuedPart(attempt);
    attempt.footprint = attempt.footprint.merge(addition);
    for (Int2ObjectMap.Entry<Footprint> entry : additionsByShard.int2ObjectEntrySet()) {
      if (entry.getIntKey() == state.shard) {
        attempt.localPart = attempt.localPart.merge(entry.getValue());
        continue;
      }
      Attempt.Part part = getPart(attempt, entry.getIntKey());
      discardGrant(part);
      part.footprint = part.footprint.merge(entry.getValue());
      List<ObjectName> keys = entry.getValue().keys();
      for (int index = 0; index < keys.size(); index++) {
        part.objects.add(remoteObjects.acquireEntry(keys.get(index)));
      }
    }
    scheduler.detachTicket(attempt);
    scheduler.attachTicket(attempt, getQueuedPart(attempt));
    if (keepsPosition && scheduler.findLowestPosition(attempt, knownPart) <= attempt.getPosition()) {
      scheduler.enqueueTicket(attempt, attempt.getPosition(), true);
      sendProposals(attempt);
    } else {
      proposePosition(attempt, 0);
    }
  }

  private static Footprint getQueuedPart(Attempt attempt) {
    return new Footprint(
        attempt.footprint.keys(), attempt.localPart.deliveries(), attempt.localPart.putChannels());
  }

  /**
   * Moves {@code attempt} to a position of at least {@code bound}. One that uses only this shard is a
   * barrier, so that the next request of its session cannot overtake it.
   */
  private void proposePosition(Attempt attempt, long bound) {
    long lowest = Math.max(attempt.getPosition(), scheduler.findLowestPosition(attempt, Footprint.EMPTY));
    attempt.batch = scheduler.joinBatch(attempt, Math.max(bound, lowest), positionFactory);
    scheduler.enqueueTicket(attempt, attempt.batch.position, attempt.parts.isEmpty());
    for (int index = 0; index < attempt.parts.size(); index++) {
      discardGrant(attempt.parts.get(index));
    }
    sendProposals(attempt);
  }

  private long createPosition(long bound) {
    return clock.createPosition(bound, (long) (waitNanos * INTERVAL_FACTOR), log.context.nanoTime());
  }

  private static void discardGrant(Attempt.Part part) {
    if (part.values != null) {
      countGrant(part, -1);
    }
    part.values = null;
    part.hasAccepted = false;
  }

  private static void countGrant(Attempt.Part part, int change) {
    for (int index = 0; index < part.objects.size(); index++) {
      part.objects.get(index).grantCount += change;
    }
  }

  /** Starts a new step on each participant that has no grant. */
  private void sendProposals(Attempt attempt) {
    attempt.step++;
    attempt.proposalNanos = log.context.nanoTime();
    attempt.lastCheckNanos = attempt.proposalNanos;
    for (int index = 0; index < attempt.parts.size(); index++) {
      Attempt.Part part = attempt.parts.get(index);
      if (part.values == null) {
        part.step = attempt.step;
        sendProposal(attempt, part);
      }
    }
    if (attempt.isGranted()) {
      scheduler.scheduleTicket(attempt);
    }
  }

  private void sendProposal(Attempt attempt, Attempt.Part part) {
    RequestId request = attempt.job.request();
    log.context.sendToShardImmediately(
        part.shard,
        new LinkMessage.Propose(
            state.links.getLink(part.shard).getEpoch(),
            clock.getReading(log.context.nanoTime()),
            new Proposal(
                attempt.getId(),
                part.step,
                attempt.getPosition(),
                part.footprint,
                attempt.job.canOverflow(),
                request.origin() == part.shard ? request : null),
            attempt.affinity));
  }

  void handleVote(Attempt attempt, Attempt.Part part, long position) {
    if (position > attempt.getPosition()) {
      proposePosition(attempt, position);
    } else if (position == attempt.getPosition()) {
      recordAcceptance(attempt, part);
    }
  }

  /** Records that {@code part} has granted its present step, as of {@code receivedCount}. */
  void handleGrant(
      Attempt attempt, Attempt.Part part, LinkMessage.GrantedValues values, long receivedCount) {
    List<LinkMessage.KeyState> keys = values.objects();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).isOmitted() && !part.objects.get(index).isKnown(receivedCount)) {
        // The answer to a repeated proposal omits nothing.
        sendProposal(attempt, part);
        return;
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      if (!keys.get(index).isOmitted()) {
        part.objects.get(index).recordReport(keys.get(index).object(), receivedCount);
      }
    }
    part.values = values;
    countGrant(part, 1);
    recordAcceptance(attempt, part);
  }

  private void recordAcceptance(Attempt attempt, Attempt.Part part) {
    if (part.hasAccepted) {
      return;
    }
    part.hasAccepted = true;
    if (!attempt.isAgreed()) {
      return;
    } else if (attempt.isQueued()) {
      voteNanos += (log.context.nanoTime() - attempt.proposalNanos - voteNanos) / 16;
    } else if (scheduler.findLowestPosition(attempt, Footprint.EMPTY) <= attempt.getPosition()) {
      scheduler.enqueueTicket(attempt, attempt.getPosition(), false);
    } else {
      proposePosition(attempt, 0);
    }
  }

  /** Repeats the proposals that {@code shard} has not granted. */
  void handleReset(int shard) {
    if (attemptCountsByShard[shard] > 0) {
      for (Attempt attempt : copyAttempts()) {
        Attempt.Part part = attempt.findPart(shard);
        if (part != null && part.values == null) {
          sendProposal(attempt, part);
        }
      }
    }
  }

  /**
   * Dequeues the attempts with an overdue vote, so that a failing shard does not stop the keys of
   * this one. Repeats the proposals of old attempts, unless {@code abortIfStalled} returns true.
   */
  void handleTick(Predicate<Attempt> abortIfStalled) {
    long nowNanos = log.context.nanoTime();
    long overdueNanos =
        MIN_OVERDUE_NANOS
            + OVERDUE_FACTOR * Math.max(voteNanos, log.context.getCommitLatencyNanos());
    waitNanos = 0;
    for (Attempt attempt : attempts.getSize() == 0 ? List.<Attempt>of() : copyAttempts()) {
      long ageNanos = nowNanos - attempt.proposalNanos;
      if (!attempt.isAgreed()) {
        if (ageNanos > overdueNanos) {
          scheduler.dequeueTicket(attempt);
        }
      } else if (!attempt.parts.isEmpty()) {
        waitNanos = Math.max(waitNanos, ageNanos - voteNanos);
      }
      if (nowNanos - attempt.lastCheckNanos >= REPEAT_INTERVAL_NANOS
          && !abortIfStalled.test(attempt)) {
        attempt.lastCheckNanos = nowNanos;
        attempt.parts.stream()
            .filter(part -> part.values == null)
            .forEach(part -> sendProposal(attempt, part));
      }
    }
  }
}
