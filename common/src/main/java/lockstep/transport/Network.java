package lockstep.transport;

import java.io.Closeable;
import java.io.IOException;

/** Opens connections. The simulator and Netty each implement it. */
public interface Network {
  /**
   * Starts connecting to {@code address}; {@code handler} runs on {@code loop}. The accepting side
   * learns {@code lane} (0 to 255) before any frame, and selects its own event loop by it.
   */
  void connect(Address address, int lane, EventLoop loop, ConnectionHandler handler);

  /** Accepts connections on {@code address} until the result is closed. */
  Closeable listen(Address address, Acceptor acceptor) throws IOException;

  /** Assigns accepted connections to event loops. Thread-safe. */
  interface Acceptor {
    EventLoop selectLoop(int lane);

    /** Called on {@code loop}, which {@link #selectLoop} returned for this connection. */
    ConnectionHandler createHandler(int lane, EventLoop loop);

    /** Limits the connections that await {@link Connection#finishHandshake}. */
    default int getMaxPendingHandshakes() {
      return 1024;
    }
  }
}
