package lockstep.monitoring;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetAddress;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import lockstep.admin.client.MonitorClient;
import lockstep.transport.Address;
import lockstep.transport.NettyNetwork;
import lockstep.transport.TlsCredentials;
import org.jspecify.annotations.Nullable;

/** The read-only HTTP port of a server, on threads of its own. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on a closed connection.
public final class MonitoringServer implements Closeable {
  private static final int MAX_CONNECTIONS = 128;
  private static final long CONNECTION_TIMEOUT_SECONDS = 15;

  private final EventLoopGroup loop =
      new MultiThreadIoEventLoopGroup(
          1, new DefaultThreadFactory("lockstep-http", true), NioIoHandler.newFactory());
  private final @Nullable TlsCredentials credentials;
  private final boolean isLoopbackOnly;
  private final MonitorClient client;
  private final Endpoints endpoints;
  private @Nullable Channel listener;

  /** Oldest first. */
  private final Set<Channel> connections = new LinkedHashSet<>();

  private MonitoringServer(
      MonitoredNode node, @Nullable TlsCredentials credentials, boolean isLoopbackOnly) {
    this.credentials = credentials;
    this.isLoopbackOnly = isLoopbackOnly;
    client = new MonitorClient(new NettyNetwork(NettyNetwork.DEFAULT_CONNECT_TIMEOUT, credentials));
    endpoints = new Endpoints(node, credentials, client, loop);
  }

  /** With {@code credentials}, every request needs a credential of the cluster, in any role. */
  public static MonitoringServer start(
      Address address, @Nullable TlsCredentials credentials, MonitoredNode node)
      throws IOException {
    InetAddress host = InetAddress.getAllByName(address.host())[0];
    MonitoringServer server = new MonitoringServer(node, credentials, host.isLoopbackAddress());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(server.loop)
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    server.openConnection(channel);
                  }
                })
            .bind(host, address.port())
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      server.close();
      throw new IOException(
          "cannot listen on http-address "
              + address
              + " ("
              + binding.cause().getMessage()
              + "): choose a free port and an address of this machine",
          binding.cause());
    }
    server.listener = binding.channel();
    long intervalMillis = RateHistory.INTERVAL.toMillis();
    server.loop.scheduleWithFixedDelay(
        server.endpoints::sampleRates, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    return server;
  }

  private void openConnection(Channel channel) {
    if (connections.size() >= MAX_CONNECTIONS) {
      // Refusing the new connection would let idle ones fail the liveness probe.
      Channel oldest = connections.iterator().next();
      connections.remove(oldest);
      oldest.close();
    }
    connections.add(channel);
    var timeout =
        loop.schedule(() -> channel.close(), CONNECTION_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.remove(channel);
              timeout.cancel(false);
            });
    if (credentials != null) {
      channel.pipeline().addLast(credentials.createServerHandler(channel.alloc()));
    }
    channel
        .pipeline()
        .addLast(new HttpServerCodec(), new HttpExchange(endpoints, credentials, isLoopbackOnly));
  }

  /** Idempotent. */
  @Override
  public void close() {
    if (listener != null && listener.isOpen()) {
      listener.close().awaitUninterruptibly();
    }
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).awaitUninterruptibly();
    client.close();
  }
}
