package lockstep.shard.leader;

import static java.util.Objects.requireNonNull;

import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Collection;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import lockstep.memory.MemoryAccount;
import lockstep.protocol.BundleId;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ClientMessage.SessionNonce;
import lockstep.protocol.DeliveredValue;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.link.RequestId;
import lockstep.shard.session.Session;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Binds sessions to connections and sends their outputs. */
final class SessionGateway {
  static final int MAX_SESSIONS = 65_536;
  static final int MAX_SESSIONS_PER_HOST = 8192;

  /** The number of ticks in which every session is checked once. */
  private static final int SWEEP_TICK_COUNT = 32;

  private final LeaderLog log;

  private final Long2ObjectLinkedOpenHashMap<LeaderSession> sessions =
      new Long2ObjectLinkedOpenHashMap<>();
  private final IdentityHashMap<ClientEndpoint, LeaderSession> sessionsByClient =
      new IdentityHashMap<>();

  /** The connections without a session that have been told so. */
  private final Set<ClientEndpoint> notifiedClients = new LinkedHashSet<>();

  private final Map<String, Integer> sessionCountsByHost = new HashMap<>();

  /** See {@link #appendCompletion}. */
  private @Nullable RequestId decidedRequest;

  private long lastReconnectionNanos;

  SessionGateway(LeaderLog log) {
    this.log = log;
    lastReconnectionNanos = log.context.nanoTime();

    for (Session session : log.state.sessions.getSessions()) {
      sessions.put(session.getId(), new LeaderSession(session, log.memory, log.context.nanoTime()));
    }
    // Each term starts its sweep elsewhere, so that short terms together reach every session.
    for (int count = Math.floorMod(HashCommon.mix(log.context.getTerm()), sessions.size() + 1);
        count > 0;
        count--) {
      sessions.getAndMoveToLast(sessions.firstLongKey());
    }
  }

  static boolean isConnected(LeaderSession session) {
    return session.client != null && session.client.isOpen();
  }

  /** Returns whether a gateway has reported that the connection of {@code session} closed. */
  static boolean hasDisconnected(LeaderSession session) {
    return session.client != null && session.client.hasDisconnected();
  }

  /** Returns when a session last attached after its connection had closed, or the term began. */
  long getLastReconnectionNanos() {
    return lastReconnectionNanos;
  }

  /** Returns the host of the connection that a session last used in this term, or null. */
  @Nullable String findHost(long sessionId) {
    LeaderSession session = sessions.get(sessionId);
    return session == null || session.client == null ? null : session.client.getHost();
  }

  Collection<LeaderSession> getSessions() {
    return sessions.values();
  }

  @Nullable LeaderSession findSession(long sessionId) {
    return sessions.get(sessionId);
  }

  @Nullable LeaderSession findSession(ClientEndpoint client) {
    return sessionsByClient.get(client);
  }

  /**
   * Returns the session attached to {@code client}, or null after telling it that there is none.
   */
  @Nullable LeaderSession findAttachedSession(ClientEndpoint client) {
    LeaderSession session = sessionsByClient.get(client);
    if (session == null && notifiedClients.add(client)) {
      log.context.sendToClient(client, new ServerMessage.Detached(log.state.shard, 0, null));
    }
    if (session == null || !session.isAttached) {
      return null;
    }
    clearSilence(session);
    return session;
  }

