package lockstep.client.core;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import lockstep.client.connection.ConnectionPool;
import lockstep.client.connection.ServerConnection;
import lockstep.client.session.ClientCommand;
import lockstep.client.session.ClientSession;
import lockstep.client.session.CommandQueue;
import lockstep.client.session.RequestFailure;
import lockstep.collection.SequenceMap;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.CommitReceipt;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import lockstep.time.Backoff;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the server that carries one shard's reads and session, and sends them again on a change.
 */
final class ShardClient implements ClientSession.Transport {
  private static final int MAX_UNANSWERED_READS = 4096;

  /**
   * The failed retries, 635 ms in all, after which the gateway may be the cause, and the client
   * connects to the replicas. An election must not last that long: all clients wait for it, and
   * their TLS handshakes would stall the servers. See journal/separate-machines.md.
   */
  private static final int SEARCH_RETRY_COUNT = 7;

  /** The same, 155 ms in all, once the gateway reports the shard as unreachable. */
  private static final int OUTAGE_SEARCH_RETRY_COUNT = 5;

  final int index;

  /** Learns that the session has started to order operations on a channel. */
  final Consumer<ShardSession> onFirstQueue;

  private final ConnectionPool pool;
  private final CommandQueue commands;
  private final RandomGenerator random;
  private final SequenceMap<Query> unansweredReads = new SequenceMap<>();
  private final ArrayDeque<Query> waitingReads = new ArrayDeque<>(0);

  /**
   * The connections to which the leader may have bound the session. They stay open until it
   * confirms another, because it would take their closing for the end of this client.
   */
  private final Set<ServerConnection> boundConnections = new HashSet<>(2);

  /** The leader of the highest term that is known to have had one. It may have resigned since. */
  private @Nullable Integer leader;

  private long leaderTerm = -1;
  private List<Integer> replicas = List.of();
  private long replicasTerm = -1;

  /** The connection in use; null while no server reaches the leader, and after a refusal. */
  private @Nullable ServerConnection connection;

  private @Nullable ShardSession session;

  /** Why the leader refused the last attach, until it accepts one. */
  private @Nullable String attachRefusal;

  private CommitReceipt latestReceipt = CommitReceipt.NONE;

  /** Stays unchanged while the session reattaches, so that a read cannot hide its rollback. */
  private CommitReceipt attachReceipt = CommitReceipt.NONE;

  private long nextReadId = 1;

  /** Whether a message was refused, so that only a new route or the retry ends the wait. */
  private boolean isRefused;

  /** Whether a command has failed fast since the last retry, so that the search goes on. */
  private boolean hasFailedFast;

  private boolean isRetrying;
  private boolean isRetryScheduled;
  private long failedRetryCount;

  /** The retries that were scheduled during the search for another server. */
  private long searchRetryCount;

  private final Backoff retryBackoff = new Backoff(Duration.ofMillis(5), Duration.ofMillis(320));

  ShardClient(
      int index,
      ConnectionPool pool,
      CommandQueue commands,
      RandomGenerator random,
      Consumer<ShardSession> onFirstQueue) {
    this.onFirstQueue = onFirstQueue;
    this.index = index;
    this.pool = pool;
    this.commands = commands;
    this.random = random;
  }

  int getClusterVersion() {
    return pool.getClusterVersion();
  }

  ShardSession getSession() {
    if (session == null) {
      session = new ShardSession(this, commands, random);
    }
    return session;
  }

  @Nullable ShardSession findSession() {
    return session;
  }

  @Override
  public boolean isConnected() {
    return connection != null;
  }

  /** Returns whether the shard has reads to answer or a session to keep alive. */
  boolean isInUse() {
    return !unansweredReads.isEmpty() || (session != null && session.requests.isInUse());
  }

  /** Returns whether the leader is likely to answer. */
  boolean isReachable() {
    return connection != null || (!isRefused && selectConnection() != null);
  }

