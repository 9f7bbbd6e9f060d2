package lockstep.client.connection;

import java.time.Duration;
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
import lockstep.time.Backoff;
import lockstep.transport.Address;
import lockstep.transport.EventLoop;
import lockstep.transport.Network;
import lockstep.wire.FormatVersion;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a connection to the gateway, to its standby and to each server that a shard needs,
 * reconnecting with backoff. Without a usable gateway it tries every address that it knows.
 */
public final class ConnectionPool {
  public static final long TICK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  public static final int TICKS_PER_HEARTBEAT = 4;

  /** The seeds that a new client tries at once, however many it has. */
  private static final int INITIAL_ATTEMPT_COUNT = 3;

  /** Outlasts a replaced server that waits for a peer, and a reload of credentials. */
  static final int LASTING_REFUSAL_TICK_COUNT = 10 * TICKS_PER_HEARTBEAT;

  /** Lane 0 is reserved for the servers' failure detectors. */
  private static final int LANE = 1;

  /** The user of the connections. A connection is ready once its first cluster view has arrived. */
  public interface Listener {
    boolean needsNode(int nodeId);

    void handleMessage(ServerConnection source, ServerMessage message);

    void handleClosed(ServerConnection connection);

    /** Reports that another connection may now be the best one for a shard. */
    void handleConnectionsChanged();
  }

  private final EventLoop loop;
  private final Network network;
  private final List<Address> seeds;
  private final RandomGenerator random;
  private final Listener listener;
  private final GatewaySelector gateways;
  private final Map<Address, Dialer> dialersByAddress = new LinkedHashMap<>();
  private final Map<Integer, Address> addressesByNode = new LinkedHashMap<>();
  private final Map<Integer, ServerConnection> readyConnectionsByNode = new LinkedHashMap<>();
  private volatile long clusterId;
  private volatile int clusterVersion = FormatVersion.SUPPORTED.oldest();
  private volatile int shardCount;

  /** Whether the last tick found no usable gateway. */
  private boolean isSearching = true;

  /** Consecutive ticks that found no ready connection. */
  private int disconnectedTickCount;

  /** Of those, the consecutive ticks at which a majority of the nodes had refused the client. */
  private int refusedTickCount;

  private boolean isClosed;

  public ConnectionPool(
      EventLoop loop,
      Network network,
      List<Address> seeds,
      RandomGenerator random,
      Listener listener) {
    this.loop = loop;
    this.network = network;
    this.seeds = seeds;
    this.random = random;
    this.listener = listener;
    gateways = new GatewaySelector(random, this::findConnection);
    seeds.forEach(address -> dialersByAddress.put(address, new Dialer(address)));
  }

  /** Returns 0 until a server has accepted the client. Thread-safe. */
  public long getClusterId() {
    return clusterId;
  }

  /** Returns the highest version that a server has announced, or the oldest. Thread-safe. */
  public int getClusterVersion() {
    return clusterVersion;
  }

  /** Returns 0 until a server has accepted the client. */
  public int getShardCount() {
    return shardCount;
  }

  public @Nullable ServerConnection findConnection(int nodeId) {
    return readyConnectionsByNode.get(nodeId);
  }

  public @Nullable ServerConnection getGateway() {
    return gateways.getGateway();
  }

  /** Returns whether messages should go to their leaders without a gateway. */
  public boolean isDirect() {
    ServerConnection gateway = getGateway();
    return gateway != null && gateway.getStatus().acceptsDirectTraffic();
  }

  public boolean isUsable(ServerConnection connection) {
    return gateways.isUsable(connection);
  }

  public void connectToNeededServers() {
    for (Dialer dialer : List.copyOf(dialersByAddress.values())) {
      dialer.connectIfNeeded();
    }
  }

  /** Ends the backoff for a node that is known to be up. */
  public void endBackoff(int nodeId) {
    Dialer dialer = dialersByAddress.get(addressesByNode.get(nodeId));
    if (dialer != null) {
      dialer.finishBackoff();
    }
  }

