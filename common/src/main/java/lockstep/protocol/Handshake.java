package lockstep.protocol;

import lockstep.wire.Codec;

/**
 * The first frame of every connection, alone in its frame. The server answers with a {@link
 * HandshakeReply}, also alone in its frame. Further frames may follow without waiting for it.
 *
 * @param clusterId the cluster that the sender expects, or 0 if it does not know the id yet
 */
public record Handshake(int protocolVersion, Role role, long clusterId) {
  public static final Codec<Handshake> CODEC = Codec.of(Handshake.class);

  /** Selects the messages that follow. */
  public enum Role {
    CLIENT,
    ADMINISTRATOR,
    NODE,
    /** A node that only reads the status of another, for its status page. */
    MONITOR
  }
}
