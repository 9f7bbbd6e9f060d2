package lockstep.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Opens a TCP connection to any of a host's addresses. The next address is tried when one fails or
 * is slow, and the first to connect is used (RFC 8305, section 5). Confined to its loop.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on an abandoned channel.
final class ConnectAttempt {
  private static final Duration NEXT_ADDRESS_DELAY = Duration.ofMillis(250);

  private final NettyEventLoop loop;
  private final Function<Channel, NettyConnection> connectionFactory;
  private final Consumer<String> onFailure;
  private final Queue<InetSocketAddress> untriedTargets = new ArrayDeque<>();
  private final List<Channel> pendingChannels = new ArrayList<>();
  private @Nullable NettyConnection connection;
  private boolean isFinished;

  /** Exactly one of {@code connectionFactory} and {@code onFailure} is called. */
  ConnectAttempt(
      NettyEventLoop loop,
      Function<Channel, NettyConnection> connectionFactory,
      Consumer<String> onFailure) {
    this.loop = loop;
    this.connectionFactory = connectionFactory;
    this.onFailure = onFailure;
  }

  void connect(List<InetSocketAddress> targets) {
    untriedTargets.addAll(targets);
    connectToNextTarget();
  }

  /** Ends the attempt, unless its connection has completed all handshakes. */
  void abort(String reason) {
    if (connection != null && !connection.isOpened()) {
      connection.close(reason);
    } else if (!isFinished) {
      finish();
      loop.runTask(() -> onFailure.accept(reason));
    }
  }

  private void connectToNextTarget() {
    InetSocketAddress target = untriedTargets.poll();
    if (target == null || isFinished) {
      return;
    } else if (loop.getExecutor().isShuttingDown()) {
      abort("the event loop is closed");
      return;
    }
    Channel channel;
    try {
      channel = new NioSocketChannel();
    } catch (ChannelException failure) {
      abort("cannot create a socket: " + failure.getCause());
      return;
    }
    NettyConnection.configureChannel(channel);
    channel.config().setConnectTimeoutMillis(0);
    pendingChannels.add(channel);
    loop.getExecutor().register(channel);
    if (!untriedTargets.isEmpty()) {
      loop.schedule(NEXT_ADDRESS_DELAY.toNanos(), this::connectToNextTarget);
    }
    channel.connect(target).addListener(result -> handleResult(channel, target, result.cause()));
  }

  private void handleResult(
      Channel channel, InetSocketAddress target, @Nullable Throwable failure) {
    if (isFinished) {
      return;
    }
    pendingChannels.remove(channel);
    if (failure instanceof ConnectException) {
      // The exception's own message depends on the locale.
      handleFailure(channel, "Connection refused: " + target);
    } else if (failure != null) {
      handleFailure(channel, NettyConnection.describeFailure(failure));
    } else if (channel.localAddress().equals(channel.remoteAddress())) {
      // TCP connects a socket to itself if its ephemeral port equals an unused target.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      handleFailure(channel, "Connection refused: " + target);
    } else {
      finish();
      connection = connectionFactory.apply(channel);
    }
  }

  private void handleFailure(Channel channel, String reason) {
    channel.close();
    if (untriedTargets.isEmpty() && pendingChannels.isEmpty()) {
      abort(reason);
    } else {
      connectToNextTarget();
    }
  }

  private void finish() {
    isFinished = true;
    pendingChannels.forEach(Channel::close);
    pendingChannels.clear();
  }
}
