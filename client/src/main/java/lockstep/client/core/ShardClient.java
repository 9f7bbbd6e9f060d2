package lockstep.client.core;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import lockstep.protocol.ClientMessage;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ShardRoute;
import org.jspecify.annotations.Nullable;

/** Follows the leader of one shard, and carries that shard's reads and session to it. */
final class ShardClient {
  private static final int MAX_UNANSWERED_READS = 4096;
  private static final long MIN_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
  private static final long MAX_RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(320);

  final int index;
  private final ConnectionPool pool;
  private final CommandQueue commands;
  private final RandomGenerator random;
  private final Map<Long, Read> unansweredReads = new LinkedHashMap<>();
  private final ArrayDeque<Read> waitingReads = new ArrayDeque<>(0);

  /** The leader of the highest term that is known to have had one. It may have resigned since. */
  private @Nullable Integer leader;

  private long leaderTerm = -1;
  private List<Integer> replicas = List.of();
  private long replicasTerm = -1;

  /** The connection to the leader, unless the leader is unreachable or has refused a message. */
  private @Nullable ServerConnection connection;

  private @Nullable Session session;

  /** Why the leader refused the last attach, until it accepts one. */
  private @Nullable String attachRefusal;

  private long highestIndex;
  private long nextReadId = 1;
  private boolean wasUsed;
  private boolean isLeaderUntried;
  private boolean isRetryScheduled;
  private long retryDelayNanos = MIN_RETRY_DELAY_NANOS;

  ShardClient(int index, ConnectionPool pool, CommandQueue commands, RandomGenerator random) {
    this.index = index;
    this.pool = pool;
    this.commands = commands;
    this.random = random;
  }

  Session getSession() {
    if (session == null) {
      session = new Session(this, commands, random);
    }
    return session;
  }

  @Nullable Session findSession() {
    return session;
  }

  long getHighestIndex() {
    return highestIndex;
  }

  boolean isConnected() {
    return connection != null;
  }

  /** Returns whether the shard has reads to answer or a session to keep alive. */
  boolean isInUse() {
    return !unansweredReads.isEmpty() || (session != null && session.isInUse());
  }

  /** Returns whether the leader is likely to answer. */
  boolean isReachable() {
    return connection != null || (!isRetryScheduled && findLeaderConnection() != null);
  }

  /**
   * Returns whether the client should stay connected to node {@code nodeId}. It does so with every
   * replica, because a new leader announces itself. After a long search it tries all nodes.
   */
  boolean needsNode(int nodeId) {
    return wasUsed
        && (replicas.contains(nodeId)
            || Objects.equals(leader, nodeId)
            || (isRetryScheduled && retryDelayNanos == MAX_RETRY_DELAY_NANOS));
  }

  void send(ClientMessage message) {
    Objects.requireNonNull(connection, "connection").send(message);
  }

  private @Nullable ServerConnection findLeaderConnection() {
    return leader == null ? null : pool.findConnection(leader);
  }

  /** Starts using the leader, unless a retry is already scheduled. */
  void connect() {
    if (!wasUsed) {
      wasUsed = true;
      pool.connectToNeededServers();
    }
    if (!isRetryScheduled) {
      connectNow();
    }
  }

  private void connectNow() {
    if (connection != null || !isInUse()) {
      return;
    }
    connection = findLeaderConnection();
    if (connection == null) {
      scheduleRetry();
      return;
    }
    if (session != null && session.isInUse() && isLeaderUntried) {
      session.attachAndResend();
    } else if (session != null && session.isInUse()) {
      session.attach();
    }
    isLeaderUntried = false;
    unansweredReads.forEach(this::sendRead);
  }

  /** Stops using the current connection, and looks for the leader again after a delay. */
  void disconnect() {
    if (connection != null) {
      connection = null;
      if (session != null) {
        session.handleDisconnect();
      }
      scheduleRetry();
    }
  }

  private void scheduleRetry() {
    if (isRetryScheduled || !isInUse()) {
      return;
    }
    isRetryScheduled = true;
    commands.scheduler.loop.schedule(retryDelayNanos, this::retry);
    if (retryDelayNanos == MAX_RETRY_DELAY_NANOS) {
      pool.connectToNeededServers();
    }
  }

  private void retry() {
    if (index == ServerMessage.KeyLoad.COMMON_COORDINATOR && session != null && !isReachable()) {
      session.rerouteUnsentTransactions();
    }
    isRetryScheduled = false;
    if (connection == null) {
      retryDelayNanos = Math.min(2 * retryDelayNanos, MAX_RETRY_DELAY_NANOS);
      connectNow();
    }
  }

