package lockstep.node;

import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import lockstep.exchange.Exchange;
import lockstep.gateway.ClientConnection;
import lockstep.gateway.ConnectionLimits;
import lockstep.gateway.Gateway;
import lockstep.peer.DataConnections;
import lockstep.peer.Peer;
import lockstep.peer.PeerHello.Boot;
import lockstep.peer.PeerPositions;
import lockstep.replica.NodeServices;
import lockstep.transport.Connection;
import lockstep.transport.EventLoop;
import lockstep.wire.WireReader;

/** The work of the loop that owns the connections of clients and peers, and runs no shard. */
final class NetworkLoop {
  private static final int TICKS_PER_PROBE = 3;

  private final EventLoop loop;
  private final NodeLifecycle lifecycle;
  private final Exchange exchange;
  private final Gateway gateway;
  private final DataConnections peers;

  private long tickCount;

  NetworkLoop(
      NodeOptions options,
      NodeEnvironment environment,
      NodeServices services,
      NodeLifecycle lifecycle,
      PeerPositions positions,
      IntUnaryOperator getLoopIndex,
      IntPredicate isShardReachable) {
    loop = environment.networkLoop();
    this.lifecycle = lifecycle;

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
            isShardReachable);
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

  Exchange getExchange() {
    return exchange;
  }

  ConnectionLimits getConnectionLimits() {
    return gateway.getLimits();
  }

  /** Thread-safe, like the other methods that report a change. */
  void start() {
    execute(this::handleTick);
  }

  void handleRoute(int shard) {
    execute(() -> gateway.refreshRoute(shard));
  }

  void handleAddressChange() {
    execute(gateway::refreshNodes);
  }

  void handleLivenessChange() {
    execute(
        () -> {
          peers.refresh();
          gateway.refreshStatus();
        });
  }

  InboundSession openClientSession(Connection connection) {
    ClientConnection client = gateway.addClient(connection);
    return new InboundSession() {
      @Override
      public void handleFrame(WireReader frame) {
        client.handleFrame(frame);
      }

      @Override
      public void handlePartialFrame(int frameBytes) {
        client.handlePartialFrame(frameBytes);
      }

      @Override
      public void handleClose() {
        client.handleClose();
      }
    };
  }

  InboundSession openPeerSession(Connection connection, Peer peer, Boot peerBoot) {
    DataConnections.Receiver receiver = peers.addAccepted(connection, peer, peerBoot);
    return new InboundSession() {
      @Override
      public void handleFrame(WireReader frame) {
        receiver.handleFrame(frame);
      }

      @Override
      public void handlePartialFrame(int frameBytes) {
        receiver.handlePartialFrame();
      }

      @Override
      public void handleClose() {
        receiver.handleClose();
      }
    };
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
