package lockstep.gateway;

import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntPredicate;
import lockstep.cluster.ClusterDescriptor.NodeDescriptor;
import lockstep.cluster.Route;
import lockstep.cluster.RoutingTable;
import lockstep.exchange.Exchange;
import lockstep.exchange.MessageKind;
import lockstep.exchange.Outbox;
import lockstep.memory.MemoryBudget;
import lockstep.peer.PeerDirectory;
import lockstep.protocol.NodeAddress;
import lockstep.protocol.ServerMessage;
import lockstep.protocol.ServerMessage.GatewayStatus;
import lockstep.protocol.ShardRoute;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.MalformedDataException;
import lockstep.wire.WireReader;

/**
 * Forwards the messages of this node's clients to the shards' leaders, on any node, and their
 * replies back. It holds nothing that safety needs: whenever messages of a shard may have been lost
 * it announces a route, and clients then attach and send again. Runs on the network loop.
 */
public final class Gateway implements Exchange.Listener {
  /** Far below the taker timeout, which the reports of active clients must prevent. */
  public static final long TICK_NANOS = Duration.ofMillis(100).toNanos();

  /** A node whose clients are all silent still gets reports, which show that this one is not. */
  static final int MAX_TICKS_BETWEEN_REPORTS = 11;

  /** Each leader limits what it has in this node's sockets; this limits their sum. */
  private static final int MAX_SOCKET_POOL_MULTIPLE = 3;

  private final EventLoop loop;
  private final Exchange exchange;
  private final PeerDirectory directory;
  private final RoutingTable routingTable;
  private final MemoryBudget memory;
  private final ConnectionLimits limits;
  private final GatewayAvailability availability;
  private final Long2ObjectMap<ClientConnection> clients = new Long2ObjectLinkedOpenHashMap<>();
  private final List<ClientConnection> unflushedClients = new ArrayList<>();

  /** What the clients have been told. A route has no leader unless that is connected. */
  private final ShardRoute[] routes;

  private final Int2LongMap lastReportTicks = new Int2LongOpenHashMap();
  private long tickCount;
  private GatewayStatus status;
  private long lastClientId;

  public Gateway(
      EventLoop loop,
      Exchange exchange,
      PeerDirectory directory,
      RoutingTable routingTable,
      MemoryBudget memory,
      ConnectionLimits limits,
      int maxDirectClients,
      IntPredicate isShardReachable) {
    this.loop = loop;
    this.exchange = exchange;
    this.directory = directory;
    this.routingTable = routingTable;
    this.memory = memory;
    this.limits = limits;
    availability = new GatewayAvailability(directory, maxDirectClients, isShardReachable);
    status = new GatewayStatus(false, List.of(), false);
    routes = new ShardRoute[directory.getDescriptor().shardCount()];
    Arrays.setAll(routes, this::computeRoute);
  }

  public ConnectionLimits getLimits() {
    return limits;
  }

  /** {@code newestVersion} is the newest one that the client's handshake has offered. */
  public ClientConnection addClient(Connection connection, int newestVersion) {
    ClientConnection client =
        new ClientConnection(++lastClientId, connection, newestVersion, this, loop, memory);
    limits.add(client.host);
    refreshStatus();
    clients.put(client.id, client);
    client.announceStatus(status);
    client.announceVersion(directory.getDescriptor().version());
    client.frames.add(createView());
    return client;
  }

  /** Reports that the routing table has a new route for {@code shard}. */
  public void refreshRoute(int shard) {
    ShardRoute route = computeRoute(shard);
    if (!route.equals(routes[shard])) {
      routes[shard] = route;
      sendToAll(new ServerMessage.RouteChanged(route));
    }
  }

  /** Reports that the set of nodes or an address has changed. */
  public void refreshNodes() {
    sendToAll(createView());
    refreshStatus();
  }

  /** Reports that a node may have gone up or down, or that this one is stopping. */
  public void refreshStatus() {
    GatewayStatus current = availability.computeStatus(limits.getCount());
    if (!current.equals(status)) {
      status = current;
      clients.values().forEach(client -> client.announceStatus(current));
    }
  }

