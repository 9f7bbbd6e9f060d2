package lockstep.shard.leader;

import java.util.List;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.ObjectName;
import lockstep.shard.LinkMessage;
import lockstep.shard.link.RequestId;
import lockstep.shard.ordering.KeyScheduler;
import lockstep.shard.ordering.RankClock;
import lockstep.shard.state.ShardState;
import org.jspecify.annotations.Nullable;

/** Connects the parts of a leader that handle transactions, and routes link messages to them. */
final class TransactionLeader {
  final ReleaseWaiters releaseWaiters;
  final ChannelChanges channelChanges;
  final ProbeResponder probeResponder;
  final OriginLeader origin;
  final KeyScheduler scheduler;
  final RankClock clock;

  private final LeaderLog log;
  private final BundleManager bundles;

  private final LinkTransport transport;
  private final LinkRoundTrips roundTrips;
  private final RemoteObjects remoteObjects;
  private final WithheldResults withheldResults;
  private final CoordinatorSelector selector;
  private final Sequencer sequencer;
  private final CoordinatorLeader coordinator;
  private final ParticipantLeader participant;
  private final LinkRestarts linkRestarts;

  TransactionLeader(
      LeaderLog log, SessionGateway gateway, BundleManager bundles, Evaluator evaluator) {
    this.log = log;
    this.bundles = bundles;
    ShardState state = log.state;
    clock = new RankClock(state.shard, state.claims.getHighestPosition(), log.context.nanoTime());
    scheduler = new KeyScheduler(log::scheduleTask, this::resumeWaiters);
    transport = new LinkTransport(log);
    roundTrips = new LinkRoundTrips(log);
    remoteObjects = new RemoteObjects(state, log.memory.grantedValues);
    releaseWaiters = new ReleaseWaiters(log, scheduler);
    channelChanges = new ChannelChanges(log);
    probeResponder =
        new ProbeResponder(log, clock, scheduler, channelChanges, this::sendProbeReply);
    withheldResults = new WithheldResults(log, roundTrips, gateway);
    selector = new CoordinatorSelector(log, clock);
    sequencer = new Sequencer(log, roundTrips, transport, scheduler, clock, remoteObjects);
    CallRunner runner = new CallRunner(log, evaluator, scheduler, remoteObjects, withheldResults);
    coordinator =
        new CoordinatorLeader(
            log,
            runner,
            bundles,
            scheduler,
            sequencer,
            selector,
            this::handleLocalDecline,
            this::findPredecessor);
    origin =
        new OriginLeader(
            log, roundTrips, gateway, bundles, runner, selector, coordinator, probeResponder);
    participant =
        new ParticipantLeader(
            log,
            roundTrips,
            gateway,
            transport,
            scheduler,
            clock,
            selector,
            origin,
            channelChanges);
    linkRestarts = new LinkRestarts(log, transport, coordinator);

    state.links.setListener(transport::sendNewCommand);
    state.heldPuts.setListener(this::reportAppended);
  }

  /** Takes over what the previous term left. */
  void start() {
    linkRestarts.start();
    transport.start();

    probeResponder.resetTurnCounts();
    participant.start();
    withheldResults.start();
  }

  void handleMessage(int source, LinkMessage message) {
    if (linkRestarts.consumeMessage(source, message)) {
      return;
    } else if (message instanceof LinkMessage.Propose propose) {
      clock.observeReading(propose.clock(), log.context.nanoTime());
      participant.handlePropose(source, propose);
    } else if (message instanceof LinkMessage.Deliver deliver) {
      participant.handleDeliver(source, deliver);
    } else if (message instanceof LinkMessage.Granted granted) {
      transport.handleAcknowledgement(source, granted);
      coordinator.handleGranted(source, granted);
    } else if (message instanceof LinkMessage.Forward forward) {
      coordinator.handleForward(forward);
    } else if (message instanceof LinkMessage.Vote vote) {
      clock.observeReading(vote.clock(), log.context.nanoTime());
      coordinator.handleVote(source, vote);
    } else if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      transport.handleAcknowledgement(source, acknowledgement);
    } else if (message instanceof LinkMessage.PutsAppended appended) {
      withheldResults.handleAppended(source, appended.attemptId());
    } else if (message instanceof LinkMessage.BusyKeys busyKeys) {
      selector.handleBusyKeys(busyKeys);
      origin.resumeDispatch();
    } else if (message instanceof LinkMessage.Refused refused) {
      coordinator.handleRefused(refused.attemptId());
    } else if (message instanceof LinkMessage.Declined declined) {
      origin.handleDeclined(source, declined);
    } else if (message instanceof LinkMessage.QueryPuts query) {
      participant.handlePutQuery(source, query);
    } else if (message instanceof LinkMessage.Probe probe) {
      probeResponder.handleProbe(source, probe);
    } else if (message instanceof LinkMessage.EndTurn end) {
      probeResponder.handleEndTurn(source, end);
    } else if (message instanceof LinkMessage.ProbeReply reply) {
      origin.handleProbeReply(source, reply);
    } else if (message instanceof LinkMessage.ProbeStuck reply) {
      origin.handleStuckProbe(source, reply);
    } else if (message instanceof LinkMessage.Ping ping) {
      roundTrips.handlePing(source, ping);
    } else if (message instanceof LinkMessage.Pong pong) {
      roundTrips.handlePong(source, pong);
    } else if (message instanceof LinkMessage.FetchBundle fetch) {
      bundles.handleFetch(source, fetch.id());
    } else {
      bundles.handleContent((LinkMessage.BundleContent) message);
    }
  }

  /** Repeats what {@code shard} may have lost. */
  void handleReset(int shard) {
    transport.handleReset(shard);
    selector.handleReset(shard);
    participant.handleReset(shard);
    sequencer.handleReset(shard);
    withheldResults.handleReset(shard);
    origin.handleReset(shard);
  }

  void handleTick() {
    transport.handleTick();
    remoteObjects.forgetAcknowledgedWrites(transport);
    selector.handleTick();
    participant.handleTick();
    coordinator.handleTick();
    withheldResults.handleTick();
    origin.handleTick();
    releaseWaiters.handleTick();
    probeResponder.handleTick();
    channelChanges.resumeChanges();
  }

  List<ObjectName> findStuckKeys(int limit) {
    return participant.findStuckKeys(limit);
  }

  private void handleLocalDecline(LinkMessage.Declined declined) {
    origin.handleDeclined(log.state.shard, declined);
  }

  private @Nullable RunningTransaction findPredecessor(RequestId request) {
    return origin.findPredecessor(request);
  }

  private void sendProbeReply(int shard, LinkMessage.ProbeReply reply) {
    if (shard == log.state.shard) {
      log.scheduleTask(() -> origin.handleProbeReply(shard, reply));
    } else {
      log.context.sendToShard(shard, reply);
    }
  }

  private void reportAppended(int shard, long attemptId) {
    if (shard == log.state.shard) {
      log.scheduleTask(() -> withheldResults.handleAppended(shard, attemptId));
    } else {
      log.context.sendToShard(shard, new LinkMessage.PutsAppended(attemptId));
    }
  }

  private void resumeWaiters(Object key) {
    releaseWaiters.resumeWaiters(key);
  }
}