  void resetRetryDelay() {
    retryDelayNanos = MIN_RETRY_DELAY_NANOS;
  }

  void handleConnectionReady(ServerConnection ready) {
    if (ready.equals(findLeaderConnection())) {
      connectNow();
    }
  }

  void handleConnectionClosed(ServerConnection closed) {
    if (closed.equals(connection)) {
      disconnect();
    }
  }

  /** Learns {@code route} from {@code source}, which may have dropped a message for the shard. */
  void handleRoute(ServerConnection source, ShardRoute route, boolean wasMessageDropped) {
    boolean isSourceLeader = Objects.equals(route.leader(), source.getNodeId());
    boolean hasSourceResigned = !isSourceLeader && route.term() >= leaderTerm;
    boolean isNewLeader = route.leader() != null && route.term() > leaderTerm;
    boolean areReplicasNew =
        route.term() >= replicasTerm
            && !route.replicas().isEmpty()
            && !route.replicas().equals(replicas);
    if (isNewLeader) {
      leader = route.leader();
      leaderTerm = route.term();
      isLeaderUntried = true;
    }
    if (areReplicasNew) {
      replicas = route.replicas();
      replicasTerm = route.term();
    }
    if (wasUsed && isNewLeader) {
      pool.endBackoff(Objects.requireNonNull(leader));
    }
    if (wasUsed && areReplicasNew) {
      pool.connectToNeededServers();
    }
    if (isNewLeader || (source.equals(connection) && (wasMessageDropped || hasSourceResigned))) {
      disconnect();
    }
    if (isNewLeader || (isSourceLeader && !wasMessageDropped)) {
      connectNow();
    }
  }

  void handleSessionMessage(ServerConnection source, ServerMessage message) {
    if (session != null && source.equals(connection)) {
      attachRefusal = message instanceof ServerMessage.Attached ? null : attachRefusal;
      session.handleMessage(message);
    }
  }

  void recordIndex(long committedIndex) {
    highestIndex = Math.max(highestIndex, committedIndex);
  }

  void submitRead(Read read) {
    waitingReads.add(read);
    sendWaitingReads();
  }

  private void sendWaitingReads() {
    while (unansweredReads.size() < MAX_UNANSWERED_READS && !waitingReads.isEmpty()) {
      long readId = nextReadId++;
      Read read = waitingReads.remove();
      unansweredReads.put(readId, read);
      if (connection == null) {
        connect();
      } else {
        sendRead(readId, read);
      }
    }
  }

  private void sendRead(long readId, Read read) {
    send(new ClientMessage.Read(index, readId, highestIndex, read.name));
  }

  void handleReadReply(ServerMessage.ReadReply reply) {
    recordIndex(reply.index());
    Read read = unansweredReads.remove(reply.readId());
    if (read != null) {
      resetRetryDelay();
      read.complete(reply.object());
      sendWaitingReads();
    }
  }

  void handleReadRefusal(ServerMessage.ReadRefused refusal) {
    Read read = unansweredReads.remove(refusal.readId());
    if (read != null) {
      read.fail(RequestFailure.createLimitExceeded(refusal.reason()));
      sendWaitingReads();
    }
  }

  /** Tries again after a delay, because other sessions may end. */
  void handleAttachRefusal(ServerConnection source, String reason) {
    if (source.equals(connection)) {
      attachRefusal = reason;
      disconnect();
    }
  }

  void scanDeadlines(long now) {
    List<Read> expired = new ArrayList<>();
    commands.scheduler.removeExpired(unansweredReads.values(), now, expired);
    commands.scheduler.removeExpired(waitingReads, now, expired);
    expired.forEach(read -> read.fail(RequestFailure.createUnavailable(describeTimeout(read))));
    sendWaitingReads();
    if (session != null) {
      session.scanDeadlines(now);
    }
  }

  String describeTimeout(Command command) {
    if (attachRefusal != null) {
      return command.describeTimeout() + ": " + attachRefusal;
    }
    String state =
        connection == null
            ? " has no reachable leader; check that a majority of nodes " + replicas + " is running"
            : " is led by node " + leader + ", which is overloaded, cut off or waiting";
    return command.describeTimeout() + ": shard " + index + state;
  }

  void finishClosing(RequestFailure failure) {
    unansweredReads.values().forEach(read -> read.fail(failure));
    waitingReads.forEach(read -> read.fail(failure));
    unansweredReads.clear();
    waitingReads.clear();
    if (session != null) {
      session.finishClosing(failure);
    }
  }
}
