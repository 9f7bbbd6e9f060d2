package lockstep.exchange;

import lockstep.transport.Connection;
import lockstep.wire.WireWriter;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one connection to a node, or of the path from this node to itself. A new
 * connection gets a new outlet, so that no message outlives the connection that it was meant for.
 */
final class Outlet {
  /** Unsent bytes above which messages that can wait should do so. */
  private static final long CONGESTED_BYTES = 4L << 20;

  final long id;
  final int nodeId;

  /** Null for the node itself. */
  final @Nullable Connection connection;

  final Mailbox mailbox = new Mailbox();
  final HeldEnvelopes heldEnvelopes = new HeldEnvelopes();
  private volatile boolean isClosed;

  Outlet(long id, int nodeId, @Nullable Connection connection) {
    this.id = id;
    this.nodeId = nodeId;
    this.connection = connection;
  }

  /** As {@link Mailbox#add}. Thread-safe. */
  WireWriter add(WireWriter filled) {
    if (isClosed) {
      filled.clear();
      return filled;
    }
    return mailbox.add(filled);
  }

  /** Thread-safe. */
  boolean isCongested() {
    return mailbox.getQueuedBytes() + (connection == null ? 0 : connection.getQueuedBytes())
        > CONGESTED_BYTES;
  }

  /** Thread-safe. */
  void close() {
    isClosed = true;
    if (connection != null) {
      connection.close();
    }
  }
}
