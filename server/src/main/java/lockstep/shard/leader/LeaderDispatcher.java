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
import lockstep.shard.inspection.ShardInspector;
import lockstep.shard.inspection.ShardQuery;
import lockstep.shard.inspection.ShardReport;
import lockstep.shard.state.Command;
import lockstep.shard.state.ShardState;
import lockstep.wire.FormatVersion;

/** Routes the inputs of one term to the components that handle them. */
public final class LeaderDispatcher implements ShardLeader {
  private final LeaderLog log;
  private final SessionGateway gateway;
  private final SessionExpiry expiry;
  private final DelayTimer delayTimer;
  private final ExpiryTimer expiryTimer;
  private final BundleManager bundles;
  private final ReadResponder reads;

  private final WatchStreams watches;
  private final TransactionLeader transactions;
  private final RequestAdmission admission;
  private final OriginHintSender originHints;
  private boolean isStarted;

  public LeaderDispatcher(
      ShardState state, LeaderContext context, ShardOptions options, Evaluator evaluator) {
    log = new LeaderLog(state, context);
    gateway = new SessionGateway(log);
    originHints = new OriginHintSender(log, gateway);
    expiry = new SessionExpiry(log, gateway, options);
    delayTimer = new DelayTimer(log, options.maxBatchSize());
    bundles = new BundleManager(log, evaluator);
    transactions = new TransactionLeader(log, gateway, bundles, evaluator);
    expiryTimer =
        new ExpiryTimer(
            log,
            delayTimer,
            transactions.scheduler,
            transactions.channelChanges,
            transactions.clock,
            options.maxBatchSize());

    watches = new WatchStreams(log, gateway);
    reads = new ReadResponder(log, transactions.scheduler, transactions.releaseWaiters, watches);
    admission =
        new RequestAdmission(
            log,
            gateway,
            bundles,
            transactions.releaseWaiters,
            transactions.channelChanges,
            transactions.probeResponder,
            watches,
            transactions.origin,
            delayTimer);

    state.sessions.setListener(gateway::sendResult);
    state.watches.setListener(watches);
    state.channels.setListener(
        new ChannelEvents(gateway, transactions.probeResponder, delayTimer, state.shard));
    log.executeInput(this::startTerm);
  }

  /** Marks where the current format starts in the log. It must precede the first input. */
  public void logFormatVersion() {
    log.appendCommand(new Command.SetFormatVersion(FormatVersion.CURRENT));
  }

  /** Takes over what the previous term left. It precedes the first input of any kind. */
  private void startTerm() {
    if (!isStarted) {
      isStarted = true;

      transactions.start();
    }
  }

  @Override
  public void handleClientMessage(ClientEndpoint client, ClientMessage.ShardMessage message) {
    startTerm();
    log.keySampler.observeMessage(message);
    if (message instanceof ClientMessage.Query read) {
      reads.handleRead(client, read);
    } else if (message instanceof ClientMessage.Attach attach) {
      LeaderSession session = gateway.attachSession(client, attach);
      if (session != null) {
        log.state.channels.replayEvents(session.getId(), attach.lastDeliveryNumber());
        watches.resumeWatches(session, attach.watches());
      }
    } else if (message instanceof ClientMessage.ConfirmEvents confirmation) {
      watches.confirmEvents(client, confirmation.positions());
    } else {
      admission.handleMessage(client, message);
      originHints.observeMessage(client, message);
    }
    log.finishInput();
  }

  @Override
  public void handleLinkMessage(int sourceShard, LinkMessage message) {
    startTerm();
    transactions.handleMessage(sourceShard, message);
    log.finishInput();
  }

  @Override
  public void handleLinkReset(int shard) {
    startTerm();
    if (shard != log.state.shard) {
      transactions.handleReset(shard);
    }
    log.finishInput();
  }

  @Override
  public void handleTick() {
    startTerm();
    expiry.handleTick();
    delayTimer.handleTick();
    expiryTimer.handleTick();
    gateway.handleTick();
    admission.handleTick();
    watches.handleTick();
    reads.handleTick();
    bundles.handleTick();
    transactions.handleTick();
    log.finishInput();
  }

  @Override
  public List<ObjectName> findStuckKeys(int limit) {
    return transactions.findStuckKeys(limit);
  }

  @Override
  public Supplier<ShardReport> inspect(ShardQuery query) {
    return ShardInspector.captureReport(query, log.state, log.keySampler, gateway::findHost);
  }

  @Override
  public int getEntryBytes() {
    return log.getEntryBytes();
  }

  @Override
  public byte[] takeEntry() {
    delayTimer.recordArrivals();
    return log.takeEntry();
  }

  @Override
  public void stop() {
    log.stop();
    log.state.removeListeners();
  }

  private record ChannelEvents(
      SessionGateway gateway, ProbeResponder probeResponder, DelayTimer delayTimer, int shard)
      implements ChannelListener {
    @Override
    public void onDelivered(long sessionId, long deliveryNumber, DeliveredValue delivery) {
      gateway.sendDelivery(sessionId, deliveryNumber, delivery);
    }

    @Override
    public void onDrained(long sessionId, ObjectName channel, long nextSequence) {
      gateway.sendMessage(
          sessionId, new ServerMessage.ChannelDrained(shard, sessionId, channel, nextSequence));
    }

    @Override
    public void onTakerExpired(long sessionId, long takerEpoch) {
      gateway.sendMessage(sessionId, new ServerMessage.TakerExpired(shard, sessionId, takerEpoch));
    }

    @Override
    public void onClockNeeded() {
      delayTimer.scheduleReading();
    }

    @Override
    public void onSettled(Channel channel) {
      probeResponder.answerWaitingProbes(channel);
    }
  }
}
