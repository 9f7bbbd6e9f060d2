package lockstep.shard.leader.transaction.coordinator;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongUnaryOperator;
import lockstep.invariant.Invariants;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.collection.IdTable;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.link.Retransmitter;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import org.jspecify.annotations.Nullable;

/** Agrees on the rank of each attempt with its participants, and collects their grants. */
public final class Sequencer implements Retransmitter.Sender {
  /** Attempts with one participant at which further transactions for it are parked. */
  private static final int MAX_ATTEMPTS_PER_LINK = 16_384;

  /** Values up to the sum of these two sizes are sent without a reservation of memory. */
  private static final long UNRESERVED_BYTES_PER_ATTEMPT = 32 << 10;

  public static final long UNRESERVED_BYTES_PER_KEY = 512;

  /** A repeated proposal copies the values again, so this size delays it by a further interval. */
  private static final long BYTES_PER_REPEAT_INTERVAL = 512 << 10;

  private static final long ATTEMPT_OVERHEAD_BYTES = 1024;

  private static final Comparator<Attempt> ID_ORDER = Comparator.comparingLong(Attempt::getId);

  private final Term term;
  private final LinkTransport transport;

  private final RankClock clock;
  private final KeyScheduler scheduler;
  private final RemoteObjects remoteObjects;
  private final IdTable<Attempt> attempts = new IdTable<>();
  private final int[] attemptCountsByShard;
  private final LongUnaryOperator rankFactory = this::createRank;

  /** The longest wait of an attempt at the last tick. Batches are half of it apart. */
  private long waitNanos;

  public Sequencer(
      Term term,
      LinkTransport transport,
      RankClock clock,
      KeyScheduler scheduler,
      RemoteObjects remoteObjects) {
    this.term = term;
    this.transport = transport;

    this.clock = clock;
    this.scheduler = scheduler;
    this.remoteObjects = remoteObjects;
    attemptCountsByShard = new int[term.shardMap.shardCount()];
  }

  @Nullable Attempt findAttempt(long attemptId) {
    return attempts.findEntry(term.shard, attemptId);
  }

  /** Returns the attempts in the order in which they began. */
  List<Attempt> copyAttempts() {
    List<Attempt> copy = attempts.copyEntries();
    copy.sort(ID_ORDER);
    return copy;
  }

  /**
   * Returns the attempts that still lack a grant after a vote, in the order in which they began.
   */
  List<Attempt> copyWaitingAttempts() {
    List<Attempt> copy = attempts.copyEntries();
    copy.removeIf(attempt -> !attempt.hasWaited || attempt.isGranted());
    copy.sort(ID_ORDER);
    return copy;
  }

  /** Returns whether a new attempt may involve {@code shard}. */
  boolean canInvolve(int shard) {
    return shard == term.shard
        || (attemptCountsByShard[shard] < MAX_ATTEMPTS_PER_LINK && canSendDecision(shard));
  }

  /** The outbox to a reachable {@code shard} drains even if none of its attempts can end. */
  boolean canSendDecision(int shard) {
    return term.context.isShardReachable(shard) && !transport.isCongested(shard);
  }

