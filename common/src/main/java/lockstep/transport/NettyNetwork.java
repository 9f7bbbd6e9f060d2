package lockstep.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.NetUtil;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.Closeable;
import java.io.IOException;
import java.net.Inet4Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** TCP connections whose handlers run on {@link NettyEventLoop}s. Holds no resource of its own. */
@SuppressWarnings("FutureReturnValueIgnored") // Failures reach the connection's handler.
public final class NettyNetwork implements Network {
  /** Covers name resolution, and the TCP and TLS handshakes. */
  public static final Duration DEFAULT_CONNECT_TIMEOUT = Duration.ofSeconds(3);

  /** Keep-alive time of this package's shared threads, which no closed client may leave behind. */
  static final int IDLE_THREAD_TIMEOUT_SECONDS = 2;

  /** Runs the blocking name lookups: one daemon thread for each lookup in progress. */
  private static final Executor RESOLVER =
      new ThreadPoolExecutor(
          0,
          Integer.MAX_VALUE,
          IDLE_THREAD_TIMEOUT_SECONDS,
          TimeUnit.SECONDS,
          new SynchronousQueue<>(),
          new DefaultThreadFactory("lockstep-resolver", true));

  /** A blocking name lookup. */
  interface HostResolver {
    InetAddress[] resolveHost(String host) throws UnknownHostException;
  }

  private final HostResolver resolver;
  private final Duration connectTimeout;
  private final @Nullable TlsCredentials credentials;

  /** Creates a network without TLS. */
  public NettyNetwork() {
    this(DEFAULT_CONNECT_TIMEOUT, null);
  }

  /** With {@code credentials}, every connection in either direction uses mutual TLS. */
  public NettyNetwork(Duration connectTimeout, @Nullable TlsCredentials credentials) {
    this(connectTimeout, credentials, InetAddress::getAllByName);
  }

  NettyNetwork(
      Duration connectTimeout, @Nullable TlsCredentials credentials, HostResolver resolver) {
    this.resolver = resolver;
    this.connectTimeout = connectTimeout;
    this.credentials = credentials;
  }

  /** Uses TLS unless {@code credentialFile} is null. Throws unless the file has {@code role}. */
  public static NettyNetwork create(@Nullable Path credentialFile, CredentialRole role)
      throws IOException {
    return new NettyNetwork(
        DEFAULT_CONNECT_TIMEOUT,
        credentialFile == null ? null : TlsCredentials.load(credentialFile, role));
  }