  /** Called every {@link #TICK_NANOS}. */
  public void handleTick(boolean isHeartbeatDue) {
    gateways.handleTick();
    disconnectedTickCount = readyConnectionsByNode.isEmpty() ? disconnectedTickCount + 1 : 0;
    refusedTickCount = isRefusedByMajority() ? refusedTickCount + 1 : 0;
    for (Dialer dialer : List.copyOf(dialersByAddress.values())) {
      dialer.handleTick(isHeartbeatDue);
    }
    dialersByAddress.values().removeIf(Dialer::isObsolete);
    gateways.refresh();
    isSearching = !gateways.hasUsableGateway();
    refresh();
  }

  /** With a minority, the other nodes can still return and serve the client. */
  private boolean isRefusedByMajority() {
    if (hasConnection()) {
      return false;
    }
    long refusalCount =
        addressesByNode.values().stream()
            .map(dialersByAddress::get)
            .filter(dialer -> dialer != null && dialer.wasRefused)
            .count();
    return 2 * refusalCount > addressesByNode.size();
  }

  public boolean hasConnection() {
    return !readyConnectionsByNode.isEmpty();
  }

  /** Returns whether the servers run, and have kept refusing this client. */
  public boolean hasLastingRefusal() {
    return refusedTickCount >= LASTING_REFUSAL_TICK_COUNT;
  }

  /** Tells why the client has no connection. */
  public String describeDisconnection() {
    return isRefusedByMajority()
        ? "the servers refuse this client: "
            + describeErrors()
            + "; connect a new client if they now belong to another cluster, or need another"
            + " version or credential"
        : "no server is reachable: " + describeErrors();
  }

  /** Lists each server with its last error. */
  private String describeErrors() {
    return dialersByAddress.values().stream()
        .map(dialer -> dialer.address + " (" + dialer.lastError + ")")
        .collect(Collectors.joining(", "));
  }

  public void close() {
    isClosed = true;
    closeConnections("the client is closed");
  }

  /** Closes the connections that exist now, and returns their number. */
  public int closeConnections(String reason) {
    List<ServerConnection> connections =
        dialersByAddress.values().stream()
            .map(dialer -> dialer.connection)
            .filter(Objects::nonNull)
            .toList();
    connections.forEach(connection -> connection.close(reason));
    return connections.size();
  }

  private void refresh() {
    gateways.refresh();
    isSearching &= !gateways.hasUsableGateway();
    listener.handleConnectionsChanged();
    connectToNeededServers();
  }

  /**
   * A client that has lost all connections makes one attempt, and one more with each tick. Other
   * clients have probably lost theirs too, and surplus TLS handshakes would delay them all.
   */
  private boolean canStartAttempt() {
    int minAttemptCount = shardCount == 0 ? INITIAL_ATTEMPT_COUNT : 1;
    return !readyConnectionsByNode.isEmpty()
        || dialersByAddress.values().stream().filter(dialer -> dialer.connection != null).count()
            < Math.max(minAttemptCount, disconnectedTickCount);
  }

  private boolean needsNode(int nodeId) {
    return gateways.needsNode(nodeId) || listener.needsNode(nodeId);
  }

  private void raiseClusterVersion(int version) {
    if (version > clusterVersion) {
      clusterVersion = version;
    }
  }

  private void handleView(ServerMessage.ClusterView view) {
    addressesByNode.clear();
    for (NodeAddress node : view.nodes()) {
      addressesByNode.put(node.nodeId(), node.address());
      dialersByAddress
          .computeIfAbsent(node.address(), Dialer::new)
          .updateResolvedAddress(node.resolvedAddress());
    }
    gateways.setNodes(view.nodes());
  }

  /** An address, and the state of connecting to it. */
  private final class Dialer implements ServerConnection.Listener {
    final Address address;
    @Nullable ServerConnection connection;
    boolean isReady;
    boolean isBackingOff;
    int unneededTickCount;
    final Backoff backoff = new Backoff(Duration.ofMillis(10), Duration.ofMillis(500));
    String lastError = "no answer";
    boolean wasRefused;

