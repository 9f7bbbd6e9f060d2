package lockstep.shard.leader.session;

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
import lockstep.protocol.ObjectName;
import lockstep.protocol.Operation;
import lockstep.protocol.Result;
import lockstep.protocol.ServerMessage;
import lockstep.shard.ClientEndpoint;
import lockstep.shard.ReceiptStatus;
import lockstep.shard.channel.ChannelTable;
import lockstep.shard.leader.term.LeaderMemory;
import lockstep.shard.leader.term.Term;
import lockstep.shard.link.RequestId;
import lockstep.shard.session.Session;
import lockstep.shard.session.SessionTable;
import lockstep.shard.state.Command;
import org.jspecify.annotations.Nullable;

/** Binds sessions to connections and sends their outputs. */
public final class SessionGateway {
  static final int MAX_SESSIONS = 65_536;
  static final int MAX_SESSIONS_PER_HOST = 8192;

  /** The number of ticks in which every session is checked once. */
  private static final int SWEEP_TICK_COUNT = 32;

  private final Term term;
  private final SessionTable sessionTable;
  private final ChannelTable channelTable;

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

  public SessionGateway(Term term, SessionTable sessionTable, ChannelTable channelTable) {
    this.term = term;
    this.sessionTable = sessionTable;
    this.channelTable = channelTable;
    lastReconnectionNanos = term.context.nanoTime();

    for (Session session : sessionTable.getSessions()) {
      sessions.put(
          session.getId(), new LeaderSession(session, term.memory, term.context.nanoTime()));
    }
    // Each term starts its sweep elsewhere, so that short terms together reach every session.
    for (int count = Math.floorMod(HashCommon.mix(term.context.getTerm()), sessions.size() + 1);
        count > 0;
        count--) {
      sessions.getAndMoveToLast(sessions.firstLongKey());
    }
  }

  /** Returns when a session last attached after its connection had closed, or the term began. */
  long getLastReconnectionNanos() {
    return lastReconnectionNanos;
  }

  /** Returns the host of the connection that a session last used in this term, or null. */
  public @Nullable String findHost(long sessionId) {
    LeaderSession session = sessions.get(sessionId);
    return session == null || session.client == null ? null : session.client.getHost();
  }

  /** Returns the name of a session's client, or else what {@link #findHost} returns. */
  public @Nullable String describeClient(long sessionId) {
    String name = sessionTable.getSession(sessionId).getClientName();
    return name.isEmpty() ? findHost(sessionId) : name;
  }

  public Collection<LeaderSession> getSessions() {
    return sessions.values();
  }

  public @Nullable LeaderSession findSession(long sessionId) {
    return sessions.get(sessionId);
  }

  public @Nullable LeaderSession findSession(ClientEndpoint client) {
    return sessionsByClient.get(client);
  }

  /**
   * Returns the session attached to {@code client}, or null after telling it that there is none.
   */
  public @Nullable LeaderSession findAttachedSession(ClientEndpoint client) {
    LeaderSession session = sessionsByClient.get(client);
    if (session == null && notifiedClients.add(client)) {
      term.context.sendToClient(client, new ServerMessage.Detached(term.shard, 0, null));
    }
    if (session == null || !session.isAttached) {
      return null;
    }
    clearSilence(session);
    return session;
  }

