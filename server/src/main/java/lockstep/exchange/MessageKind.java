package lockstep.exchange;

import lockstep.wire.MalformedDataException;

/**
 * The first byte of an envelope, which is a kind, an address, and a body with its length. The kind
 * and the address say which thread decodes the body; the others only copy it.
 */
public enum MessageKind {
  /** From one replica to another. The address is the shard. It may be lost. */
  REPLICA_MESSAGE(Recipient.SHARD_LOOP),

  /** From the leaders of one loop to that of the shard in the address. It may be lost. */
  LINK_MESSAGES(Recipient.SHARD_LOOP),

  /** From a client, through its gateway. The address is the shard. */
  CLIENT_MESSAGE(Recipient.SHARD_LOOP),

  /** Lets a loop send more to a client. The address is any shard of that loop. */
  OUTPUT_CREDIT(Recipient.SHARD_LOOP),

  /** From a gateway, about its clients. */
  CLIENT_EVENT(Recipient.ALL_LOOPS),

  /** For a client. The address is the shard that sends it. */
  SERVER_MESSAGE(Recipient.GATEWAY),

  /** Asks a gateway to close a client's connection. */
  DISCONNECT(Recipient.GATEWAY),

  /** The address is the node that the next envelopes came from. */
  SOURCE(Recipient.NONE),

  /** The body is the id of the source's new {@link Outlet}, or 0 if its connection has ended. */
  CONNECTION_CHANGE(Recipient.NONE);

  /** {@link #NONE} marks the kinds that only an {@link Exchange} adds to its own loops' input. */
  enum Recipient {
    SHARD_LOOP,
    ALL_LOOPS,
    GATEWAY,
    NONE
  }

  private static final MessageKind[] KINDS = values();

  final Recipient recipient;

  MessageKind(Recipient recipient) {
    this.recipient = recipient;
  }

  static MessageKind decode(int ordinal) {
    if (ordinal >= KINDS.length) {
      throw new MalformedDataException("unknown envelope kind " + ordinal);
    }
    return KINDS[ordinal];
  }
}
