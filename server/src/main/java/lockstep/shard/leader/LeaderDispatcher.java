package lockstep.shard.leader;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkInput;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.ShardOptions;
import lockstep.shard.access.AccessPolicy;
import lockstep.shard.inspection.ChannelMonitor;
import lockstep.shard.inspection.KeySampler;
import lockstep.shard.inspection.ShardInspector;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.leader.channel.ChannelChanges;
import lockstep.shard.leader.channel.ChannelOperations;
import lockstep.shard.leader.channel.DelayTimer;
import lockstep.shard.leader.channel.ProbeResponder;
import lockstep.shard.leader.channel.TopicBarrier;
import lockstep.shard.leader.channel.ValuePeeker;
import lockstep.shard.leader.cut.CutDriver;
import lockstep.shard.leader.cut.CutParticipant;
import lockstep.shard.leader.link.LinkTransport;
import lockstep.shard.leader.link.Retransmitter;
import lockstep.shard.leader.move.CopyRefresher;
import lockstep.shard.leader.move.KeyMover;
import lockstep.shard.leader.object.BundleManager;
import lockstep.shard.leader.object.ExpiryTimer;
import lockstep.shard.leader.object.ReadResponder;
import lockstep.shard.leader.ordering.Barriers;
import lockstep.shard.leader.ordering.CoordinatorSelector;
import lockstep.shard.leader.ordering.GrantedKeys;
import lockstep.shard.leader.policy.PolicyExchange;
import lockstep.shard.leader.policy.Revocations;
import lockstep.shard.leader.policy.UsageExchange;
import lockstep.shard.leader.routing.KeyPlacer;
import lockstep.shard.leader.session.LeaderSession;
import lockstep.shard.leader.session.SessionExpiry;
import lockstep.shard.leader.session.SessionGateway;
import lockstep.shard.leader.term.Term;
import lockstep.shard.leader.topic.TopicLeader;
import lockstep.shard.leader.transaction.coordinator.AttemptPrefetch;
import lockstep.shard.leader.transaction.coordinator.CallRunner;
import lockstep.shard.leader.transaction.coordinator.CoordinatorLeader;
import lockstep.shard.leader.transaction.coordinator.RemoteObjects;
import lockstep.shard.leader.transaction.coordinator.Sequencer;
import lockstep.shard.leader.transaction.coordinator.WithheldResults;
import lockstep.shard.leader.transaction.origin.OriginLeader;
import lockstep.shard.leader.transaction.participant.ClaimReader;
import lockstep.shard.leader.transaction.participant.ParticipantLeader;
import lockstep.shard.leader.watch.WatchOperations;
import lockstep.shard.leader.watch.WatchStreams;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.topic.SegmentDrop;
import lockstep.storage.LostRange;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/** Creates the parts of a leader, each with the tables that it reads, and routes inputs to them. */
public final class LeaderDispatcher implements ShardLeader {
  private final ShardState state;
  private final Term term;
  private final KeySampler keySampler;
  private final LinkTransport transport;
  private final Retransmitter retransmitter;
  private final SessionGateway gateway;
  private final SessionExpiry expiry;
  private final RankClock clock;
  private final GrantedKeys grantedKeys;
  private final CoordinatorSelector selector;
  private final CopyRefresher refresher;
  private final KeyMover mover;
  private final KeyPlacer placer;
  private final WatchStreams watches;
  private final DelayTimer delayTimer;
  private final ChannelChanges channelChanges;
  private final ProbeResponder probeResponder;
  private final TopicLeader topics;
  private final ValuePeeker peeker;
  private final ChannelMonitor monitor;
  private final BundleManager bundles;
  private final CutDriver cuts;
  private final ReadResponder reads;
  private final ExpiryTimer expiryTimer;
  private final RemoteObjects remoteObjects;
  private final WithheldResults withheldResults;
  private final CoordinatorLeader coordinator;
  private final OriginLeader origin;
  private final ParticipantLeader participant;
  private final RequestAdmission admission;

  private final LinkPrefetch prefetch;
  private final UsageExchange usage;
  private final PolicyExchange policies;
  private boolean isStarted;

