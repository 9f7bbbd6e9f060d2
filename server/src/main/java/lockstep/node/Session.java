package lockstep.node;

import lockstep.wire.WireReader;

/** The accepting side of a connection after its handshake. Runs on the connection's loop. */
interface Session {
  void handleFrame(WireReader frame);

  default void handleClose() {}
}
