package lockstep.shard.leader.transaction.participant;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import lockstep.protocol.ObjectName;
import lockstep.protocol.RecordedValues;
import lockstep.protocol.Result;
import lockstep.shard.LinkMessage;
import lockstep.shard.collection.IdTable;
import lockstep.shard.leader.channel.ChannelChanges;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.link.Retransmitter;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.leader.object.BundleManager;
import lockstep.shard.leader.ordering.CoordinatorSelector;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.transaction.coordinator.Sequencer;
import lockstep.shard.leader.transaction.origin.OriginLeader;
import lockstep.shard.link.EncodedCommand;
import lockstep.shard.link.Footprint;
import lockstep.shard.link.LinkCommand;
import lockstep.shard.link.Proposal;
import lockstep.shard.link.RequestId;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.ordering.Ticket;
import lockstep.shard.state.Command;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import lockstep.shard.transaction.HeldPuts;
import lockstep.shard.transaction.Participant;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues the attempts of other coordinators, grants them their keys, and logs their decisions. */
public final class ParticipantLeader implements Retransmitter.Sender {
  private static final Logger LOGGER = LoggerFactory.getLogger(ParticipantLeader.class);

  /** An attempt of another shard. It has a {@link Claim} in the state while it holds its keys. */
  private final class RemoteAttempt extends Ticket {
    /** That of {@link #proposal}, which is rarely in the CPU cache when the decision arrives. */
    @Nullable RequestId request;

    Proposal proposal;
    List<ObjectName> turnChannels = List.of();

    long maxValueBytes = Sequencer.UNRESERVED_BYTES_PER_KEY;

    /** Whether an earlier leader granted the attempt. */
    boolean isInherited;

    /** When the attempt arrived or was granted. */
    long startNanos = term.context.nanoTime();

    /** When the last vote or grant was sent. */
    long sentNanos = startNanos;

    RemoteAttempt(int coordinator, Proposal proposal) {
      super(coordinator, proposal.attemptId());
      this.proposal = proposal;
      request = proposal.request();
    }

    @Override
    protected boolean isRemote() {
      return true;
    }

    @Override
    protected void advance() {
      tryGrant(this);
    }
  }

  private final Term term;
  private final ClaimTable claimTable;
  private final HeldPuts heldPuts;
  private final Participant participantState;
  private final LinkTransport transport;

  private final SessionGateway gateway;
  private final RankClock clock;
  private final KeyScheduler scheduler;
  private final GrantedKeys grantedKeys;
  private final CoordinatorSelector selector;
  private final ChannelChanges channelChanges;
  private final BundleManager bundles;
  private final KeyMover mover;
  private final OriginLeader origin;
  private final ClaimReader claimReader;
  private final IdTable<RemoteAttempt> attempts = new IdTable<>();

  /** By coordinator, the keys of its next decision, if that cannot be applied. */
  private final Map<Integer, List<ObjectName>> blockedLinkKeys = new TreeMap<>();

  public ParticipantLeader(
      Term term,
      ClaimTable claimTable,
      HeldPuts heldPuts,
      Participant participantState,
      LinkTransport transport,
      SessionGateway gateway,
      RankClock clock,
      KeyScheduler scheduler,
      GrantedKeys grantedKeys,
      CoordinatorSelector selector,
      ChannelChanges channelChanges,
      BundleManager bundles,
      KeyMover mover,
      OriginLeader origin,
      ClaimReader claimReader) {
    this.term = term;
    this.claimTable = claimTable;
    this.heldPuts = heldPuts;
    this.participantState = participantState;
    this.transport = transport;

    this.gateway = gateway;
    this.clock = clock;
    this.scheduler = scheduler;
    this.grantedKeys = grantedKeys;
    this.selector = selector;
    this.channelChanges = channelChanges;
    this.bundles = bundles;
    this.mover = mover;
    this.origin = origin;
    this.claimReader = claimReader;
    term.timers.schedulePeriodically(
        term.timeouts.getRetransmissionNanos(), this::refuseStalledAttempts);
  }

  /** Takes over the granted claims. Coordinators repeat the proposals that were only queued. */
  public void start() {
    for (Claim claim : claimTable.copyClaims()) {

      RemoteAttempt attempt = adoptClaim(claim);
      attempt.isInherited = true;
      sendVote(attempt);
      sendGrant(attempt, false);
    }
  }