  public LeaderDispatcher(
      ShardState state, LeaderContext context, ShardOptions options, Evaluator evaluator) {
    this.state = state;
    term = new Term(state, context, options.timeouts());
    keySampler = new KeySampler(context::nanoTime);
    transport = new LinkTransport(term, state.links);

    gateway = new SessionGateway(term, state.sessions, state.channels);
    expiry = new SessionExpiry(term, state.channels, gateway);

    clock = new RankClock(state.shard, state.claims.getHighestPosition(), context.nanoTime());
    KeyScheduler scheduler = new KeyScheduler(term::scheduleTask);
    grantedKeys = new GrantedKeys(term, scheduler);
    selector = new CoordinatorSelector(term);

    Barriers barriers = new Barriers(term, clock, scheduler);
    refresher = new CopyRefresher(term, state.movedKeys, state.watches);
    mover =
        new KeyMover(
            term,
            () -> state.version,
            state.objects,
            state.bundles,
            state.movedKeys,
            state.adoptedKeys,
            transport,
            grantedKeys,
            barriers,
            refresher,
            options);
    placer = new KeyPlacer(term, selector.loads, mover);
    watches = new WatchStreams(term, state.sessions, state.objects, state.watches, gateway);
    WatchOperations watchOperations =
        new WatchOperations(
            term, state.objects, state.watches, gateway, grantedKeys, refresher, watches);
    delayTimer = new DelayTimer(term, state.channels, options);
    channelChanges = new ChannelChanges(term, state.channels, state.claims, state.heldPuts);
    probeResponder = new ProbeResponder(term, state.channels, clock, grantedKeys, channelChanges);
    TopicBarrier topicBarrier =
        new TopicBarrier(term, state.channels, state.claims, gateway, grantedKeys, channelChanges);
    topics =
        new TopicLeader(
            term,
            () -> state.version,
            state.topics,
            state.channels,
            options.topicLayout(),
            topicBarrier);
    peeker = new ValuePeeker(term, state.channels, state.topics, gateway, delayTimer);
    monitor = new ChannelMonitor(options.monitoredChannels(), state, delayTimer::estimateAgeMillis);
    ChannelOperations channelOperations =
        new ChannelOperations(
            term,
            state.channels,
            state.claims,
            gateway,
            grantedKeys,
            delayTimer,
            channelChanges,
            probeResponder,
            topics,
            topicBarrier,
            peeker);
    bundles = new BundleManager(term, state.bundles, evaluator);
    CutParticipant cutParticipant =
        new CutParticipant(
            term,
            state.cuts,
            state.objects,
            state.links,
            state.movedKeys,
            state.adoptedKeys,
            transport);
    cuts = new CutDriver(term, cutParticipant);
    reads =
        new ReadResponder(
            term,
            state.objects,
            state.movedKeys,
            state.adoptedKeys,
            state.cuts,
            cuts,
            refresher,
            scheduler,
            grantedKeys,
            watches);
    expiryTimer =
        new ExpiryTimer(
            term, state.objects, state.channels, options, barriers, delayTimer, channelChanges);

    remoteObjects = new RemoteObjects(state.shardCount, transport, term.memory.grantedValues);
    withheldResults = new WithheldResults(term, state.heldPuts, state.coordinator, gateway);
    Sequencer sequencer = new Sequencer(term, transport, clock, scheduler, remoteObjects);
    CallRunner runner =
        new CallRunner(
            term,
            state.objects,
            state.channels,
            state.claims,
            evaluator,
            keySampler,
            selector,
            scheduler,
            remoteObjects,
            withheldResults,
            mover);
    coordinator =
        new CoordinatorLeader(
            term, scheduler, grantedKeys, selector, bundles, withheldResults, sequencer, runner);
    origin =
        new OriginLeader(term, gateway, selector, probeResponder, bundles, runner, coordinator);
    ClaimReader claimReader = new ClaimReader(term, state.objects, state.channels, state.claims);
    participant =
        new ParticipantLeader(
            term,
            state.claims,
            state.heldPuts,
            state.participant,
            transport,
            gateway,
            clock,
            scheduler,
            grantedKeys,
            selector,
            channelChanges,
            bundles,
            mover,
            origin,
            claimReader);
    retransmitter =
        new Retransmitter(
            term, List.of(transport, participant, sequencer, withheldResults, origin));
    prefetch = new LinkPrefetch(state.objects, new AttemptPrefetch(sequencer), participant);
    usage = new UsageExchange(term, state.access);
    Revocations revocations =
        new Revocations(term, state.sessions, state.channels, gateway, watches);
    policies = new PolicyExchange(term, state.access, state.links, revocations, usage);
    OperationChecks checks = new OperationChecks(term, state.watches, state.channels);
    admission =
        new RequestAdmission(
            term, gateway, watches, watchOperations, channelOperations, bundles, origin, checks);

    state.sessions.setListener(gateway::sendResult);
    state.watches.setListener(watches);
    state.channels.setListener(channelOperations);
    state.links.setListener(transport);
    state.heldPuts.setListener(withheldResults);
    state.cuts.setListener(cutParticipant);
    scheduler.setListener(grantedKeys);
    mover.setListener(placer);
    probeResponder.setLocalOrigin(origin);
    term.executeInput(this::startTerm);
  }