  /** Returns whether the client should be connected to node {@code nodeId} for this shard. */
  boolean needsNode(int nodeId) {
    if (isInUse() && boundConnections.contains(pool.findConnection(nodeId))) {
      return true;
    }
    boolean isLeader = Objects.equals(leader, nodeId);
    return connection == null
        ? (isLeader && isInUse() && (pool.isDirect() || isSearching()))
            || (isSearching() && replicas.contains(nodeId))
        : connection.getNodeId() == nodeId || (isLeader && pool.isDirect());
  }

  private boolean isSearching() {
    return isRetryScheduled
        && failedRetryCount
            >= (getUnreachableShards().contains(index)
                ? OUTAGE_SEARCH_RETRY_COUNT
                : SEARCH_RETRY_COUNT);
  }

  /** Returns whether the search has lasted for one whole retry delay, which is at least 160 ms. */
  private boolean hasSearchFailed() {
    return searchRetryCount > 1;
  }

  @Override
  public void sendAttach(long attachId, ClientMessage.SessionNonce nonce, long sessionId) {
    boundConnections.add(connection);
    send(
        new ClientMessage.Attach(
            index,
            attachId,
            nonce,
            sessionId,
            attachReceipt,
            getSession().takers.getLastDeliveryNumber(),
            getSession().watches.listPositions(),
            commands.clientName));
  }

  @Override
  public void send(ClientMessage message) {
    Objects.requireNonNull(connection, "connection").send(message);
  }

  /**
   * Returns the gateway if it reaches the leader. The leader's own node is used where the gateway
   * asks for that, and where it has not reached the leader for a while.
   */
  private @Nullable ServerConnection selectConnection() {
    ServerConnection gateway = pool.getGateway();
    boolean isForwarded = gateway != null && gateway.findLeader(index) != null;
    ServerConnection direct = leader == null ? null : pool.findConnection(leader);
    if (direct == null || !Objects.equals(direct.findLeader(index), leader)) {
      return isForwarded ? gateway : null;
    } else if (isForwarded) {
      return pool.isDirect() && pool.isUsable(direct) ? direct : gateway;
    }
    return pool.isDirect() || isSearching() || direct.equals(connection) ? direct : null;
  }

  /** Moves to the best connection, unless a refusal delays that or nothing needs one. */
  @Override
  public void connect() {
    if (isRefused || (connection == null && !isInUse() && !hasFailedFast)) {
      return;
    }
    ServerConnection selected = selectConnection();
    if (selected == null) {
      dropConnection();
      scheduleRetry();
    } else if (!selected.equals(connection)) {
      dropConnection();
      connection = selected;
      resendMessages();
      if (pool.isDirect() && !Objects.equals(leader, selected.getNodeId())) {
        pool.connectToNeededServers();
      }
    }
  }

  private void resendMessages() {
    if (session != null && session.requests.isInUse()) {
      if (isRetrying) {
        session.requests.attach();
      } else {
        session.requests.attachAndResend();
      }
    }
    for (long readId : unansweredReads.copyKeys()) {
      sendRead(readId, Objects.requireNonNull(unansweredReads.findValue(readId)));
    }
  }

  /** Stops using the current connection, which has refused a message, until after a delay. */
  @Override
  public void disconnect() {
    if (connection != null) {
      dropConnection();
      scheduleRetry();
      isRefused = isRetryScheduled;
    }
  }

  private void dropConnection() {
    if (connection != null && session != null) {
      session.requests.handleDisconnect();
    }
    connection = null;
  }

  private void scheduleRetry() {
    if (isRetryScheduled || !(isInUse() || hasFailedFast)) {
      return;
    }
    isRetryScheduled = true;
    commands.scheduler.loop.schedule(retryBackoff.getDelayNanos(), this::retry);
    if (isSearching()) {
      searchRetryCount++;
    }
    if (isSearching() || pool.isDirect()) {
      pool.connectToNeededServers();
    }
  }