  private RemoteAttempt adoptClaim(Claim claim) {
    RemoteAttempt attempt =
        addAttempt(
            claim.getCoordinator(),
            new Proposal(
                claim.getId(),
                claim.getStep(),
                claim.getRank(),
                claim.getFootprint(),
                claim.findRequest(term.shard)));
    scheduler.adoptHolder(attempt, claim.getFootprint(), claim.getRank());
    return attempt;
  }

  private RemoteAttempt addAttempt(int coordinator, Proposal proposal) {
    RemoteAttempt attempt = new RemoteAttempt(coordinator, proposal);
    attempts.addEntry(attempt);
    return attempt;
  }

  public void handlePropose(int source, LinkMessage.Propose message) {
    Proposal proposal = message.proposal();
    RemoteAttempt attempt = attempts.findEntry(source, proposal.attemptId());
    boolean isNew = attempt == null;
    if (attempt == null) {
      attempt = addAttempt(source, proposal);
    }
    attempt.maxValueBytes = message.maxValueBytes();
    attempt.turnChannels = message.turnChannels();
    returnValues(attempt, message.recordedValues());
    if (isNew) {
      selector.countAttempt(proposal.footprint(), message.basis(), source);
      queueAttempt(attempt, false);
    } else if (proposal.step() > attempt.proposal.step()) {
      if (attempt.isHolding()) {
        // The coordinator has discarded the values of the earlier step.
        term.appendCommand(new Command.Withdraw(source, attempt.getId()));
      }
      Footprint footprint = proposal.footprint();
      Footprint addition =
          attempt.proposal.footprint().findAddition(footprint.keys(), footprint.putChannels());
      selector.countAttempt(addition, message.basis(), source);
      attempt.proposal = proposal;
      attempt.request = proposal.request();
      queueAttempt(attempt, proposal.rank() == attempt.getRank() && !addition.isEmpty());
    } else if (attempt.isHolding()) {
      sendGrant(attempt, message.canOmit());
    } else {
      sendVote(attempt);
    }
  }

  /** Only a proposal or a decision ends a claim, so the origin misses the values of no run. */
  private void returnValues(RemoteAttempt attempt, @Nullable RecordedValues values) {
    if (values != null && attempt.request != null) {
      origin.handleRecordedValues(attempt.request, attempt.coordinator, attempt.getId(), values);
    }
  }

  /** Queues {@code attempt} at its proposed rank, or else just above the holders of its keys. */
  private void queueAttempt(RemoteAttempt attempt, boolean isBarrier) {
    if (tryRefuseUnownedKey(attempt)) {
      return;
    }
    Proposal proposal = attempt.proposal;
    scheduler.attachTicket(attempt, proposal.footprint());
    long lowestRank = RankClock.roundUp(scheduler.findLowestRank(attempt), attempt.coordinator);
    scheduler.enqueueTicket(attempt, Math.max(lowestRank, proposal.rank()), isBarrier);
    if (tryGrant(attempt)) {
      return;
    } else if (!isRequestBound(attempt) || grantedKeys.hasStuckKey(proposal.footprint())) {
      refuseAttempt(attempt);
    } else {
      sendVote(attempt);
      selector.checkCongestion(attempt, proposal.footprint());
    }
  }

  /** Returns whether it was the turn of {@code attempt}, which is then granted or refused. */
  private boolean tryGrant(RemoteAttempt attempt) {
    if (!attempt.isQueued()
        || attempt.isHolding()
        || attempt.getRank() != attempt.proposal.rank()
        || !scheduler.canHold(attempt)) {
      return false;
    } else if (tryRefuseUnownedKey(attempt)) {
      return true;
    } else if (!isRequestBound(attempt)
        || !term.context.isShardReachable(attempt.coordinator)
        || channelChanges.hasConflict(attempt.proposal.footprint())) {
      refuseAttempt(attempt);
      return true;
    }
    term.appendCommand(
        new Command.Grant(attempt.coordinator, attempt.proposal, attempt.turnChannels));
    scheduler.holdKeys(attempt);
    attempt.startNanos = term.context.nanoTime();
    sendGrant(attempt, true);
    return true;
  }

