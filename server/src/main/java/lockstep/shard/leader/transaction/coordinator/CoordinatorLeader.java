package lockstep.shard.leader.transaction.coordinator;

import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import lockstep.evaluation.Evaluation;
import lockstep.protocol.BundleId;
import lockstep.protocol.FailureKind;
import lockstep.protocol.Limits;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Result;
import lockstep.shard.LinkMessage;
import lockstep.shard.LinkMessage.AbortReason;
import lockstep.shard.leader.object.BundleManager;
import lockstep.shard.leader.ordering.CoordinatorSelector;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.term.Failures;
import lockstep.shard.leader.term.ScanPacer;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.RequestId;
import lockstep.shard.link.RoutedFootprint;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.routing.KeyMatch;
import lockstep.shard.routing.PredictionFilter;
import lockstep.shard.routing.RouteBasis;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Begins and ends the attempts that this shard coordinates, and runs their calls. */
public final class CoordinatorLeader {
  /**
   * Discoveries after which an attempt keeps its rank, so that a moving pointer cannot starve it.
   */
  private static final int MAX_REQUEUED_DISCOVERIES = 2;

  private static final int MAX_BUNDLE_FETCHES = 4;
  private static final int MAX_SLOW_BUNDLES = 256;

  private final Term term;
  private final KeyScheduler scheduler;
  private final GrantedKeys grantedKeys;
  private final CoordinatorSelector selector;
  private final BundleManager bundles;
  private final WithheldResults withheldResults;
  private final Sequencer sequencer;
  private final CallRunner runner;
  private final ScanPacer scanPacer;
  private final ForwardedResults forwardedResults = new ForwardedResults();

  /** How many calls of each piece of code in a row were slow. */
  private final Map<@Nullable BundleId, Integer> slowCallCounts = new HashMap<>();

  public CoordinatorLeader(
      Term term,
      KeyScheduler scheduler,
      GrantedKeys grantedKeys,
      CoordinatorSelector selector,
      BundleManager bundles,
      WithheldResults withheldResults,
      Sequencer sequencer,
      CallRunner runner) {
    this.term = term;
    this.scheduler = scheduler;
    this.grantedKeys = grantedKeys;
    this.selector = selector;
    this.bundles = bundles;
    this.withheldResults = withheldResults;
    this.sequencer = sequencer;
    this.runner = runner;
    scanPacer = new ScanPacer(term);
  }

  /**
   * Returns whether the owners of {@code footprint} can take a transaction. One on a single key may
   * wait for a stuck key, which keeps a session's writes in order and delays nobody else.
   */
  public boolean canBegin(RoutedFootprint footprint) {
    return (footprint.getNames().countNames() == 1 && footprint.getOwner(0) == term.shard)
        || isAvailable(footprint);
  }

  public boolean isAvailable(RoutedFootprint footprint) {
    for (int index = 0; index < footprint.getPartCount(); index++) {
      if (!sequencer.canInvolve(footprint.getOwner(index))) {
        return false;
      }
    }
    return !grantedKeys.hasStuckKey(footprint.findPart(term.shard));
  }

  public void handleForward(LinkMessage.Forward job) {

    RoutedFootprint footprint = term.routeFootprint(job.footprint());
    if (job.footprint().putChannels().isEmpty() && footprint.findPart(term.shard).isEmpty()) {
      selector.reportMovedKeys(job.request().origin(), job.footprint().keys());
      declineJob(
          job, new LinkMessage.AbortCause(AbortReason.MOVED, null, Footprint.EMPTY, null, null));
    } else if (term.memory.hasRoomForRequest(job.call().payload().length)
        && !term.access.mustAwaitPolicy(job.principal())
        && canBegin(footprint)
        && sequencer.canInvolve(job.request().origin())) {
      beginAttempt(job, null, footprint, selector.findMatch(job.footprint()).basis());
    } else {
      declineJob(
          job, new LinkMessage.AbortCause(AbortReason.BLOCKED, null, Footprint.EMPTY, null, null));
    }
  }

  /** Proposes a rank for {@code job} on {@code footprint}, and returns the attempt's id. */
  public long beginAttempt(
      LinkMessage.Forward job,
      @Nullable LocalRequest localRequest,
      RoutedFootprint footprint,
      RouteBasis basis) {
    Attempt attempt = new Attempt(term.shard, term.takeAttemptId(), job, localRequest, this);
    attempt.bundle = bundles.findContent(job.call());
    attempt.basis = basis;
    if (localRequest == null) {
      attempt.precedingResultBytes = forwardedResults.getSentBytes(job.request().origin());
    }
    sequencer.addAttempt(attempt);
    sequencer.extendAttempt(attempt, footprint, Sequencer.RankChoice.NEW);
    selector.countAttempt(attempt.localPart, basis, term.shard);
    return attempt.getId();
  }

