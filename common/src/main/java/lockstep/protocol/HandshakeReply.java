package lockstep.protocol;

import lockstep.wire.Codec;
import lockstep.wire.Tag;

/** Answers a {@link Handshake}. */
public sealed interface HandshakeReply {
  Codec<HandshakeReply> CODEC = Codec.of(HandshakeReply.class);

  /**
   * The connection is open. Before the cluster is created, {@code clusterId} and {@code shardCount}
   * are 0, and clients are refused.
   */
  @Tag(0)
  record Accepted(long clusterId, int nodeId, int shardCount) implements HandshakeReply {}

  /** The server closes the connection for {@code reason}. */
  @Tag(1)
  record Refused(String reason) implements HandshakeReply {}
}