  /** Drops {@code attempt}, which has no claim, if this shard lacks one of its keys. */
  private boolean tryRefuseUnownedKey(RemoteAttempt attempt) {
    ObjectName key = term.findUnownedKey(attempt.proposal.footprint().keys());
    if (key == null) {
      return false;
    }
    int owner = term.findRecordedOwner(key);
    if (owner < 0) {
      refuseAttempt(attempt);
    } else {
      term.context.sendToShardImmediately(
          attempt.coordinator, new LinkMessage.Moved(attempt.getId(), key, owner));
      removeAttempt(attempt);
    }
    return true;
  }

  private boolean isRequestBound(RemoteAttempt attempt) {
    RequestId request = attempt.request;
    return request == null || origin.bindRequest(request, attempt.coordinator, attempt.getId());
  }

  private void sendVote(RemoteAttempt attempt) {
    attempt.sentNanos = term.context.nanoTime();
    term.context.sendToShardImmediately(
        attempt.coordinator,
        new LinkMessage.Vote(
            attempt.getId(), attempt.getRank(), clock.getReading(term.context.nanoTime())));
  }

  private void sendGrant(RemoteAttempt attempt, boolean canOmit) {
    attempt.sentNanos = term.context.nanoTime();
    Footprint footprint = attempt.proposal.footprint();
    LinkMessage.GrantedValues values =
        claimReader.readValues(attempt, footprint, canOmit, attempt.maxValueBytes);
    term.context.sendToShard(
        attempt.coordinator,
        new LinkMessage.Granted(
            transport.reportReceivedCount(attempt.coordinator),
            attempt.getId(),
            attempt.proposal.step(),
            values,
            values == null ? claimReader.readSizes(footprint) : List.of()));
  }

  /** Drops {@code attempt}, which holds nothing. */
  private void refuseAttempt(RemoteAttempt attempt) {
    term.context.sendToShardImmediately(
        attempt.coordinator, new LinkMessage.Refused(attempt.getId()));
    removeAttempt(attempt);
  }

  private void removeAttempt(RemoteAttempt attempt) {
    scheduler.detachTicket(attempt);
    attempts.removeEntry(attempt.coordinator, attempt.getId());
    channelChanges.resumeChanges();
    RequestId request = attempt.request;
    if (request != null) {
      origin.handleAttemptEnded(request, attempt.coordinator, attempt.getId(), attempt.isInherited);
    }
  }

  /** Reads what the decision of an attempt will use. The caller must store the result. */
  public int prefetchAttempt(int source, long attemptId) {
    RemoteAttempt attempt = attempts.findEntry(source, attemptId);
    Claim claim = claimTable.findClaim(source, attemptId);
    return attempt == null || claim == null
        ? 0
        : attempt.prefetchNodes() + (int) (attempt.startNanos + claim.getLowestPosition());
  }

  public void handleDeliver(int source, LinkMessage.Deliver deliver) {
    if (!transport.acceptSequence(source, deliver.sequence())) {
      return;
    }
    LinkCommand.Decision decision = deliver.command().asDecision();
    if (decision != null) {
      handleDecision(source, decision, deliver.encoded());
    } else if (deliver.command() instanceof LinkCommand.Move move) {
      mover.handleCommand(source, move);
    } else {
      handleRecoveryCommand(source, deliver.encoded());
    }
    if (transport.isAcknowledgementDue(source)) {
      transport.sendAcknowledgement(source);
    }
  }

  private void handleDecision(int source, LinkCommand.Decision decision, EncodedCommand encoded) {
    if (!participantState.canApply(source, decision.apply())) {
      reportBlockedLink(source, decision);
      return;
    } else if (!blockedLinkKeys.isEmpty()) {
      blockedLinkKeys.remove(source);
    }
    RemoteAttempt attempt = attempts.findEntry(source, decision.attemptId());
    LinkCommand.Bundle bundle = decision.apply().bundle();
    boolean isBundleKnown = bundle != null && bundles.isInstalled(bundle.id());
    gateway.appendCompletion(
        new Command.Receive(
            source, isBundleKnown ? EncodedCommand.encode(removeBundle(decision)) : encoded),
        attempt == null ? null : attempt.request);
    if (attempt == null) {
      return;
    } else if (attempt.isHolding()) {
      selector.recordGrantDuration(term.context.nanoTime() - attempt.startNanos);
    }
    if (decision instanceof LinkCommand.AbortAfterRun abort) {
      returnValues(attempt, abort.values());
    }
    removeAttempt(attempt);
    if (decision instanceof LinkCommand.Complete complete && complete.result() == null) {
      Claim claim = claimTable.findClaim(source, decision.attemptId());
      if (claim != null) {
        adoptClaim(claim);
      }
    }
  }

