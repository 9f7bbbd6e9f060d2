package lockstep.transport;

/** Receives the events of one connection, on that connection's event loop. */
public interface ConnectionHandler {
  /** The start of the reason if an outbound connection did not open in time. */
  String TIMED_OUT = "connection timed out";

  /** Called at the first bytes from the target of an outbound connection, whatever they are. */
  default void handleFirstBytes() {}

  /** Called once, before any frame, unless the connection attempt fails. */
  void handleOpen(Connection connection);

  /**
   * Handles the first {@code length} bytes of {@code frame}, an array that is reused after the
   * call. A {@link lockstep.wire.MalformedDataException} closes the connection.
   */
  void handleFrame(byte[] frame, int length);

  /**
   * Called whenever more of a frame of {@code frameBytes} has arrived, but not its end. The
   * connection buffers it, so a handler that has no memory for it pauses reading or closes.
   */
  default void handlePartialFrame(int frameBytes) {}

  /**
   * Precedes {@link #handleClose} if one side does not accept the TLS or credential of the other.
   */
  default void handleTlsRefusal() {}

  /** Called once, last: the connection ended on either side, or the attempt to open it failed. */
  void handleClose(String reason);
}