  /** {@inheritDoc} {@code loop} must be a {@link NettyEventLoop}. */
  @Override
  public void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler) {
    Preamble preamble = new Preamble(credentials != null, lane);
    NettyEventLoop nettyLoop = (NettyEventLoop) loop;
    loop.execute(() -> startConnecting(address, preamble, nettyLoop, handler));
  }

  private void startConnecting(
      Address address, Preamble preamble, NettyEventLoop loop, ConnectionHandler handler) {
    ConnectAttempt attempt =
        new ConnectAttempt(
            loop,
            channel -> startConnection(channel, preamble, loop, handler),
            handler::handleClose);
    if (loop.getExecutor().isShuttingDown()) {
      attempt.abort("the event loop is closed");
      return;
    }
    loop.schedule(
        connectTimeout.toNanos(),
        () ->
            attempt.abort(
                ConnectionHandler.TIMED_OUT + " after " + connectTimeout.toMillis() + " ms"));
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(address.host());
    if (literal != null) {
      attempt.connect(List.of(new InetSocketAddress(literal, address.port())));
      return;
    }
    RESOLVER.execute(
        () -> {
          try {
            List<InetSocketAddress> targets = resolveTargets(address);
            loop.execute(() -> attempt.connect(targets));
          } catch (UnknownHostException unknown) {
            loop.execute(() -> attempt.abort(describeUnknownHost(address)));
          }
        });
  }

  private NettyConnection startConnection(
      Channel channel, Preamble preamble, NettyEventLoop loop, ConnectionHandler handler) {
    NettyConnection connection = new NettyConnection(channel, loop, handler);
    channel.pipeline().addLast(connection);

    channel.writeAndFlush(preamble.encode());
    connection.start(credentials, /* isAccepted= */ false);
    channel
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                loop.runTask(handler::handleFirstBytes);
                context.pipeline().remove(this);
                context.fireChannelRead(message);
              }
            });
    return connection;
  }

  /**
   * Returns all addresses of the host, the JVM's preferred family first. Their order is random, so
   * that a server that accepts and then refuses does not get every attempt.
   */
  private List<InetSocketAddress> resolveTargets(Address address) throws UnknownHostException {
    List<InetAddress> records = new ArrayList<>(List.of(resolver.resolveHost(address.host())));
    boolean prefersIpv4 = records.get(0) instanceof Inet4Address;
    Collections.shuffle(records);
    records.sort(Comparator.comparing(record -> (record instanceof Inet4Address) != prefersIpv4));
    return records.stream().map(record -> new InetSocketAddress(record, address.port())).toList();
  }

  private static String describeUnknownHost(Address address) {
    return "cannot resolve the host name \"" + address.host() + "\"";
  }

  /** {@inheritDoc} {@code acceptor} must select {@link NettyEventLoop}s. */
  @Override
  public Closeable listen(Address address, Acceptor acceptor) throws IOException {
    InetSocketAddress resolved = resolveAddress(address);
    NettyEventLoop acceptLoop =
        new NettyEventLoop(
            "lockstep-acceptor", NettyEventLoop.DEFAULT_STACK_BYTES, Throwable::printStackTrace);
    PreambleHandler.Receiver receiver =
        (channel, preamble, remainder) -> registerAccepted(channel, preamble, remainder, acceptor);
    PendingHandshakes handshakes = new PendingHandshakes(acceptor.getMaxPendingHandshakes());
    ChannelFuture binding =
        new ServerBootstrap()
            .group(acceptLoop.getExecutor())
            .channel(NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    NettyConnection.configureChannel(channel);
                    channel.pipeline().addLast(new PreambleHandler(credentials != null, receiver));
                    countHandshake(channel, handshakes, acceptLoop.nanoTime());
                  }
                })
            .bind(resolved)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      acceptLoop.close();
      throw new IOException(
          "cannot listen on " + address + ": " + NettyConnection.describeFailure(binding.cause()),
          binding.cause());
    }
    return () -> {
      if (binding.channel().isOpen()) {
        binding.channel().close().awaitUninterruptibly();
      }
      acceptLoop.close();
    };
  }

  private static void countHandshake(Channel channel, PendingHandshakes handshakes, long nowNanos) {
    PendingHandshakes.Handshake handshake =
        handshakes.add(NettyConnection.getPeerIpAddress(channel), nowNanos, channel::close);
    channel.attr(NettyConnection.PENDING_HANDSHAKE).set(handshake);
    channel.closeFuture().addListener(closed -> handshake.finish());
  }

  private void registerAccepted(
      Channel channel, Preamble preamble, ByteBuf remainder, Acceptor acceptor) {
    NettyEventLoop loop = (NettyEventLoop) acceptor.selectLoop(preamble.lane());
    if (loop.getExecutor().isShuttingDown()) {
      channel.close();
      return;
    }
    channel.attr(NettyConnection.PENDING_HANDSHAKE).get().closeAction =
        () -> loop.execute(channel::close);
    loop.execute(
        () -> {
          // On the loop, registration is synchronous.
          if (loop.getExecutor().isShuttingDown()
              || !channel.isActive()
              || !loop.getExecutor().register(channel).isSuccess()) {
            channel.unsafe().closeForcibly();
            channel.attr(NettyConnection.PENDING_HANDSHAKE).get().finish();
            return;
          }
          NettyConnection connection =
              new NettyConnection(channel, loop, acceptor.createHandler(preamble.lane(), loop));
          channel.pipeline().addLast(connection);
          channel.config().setAutoRead(true);
          connection.start(credentials, /* isAccepted= */ true);
          channel.pipeline().fireChannelRead(remainder).fireChannelReadComplete();
        });
  }

  private static InetSocketAddress resolveAddress(Address address) throws UnknownHostException {
    InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
    if (resolved.isUnresolved()) {
      throw new UnknownHostException(describeUnknownHost(address));
    }
    return resolved;
  }
}
