package lockstep.transport;

import java.io.Closeable;
import java.io.IOException;
import java.net.BindException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Supplier;

/** A listener on a free loopback port with two loops, and one loop for connecting to it. */
final class NetworkFixture implements Closeable, Network.Acceptor {
  /** Between the ports of local clusters and the ephemeral ports, which any socket can take. */
  private static final int MIN_PORT = 32_400;

  private static final int MAX_PORT = 32_767;

  final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
  final NettyEventLoop clientLoop = createLoop("client");
  final List<NettyEventLoop> serverLoops = List.of(createLoop("server-0"), createLoop("server-1"));
  private final DatagramSocket portLock = reservePort();
  final Address address = new Address("127.0.0.1", portLock.getLocalPort());
  final Closeable listener;
  volatile Supplier<RecordingHandler> handlerFactory = RecordingHandler::new;
  private final BlockingQueue<RecordingHandler> accepted = new LinkedBlockingQueue<>();

  private final int maxPendingHandshakes;

  NetworkFixture(Network network) throws IOException {
    this(network, Integer.MAX_VALUE);
  }

  NetworkFixture(Network network, int maxPendingHandshakes) throws IOException {
    this.maxPendingHandshakes = maxPendingHandshakes;
    listener = network.listen(address, this);
  }

  /** Binds the UDP port of a free TCP port, which excludes other fixtures while nothing listens. */
  private static DatagramSocket reservePort() throws IOException {
    InetAddress loopback = InetAddress.getLoopbackAddress();
    for (int port = MIN_PORT; ; port++) {
      DatagramSocket lock = new DatagramSocket(null);
      try {
        lock.bind(new InetSocketAddress(loopback, port));
        new ServerSocket(port, 1, loopback).close();
        return lock;
      } catch (BindException inUse) {
        lock.close();
        if (port == MAX_PORT) {
          throw inUse;
        }
      }
    }
  }

  private NettyEventLoop createLoop(String name) {
    return new NettyEventLoop(name, 0, failures::add);
  }

  RecordingHandler connect(Network network, Address target, int lane) {
    RecordingHandler handler = new RecordingHandler();
    network.connect(target, lane, clientLoop, handler);
    return handler;
  }

  RecordingHandler awaitAccepted() throws InterruptedException {
    return RecordingHandler.takeElement(accepted);
  }

  @Override
  public EventLoop selectLoop(int lane) {
    return serverLoops.get(lane % serverLoops.size());
  }

  @Override
  public ConnectionHandler createHandler(int lane, EventLoop selectedLoop) {
    RecordingHandler handler = handlerFactory.get();
    accepted.add(handler);
    return handler;
  }

  @Override
  public int getMaxPendingHandshakes() {
    return maxPendingHandshakes;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    clientLoop.close();
    serverLoops.forEach(NettyEventLoop::close);
    portLock.close();
  }
}