  /** Marks where the current format starts in the log. It must precede the first input. */
  public void logFormatVersion() {
    term.appendCommand(new Command.SetFormatVersion(state.version));
  }

  /** Logs {@code version}, which the cluster must have reached, unless the shard has it. */
  private void raiseVersion(int version) {
    if (version > state.version) {
      term.appendCommand(new Command.SetFormatVersion(version));
    }
  }

  /** Takes over what the previous term left. It precedes the first input of any kind. */
  private void startTerm() {
    if (!isStarted) {
      isStarted = true;

      transport.start();
      probeResponder.resetTurnCounts();
      participant.start();
      mover.start();
      placer.start();
      withheldResults.start();
      topics.requests.start();
    }
  }

  @Override
  public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    startTerm();
    keySampler.observeMessage(message);
    ClientMessage.Query read = message.asQuery();
    if (read != null) {
      reads.handleRead(client, read);
    } else if (message instanceof ClientMessage.Attach attach) {
      LeaderSession session = gateway.attachSession(client, attach);
      if (session != null) {
        state.channels.replayEvents(session.getId(), attach.lastDeliveryNumber());
        watches.resumeWatches(session, attach.watches());
      }
    } else if (message instanceof ClientMessage.ConfirmEvents confirmation) {
      watches.confirmEvents(client, confirmation.positions());
    } else {
      admission.handleMessage(client, message);
    }
    term.finishInput();
  }

  @Override
  public void prefetchState(List<LinkInput> inputs) {
    prefetch.loadState(inputs);
  }

  @Override
  public void handleLinkMessage(int sourceShard, LinkMessage message) {
    startTerm();
    routeLinkMessage(sourceShard, message);
    term.finishInput();
  }

  private void routeLinkMessage(int source, LinkMessage message) {
    if (transport.isFromOtherEpoch(source, message)) {
      return;
    } else if (message instanceof LinkMessage.Propose propose) {
      clock.observeReading(propose.clock(), term.context.nanoTime());
      participant.handlePropose(source, propose);
    } else if (message instanceof LinkMessage.Deliver deliver) {
      participant.handleDeliver(source, deliver);
    } else if (message instanceof LinkMessage.Granted granted) {
      handleAcknowledgement(source, granted);
      coordinator.handleGranted(source, granted);
    } else if (message instanceof LinkMessage.Forward forward) {
      coordinator.handleForward(forward);
    } else if (message instanceof LinkMessage.Vote vote) {
      clock.observeReading(vote.clock(), term.context.nanoTime());
      coordinator.handleVote(source, vote);
    } else if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      handleAcknowledgement(source, acknowledgement);
    } else if (message instanceof LinkMessage.PutsAppended appended) {
      withheldResults.handleAppended(source, appended.attemptId());
    } else if (message instanceof LinkMessage.UsedNames used) {
      origin.handleUsedNames(used);
    } else if (message instanceof LinkMessage.Refused refused) {
      coordinator.handleRefused(refused.attemptId());
    } else if (message instanceof LinkMessage.Moved moved) {
      coordinator.handleMoved(moved.attemptId(), moved.key(), moved.owner());
    } else if (message instanceof LinkMessage.Declined declined) {
      origin.handleDeclined(source, declined);
    } else if (message instanceof LinkMessage.QueryPuts query) {
      participant.handlePutQuery(source, query);
    } else if (message instanceof LinkMessage.Probe probe) {
      selector.reportMovedKeys(source, probe.footprint().keys());
      probeResponder.handleProbe(source, probe);
    } else if (message instanceof LinkMessage.EndTurn end) {
      probeResponder.handleEndTurn(source, end);
    } else if (message instanceof LinkMessage.ProbeReply reply) {
      origin.handleProbeReply(source, reply);
    } else if (message instanceof LinkMessage.OfferKey offer) {
      mover.handleOffer(source, offer.key());
    } else if (message instanceof LinkMessage.AcceptKey acceptance) {
      mover.handleAcceptance(source, acceptance.key());
    } else if (message instanceof LinkMessage.RecallKey recall) {
      raiseVersion(FormatVersion.VERSION_5);
      mover.handleRecall(recall.key());
    } else if (message instanceof LinkMessage.ReplicationCheck check) {
      mover.handleReplicationCheck(source, check);
    } else if (message instanceof LinkMessage.RefreshStuck stuck) {
      refresher.failWaiters(stuck.key(), stuck.shard());
    } else if (message instanceof LinkMessage.ProbeStuck reply) {
      origin.handleStuckProbe(source, reply);
    } else if (message instanceof LinkMessage.Restart restart) {
      // What the other shard reported to these attempts may be part of what it has lost.
      coordinator.abortAttempts(source);
      policies.handleReset(source);
      transport.restartLink(source, restart.epoch());
    } else if (message instanceof LinkMessage.Access access) {
      policies.handleMessage(source, access);
    } else if (message instanceof LinkMessage.Topic topic) {
      raiseVersion(FormatVersion.VERSION_5);
      topics.requests.handleMessage(source, topic);
    } else if (message instanceof LinkMessage.Ping ping) {
      retransmitter.handlePing(source, ping);
    } else if (message instanceof LinkMessage.Pong pong) {
      retransmitter.handlePong(source, pong);
    } else if (message instanceof LinkMessage.Cut cut) {
      cuts.handleMessage(source, cut.message());
    } else if (message instanceof LinkMessage.FetchBundle fetch) {
      bundles.handleFetch(source, fetch.id());
    } else {
      bundles.handleContent((LinkMessage.BundleContent) message);
    }
  }

  private void handleAcknowledgement(int source, LinkMessage.Acknowledgement acknowledgement) {
    transport.handleAcknowledgement(source, acknowledgement);
    remoteObjects.forgetAcknowledgedWrites(source);
  }

  @Override
  public void handleLinkReset(int shard) {
    startTerm();
    if (shard != state.shard) {
      policies.handleReset(shard);
      transport.handleReset(shard);

      origin.expediteProbes();
      retransmitter.handleReset(shard);
      cuts.handleLinkReset(shard);
    }
    term.finishInput();
  }

  @Override
  public void handleTick() {
    startTerm();
    raiseVersion(term.context.getClusterVersion());
    term.timers.runDueTimers();
    policies.handleTick();
    expiry.handleTick();
    delayTimer.handleTick();
    expiryTimer.handleTick();
    topics.handleTick();
    gateway.handleTick();
    admission.handleTick();
    watches.handleTick();
    reads.handleTick();
    cuts.handleTick();
    mover.handleTick();
    placer.handleTick();

    transport.handleTick();

    selector.handleTick();

    coordinator.handleTick();
    retransmitter.handleTick();
    origin.handleTick();
    grantedKeys.handleTick();
    probeResponder.handleTick();
    channelChanges.resumeChanges();
    term.finishInput();
  }

  @Override
  public void requestMove(ObjectName key, int destination) {
    startTerm();
    mover.requestMove(key, destination);
    term.finishInput();
  }

  @Override
  public @Nullable SegmentDrop dropBlocks(LostRange range, boolean isDryRun) {
    startTerm();
    raiseVersion(term.context.getClusterVersion());
    SegmentDrop drop = topics.dropBlocks(range, isDryRun);
    term.finishInput();
    return drop;
  }

  @Override
  public void changePolicy(AccessPolicy changed) {
    startTerm();
    policies.changePolicy(changed);
    term.finishInput();
  }

  @Override
  public List<ObjectName> findStuckKeys(int limit) {
    return participant.findStuckKeys(limit);
  }

  @Override
  public Supplier<ShardReport> inspect(ShardQuery query) {
    if (query instanceof ShardQuery.DescribeAccess) {
      ShardReport report = usage.createReport();
      return () -> report;
    }
    if (query instanceof ShardQuery.MeasureMonitored) {
      ShardReport report =
          new ShardReport.Monitored(
              monitor.measureChannels(term.context.getTopicContext().currentTimeMillis()),
              term.quotas.listLocalUsages());
      return () -> report;
    }
    return ShardInspector.captureReport(
        query,
        state,
        keySampler,
        gateway::findHost,
        term.context.getTopicContext().currentTimeMillis());
  }

  @Override
  public void peekValues(Operation.PeekValues peek, Consumer<Result> onResult) {
    var unused = peeker.peekValues(peek, onResult);
  }

  @Override
  public int getEntryBytes() {
    return term.getEntryBytes();
  }

  @Override
  public byte[] takeEntry() {
    delayTimer.recordArrivals();
    delayTimer.scheduleWakeUp();
    topics.stampValues();
    return term.takeEntry();
  }

  @Override
  public void stop() {
    term.stop();
    state.removeListeners();
  }
}