  /** Returns the session that {@code attach} has bound, or null if it was refused. */
  @Nullable LeaderSession attachSession(ClientEndpoint client, ClientMessage.Attach attach) {
    Session existing = log.state.sessions.findSession(attach.nonce());
    int shard = log.state.shard;
    String receiptRefusal = log.findReceiptRefusal(attach.receipt());
    if (receiptRefusal != null) {
      refuseAttach(client, new ServerMessage.AttachRefused(shard, receiptRefusal));
      return null;
    }
    if (existing != null
        && existing.getId() == attach.sessionId()
        && log.context.checkReceipt(attach.receipt()) == ReceiptStatus.DISCARDED) {
      // The session has forgotten requests that its client will not send again.
      closeSession(sessions.get(existing.getId()));
      existing = null;
    }
    if (attach.sessionId() != 0 && (existing == null || existing.getId() != attach.sessionId())) {
      refuseAttach(client, new ServerMessage.SessionExpired(shard, attach.sessionId()));
      return null;
    }
    String refusal = existing == null ? findSessionRefusal(client.getHost()) : null;
    if (refusal == null && !canResumeWatches(attach)) {
      refusal =
          "the leader of shard "
              + shard
              + " has no memory to resume "
              + attach.watches().size()
              + " watches";
    }
    if (refusal != null) {
      refuseAttach(client, new ServerMessage.AttachRefused(shard, refusal));
      return null;
    }
    LeaderSession session =
        existing == null
            ? openSession(attach.nonce(), client.getHost())
            : sessions.get(existing.getId());
    if (attach.attachId() < session.attachId) {
      notifiedClients.add(client);
      return null;
    }
    if (hasDisconnected(session)) {
      lastReconnectionNanos = log.context.nanoTime();
    }
    unbindClient(session.client);
    unbindClient(client);
    notifiedClients.remove(client);
    sessionsByClient.put(client, session);
    session.client = client;
    session.attachId = attach.attachId();
    session.isAttached = true;
    session.attachCount++;
    session.receiptIndex = 0;
    clearSilence(session);
    long takerEpoch = log.state.channels.getTakerEpoch(session.getId());
    sendMessage(
        session, new ServerMessage.Attached(shard, attach.attachId(), session.getId(), takerEpoch));
    return session;
  }

  private boolean canResumeWatches(ClientMessage.Attach attach) {
    return attach.watches().size() * WatchBacklog.POSITION_BYTES < MemoryAccount.GRANULE_BYTES
        || !log.memory.watchEvents.getPool().isExhausted();
  }

  private void refuseAttach(ClientEndpoint client, ServerMessage reply) {
    notifiedClients.add(client);
    log.context.sendToClient(client, reply);
  }

  private @Nullable String findSessionRefusal(String host) {
    if (log.memory.isOvercommitted()) {
      return log.memory.describeOvercommit() + "; close unused clients, or enlarge the heap";
    }
    boolean isShardFull = sessions.size() >= MAX_SESSIONS;
    if (!isShardFull && sessionCountsByHost.getOrDefault(host, 0) < MAX_SESSIONS_PER_HOST) {
      return null;
    }
    return "shard "
        + log.state.shard
        + " has its limit of "
        + (isShardFull
            ? MAX_SESSIONS + " sessions"
            : MAX_SESSIONS_PER_HOST + " sessions from " + host)
        + "; share one client per process, and close the clients that are no longer used";
  }

  private LeaderSession openSession(SessionNonce nonce, String host) {
    log.appendCommand(new Command.OpenSession(nonce));
    Session session = requireNonNull(log.state.sessions.findSession(nonce));
    LeaderSession opened = new LeaderSession(session, log.memory, log.context.nanoTime());
    sessions.put(session.getId(), opened);
    opened.host = host;
    sessionCountsByHost.merge(host, 1, Integer::sum);
    return opened;
  }

  private void unbindClient(@Nullable ClientEndpoint client) {
    LeaderSession session = client == null ? null : sessionsByClient.remove(client);
    if (client != null && session != null) {
      session.detach();
      session.client = null;
      session.lastActivityNanos = client.getLastActivityNanos();
      notifiedClients.add(client);
    }
  }

  /** Drops the messages of {@code session} until it attaches again. */
  void detachSession(LeaderSession session, @Nullable BundleId missingBundle) {
    sendMessage(
        session, new ServerMessage.Detached(log.state.shard, session.attachId, missingBundle));
    session.detach();
  }