  public void handleVote(int source, LinkMessage.Vote vote) {
    Attempt attempt = sequencer.findAttempt(vote.attemptId());
    if (attempt == null) {
      abortUnknownAttempt(source, vote.attemptId());
    } else if (!tryReroute(attempt, attempt.footprint)) {
      attempt.hasWaited = true;
      sequencer.handleVote(attempt, vote.rank());
    }
  }

  /**
   * Returns a transaction to its origin, once, if a busy key of {@code footprint} leads elsewhere.
   */
  private boolean tryReroute(Attempt attempt, Footprint footprint) {
    KeyMatch match = attempt.job.isRetry() ? KeyMatch.NONE : selector.findMatch(footprint);
    if (match.leadingKey() == null || selector.selectCoordinator(footprint, match) == term.shard) {
      return false;
    }
    abortAttempt(attempt, AbortReason.REROUTED, null, null);
    return true;
  }

  /** If the attempt has executed, its decision precedes this one on the link. */
  private void abortUnknownAttempt(int participant, long attemptId) {
    // The origin's claim binds the request. Any other can stem from a late copy of the proposal.
    if (!withheldResults.isWithheldFrom(participant, attemptId)
        && sequencer.canSendDecision(participant)) {
      term.appendCommand(new Command.Abort(attemptId, List.of(participant), null));
    }
  }

  public void handleGranted(int source, LinkMessage.Granted granted) {
    Attempt attempt = sequencer.findAttempt(granted.attemptId());
    Attempt.Part part = attempt == null ? null : attempt.findPart(source);
    if (attempt == null) {
      abortUnknownAttempt(source, granted.attemptId());
    } else if (part == null || part.step != granted.step() || part.values != null) {
      return;
    } else if (granted.values() == null) {
      part.objectSizes = granted.objectSizes();
      continueAfterGrant(attempt);
    } else {
      sequencer.handleGrant(attempt, part, granted.values(), granted.receivedCount());
      continueAfterGrant(attempt);
    }
  }

  /** An attempt without memory aborts, because those that have it may be waiting for its keys. */
  private void continueAfterGrant(Attempt attempt) {
    if (!attempt.needsReservation()) {
      advanceAttempt(attempt, /* hasTurn= */ false);
    } else if (attempt.countRemoteBytes() > term.limits.maxRemoteBytes()) {
      abortAttempt(attempt, AbortReason.TOO_MANY_BYTES, null, null);
    } else if (!sequencer.tryRequestValues(attempt)) {
      abortAttempt(attempt, null);
    }
  }

  public void handleRefused(long attemptId) {
    Attempt attempt = sequencer.findAttempt(attemptId);
    if (attempt != null) {
      abortAttempt(attempt, null);
    }
  }

  /** Records that {@code owner} has {@code key}, and aborts the attempt that asked another. */
  public void handleMoved(long attemptId, ObjectName key, int owner) {
    term.keyTable.recordOwner(key, owner, term.shardMap.getOwner(key), term.context.nanoTime());
    Attempt attempt = sequencer.findAttempt(attemptId);
    if (attempt == null) {
      return;
    } else if (attempt.localRequest == null) {
      term.context.sendToShardImmediately(
          attempt.job.request().origin(),
          new LinkMessage.Moved(LinkMessage.Moved.NO_ATTEMPT, key, owner));
    }
    abortAttempt(attempt, AbortReason.MOVED, null, null);
  }

