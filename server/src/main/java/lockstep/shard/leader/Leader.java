package lockstep.shard.leader;

import java.util.List;
import java.util.function.Supplier;
import lockstep.evaluation.Evaluator;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.ObjectName;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.LeaderContext;
import lockstep.shard.LinkMessage;
import lockstep.shard.ShardLeader;
import lockstep.shard.ShardOptions;
import lockstep.shard.channel.Channel;
import lockstep.shard.channel.ChannelListener;
import lockstep.shard.inspection.KeySampler;
import lockstep.shard.inspection.ShardInspector;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.shard.transaction.Claim;
import lockstep.shard.transaction.ClaimTable;
import lockstep.wire.FormatVersion;

/** Routes the inputs of one term to the components that handle them. */
public final class Leader implements ShardLeader {
  private final LeaderLog log;
  private final KeyLoadTracker loads;
  private final KeyScheduler scheduler;
  private final SessionGateway gateway;
  private final SessionExpiry expiry;
  private final DelayTimer delayTimer;
  private final BundleManager bundles;
  private final ReleaseWaiters releaseWaiters;
  private final ReadResponder reads;
  private final KeySampler keySampler;
  private final WatchStreams watches;
  private final LinkTransport transport;
  private final ProbeResponder probeResponder;
  private final ParticipantLeader participant;
  private final CoordinatorLeader coordinator;
  private final WithheldResults withheldResults;
  private final RequestAdmission admission;
  private final LinkRestarts linkRestarts;
  private boolean isStarted;

  public Leader(
      ShardState state, LeaderContext context, ShardOptions options, Evaluator evaluator) {
    log = new LeaderLog(state, context);
    loads = new KeyLoadTracker(context, state.shardCount);
    scheduler = new KeyScheduler(log, new SchedulerEvents());
    gateway = new SessionGateway(log, loads);
    expiry = new SessionExpiry(log, gateway, options);
    delayTimer = new DelayTimer(log);
    bundles = new BundleManager(log, evaluator);
    releaseWaiters = new ReleaseWaiters(log);
    keySampler = new KeySampler(context::nanoTime);
    watches = new WatchStreams(log, gateway);
    reads = new ReadResponder(log, releaseWaiters, watches);
    transport = new LinkTransport(log);
    probeResponder = new ProbeResponder(log, this::sendProbeReply);
    participant = new ParticipantLeader(log, transport, scheduler, loads);
    withheldResults = new WithheldResults(log, transport);
    coordinator =
        new CoordinatorLeader(
            log, evaluator, bundles, transport, probeResponder, withheldResults, scheduler, loads);
    admission =
        new RequestAdmission(
            log, gateway, bundles, releaseWaiters, watches, coordinator, delayTimer);

    linkRestarts = new LinkRestarts(log, transport, coordinator);
    state.sessions.setListener(gateway::sendResult);
    state.watches.setListener(watches);
    state.links.setListener(transport::sendNewCommand);
    state.channels.setListener(new ChannelEvents(gateway, probeResponder, state.shard));
    state.claims.setListener(new ClaimEvents());
    log.executeInput(this::startTerm);
  }

  /** Takes over what the previous term left. It precedes the first input of any kind. */
  private void startTerm() {
    if (!isStarted) {
      isStarted = true;
      if (log.state.channels.getLogFormatVersion() < FormatVersion.CURRENT) {
        log.appendCommand(new Command.SetFormatVersion(FormatVersion.CURRENT));
      }
      transport.start();
      coordinator.cancelInheritedAttempts();
      withheldResults.start();
      participant.start();
    }
  }

