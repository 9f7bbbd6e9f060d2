package lockstep.shard;

/** One client connection, as a shard's leader sees it. Compared by identity. */
public interface ClientEndpoint {
  boolean isOpen();

  /** Returns when the last frame arrived or, if the connection is closed, when it closed. */
  long getLastActivityNanos();

  /** Returns whether the client reads too slowly to be sent further watch events. */
  boolean isCongested();
}