    /** Where a server last reached {@link #address}. Failed attempts alternate between the two. */
    @Nullable Address resolvedAddress;

    boolean usesResolvedAddress;

    Dialer(Address address) {
      this.address = address;
    }

    boolean isObsolete() {
      return connection == null
          && !isBackingOff
          && !seeds.contains(address)
          && !addressesByNode.containsValue(address);
    }

    /** A connection outlasts its last use, so that its sessions are first attached elsewhere. */
    void handleTick(boolean isHeartbeatDue) {
      if (connection == null) {
        return;
      }
      boolean isNeeded = !isReady || isSearching || needsNode(connection.getNodeId());
      unneededTickCount = isNeeded ? 0 : unneededTickCount + 1;
      if (unneededTickCount > 2 * TICKS_PER_HEARTBEAT) {
        connection.close("it is not needed");
      } else {
        connection.handleTick(isHeartbeatDue);
      }
    }

    void connectIfNeeded() {
      if (connection == null && !isBackingOff && !isClosed && isNeeded() && canStartAttempt()) {
        unneededTickCount = 0;
        connection = new ServerConnection(loop, clusterId, this);
        Address target = usesResolvedAddress && resolvedAddress != null ? resolvedAddress : address;
        network.connect(target, LANE, loop, connection);
      }
    }

    void updateResolvedAddress(@Nullable Address reported) {
      if (reported != null && !reported.equals(resolvedAddress)) {
        // The first report is no sign of a move, and the client may be in another network.
        usesResolvedAddress = resolvedAddress != null;
        resolvedAddress = reported;
      }
    }

    private boolean isNeeded() {
      return (isSearching && readyConnectionsByNode.isEmpty())
          || findUnconnectedNodes().stream().anyMatch(nodeId -> isSearching || needsNode(nodeId));
    }

    /** Returns the nodes that are expected at this address and have no connection. */
    private List<Integer> findUnconnectedNodes() {
      return addressesByNode.entrySet().stream()
          .filter(node -> node.getValue().equals(address) && findConnection(node.getKey()) == null)
          .map(Map.Entry::getKey)
          .toList();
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
      if (message instanceof ServerMessage.ClusterView view) {
        handleView(view);
        listener.handleMessage(source, view);
        if (!isReady) {
          register(source);
        }
        refresh();
      } else if (message instanceof ServerMessage.ClusterVersion announced) {
        raiseClusterVersion(announced.version());
      } else if (message instanceof ServerMessage.GatewayStatus status) {
        gateways.handleStatus(status);
        if (isReady) {
          refresh();
        }
      } else {
        listener.handleMessage(source, message);
      }
    }

    private void register(ServerConnection ready) {
      int nodeId = ready.getNodeId();
      if (addressesByNode.containsValue(address) && !address.equals(addressesByNode.get(nodeId))) {
        ready.close("node " + nodeId + " answers at the address of another node");
      } else if (readyConnectionsByNode.putIfAbsent(nodeId, ready) != null) {
        ready.close("node " + nodeId + " is already connected");
      } else {
        isReady = true;
        backoff.reset();
      }
    }

    @Override
    public void handleClosed(ServerConnection closed, String reason) {
      connection = null;
      lastError = reason;
      wasRefused = closed.isRefused();
      if (isReady) {
        isReady = false;
        readyConnectionsByNode.remove(closed.getNodeId());
      } else {
        usesResolvedAddress = !usesResolvedAddress;
      }
      if (isClosed) {
        return;
      }
      if (unneededTickCount == 0) {
        findUnconnectedNodes().forEach(gateways::postpone);
      }
      isBackingOff = true;
      long delayNanos = backoff.getDelayNanos();
      loop.schedule(random.nextLong(delayNanos / 2, delayNanos), this::finishBackoff);
      backoff.increaseDelay();
      listener.handleClosed(closed);
      refresh();
    }

    private void finishBackoff() {
      isBackingOff = false;
      connectIfNeeded();
    }
  }
}