  @Override
  public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    startTerm();
    keySampler.observeMessage(message);
    if (message instanceof ClientMessage.Read read) {
      reads.handleRead(client, read);
    } else if (message instanceof ClientMessage.Attach attach) {
      LeaderSession session = gateway.attachSession(client, attach);
      if (session != null) {
        log.state.channels.replayEvents(session.getId(), attach.lastDeliveryNumber());
        watches.resumeWatches(session, attach.watches());
      }
    } else {
      admission.handleMessage(client, message);
    }
    log.finishInput();
  }

  @Override
  public void handleLinkMessage(int sourceShard, LinkMessage message) {
    startTerm();
    if (linkRestarts.consumeMessage(sourceShard, message)) {
      log.finishInput();
      return;
    }
    if (message instanceof LinkMessage.Deliver deliver) {
      participant.handleDeliver(sourceShard, deliver);
    } else if (message instanceof LinkMessage.Acknowledgement acknowledgement) {
      transport.handleAcknowledgement(sourceShard, acknowledgement);
      withheldResults.revealResults(sourceShard);
      if (message instanceof LinkMessage.Report report) {
        coordinator.handleReport(sourceShard, report);
      }
    } else if (message instanceof LinkMessage.Query query) {
      participant.sendReport(sourceShard, query.attemptId());
    } else if (message instanceof LinkMessage.Probe probe) {
      probeResponder.handleProbe(sourceShard, probe);
    } else if (message instanceof LinkMessage.ProbeReply reply) {
      coordinator.handleProbeReply(sourceShard, reply);
    } else if (message instanceof LinkMessage.FetchBundle fetch) {
      bundles.handleFetch(sourceShard, fetch.id());
    } else {
      bundles.handleContent((LinkMessage.BundleContent) message);
    }
    log.finishInput();
  }

  @Override
  public void handleLinkReset(int shard) {
    startTerm();
    if (shard != log.state.shard) {
      transport.handleReset(shard);
      participant.sendReports(shard);
      coordinator.handleReset(shard);
    }
    log.finishInput();
  }

  @Override
  public void handleTick() {
    startTerm();
    loads.handleTick();
    expiry.handleTick();
    delayTimer.handleTick();
    gateway.handleTick();
    admission.handleTick();
    watches.handleTick();
    reads.handleTick();
    bundles.handleTick();
    linkRestarts.handleTick();
    transport.handleTick();
    participant.handleTick();
    coordinator.handleTick();
    log.finishInput();
  }

  @Override
  public List<ObjectName> findStuckKeys(int limit) {
    return participant.findStuckKeys(limit);
  }

  @Override
  public Supplier<ShardReport> inspect(ShardQuery query) {
    return ShardInspector.captureReport(query, log.state, keySampler, gateway::findHost);
  }

  @Override
  public int getEntryBytes() {
    return log.getEntryBytes();
  }

  @Override
  public byte[] takeEntry() {
    return log.takeEntry();
  }

  @Override
  public void stop() {
    log.stop();
    log.state.removeListeners();
  }

  private void sendProbeReply(int shard, LinkMessage.ProbeReply reply) {
    if (shard == log.state.shard) {
      log.scheduleTask(() -> coordinator.handleProbeReply(shard, reply));
    } else {
      log.context.sendToShard(shard, reply);
    }
  }

  private final class SchedulerEvents implements KeyScheduler.Listener {
    @Override
    public void onRunnable(Claim claim) {
      coordinator.handleRunnable(claim);
    }

    @Override
    public void onReleased(Claim claim) {
      participant.sendReport(claim.getCoordinator(), claim.getAttemptId());
    }

    @Override
    public void onRecalled(Claim claim) {
      participant.sendRecall(claim);
    }
  }

  private final class ClaimEvents implements ClaimTable.Listener {
    @Override
    public void onReleaseEnded(Claim claim) {
      loads.recordLockDuration(claim);
      releaseWaiters.resumeWaiters(claim);
      scheduler.handleReleaseEnded(claim);
    }

    @Override
    public void onRemoved(Claim claim) {
      scheduler.removeWaiter(claim);
    }
  }

  private record ChannelEvents(SessionGateway gateway, ProbeResponder probeResponder, int shard)
      implements ChannelListener {
    @Override
    public void onDelivered(long sessionId, long deliveryNumber, DeliveredValue delivery) {
      gateway.sendMessage(
          sessionId, new ServerMessage.Delivered(shard, sessionId, deliveryNumber, delivery));
    }

    @Override
    public void onDrained(long sessionId, ObjectName channel) {
      gateway.sendMessage(sessionId, new ServerMessage.ChannelDrained(shard, sessionId, channel));
    }

    @Override
    public void onTakerExpired(long sessionId, long takerEpoch) {
      gateway.sendMessage(sessionId, new ServerMessage.TakerExpired(shard, sessionId, takerEpoch));
    }

    @Override
    public void onSettled(Channel channel) {
      probeResponder.offerRoom(channel);
    }
  }
}
