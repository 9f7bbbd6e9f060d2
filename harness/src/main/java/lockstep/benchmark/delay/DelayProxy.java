package lockstep.benchmark.delay;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.bootstrap.Bootstrap;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/** The process of a TCP proxy on loopback that delays each direction by half a round trip. */
final class DelayProxy {
  private static final int MAX_LOOP_COUNT = 8;

  private final EventLoopGroup loops =
      new MultiThreadIoEventLoopGroup(
          Math.min(MAX_LOOP_COUNT, Runtime.getRuntime().availableProcessors()),
          new DefaultThreadFactory("proxy-loop", true),
          NioIoHandler.newFactory());
  private final Map<EventExecutor, DelayLine> delayLinesByLoop = new HashMap<>();

  private DelayProxy(long roundTripNanos) {
    ScheduledExecutorService timer =
        Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("proxy-timer", true));
    for (EventExecutor loop : loops) {
      delayLinesByLoop.put(loop, new DelayLine((EventLoop) loop, timer, roundTripNanos / 2));
    }
  }

  /**
   * The argument is the round trip in nanoseconds. Reads a server's port from each line of the
   * standard input, prints the port that forwards to it, and exits at the end of the input.
   */
  public static void main(String[] arguments) {
    DelayProxy proxy = new DelayProxy(Long.parseLong(arguments[0]));
    new BufferedReader(new InputStreamReader(System.in, UTF_8))
        .lines()
        .forEach(line -> System.out.println(proxy.addListener(Integer.parseInt(line))));
  }

  private int addListener(int serverPort) {
    Channel listener =
        new ServerBootstrap()
            .group(loops)
            .channel(NioServerSocketChannel.class)
            .childOption(ChannelOption.AUTO_READ, false)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel inbound) {
                    connectToServer(inbound, serverPort);
                  }
                })
            .bind(InetAddress.getLoopbackAddress(), 0)
            .syncUninterruptibly()
            .channel();
    return ((InetSocketAddress) listener.localAddress()).getPort();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the end of a closure.
  private void connectToServer(Channel inbound, int serverPort) {
    DelayLine delayLine = Objects.requireNonNull(delayLinesByLoop.get(inbound.eventLoop()));
    var connection =
        new Bootstrap()
            .group(inbound.eventLoop())
            .channel(NioSocketChannel.class)
            .handler(new DelayedForwarder(inbound, delayLine))
            .connect(InetAddress.getLoopbackAddress(), serverPort);
    inbound.pipeline().addLast(new DelayedForwarder(connection.channel(), delayLine));
    connection.addListener(
        result -> {
          if (result.isSuccess()) {
            inbound.config().setAutoRead(true);
          } else {
            inbound.close();
          }
        });
  }
}
