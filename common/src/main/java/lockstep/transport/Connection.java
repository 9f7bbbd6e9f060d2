package lockstep.transport;

import org.jspecify.annotations.Nullable;

/**
 * An ordered, reliable stream of frames: the peer receives a prefix of what was sent. All methods
 * are thread-safe. Frames from one thread keep their order.
 */
public interface Connection {
  /** A longer frame is an error for its sender, and closes the connection at its receiver. */
  int MAX_FRAME_BYTES = 64 << 20;

  /** Sends a copy of the first {@code length} bytes of {@code frame}; does nothing once closed. */
  void send(byte[] frame, int length);

  /** Returns the size of the frames that were sent and that the socket has not yet accepted. */
  long getQueuedBytes();

  /** Stops or resumes reading from the socket. Frames already read may still be delivered. */
  void setReadingPaused(boolean isPaused);

  /** Returns the subject of the peer's certificate, or null without TLS. */
  @Nullable String getPeerPrincipal();

  /** Returns the IP address of the peer, or an empty string if it is unknown. */
  default String getPeerIpAddress() {
    return "";
  }

  /** Closes the connection, after handing the socket whatever queued frames it accepts at once. */
  void close();

  /** Stops counting an accepted connection against its listener's limit of pending handshakes. */
  default void finishHandshake() {}
}
