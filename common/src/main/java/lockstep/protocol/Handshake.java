package lockstep.protocol;

import lockstep.wire.Codec;
import lockstep.wire.VersionRange;

/**
 * The first frame of every connection, alone in its frame. The server answers with a {@link
 * HandshakeReply}, also alone in its frame. Further frames may follow without waiting for it.
 *
 * <p>The layout never changes. Protocols 1 to 3 share only its first field.
 *
 * @param clusterId the cluster that the sender expects, or 0 if it does not know the id yet
 */
public record Handshake(int newestVersion, Role role, long clusterId, int oldestVersion) {
  public static final Codec<Handshake> CODEC = Codec.of(Handshake.class);

  public Handshake(VersionRange versions, Role role, long clusterId) {
    this(versions.newest(), role, clusterId, versions.oldest());
  }

  /** Returns the versions that the sender can speak on this connection. */
  public VersionRange getVersions() {
    return new VersionRange(oldestVersion, newestVersion);
  }

  /** Selects the messages that follow. */
  public enum Role {
    CLIENT,
    ADMINISTRATOR,
    NODE,
    /** A node that only reads the status of another, for its status page. */
    MONITOR
  }
}