  /** Returns the session that {@code attach} has bound, or null if it was refused. */
  public @Nullable LeaderSession attachSession(ClientEndpoint client, ClientMessage.Attach attach) {
    Session existing = sessionTable.findSession(attach.nonce());
    int shard = term.shard;
    String receiptRefusal = term.findReceiptRefusal(attach.receipt());
    if (receiptRefusal != null) {
      refuseAttach(client, new ServerMessage.AttachRefused(shard, receiptRefusal));
      return null;
    } else if (term.access.mustAwaitPolicy(client.getPrincipal())) {
      String reason = "shard " + shard + " was forced, and waits for the grants of other shards";
      refuseAttach(client, new ServerMessage.AttachRefused(shard, reason));
      return null;
    }
    if (existing != null && !existing.getPrincipal().equals(client.getPrincipal())) {
      // The session's results, deliveries and watches belong to its principal.
      refuseAttach(client, new ServerMessage.SessionExpired(shard, attach.sessionId()));
      return null;
    }
    if (existing != null
        && existing.getId() == attach.sessionId()
        && term.context.checkReceipt(attach.receipt()) == ReceiptStatus.DISCARDED) {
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
        existing == null ? openSession(attach.nonce(), client) : sessions.get(existing.getId());
    if (existing == null && !attach.clientName().isEmpty()) {
      term.appendCommand(new Command.SetClientName(session.getId(), attach.clientName()));
    }
    if (attach.attachId() < session.attachId) {
      notifiedClients.add(client);
      return null;
    }
    if (session.hasDisconnected()) {
      lastReconnectionNanos = term.context.nanoTime();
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
    long takerEpoch = channelTable.getTakerEpoch(session.getId());
    sendMessage(
        session, new ServerMessage.Attached(shard, attach.attachId(), session.getId(), takerEpoch));
    return session;
  }

  private boolean canResumeWatches(ClientMessage.Attach attach) {
    return attach.watches().size() * LeaderMemory.WATCH_POSITION_BYTES < MemoryAccount.GRANULE_BYTES
        || !term.memory.watchEvents.getPool().isExhausted();
  }

  private void refuseAttach(ClientEndpoint client, ServerMessage reply) {
    notifiedClients.add(client);
    term.context.sendToClient(client, reply);
  }

  private @Nullable String findSessionRefusal(String host) {
    if (!term.memory.hasRoomForSession()) {
      return term.memory.describeSessionMemory() + "; close unused clients, or enlarge the heap";
    }
    boolean isShardFull = sessions.size() >= MAX_SESSIONS;
    if (!isShardFull && sessionCountsByHost.getOrDefault(host, 0) < MAX_SESSIONS_PER_HOST) {
      return null;
    }
    return "shard "
        + term.shard
        + " has its limit of "
        + (isShardFull
            ? MAX_SESSIONS + " sessions"
            : MAX_SESSIONS_PER_HOST + " sessions from " + host)
        + "; share one client per process, and close the clients that are no longer used";
  }

  private LeaderSession openSession(SessionNonce nonce, ClientEndpoint client) {
    term.appendCommand(new Command.OpenSession(nonce));
    Session session = requireNonNull(sessionTable.findSession(nonce));
    if (!client.getPrincipal().isEmpty()) {
      term.appendCommand(new Command.SetPrincipal(session.getId(), client.getPrincipal()));
    }
    LeaderSession opened = new LeaderSession(session, term.memory, term.context.nanoTime());
    sessions.put(session.getId(), opened);
    opened.host = client.getHost();
    sessionCountsByHost.merge(opened.host, 1, Integer::sum);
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
  public void detachSession(LeaderSession session, @Nullable BundleId missingBundle) {
    sendMessage(session, new ServerMessage.Detached(term.shard, session.attachId, missingBundle));
    session.detach();
  }

  /** Admits request {@code sequence} without a result. It stays {@code request} until it stops. */
  public void deferRequest(LeaderSession session, long sequence, RunningRequest request) {
    if (sequence == session.session.getNextSequence()) {
      term.appendCommand(new Command.Defer(session.getId(), sequence));
    }
    session.addRunningRequest(sequence, request);
  }

  /** Rejects request {@code sequence} if it has lost its permission since its admission. */
  public boolean tryDenyDeferredRequest(
      LeaderSession session, long sequence, ObjectName name, Operation operation) {
    Result.Failed denial =
        sequence == session.session.getNextSequence()
            ? null
            : term.access.findDenial(session.session.getPrincipal(), name, operation);
    if (denial != null) {
      term.rejectRequest(session.getId(), sequence, denial);
    }
    return denial != null;
  }

  public void closeSession(LeaderSession session) {
    sendMessage(session, new ServerMessage.SessionExpired(term.shard, session.getId()));
    unbindClient(session.client);
    session.stopAllRequests();
    sessions.remove(session.getId());
    session.setAbsent(/* isAbsent= */ false, null);
    if (session.host != null) {
      sessionCountsByHost.computeIfPresent(
          session.host, (host, count) -> count == 1 ? null : count - 1);
    }
    term.appendCommand(new Command.CloseSession(session.getId()));
  }

  /**
   * Appends {@code command}. If that completes {@code decidedRequest}, whose result has committed
   * elsewhere, the reply does not wait for this shard's commit.
   */
  public void appendCompletion(Command command, @Nullable RequestId decidedRequest) {
    this.decidedRequest = decidedRequest;
    term.appendCommand(command);
    this.decidedRequest = null;
  }

  public void sendResult(Session session, long sequence, Result result) {
    LeaderSession target = sessions.get(session.getId());
    if (target == null) {
      return;
    }
    target.logQuota.countResult(result);
    RunningRequest request = target.stopRequest(sequence);
    if (request != null && !(result instanceof Result.Failed)) {
      target.lastProgressNanos = term.context.nanoTime();
    }
    // The client drops a reply that overtakes Attached, which precedes what the transaction sent.
    boolean isDecided =
        request != null
            && request.attachCount == target.attachCount
            && decidedRequest != null
            && decidedRequest.origin() == term.shard
            && decidedRequest.sessionId() == session.getId()
            && decidedRequest.sequence() == sequence;
    long index = isDecided ? term.context.getCommitIndex() : term.getStateIndex();
    ServerMessage reply =
        new ServerMessage.Reply(
            term.shard, session.getId(), sequence, term.context.createReceipt(index), result);
    if (isDecided && target.isAttached) {
      term.context.sendToClientImmediately(requireNonNull(target.client), reply);
    } else {
      sendMessage(target, reply);
    }
  }

  public void sendMessage(long sessionId, ServerMessage message) {
    LeaderSession session = sessions.get(sessionId);
    if (session != null) {
      sendMessage(session, message);
    }
  }

  public void sendMessage(LeaderSession session, ServerMessage message) {
    if (!session.isAttached) {
      return;
    }
    ClientEndpoint client = requireNonNull(session.client);
    if (message instanceof ServerMessage.Reply reply) {
      session.receiptIndex = reply.receipt().index();
    } else if ((message instanceof ServerMessage.Delivered
            || message instanceof ServerMessage.WatchEvent)
        && session.receiptIndex != term.getStateIndex()) {
      session.receiptIndex = term.getStateIndex();
      term.context.sendToClient(
          client,
          new ServerMessage.Committed(
              term.shard, term.context.createReceipt(session.receiptIndex)));
    }
    term.context.sendToClient(client, message);
  }

  /** Resets the logged silence of {@code session}, whose client has been heard. */
  void clearSilence(LeaderSession session) {
    if (session.session.getSilenceMillis() > 0) {
      term.appendCommand(new Command.SetSilence(session.getId(), 0));
    }
  }

  /** Passes one tick's share of the sessions to {@code visitor}, which may close them. */
  void sweepSessions(Consumer<LeaderSession> visitor) {
    for (int count = countSweptPerTick(sessions.size()); count > 0; count--) {
      visitor.accept(sessions.getAndMoveToLast(sessions.firstLongKey()));
    }
  }

  public void handleTick() {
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