  /** Runs the call of {@code attempt} if it has all its keys. A slow call needs {@code hasTurn}. */
  void advanceAttempt(Attempt attempt, boolean hasTurn) {
    if (!attempt.isQueued()
        || attempt.isSuspended
        || !attempt.isGranted()
        || !scheduler.requestRun(attempt)
        || tryAbortForUnownedKey(attempt)) {
      return;
    }
    LocalRequest predecessor =
        attempt.localRequest == null ? null : attempt.localRequest.getPredecessor();
    if (predecessor != null) {
      awaitPredecessor(attempt, sequencer.findAttempt(predecessor.getLocalAttemptId()));
      return;
    } else if (attempt.countRemoteBytes() > term.limits.maxRemoteBytes()) {
      abortAttempt(attempt, AbortReason.TOO_MANY_BYTES, null, null);
      return;
    } else if (sequencer.hasFullOutbox(attempt)) {
      abortAttempt(attempt, null);
      return;
    } else if (!hasTurn && isSlow(attempt.job.call().bundleId())) {
      awaitTurn(attempt);
      return;
    }
    TransactionView view = runner.createView(attempt);
    Evaluation evaluation = evaluateCall(attempt, view);
    if (view.needsMissingDelivery(evaluation)) {
      abortAttempt(attempt, AbortReason.MISSING_DELIVERY, null, null);
    } else if (evaluation instanceof Evaluation.Completed completed) {
      executeAttempt(attempt, completed, view);
    } else if (evaluation instanceof Evaluation.Failed failed) {
      abortAttempt(attempt, failed.failure());
    } else if (evaluation instanceof Evaluation.NeedsKeys needs) {
      handleMissedNames(attempt, needs, view);
    } else {
      BundleId id = ((Evaluation.NeedsBundle) evaluation).id();
      awaitBundle(attempt, id, view.findBundleSource(id));
    }
  }

  /** An attempt holds none of this shard's keys, so they can move while it waits. */
  private boolean tryAbortForUnownedKey(Attempt attempt) {
    ObjectName key = term.findUnownedKey(attempt.localPart.keys());
    if (key == null) {
      return false;
    }
    int owner = term.findRecordedOwner(key);
    if (owner < 0) {
      abortAttempt(attempt, null);
    } else {
      handleMoved(attempt.getId(), key, owner);
    }
    return true;
  }

  /**
   * Lets {@code attempt} keep its keys until {@code earlier} ends, provided that this is a wait for
   * a lower rank. Meanwhile it acquires the keys that it would need if it ran now.
   */
  private void awaitPredecessor(Attempt attempt, @Nullable Attempt earlier) {
    if (earlier == null) {
      abortAttempt(attempt, null);
    } else if (tryDiscoverNames(attempt)) {
      attempt.needed = null;
    } else if (earlier.getRank() > attempt.getRank()
        || (earlier.getRank() == attempt.getRank() && earlier.getId() > attempt.getId())) {
      abortAttempt(attempt, null);
    } else {
      earlier.waitingSuccessor = attempt;
      if (attempt.parts.length == 0) {
        // As a barrier it would keep the later calls from discovering their keys.
        scheduler.enqueueTicket(attempt, attempt.getRank(), /* isBarrier= */ false);
      }
    }
  }

  private boolean tryDiscoverNames(Attempt attempt) {
    if (attempt.parts.length > 0 || attempt.hasRunEarly || isSlow(attempt.job.call().bundleId())) {
      return false;
    }
    attempt.hasRunEarly = true;
    TransactionView view = runner.createView(attempt);
    if (evaluateCall(attempt, view) instanceof Evaluation.NeedsKeys needs) {
      handleMissedNames(attempt, needs, view);
      return true;
    }
    return false;
  }

  private Evaluation evaluateCall(Attempt attempt, TransactionView view) {
    Evaluation evaluation = runner.evaluateCall(attempt.job.call(), view);
    if (term.context.isInputSlow()) {
      slowCallCounts.merge(attempt.job.call().bundleId(), 1, Integer::sum);
    } else if (!slowCallCounts.isEmpty()) {
      slowCallCounts.remove(attempt.job.call().bundleId());
    }
    return evaluation;
  }

  /** One slow call can be a pause of the process. */
  private boolean isSlow(@Nullable BundleId bundleId) {
    return !slowCallCounts.isEmpty() && slowCallCounts.getOrDefault(bundleId, 0) > 1;
  }

  private void awaitTurn(Attempt attempt) {
    attempt.isSuspended = true;
    term.context.executeSlowCall(
        () -> {
          attempt.isSuspended = false;
          advanceAttempt(attempt, /* hasTurn= */ true);
          term.finishInput();
        });
  }