  /** Called every {@link #TICK_NANOS}. */
  public void handleTick() {
    tickCount++;
    refreshStatus();
    long nowNanos = loop.nanoTime();
    List<ClientConnection> activeClients = new ArrayList<>();
    for (ClientConnection client : List.copyOf(clients.values())) {
      if (client.handleTick(nowNanos)) {
        activeClients.add(client);
      }
      client.announceStatus(status);
      client.announceVersion(directory.getDescriptor().version());
    }
    reportActivity(activeClients);
    limitQueuedBytes();
  }

  @Override
  public void handleMessage(int sourceNodeId, MessageKind kind, int shard, WireReader body) {
    ClientConnection client = clients.get(body.readVarLong());
    if (client == null) {
      return;
    } else if (kind == MessageKind.DISCONNECT) {
      client.disconnect(body.readString());
      return;
    }
    int loopIndex = body.readVarInt();
    long handledCost = body.readVarLong();
    client.upstreams.countOutput(
        sourceNodeId, loopIndex, shard, handledCost, body.getRemainingBytes());
    // A late delivery from the previous leader could overtake those that the next one repeats.
    Integer leader = getRoute(shard).leader();
    if (body.hasRemaining() && leader != null && leader == sourceNodeId) {
      client.frames.addEncoded(body);
    }
  }

  @Override
  public void handleConnectionChange(int nodeId, boolean isConnected) {
    clients.values().forEach(client -> client.upstreams.removeNode(nodeId));
    for (int shard = 0; shard < routes.length; shard++) {
      refreshRoute(shard);
    }
  }

  @Override
  public void flushClients() {
    for (int index = 0; index < unflushedClients.size(); index++) {
      unflushedClients.get(index).flush();
    }
    unflushedClients.clear();
  }

  ShardRoute getRoute(int shard) {
    if (shard < 0 || shard >= routes.length) {
      throw new MalformedDataException("shard " + shard + " is not in 0.." + (routes.length - 1));
    }
    return routes[shard];
  }

  Outbox getOutbox() {
    return exchange.getOutbox();
  }

  void scheduleFlush(ClientConnection client) {
    unflushedClients.add(client);
    exchange.requestFlush();
  }

  void removeClient(ClientConnection client) {
    clients.remove(client.id);
    limits.remove(client.host);
  }

  private ShardRoute computeRoute(int shard) {
    Route route = routingTable.getRoute(shard);
    Integer leader = route.leader();
    return (leader == null || getOutbox().isConnected(leader) ? route : route.withoutLeader())
        .toShardRoute();
  }

  private ServerMessage.ClusterView createView() {
    return new ServerMessage.ClusterView(
        directory.getDescriptor().getCurrentNodes().stream()
            .map(
                node ->
                    new NodeAddress(
                        node.nodeId(),
                        node.address(),
                        directory.findResolvedAddress(node.nodeId()),
                        node.zone()))
            .toList(),
        List.of(routes));
  }

  private void sendToAll(ServerMessage message) {
    clients.values().forEach(client -> client.frames.add(message));
  }

  private void reportActivity(List<ClientConnection> activeClients) {
    for (NodeDescriptor node : directory.getDescriptor().getCurrentNodes()) {
      int nodeId = node.nodeId();
      List<Long> clientIds =
          activeClients.stream()
              .filter(client -> client.upstreams.includesNode(nodeId))
              .map(client -> client.id)
              .toList();
      boolean isReportDue =
          tickCount - lastReportTicks.get(nodeId) > MAX_TICKS_BETWEEN_REPORTS
              && clients.values().stream()
                  .anyMatch(client -> client.upstreams.includesNode(nodeId));
      if (isReportDue || !clientIds.isEmpty()) {
        lastReportTicks.put(nodeId, tickCount);
        Upstreams.sendEvent(getOutbox(), nodeId, new ClientEvent.Active(clientIds));
      }
    }
  }

  private void limitQueuedBytes() {
    long limitBytes =
        MAX_SOCKET_POOL_MULTIPLE * memory.getPool(MemoryBudget.Use.SOCKET_BUFFERS).getLimitBytes();
    while (clients.values().stream().mapToLong(client -> client.frames.getQueuedBytes()).sum()
        > limitBytes) {
      Collections.max(
              clients.values(), Comparator.comparingLong(client -> client.frames.getQueuedBytes()))
          .disconnect("the replies that it has not read use too much memory");
    }
  }
}
