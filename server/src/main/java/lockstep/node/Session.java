package lockstep.node;

import lockstep.wire.WireReader;

/** The accepting side of a connection after its handshake. Runs on the connection's loop. */
interface Session {
  void handleFrame(WireReader frame);

  /** Reports that more of a frame of {@code frameBytes} has arrived, but not its end. */
  default void handlePartialFrame(int frameBytes) {}

  default void handleClose() {}
}