  void closeSession(LeaderSession session) {
    sendMessage(session, new ServerMessage.SessionExpired(log.state.shard, session.getId()));
    unbindClient(session.client);
    session.stopAllRequests();
    sessions.remove(session.getId());
    log.memory.setAbsent(session, /* isAbsent= */ false, null);
    if (session.host != null) {
      sessionCountsByHost.computeIfPresent(
          session.host, (host, count) -> count == 1 ? null : count - 1);
    }
    log.appendCommand(new Command.CloseSession(session.getId()));
  }

  /**
   * Appends {@code command}. If that completes {@code decidedRequest}, whose result has committed
   * elsewhere, the reply does not wait for this shard's commit.
   */
  void appendCompletion(Command command, @Nullable RequestId decidedRequest) {
    this.decidedRequest = decidedRequest;
    log.appendCommand(command);
    this.decidedRequest = null;
  }

  void sendResult(Session session, long sequence, Result result) {
    LeaderSession target = sessions.get(session.getId());
    if (target == null) {
      return;
    }
    target.logQuota.countResult(result);
    RunningRequest request = target.stopRequest(sequence);
    if (request != null && !(result instanceof Result.Failed)) {
      target.lastProgressNanos = log.context.nanoTime();
    }
    // The client drops a reply that overtakes Attached, which precedes what the transaction sent.
    boolean isDecided =
        request instanceof RunningTransaction transaction
            && transaction.attachCount == target.attachCount
            && transaction.request.equals(decidedRequest);
    long index = isDecided ? log.context.getCommitIndex() : log.getStateIndex();
    ServerMessage reply =
        new ServerMessage.Reply(
            log.state.shard, session.getId(), sequence, log.context.createReceipt(index), result);
    if (isDecided && target.isAttached) {
      log.context.sendToClientImmediately(requireNonNull(target.client), reply);
    } else {
      sendMessage(target, reply);
    }
  }

  void sendDelivery(long sessionId, long number, DeliveredValue delivery) {
    sendMessage(
        sessionId, new ServerMessage.Delivered(log.state.shard, sessionId, number, delivery));
  }

  void sendMessage(long sessionId, ServerMessage message) {
    LeaderSession session = sessions.get(sessionId);
    if (session != null) {
      sendMessage(session, message);
    }
  }

  void sendMessage(LeaderSession session, ServerMessage message) {
    if (!session.isAttached) {
      return;
    }
    ClientEndpoint client = requireNonNull(session.client);
    if (message instanceof ServerMessage.Reply reply) {
      session.receiptIndex = reply.receipt().index();
    } else if ((message instanceof ServerMessage.Delivered
            || message instanceof ServerMessage.WatchEvent)
        && session.receiptIndex != log.getStateIndex()) {
      session.receiptIndex = log.getStateIndex();
      log.context.sendToClient(
          client,
          new ServerMessage.Committed(
              log.state.shard, log.context.createReceipt(session.receiptIndex)));
    }
    log.context.sendToClient(client, message);
  }

  /** Resets the logged silence of {@code session}, whose client has been heard. */
  void clearSilence(LeaderSession session) {
    if (session.session.getSilenceMillis() > 0) {
      log.appendCommand(new Command.SetSilence(session.getId(), 0));
    }
  }

  /** Passes one tick's share of the sessions to {@code visitor}, which may close them. */
  void sweepSessions(Consumer<LeaderSession> visitor) {
    for (int count = countSweptPerTick(sessions.size()); count > 0; count--) {
      visitor.accept(sessions.getAndMoveToLast(sessions.firstLongKey()));
    }
  }

  void handleTick() {
    for (int count = countSweptPerTick(notifiedClients.size()); count > 0; count--) {
      ClientEndpoint client = notifiedClients.iterator().next();
      notifiedClients.remove(client);
      if (client.isOpen()) {
        notifiedClients.add(client);
      }
    }
  }

  private static int countSweptPerTick(int size) {
    return (size + SWEEP_TICK_COUNT - 1) / SWEEP_TICK_COUNT;
  }
}