  private void executeAttempt(
      Attempt attempt, Evaluation.Completed completed, TransactionView view) {
    RunEffects effects = new RunEffects(completed, view, term.shard);
    BundleId validatorBundle = effects.getValidatorBundle();
    if (validatorBundle != null && attempt.bundle != null) {
      bundles.installBundle(validatorBundle, attempt.bundle);
    } else if (validatorBundle != null && !bundles.markUsed(validatorBundle)) {
      awaitBundle(attempt, validatorBundle, null);
      return;
    }
    if (runner.tryRecallKeys(completed, view)) {
      abortAttempt(attempt, AbortReason.MOVED, null, null);
      return;
    } else if (attempt.localRequest == null
        && !forwardedResults.tryAddResult(
            attempt.job.request().origin(),
            attempt.precedingResultBytes,
            completed.result().length)) {
      abortAttempt(attempt, AbortReason.REROUTED, null, null);
      return;
    }
    reportUsedNames(attempt, view);
    // The reply stops the request, which must find the attempt ended.
    attempt.hasEnded = true;
    runner.executeTransaction(
        attempt.getId(),
        attempt.findLowestPosition(),
        attempt.job.request(),
        effects,
        completed,
        view);
    sequencer.recordExecution(attempt);
    sequencer.removeAttempt(attempt);
  }

  /** Tells the origin if the run on {@code view} has used other names than the job had. */
  private void reportUsedNames(Attempt attempt, TransactionView view) {
    if (attempt.footprint.countNames() > PredictionFilter.MAX_NAME_COUNT
        || (attempt.discovered.isEmpty() && view.hasUsedAllNames(attempt.footprint))) {
      return;
    }
    RequestId request = attempt.job.request();
    if (attempt.localRequest != null) {
      attempt.localRequest.recordUsedNames(view.listUsedNames());
    } else {
      term.context.sendToShardImmediately(
          request.origin(), new LinkMessage.UsedNames(request, view.listUsedNames()));
    }
  }

  private void handleMissedNames(
      Attempt attempt, Evaluation.NeedsKeys needs, TransactionView view) {
    Footprint footprint = attempt.footprint;
    Footprint missed = new Footprint(needs.keys(), List.of(), needs.putChannels());
    Footprint needed = view.listNeededNames();
    attempt.needed = needed;

    attempt.discovered = attempt.discovered.addNames(missed);
    if (needs.keys().isEmpty()
        && !needs.putChannels().isEmpty()
        && footprint.putChannels().containsAll(needs.putChannels())) {
      // The run guessed nothing, and its channel gave no reservation, so the channel is full.
      abortAttempt(attempt, AbortReason.BLOCKED, null, needs.putChannels().get(0));
      return;
    } else if (needed.keys().size() + footprint.deliveries().size() > Limits.MAX_TRANSACTION_KEYS
        || needed.putChannels().size() > Limits.MAX_TRANSACTION_PUTS) {
      abortAttempt(attempt, Failures.createKeyLimitFailure());
      return;
    }
    Footprint addition =
        Guesses.selectAddition(
            footprint,
            missed,
            needed,
            attempt.job.maxGuessCount(),
            names -> isAvailable(term.routeFootprint(names)));
    if (addition == null) {
      attempt.discovered = view.listUsedNames().addNames(missed);
      abortAttempt(attempt, AbortReason.TOO_MANY_NAMES, null, null);
    } else {

      extendAttempt(attempt, addition);
    }
  }

  private void extendAttempt(Attempt attempt, Footprint addition) {
    RoutedFootprint routed = term.routeFootprint(addition);
    Footprint extended = attempt.footprint.merge(addition);
    if (tryReroute(attempt, extended)) {
      return;
    } else if (!isAvailable(routed)) {
      abortAttempt(attempt, null);
    } else {
      attempt.basis = selector.findMatch(extended).basis();
      selector.countAttempt(routed.findPart(term.shard), attempt.basis, term.shard);
      sequencer.extendAttempt(attempt, routed, chooseRank(++attempt.discoveryCount, addition));
    }
  }

  /** Few transactions share the key of a topic, so its shard can usually grant an old rank. */
  private static Sequencer.RankChoice chooseRank(int discoveryCount, Footprint addition) {
    if (discoveryCount > MAX_REQUEUED_DISCOVERIES) {
      return Sequencer.RankChoice.BARRIER;
    }
    return addition.keys().isEmpty()
            && addition.putChannels().stream().allMatch(ObjectName::isTopicName)
        ? Sequencer.RankChoice.PRESENT
        : Sequencer.RankChoice.NEW;
  }