  /** Returns whether a run of {@code attempt} would add its outcome to a full outbox. */
  boolean hasFullOutbox(Attempt attempt) {
    for (Attempt.Part part : attempt.parts) {
      if (transport.isOutboxFull(part.shard)) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code attempt}, whose origin takes part in it even if it has none of the keys. */
  void addAttempt(Attempt attempt) {
    attempts.addEntry(attempt);
    if (attempt.job.request().origin() != term.shard) {
      getPart(attempt, attempt.job.request().origin());
      term.memory.requests.addBytes(estimateForwardedBytes(attempt));
    }
  }

  /** Records that the remote keys of {@code attempt} stay granted until its decisions arrive. */
  void recordExecution(Attempt attempt) {
    for (Attempt.Part part : attempt.parts) {
      long commandCount = transport.getSentCount(part.shard);
      for (RemoteObjects.Entry entry : part.objects) {
        entry.recordReport(entry.object, commandCount);
      }
    }
  }

  void removeAttempt(Attempt attempt) {
    attempt.hasEnded = true;
    attempts.removeEntry(term.shard, attempt.getId());
    if (attempt.job.request().origin() != term.shard) {
      term.memory.requests.addBytes(-estimateForwardedBytes(attempt));
    }
    scheduler.detachTicket(attempt);
    advanceSuccessor(attempt);

    for (Attempt.Part part : attempt.parts) {
      discardGrant(part);
      attemptCountsByShard[part.shard]--;
      for (RemoteObjects.Entry entry : part.objects) {
        remoteObjects.releaseEntry(entry);
      }
    }
  }

  private void advanceSuccessor(Attempt attempt) {
    if (attempt.waitingSuccessor != null) {
      scheduler.scheduleTicket(attempt.waitingSuccessor);
      attempt.waitingSuccessor = null;
    }
  }

  /** The session counts a request of this shard. */
  private static long estimateForwardedBytes(Attempt attempt) {
    return ATTEMPT_OVERHEAD_BYTES + attempt.job.call().payload().length;
  }

  private Attempt.Part getPart(Attempt attempt, int shard) {
    Attempt.Part part = attempt.findPart(shard);
    if (part == null) {
      part = new Attempt.Part(shard);
      attempt.parts = Arrays.copyOf(attempt.parts, attempt.parts.length + 1);
      attempt.parts[attempt.parts.length - 1] = part;
      attemptCountsByShard[shard]++;
    }
    return part;
  }

  /** The rank that an attempt proposes for further names. */
  enum RankChoice {
    /** A new one, for which every participant grants again. */
    NEW,
    /** The present one where possible, so that its grants stay. */
    PRESENT,
    /** As {@link #PRESENT}, and nothing overtakes the attempt. */
    BARRIER
  }

  /** Adds {@code addition}, and proposes a rank. */
  void extendAttempt(Attempt attempt, RoutedFootprint addition, RankChoice choice) {
    attempt.footprint = attempt.footprint.merge(addition.getNames());
    for (int partIndex = 0; partIndex < addition.getPartCount(); partIndex++) {
      int owner = addition.getOwner(partIndex);
      Footprint names = addition.getPart(partIndex);
      if (owner == term.shard) {
        attempt.localPart = attempt.localPart.merge(names);
        continue;
      }
      Attempt.Part part = getPart(attempt, owner);
      discardGrant(part);
      part.footprint = part.footprint.merge(names);
      List<ObjectName> keys = names.keys();
      int offset = part.objects.length;
      if (!keys.isEmpty()) {
        part.objects = Arrays.copyOf(part.objects, offset + keys.size());
      }
      for (int index = 0; index < keys.size(); index++) {
        part.objects[offset + index] = remoteObjects.acquireEntry(owner, keys.get(index));
      }
    }
    scheduler.attachTicket(
        attempt,
        new Footprint(
            attempt.footprint.keys(),
            attempt.localPart.deliveries(),
            attempt.footprint.putChannels()));
    if (choice != RankChoice.NEW && scheduler.findLowestRank(attempt) <= attempt.getRank()) {
      scheduler.enqueueTicket(
          attempt, attempt.getRank(), choice == RankChoice.BARRIER || attempt.parts.length == 0);
      sendProposals(attempt);
    } else {
      proposeRank(attempt, 0);
    }
  }

  /**
   * Moves {@code attempt} to a rank of at least {@code bound}. One that uses only this shard is a
   * barrier, so that the next request of its session cannot overtake it.
   */
  private void proposeRank(Attempt attempt, long bound) {
    long lowest = Math.max(attempt.getRank(), scheduler.findLowestRank(attempt));
    long rank = scheduler.joinBatch(attempt, Math.max(bound, lowest), rankFactory);
    Invariants.checkOrder("an attempt's rank", attempt.getRank(), "its next rank", rank);
    scheduler.enqueueTicket(attempt, rank, attempt.parts.length == 0);
    advanceSuccessor(attempt);
    for (Attempt.Part part : attempt.parts) {
      discardGrant(part);
    }
    sendProposals(attempt);
  }

  private long createRank(long bound) {
    return clock.createRank(bound, waitNanos / 2, term.context.nanoTime());
  }

  private static void discardGrant(Attempt.Part part) {
    if (part.values != null) {
      countGrant(part, -1);
    }
    part.values = null;
    part.objectSizes = null;
  }

  private static void countGrant(Attempt.Part part, int change) {
    for (RemoteObjects.Entry entry : part.objects) {
      entry.grantCount += change;
    }
  }

  /** Starts a new step on each participant that has no grant. */
  private void sendProposals(Attempt attempt) {
    attempt.step++;
    attempt.proposalNanos = term.context.nanoTime();

    for (Attempt.Part part : attempt.parts) {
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
    sendProposal(attempt, part, /* canOmit= */ false);
  }

  /**
   * Asks for a grant again. Once per step, it relies on a copy that another attempt has asked for.
   */
  private void requestValues(Attempt attempt, Attempt.Part part) {
    boolean canOmit =
        part.omissionStep != part.step
            && Arrays.stream(part.objects).anyMatch(entry -> entry.isRequested);
    if (canOmit) {
      part.omissionStep = part.step;
    } else {
      for (RemoteObjects.Entry entry : part.objects) {
        entry.isRequested = entry.reservedBytes > 0;
      }
    }
    sendProposal(attempt, part, canOmit);
  }

  private void sendProposal(Attempt attempt, Attempt.Part part, boolean canOmit) {
    part.sentNanos = term.context.nanoTime();
    RequestId request = attempt.job.request();
    term.context.sendToShardImmediately(
        part.shard,
        new LinkMessage.Propose(
            transport.getEpoch(part.shard),
            clock.getReading(term.context.nanoTime()),
            new Proposal(
                attempt.getId(),
                part.step,
                attempt.getRank(),
                part.footprint,
                request.origin() == part.shard ? request : null),
            attempt.job.turnChannels(),
            attempt.basis,
            UNRESERVED_BYTES_PER_ATTEMPT / attempt.parts.length
                + UNRESERVED_BYTES_PER_KEY * part.objects.length
                + part.countReservedBytes(),
            canOmit,
            request.origin() == part.shard ? attempt.recordedValues : null));
  }

  void handleVote(Attempt attempt, long rank) {
    if (rank > attempt.getRank()) {
      proposeRank(attempt, rank);
    }
  }

  /** Records that {@code part} has granted its present step, as of {@code receivedCount}. */
  void handleGrant(
      Attempt attempt, Attempt.Part part, LinkMessage.GrantedValues values, long receivedCount) {
    List<LinkMessage.KeyState> keys = values.objects();
    for (int index = 0; index < keys.size(); index++) {
      if (keys.get(index).isOmitted() && !part.objects[index].isKnown(receivedCount)) {
        requestValues(attempt, part);
        return;
      }
    }
    for (int index = 0; index < keys.size(); index++) {
      if (!keys.get(index).isOmitted()) {
        part.objects[index].recordReport(keys.get(index).object(), receivedCount);
      }
    }
    part.values = values;
    part.objectSizes = null;
    countGrant(part, 1);
  }

  /**
   * Reserves memory for the values of which {@code attempt} has only the sizes, and asks for them.
   * Returns false if other attempts have exhausted the pool.
   */
  boolean tryRequestValues(Attempt attempt) {
    if (term.memory.grantedValues.getPool().getFreeBytes() + attempt.countReservedBytes() <= 0) {
      return false;
    }
    for (Attempt.Part part : attempt.parts) {
      List<Integer> sizes = part.objectSizes;
      if (sizes != null) {
        for (int index = 0; index < sizes.size(); index++) {
          remoteObjects.reserveBytes(part.objects[index], sizes.get(index));
        }
        part.objectSizes = null;
        requestValues(attempt, part);
      }
    }
    return true;
  }

  @Override
  public void retransmitMessages(Retransmitter.LossDetector detector) {
    List<Attempt> lost = attempts.copyEntries();
    lost.removeIf(attempt -> listLostParts(attempt, detector).isEmpty());
    lost.sort(ID_ORDER);
    lost.forEach(
        attempt -> listLostParts(attempt, detector).forEach(part -> sendProposal(attempt, part)));
  }

  private List<Attempt.Part> listLostParts(Attempt attempt, Retransmitter.LossDetector detector) {
    long delayNanos =
        Math.min(attempt.countReservedBytes(), term.limits.maxRemoteBytes())
            / BYTES_PER_REPEAT_INTERVAL
            * term.timeouts.getRetransmissionNanos();
    List<Attempt.Part> parts = new ArrayList<>(0);
    for (Attempt.Part part : attempt.parts) {
      if (part.values == null && detector.isLost(part.shard, part.sentNanos + delayNanos)) {
        parts.add(part);
      }
    }
    return parts;
  }

  void measureLongestWait() {
    waitNanos = 0;
    for (Attempt attempt : attempts.copyEntries()) {
      if (attempt.parts.length > 0) {
        waitNanos = Math.max(waitNanos, term.context.nanoTime() - attempt.proposalNanos);
      }
    }
  }

  int getAttemptCount() {
    return attempts.getSize();
  }
}
