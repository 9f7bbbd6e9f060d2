package lockstep.network;

import java.util.function.IntUnaryOperator;
import lockstep.environment.NodeEnvironment;
import lockstep.environment.NodeLifecycle;
import lockstep.environment.NodeOptions;
import lockstep.environment.ResourceLimits;
import lockstep.exchange.Exchange;
import lockstep.exchange.InboundSession;
import lockstep.gateway.ConnectionLimits;
import lockstep.gateway.Gateway;
import lockstep.peer.DataConnections;
import lockstep.peer.Peer;
import lockstep.peer.PeerHello.Boot;
import lockstep.peer.PeerPositions;
import lockstep.replica.context.NodeServices;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;

/** The work of the loop that owns the connections of clients and peers, and runs no shard. */
public final class NetworkLoop {
  private static final int TICKS_PER_PROBE = 3;

  private final EventLoop loop;
  private final NodeLifecycle lifecycle;
  private final Exchange exchange;
  private final Gateway gateway;
  private final DataConnections peers;

  private long tickCount;

  public NetworkLoop(
      NodeServices services, PeerPositions positions, IntUnaryOperator getLoopIndex) {
    NodeOptions options = services.options();
    NodeEnvironment environment = services.environment();
    loop = environment.networkLoop();
    lifecycle = services.lifecycle();

    exchange = new Exchange(options.nodeId(), loop, services.wal(), getLoopIndex);
    ResourceLimits limits = options.limits();
    gateway =
        new Gateway(
            loop,
            exchange,
            services.directory(),
            services.routes(),
            services.memory(),
            new ConnectionLimits(limits.maxClientConnections(), limits.maxConnectionsPerHost()),
            options.maxDirectClients(),
            services.reachability()::isReachable);
    exchange.setListener(gateway);
    peers =
        new DataConnections(
            loop,
            environment.network(),
            services.directory(),
            positions,
            exchange,
            Math.max(
                    4 * TICKS_PER_PROBE,
                    services.timeouts().getElectionNanos() / Gateway.TICK_NANOS)
                / TICKS_PER_PROBE);
  }

  public Exchange getExchange() {
    return exchange;
  }

  public ConnectionLimits getConnectionLimits() {
    return gateway.getLimits();
  }

  /** Thread-safe, like the other methods that report a change. */
  public void start() {
    execute(this::handleTick);
  }

  public void handleRoute(int shard) {
    execute(() -> gateway.refreshRoute(shard));
  }

  public void handleAddressChange() {
    execute(gateway::refreshNodes);
  }

  public void handleLivenessChange() {
    execute(
        () -> {
          peers.refresh();
          gateway.refreshStatus();
        });
  }

  public InboundSession openClientSession(Connection connection, int newestVersion) {
    return gateway.addClient(connection, newestVersion);
  }

  public InboundSession openPeerSession(Connection connection, Peer peer, Boot peerBoot) {
    return peers.addAccepted(connection, peer, peerBoot);
  }

  private void handleTick() {
    if (!lifecycle.isStopped()) {
      peers.refresh();
      if (++tickCount % TICKS_PER_PROBE == 0) {
        peers.probe();
      }
      gateway.handleTick();
      loop.schedule(Gateway.TICK_NANOS, this::handleTick);
    }
  }

  private void execute(Runnable task) {
    loop.execute(
        () -> {
          if (!lifecycle.isStopped()) {
            task.run();
          }
        });
  }
}