  /** {@code validatorShard} has an object whose validator uses {@code id}, if it is not null. */
  private void awaitBundle(Attempt attempt, BundleId id, @Nullable Integer validatorShard) {
    Integer source = validatorShard;
    if (id.equals(attempt.job.call().bundleId())) {
      source = attempt.job.request().origin();
      if (attempt.bundle != null) {
        bundles.installBundle(id, attempt.bundle);
      }
    }
    Runnable resume =
        () -> {
          attempt.isSuspended = false;
          scheduler.scheduleTicket(attempt);
        };
    attempt.isSuspended = true;
    if (bundles.markUsed(id)) {
      attempt.fetchCount = 0;
      bundles.loadBundle(id, resume);
    } else if (source == null) {
      abortAttempt(
          attempt,
          new Result.Failed(
              FailureKind.FUNCTION_REJECTED,
              "the call needs bundle " + id + ", which none of its objects has"));
    } else if (term.context.isShardReachable(source)
        && ++attempt.fetchCount <= MAX_BUNDLE_FETCHES) {
      bundles.fetchBundle(id, source, resume);
    } else {
      abortAttempt(attempt, null);
    }
  }

  private void abortAttempt(Attempt attempt, Result.@Nullable Failed failure) {
    abortAttempt(attempt, AbortReason.BLOCKED, failure, null);
  }

  /** The origin learns the cause before its claim ends. */
  private void abortAttempt(
      Attempt attempt,
      AbortReason reason,
      Result.@Nullable Failed failure,
      @Nullable ObjectName fullChannel) {
    sequencer.removeAttempt(attempt);
    LinkMessage.AbortCause cause =
        new LinkMessage.AbortCause(
            reason, failure, attempt.discovered, attempt.needed, fullChannel);
    if (attempt.localRequest != null) {
      attempt.localRequest.handleDeclined(cause);
    } else {
      declineJob(attempt.job, cause);
    }
    appendAbort(attempt);
  }

  private void declineJob(LinkMessage.Forward job, LinkMessage.AbortCause cause) {
    term.context.sendToShard(
        job.request().origin(),
        new LinkMessage.Declined(job.request(), job.forwardNumber(), cause));
  }

  private void appendAbort(Attempt attempt) {
    if (attempt.parts.length > 0) {
      term.appendCommand(
          new Command.Abort(
              attempt.getId(),
              attempt.listParticipants(),
              attempt.localRequest == null ? attempt.recordedValues : null));
    }
  }

  /** Ends the attempt of a request of this shard that has ended. Appends nothing at once. */
  public void stopAttempt(long attemptId) {
    Attempt attempt = sequencer.findAttempt(attemptId);
    if (attempt != null && !attempt.hasEnded) {
      sequencer.removeAttempt(attempt);
      term.scheduleTask(() -> appendAbort(attempt));
    }
  }

  /** An attempt that has executed can wait only for its puts, which delays no other. */
  public boolean isStuckOrExecuted(long attemptId) {
    Attempt attempt = sequencer.findAttempt(attemptId);
    return attempt == null || grantedKeys.hasStuckKey(attempt.localPart);
  }

  /** Aborts the attempts in which {@code shard} participates. */
  public void abortAttempts(int shard) {
    for (Attempt attempt : sequencer.copyAttempts()) {
      if (!attempt.hasEnded && attempt.findPart(shard) != null) {
        abortAttempt(attempt, null);
      }
    }
  }

  public void handleTick() {
    if (slowCallCounts.size() > MAX_SLOW_BUNDLES) {
      slowCallCounts.clear();
    }
    if (scanPacer.tryStartScan(sequencer.getAttemptCount())) {
      sequencer.measureLongestWait();
      // A key that has just become busy would pass through the coordinators of all its waiters.
      for (Attempt attempt : sequencer.copyWaitingAttempts()) {
        var unused = tryReroute(attempt, attempt.footprint);
      }
    }
    if (sequencer.getAttemptCount() > 0 && term.hasOutage()) {
      for (Attempt attempt : sequencer.copyAttempts()) {
        if (isStalled(attempt)) {
          abortAttempt(attempt, null);
        }
      }
    }
  }

  /** Returns whether {@code attempt} is old, and waits for an unreachable shard. */
  private boolean isStalled(Attempt attempt) {
    if (term.context.nanoTime() - attempt.proposalNanos < term.timeouts.getRetransmissionNanos()) {
      return false;
    }
    boolean canQueueOnStuckKey =
        attempt.job.canQueueOnStuckKey()
            && attempt.footprint.countNames() <= 1
            && attempt.parts.length == 0;
    return Arrays.stream(attempt.parts)
            .anyMatch(part -> part.values == null && !term.context.isShardReachable(part.shard))
        || (!canQueueOnStuckKey && grantedKeys.hasStuckKey(attempt.localPart));
  }
}
