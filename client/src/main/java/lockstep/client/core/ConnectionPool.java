package lockstep.client.core;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import lockstep.protocol.HandshakeReply;
import lockstep.protocol.Limits;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.ServerMessage;
import lockstep.transport.Address;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to each server that the client needs, reconnecting with backoff. While it
 * has no connection at all, it tries every address that it knows.
 */
final class ConnectionPool {
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(10);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(500);
  private static final int LANE_COUNT = 256;

  /** The user of the connections. A connection is ready once its first cluster view has arrived. */
  interface Listener {
    boolean needsNode(int nodeId);

    void handleMessage(ServerConnection source, ServerMessage message);

    void handleReady(ServerConnection connection);

    void handleClosed(ServerConnection connection);
  }

  private final EventLoop loop;
  private final Network network;
  private final RandomGenerator random;
  private final Listener listener;
  private final int lane;
  private final Map<Address, Server> serversByAddress = new LinkedHashMap<>();
  private final Map<Integer, Server> serversByNodeId = new LinkedHashMap<>();
  private volatile long clusterId;
  private int shardCount;
  private int readyCount;
  private boolean isClosed;

  ConnectionPool(
      EventLoop loop,
      Network network,
      List<Address> seeds,
      RandomGenerator random,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.random = random;
    this.listener = listener;
    this.lane = random.nextInt(1, LANE_COUNT); // Lane 0 is reserved for servers.
    seeds.forEach(address -> serversByAddress.put(address, new Server(address)));
  }

  /** Returns 0 until a server has accepted the client. Thread-safe. */
  long getClusterId() {
    return clusterId;
  }

  /** Returns 0 until a server has accepted the client. */
  int getShardCount() {
    return shardCount;
  }

  @Nullable ServerConnection findConnection(int nodeId) {
    Server server = serversByNodeId.get(nodeId);
    ServerConnection connection = server != null && server.isReady ? server.connection : null;
    return connection != null && connection.getNodeId() == nodeId ? connection : null;
  }

  void connectToNeededServers() {
    for (Server server : List.copyOf(serversByAddress.values())) {
      server.connectIfNeeded();
    }
  }

  /** Ends the backoff for a node that is known to be up. */
  void endBackoff(int nodeId) {
    Server server = serversByNodeId.get(nodeId);
    if (server != null) {
      server.finishBackoff();
    }
  }

  void sendHeartbeats() {
    for (Server server : List.copyOf(serversByAddress.values())) {
      if (server.connection == null) {
        continue;
      }
      if (server.isReady && readyCount > 1 && !serversByNodeId.containsValue(server)) {
        server.connection.close("the address is an alias of a node's address");
      } else {
        server.connection.handleHeartbeatInterval();
      }
    }
  }

  /** Lists each server with its last error. */
  String describeErrors() {
    return serversByAddress.values().stream()
        .map(server -> server.address + " (" + server.lastError + ")")
        .collect(Collectors.joining(", "));
  }

  void close() {
    isClosed = true;
    closeConnections("the client is closed");
  }

  /** Closes the connections that exist now, and returns their number. */
  int closeConnections(String reason) {
    List<ServerConnection> connections =
        serversByAddress.values().stream()
            .map(server -> server.connection)
            .filter(Objects::nonNull)
            .toList();
    connections.forEach(connection -> connection.close(reason));
    return connections.size();
  }

  /** An address, and the state of connecting to it. */
  private final class Server implements ServerConnection.Listener {
    final Address address;

    /** Where a server last reached {@link #address}. Failed attempts alternate between the two. */
    @Nullable Address resolvedAddress;

    boolean usesResolvedAddress;
    @Nullable ServerConnection connection;
    boolean isReady;
    boolean isBackingOff;
    long backoffNanos = MIN_BACKOFF_NANOS;
    String lastError = "no answer";

    Server(Address address) {
      this.address = address;
    }

    void connectIfNeeded() {
      if (connection == null && !isBackingOff && !isClosed && isNeeded()) {
        connection = new ServerConnection(loop, clusterId, this);
        Address target = usesResolvedAddress && resolvedAddress != null ? resolvedAddress : address;
        network.connect(target, lane, loop, connection);
      }
    }

    void updateResolvedAddress(@Nullable Address reported) {
      if (reported != null && !reported.equals(resolvedAddress)) {
        // The first report is no sign of a move, and the client may be in another network.
        usesResolvedAddress = resolvedAddress != null;
        resolvedAddress = reported;
      }
    }

    /** Returns whether the address belongs to another node than the one that answered at it. */
    private boolean isConnectedToWrongNode() {
      return connection != null
          && serversByNodeId.containsValue(this)
          && !equals(serversByNodeId.get(connection.getNodeId()));
    }

    private boolean isNeeded() {
      return readyCount == 0
          || serversByNodeId.entrySet().stream()
              .anyMatch(entry -> equals(entry.getValue()) && listener.needsNode(entry.getKey()));
    }

    @Override
    public @Nullable String checkServer(HandshakeReply.Accepted server) {
      if (server.shardCount() < 1 || server.shardCount() > Limits.MAX_SHARD_COUNT) {
        return "the server is not part of a cluster yet";
      }
      if (shardCount != 0 && server.clusterId() != clusterId) {
        return "the server belongs to another cluster";
      }
      clusterId = server.clusterId();
      shardCount = server.shardCount();
      return null;
    }

    @Override
    public void handleMessage(ServerConnection source, ServerMessage message) {
      if (!(message instanceof ServerMessage.ClusterView view)) {
        listener.handleMessage(source, message);
        return;
      }
      for (NodeAddress node : view.nodes()) {
        Server server = serversByAddress.computeIfAbsent(node.address(), Server::new);
        server.updateResolvedAddress(node.resolvedAddress());
        serversByNodeId.put(node.nodeId(), server);
      }
      listener.handleMessage(source, view);
      for (Server server : List.copyOf(serversByAddress.values())) {
        if ((server.isReady || equals(server)) && server.isConnectedToWrongNode()) {
          Objects.requireNonNull(server.connection).close("another node answers at this address");
        }
      }
      if (connection == null) {
        connectToNeededServers();
        return;
      }
      if (!isReady) {
        isReady = true;
        readyCount++;
        backoffNanos = MIN_BACKOFF_NANOS;
      }
      listener.handleReady(source);
      connectToNeededServers();
    }

    @Override
    public void handleClosed(ServerConnection closed, String reason) {
      connection = null;
      lastError = reason;
      if (isReady) {
        isReady = false;
        readyCount--;
      } else {
        usesResolvedAddress = !usesResolvedAddress;
      }
      if (isClosed) {
        return;
      }
      isBackingOff = true;
      loop.schedule(random.nextLong(backoffNanos / 2, backoffNanos), this::finishBackoff);
      backoffNanos = Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS);
      listener.handleClosed(closed);
      if (readyCount == 0) {
        connectToNeededServers();
      }
    }

    private void finishBackoff() {
      isBackingOff = false;
      connectIfNeeded();
    }
  }
}
