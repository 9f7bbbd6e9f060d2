package lockstep.benchmark.floor;

import java.io.Closeable;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import lockstep.transport.Address;

/** The connections of one thread. Each is written at most once per millisecond. */
final class SocketLoop implements Closeable {
  static final long CONNECT_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long WRITE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(1);
  private static final int CONNECT_RETRY_MILLIS = 200;
  private static final int INITIAL_OUTPUT_BYTES = 1 << 14;

  /** A socket with its buffers. */
  final class Connection {
    private final SocketChannel socket;
    private final ByteBuffer input = ByteBuffer.allocateDirect(Message.MAX_BYTES);
    private ByteBuffer output = ByteBuffer.allocateDirect(INITIAL_OUTPUT_BYTES);
    private long nextWriteNanos = System.nanoTime();

    private Connection(SocketChannel socket) throws IOException {
      this.socket = socket;
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }

    void send(Message message) {
      if (output.position() == 0) {
        unflushedConnections.add(this);
      }
      if (output.remaining() < message.getSize()) {
        output =
            ByteBuffer.allocateDirect(2 * output.capacity() + message.getSize()).put(output.flip());
      }
      message.encode(output);
    }

    /** Returns whether the output is empty afterwards. */
    private boolean flush(long nowNanos) {
      if (nowNanos - nextWriteNanos < 0) {
        return false;
      }
      nextWriteNanos = nowNanos + WRITE_INTERVAL_NANOS;
      try {
        socket.write(output.flip());
        output.compact();
      } catch (IOException closed) {
        output.clear();
      }
      return output.position() == 0;
    }

    private void receive() throws IOException {
      try {
        if (socket.read(input) < 0) {
          socket.close();
        }
        input.flip();
        for (Message next = Message.decode(input); next != null; next = Message.decode(input)) {
          handler.accept(this, next);
        }
        input.compact();
      } catch (IOException closedOrForeign) {
        socket.close();
      }
    }
  }

  private final Selector selector = Selector.open();
  private final List<Connection> unflushedConnections = new ArrayList<>();
  private final BiConsumer<Connection, Message> handler;

  SocketLoop(BiConsumer<Connection, Message> handler) throws IOException {
    this.handler = handler;
  }

  void listen(ServerSocketChannel listener) throws IOException {
    listener.configureBlocking(false).register(selector, SelectionKey.OP_ACCEPT);
  }

  /** Waits for a server that is still starting. */
  Connection connect(Address address) throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    while (true) {
      try {
        return register(SocketChannel.open(new InetSocketAddress(address.host(), address.port())));
      } catch (ConnectException refused) {
        if (System.nanoTime() - startNanos > CONNECT_TIMEOUT_NANOS) {
          throw new IOException("no `bench floor-server` listens at " + address, refused);
        }
        Thread.sleep(CONNECT_RETRY_MILLIS);
      }
    }
  }

  private Connection register(SocketChannel socket) throws IOException {
    Connection connection = new Connection(socket);
    socket.register(selector, SelectionKey.OP_READ, connection);
    return connection;
  }

  /** Handles all input, waiting for some if {@code mayBlock}. Returns whether there was any. */
  boolean receiveAll(boolean mayBlock) throws IOException, InterruptedException {
    int readyCount = mayBlock ? selector.select() : selector.selectNow();
    if (Thread.interrupted()) {
      throw new InterruptedException();
    }
    for (SelectionKey key : selector.selectedKeys()) {
      if (key.channel() instanceof ServerSocketChannel listener) {
        register(listener.accept());
      } else {
        ((Connection) key.attachment()).receive();
      }
    }
    selector.selectedKeys().clear();
    return readyCount > 0;
  }

  void flushAll() {
    long nowNanos = System.nanoTime();
    unflushedConnections.removeIf(connection -> connection.flush(nowNanos));
  }

  @Override
  public void close() throws IOException {
    for (SelectionKey key : List.copyOf(selector.keys())) {
      key.channel().close();
    }
    selector.close();
  }
}