  private void retry() {
    boolean wasWaiting = connection == null;
    isRetrying = isRefused;
    isRefused = false;
    connect();
    isRetrying = false;
    isRetryScheduled = false;
    if (wasWaiting) {
      failedRetryCount++;
      retryBackoff.increaseDelay();
    }
    if (connection == null) {
      scheduleRetry();
    }
    hasFailedFast = false;
    refuseWaitingCommands();
  }

  private void resetRetries() {
    failedRetryCount = 0;
    searchRetryCount = 0;
    retryBackoff.reset();
  }

  /** Fails {@code command} if the shard is unreachable, and returns whether it is. */
  boolean tryRefuse(ClientCommand command) {
    if (!isUnreachable()) {
      return false;
    }
    hasFailedFast = true;
    scheduleRetry();
    command.fail(RequestFailure.createUnreachable(index));
    return true;
  }

  /** Refuses the fail-fast commands that cannot have taken effect, if the shard is unreachable. */
  void refuseWaitingCommands() {
    if (isUnreachable()) {
      unansweredReads.removeIf(read -> read.failsFast && tryRefuse(read));
      waitingReads.removeIf(read -> read.failsFast && tryRefuse(read));
      sendWaitingReads();
      if (session != null) {
        for (CallRequest request : session.listUnsentCalls()) {
          if (request.failsFast && request.isUnsent() && tryRefuse(request)) {
            request.leaveHolder();
          }
        }
      }
    }
  }

  /**
   * Returns whether the gateway reports an outage of this shard, and the search for another server
   * has failed. If it reaches no shard at all, waiting delays no other work.
   */
  private boolean isUnreachable() {
    return connection == null && hasSearchFailed() && hasOutage() && !isReachable();
  }

  /** Like {@link #isUnreachable}, but also if this client reaches no shard, or no server. */
  boolean isKnownUnreachable() {
    return connection == null
        && (pool.getGateway() == null
            ? retryBackoff.isAtMaximum()
            : hasSearchFailed() && getUnreachableShards().contains(index))
        && !isReachable();
  }

  /** Returns whether the gateway reports an outage of this shard, though not of all. */
  boolean hasOutage() {
    List<Integer> shards = getUnreachableShards();
    return !shards.isEmpty()
        && shards.size() < pool.getShardCount()
        && shards.contains(index)
        && (session == null || !session.requests.isAttached());
  }

  private List<Integer> getUnreachableShards() {
    ServerConnection gateway = pool.getGateway();
    return gateway == null ? List.of() : gateway.getStatus().unreachableShards();
  }

  /** Reports that the leader has bound the session to the current connection. */
  @Override
  public void handleAttached() {
    boundConnections.removeIf(bound -> !bound.equals(connection));
    resetRetries();
  }

  void handleConnectionClosed(ServerConnection closed) {
    boundConnections.remove(closed);
    if (closed.equals(connection)) {
      dropConnection();
    }
  }

  void handleRefusal(ServerConnection source) {
    if (source.equals(connection)) {
      disconnect();
    }
  }

  /** Learns where {@code source} now sends this shard's messages. {@link #connect} must follow. */
  void handleRoute(ServerConnection source, ShardRoute route) {
    if (route.term() >= replicasTerm && !route.replicas().isEmpty()) {
      replicas = route.replicas();
      replicasTerm = route.term();
    }
    if (!source.updateRoute(route)) {
      return;
    }
    if (source.equals(connection)) {
      dropConnection();
    }
    isRefused &= route.leader() == null;
    if (route.leader() != null && route.term() > leaderTerm) {
      leader = route.leader();
      leaderTerm = route.term();
      pool.endBackoff(leader);
    }
  }

  void handleSessionMessage(ServerConnection source, ServerMessage message) {
    if (session != null && source.equals(connection)) {
      attachRefusal = message instanceof ServerMessage.Attached ? null : attachRefusal;
      session.handleMessage(message);
    }
  }

