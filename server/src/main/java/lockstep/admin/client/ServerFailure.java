package lockstep.admin.client;

/** Why a server gave no reply to a request. */
public record ServerFailure(Kind kind, String reason) {
  /** How far the server got. */
  public enum Kind {
    /** No byte arrived. An open connection proves nothing, because a proxy may have accepted it. */
    SILENT,
    /** It began to answer, and then was too slow or stopped. */
    INCOMPLETE,
    /** It refused the handshake, for its protocol version, its cluster or TLS. */
    REFUSED
  }

  /** Returns whether a process is running at the server's address. */
  public boolean hasAnswered() {
    return kind != Kind.SILENT;
  }
}