  /** The decision stays in the outbox of {@code source}, which repeats it. */
  private void reportBlockedLink(int source, LinkCommand.Decision decision) {
    List<ObjectName> keys = decision.apply().effects().listWrittenKeys();
    if (blockedLinkKeys.put(source, keys) == null) {
      LOGGER.warn(
          "shard {}: cannot apply the transaction on {} that shard {} committed, and later ones of"
              + " that shard wait behind it. This is harmless on a leader that has just been"
              + " replaced. If `status` keeps listing these keys, take a backup and restore it",
          term.shard,
          keys,
          source);
    }
  }

  private static LinkCommand removeBundle(LinkCommand.Decision decision) {
    LinkCommand.Apply apply =
        new LinkCommand.Apply(decision.attemptId(), decision.apply().effects(), null);
    return decision instanceof LinkCommand.Complete complete
        ? new LinkCommand.Complete(apply, complete.position(), complete.result())
        : new LinkCommand.Commit(apply, decision.position());
  }

  /** Applies a command of a forced recovery, which may end claims. */
  private void handleRecoveryCommand(int source, EncodedCommand encoded) {
    LinkCommand command = encoded.decode();
    List<RemoteAttempt> affected =
        command instanceof LinkCommand.DropAttempts
            ? copyAttempts(source)
            : Stream.ofNullable(attempts.findEntry(source, command.attemptId())).toList();
    for (RemoteAttempt attempt : affected) {
      Claim claim = claimTable.findClaim(source, attempt.getId());
      RequestId request = claim == null ? null : claim.findRequest(term.shard);
      if (request != null) {
        term.rejectRequest(request, new Result.OutcomeLost());
      }
    }
    term.appendCommand(new Command.Receive(source, encoded));
    blockedLinkKeys.remove(source);
    for (RemoteAttempt attempt : affected) {
      if (claimTable.findClaim(source, attempt.getId()) == null) {
        removeAttempt(attempt);
      }
    }
  }

  public void handlePutQuery(int source, LinkMessage.QueryPuts query) {
    // A restart of the link raises its count before the decision is replayed.
    Claim claim = claimTable.findClaim(source, query.attemptId());
    if (transport.getReceivedCount(source) >= query.commandCount()
        && (claim == null || claim.getReservations().isEmpty())
        && !heldPuts.hasPuts(source, query.attemptId())) {
      term.context.sendToShard(source, new LinkMessage.PutsAppended(query.attemptId()));
    }
  }

  /** A coordinator that has forgotten an attempt, such as a new leader, aborts it on a vote. */
  @Override
  public void retransmitMessages(Retransmitter.LossDetector detector) {
    for (RemoteAttempt attempt : attempts.copyEntries()) {
      if (detector.isLost(attempt.coordinator, attempt.sentNanos)) {
        sendVote(attempt);
      }
    }
  }

  public List<ObjectName> findStuckKeys(int limit) {
    Stream<ObjectName> grantedKeys =
        attempts.copyEntries().stream()
            .filter(
                attempt ->
                    attempt.isHolding() && !term.context.isShardReachable(attempt.coordinator))
            .flatMap(attempt -> attempt.proposal.footprint().keys().stream());
    return Stream.concat(blockedLinkKeys.values().stream().flatMap(List::stream), grantedKeys)
        .distinct()
        .limit(limit)
        .toList();
  }

  private List<RemoteAttempt> copyAttempts(int coordinator) {
    return attempts.copyEntries().stream()
        .filter(attempt -> attempt.coordinator == coordinator)
        .toList();
  }

  /** Drops the queued attempts of unreachable shards, and those that wait for stuck keys. */
  private void refuseStalledAttempts() {
    if (attempts.getSize() == 0 || !term.hasOutage()) {
      return;
    }
    for (RemoteAttempt attempt : attempts.copyEntries()) {
      if (!attempt.isHolding()
          && (!term.context.isShardReachable(attempt.coordinator)
              || grantedKeys.hasStuckKey(attempt.proposal.footprint()))) {
        refuseAttempt(attempt);
      }
    }
  }
}