  void recordReceipt(CommitReceipt receipt) {
    if (receipt.isLaterThan(latestReceipt)) {
      latestReceipt = receipt;
    }
    if (session == null || !session.requests.isReattaching()) {
      attachReceipt = latestReceipt;
    }
  }

  void submitRead(Query read) {
    waitingReads.add(read);
    sendWaitingReads();
  }

  private void sendWaitingReads() {
    while (unansweredReads.getSize() < MAX_UNANSWERED_READS && !waitingReads.isEmpty()) {
      long readId = nextReadId++;
      Query read = waitingReads.remove();
      unansweredReads.addValue(readId, read);
      if (connection == null) {
        connect();
      } else {
        sendRead(readId, read);
      }
    }
  }

  private void sendRead(long readId, Query read) {
    send(read.createMessage(index, readId, latestReceipt, commands.scheduler.getTime()));
  }

  void completeRead(long readId, CommitReceipt receipt, ServerMessage reply) {
    recordReceipt(receipt);
    Query read = unansweredReads.removeValue(readId);
    if (read != null) {
      resetRetries();
      read.complete(reply);
      sendWaitingReads();
    }
  }

  void failRead(long readId, RequestFailure failure) {
    Query read = removeRead(readId);
    if (read != null) {
      read.fail(failure);
    }
  }

  @Nullable Query removeRead(long readId) {
    Query read = unansweredReads.removeValue(readId);
    sendWaitingReads();
    return read;
  }

  /** Removes and returns the reads that satisfy {@code condition}. Late replies are ignored. */
  List<Read> removeReads(Predicate<Read> condition) {
    List<Read> removed = new ArrayList<>();
    Predicate<Query> remover =
        query -> query instanceof Read read && condition.test(read) && removed.add(read);
    unansweredReads.removeIf(remover);
    waitingReads.removeIf(remover);
    sendWaitingReads();
    return removed;
  }

  /** Tries again after a delay, because other sessions may end. */
  void handleAttachRefusal(ServerConnection source, String reason) {
    if (source.equals(connection)) {
      attachRefusal = reason;
      disconnect();
    }
  }

  void scanDeadlines(long now) {
    List<Query> expired = new ArrayList<>();
    unansweredReads.removeIf(
        read -> commands.scheduler.checkExpiry(read, now) && expired.add(read));
    commands.scheduler.removeExpired(waitingReads, now, expired);
    expired.forEach(read -> read.fail(RequestFailure.createUnavailable(describeTimeout(read))));
    sendWaitingReads();
    if (session != null) {
      session.scanDeadlines(now);
    }
  }

  @Override
  public String describeTimeout(ClientCommand command) {
    if (!pool.hasConnection()) {
      return command.describeTimeout() + ": " + pool.describeDisconnection();
    } else if (attachRefusal != null) {
      return command.describeTimeout() + ": " + attachRefusal;
    }
    String state =
        connection == null
            ? " has no reachable leader; check that a majority of nodes " + replicas + " is running"
            : " is led by node " + leader + ", which is overloaded, cut off or " + describeWait();
    return command.describeTimeout() + ": shard " + index + state;
  }

  /** A key can have moved or be granted to a shard that the command does not name. */
  private String describeWait() {
    List<Integer> shards = getUnreachableShards().stream().filter(shard -> shard != index).toList();
    return shards.isEmpty()
        ? "waiting"
        : "waiting, possibly for one of shards " + shards + ", which have no reachable leader";
  }

  void failRequests(RequestFailure failure) {
    List<Query> reads = unansweredReads.copyValues();
    reads.addAll(waitingReads);
    unansweredReads.removeIf(read -> true);
    waitingReads.clear();
    reads.forEach(read -> read.fail(failure));
    if (session != null) {
      session.failRequests(failure);
    }
  }
}
