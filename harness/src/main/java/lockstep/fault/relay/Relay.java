package lockstep.fault.relay;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import lockstep.peer.PeerHello;
import lockstep.transport.Address;

/**
 * A TCP proxy on loopback in front of each server, which can cut the traffic between two endpoints.
 * An endpoint is a node id or {@link #CLIENTS}. A cut is silent: it holds back data and closures
 * until it ends, as packet loss does. Administrators are never cut off. Thread-safe.
 */
public final class Relay implements Closeable {
  /** The endpoint that stands for all clients. */
  public static final int CLIENTS = -1;

  static final int ADMINISTRATORS = -2;
  private static final int BACKLOG = 1024;

  /** Selects directions of traffic. */
  public interface Cut {
    boolean blocksTraffic(int source, int destination);
  }

  private record TunnelEnds(int sourceNodeId, int targetNodeId) {}

  private final List<ServerSocket> listeners = new CopyOnWriteArrayList<>();
  private final Set<RelayedConnection> connections = ConcurrentHashMap.newKeySet();
  private final AtomicLong discardedByteCount = new AtomicLong();
  private final Map<Integer, Long> clientBytesByNode = new ConcurrentHashMap<>();
  private final Map<TunnelEnds, Integer> tunnelNodeIds = new ConcurrentHashMap<>();
  private volatile Cut cut = (source, destination) -> false;
  private volatile boolean cutsTunnels;

  /** Starts to forward connections to {@code serverAddress}, and returns the address to use. */
  public Address addServer(int nodeId, Address serverAddress) throws IOException {
    ServerSocket listener = new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
    listeners.add(listener);
    startThread(() -> acceptConnections(listener, nodeId, serverAddress));
    return new Address(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }

  private void acceptConnections(ServerSocket listener, int nodeId, Address serverAddress) {
    try {
      while (true) {
        RelayedConnection connection = new RelayedConnection(this, listener.accept(), nodeId);
        connections.add(connection);
        startThread(
            () -> {
              connection.forwardTo(serverAddress);
              connections.remove(connection);
            });
      }
    } catch (IOException failure) {
      if (!listener.isClosed()) {
        throw new UncheckedIOException(failure);
      }
    }
  }

  static void startThread(Runnable task) {
    Thread thread = new Thread(task, "relay");
    thread.setDaemon(true);
    thread.start();
  }

  /** Replaces the current cut. */
  public void setCut(Cut newCut) {
    cut = newCut;
  }

  /** Cuts {@code nodeId} off from its peers and from the clients. */
  public void isolateNode(int nodeId) {
    setCut((source, destination) -> source == nodeId || destination == nodeId);
  }

  /** Cuts {@code nodeId} off from its peers only, so clients can still ask it. */
  public void isolateFromPeers(int nodeId) {
    setCut(
        (source, destination) ->
            (source == nodeId || destination == nodeId)
                && source != CLIENTS
                && destination != CLIENTS);
  }

  /** Cuts the traffic between two endpoints, both ways. */
  public void separateEndpoints(int first, int second) {
    setCut(
        (source, destination) ->
            (source == first && destination == second)
                || (source == second && destination == first));
  }

  /** Makes a cut between two nodes also block their tunnels through a third. */
  public void extendCutsToTunnels() {
    cutsTunnels = true;
  }

  public void exemptTunnelsFromCuts() {
    cutsTunnels = false;
  }

  /** Ends the cut. What it held back is delivered. */
  public void endCut() {
    setCut((source, destination) -> false);
  }

  /** Closes each connection with a direction that {@code selection} blocks. Its data is lost. */
  public void resetConnections(Cut selection) {
    connections.stream()
        .filter(connection -> connection.isBlockedBy(selection))
        .forEach(RelayedConnection::close);
  }

  /** Returns how many bytes a cut was holding back when their connection ended. */
  public long getDiscardedByteCount() {
    return discardedByteCount.get();
  }

  /** Returns the node to which clients send the most bytes during {@code sampleDuration}. */
  public int findBusiestGateway(Duration sampleDuration) throws InterruptedException {
    clientBytesByNode.clear();
    do {
      Thread.sleep(sampleDuration.toMillis());
    } while (clientBytesByNode.isEmpty());
    return Collections.max(clientBytesByNode.entrySet(), Map.Entry.comparingByValue()).getKey();
  }

  /**
   * Returns the node that sent {@code hello} to node {@code receiverId}. The second half of a
   * tunnel repeats the hello of the first, and comes from the node that received that.
   */
  int identifySender(PeerHello hello, int receiverId) {
    TunnelEnds ends = new TunnelEnds(hello.boot().nodeId(), hello.targetNodeId());
    if (hello.path() == PeerHello.Path.FROM_RELAY && !cutsTunnels) {
      return Objects.requireNonNull(tunnelNodeIds.get(ends));
    }
    if (hello.path() == PeerHello.Path.TO_RELAY) {
      tunnelNodeIds.put(ends, receiverId);
    }
    return ends.sourceNodeId();
  }

  void addClientBytes(int nodeId, long byteCount) {
    clientBytesByNode.merge(nodeId, byteCount, Long::sum);
  }

  void addDiscardedBytes(int byteCount) {
    discardedByteCount.addAndGet(byteCount);
  }

  boolean isBlocked(int source, int destination) {
    return source != ADMINISTRATORS
        && destination != ADMINISTRATORS
        && cut.blocksTraffic(source, destination);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket listener : listeners) {
      listener.close();
    }
    connections.forEach(RelayedConnection::close);
  }
}
